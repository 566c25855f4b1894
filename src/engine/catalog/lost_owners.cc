#include "engine/catalog/lost_owners.h"

#include <algorithm>

#include "engine/array/row_reader.h"
#include "engine/volume/undo_format.h"

namespace ecvol {
namespace {

// A log fills its extents in order, so further ones help only if these are damaged.
constexpr size_t kMaxExaminedExtentCount = 2;
constexpr uint64_t kMaxReadRowCount = 64;

Task<std::vector<RowRead>> read_positions(Array& array, Channels& channels, RowRange range, BitMask positions) {
  std::vector<RowRead> rows(range.get_count());
  for (RowRead& row : rows) {
    row.row = range.begin++;
    row.first_choice = positions;
  }
  return read_rows(array, channels, std::move(rows),
                   {.deadline = array.context.get_io_deadline(), .skips_damaged_rows = true});
}

Task<bool> has_key_block(Array& array, Channels& channels, uint32_t extent, KeyBlockId id) {
  const Layout& layout = array.context.layout;
  const auto [row, position] = layout.locate_block(get_key_block_address(layout, extent, id.key_block_index));
  const std::vector<RowRead> rows =
      co_await read_positions(array, channels, {row, row + 1}, BitMask::make_single(position));
  if (!rows.front().is_successful) co_return false;
  const std::optional<KeyBlock> keys = KeyBlock::decode_block(id, rows.front().blocks[position]);
  co_return keys && keys->get_key_count() != 0;
}

Task<bool> is_extent_zero(Array& array, Channels& channels, uint32_t extent) {
  const Layout& layout = array.context.layout;
  const uint64_t end_row = (extent + uint64_t{1}) * layout.get_extent_row_count();
  for (uint64_t first_row = extent * layout.get_extent_row_count(); first_row < end_row;
       first_row += kMaxReadRowCount) {
    const RowRange range{first_row, std::min(end_row, first_row + kMaxReadRowCount)};
    const std::vector<RowRead> rows = co_await read_positions(array, channels, range, layout.get_data_positions());
    for (const RowRead& row : rows) {
      for (const uint32_t position : layout.get_data_positions()) {
        if (!row.is_successful || !is_all_zero(row.blocks[position].get_bytes())) co_return false;
      }
    }
  }
  co_return true;
}

}  // namespace

Task<bool> is_undo_log(Array& array, Channels& channels, uint32_t owner_id, const OwnedExtents& extents,
                       bool are_rows_current) {
  size_t examined_count = 0;
  for (const auto [extent_index, extent] : extents) {
    if (co_await has_key_block(array, channels, extent, {owner_id, extent_index, 0})) co_return true;
    if (++examined_count == kMaxExaminedExtentCount) break;
  }
  if (!are_rows_current || extents.size() != 1 || !extents.contains(0)) co_return false;
  co_return co_await is_extent_zero(array, channels, extents.at(0));
}

}  // namespace ecvol
