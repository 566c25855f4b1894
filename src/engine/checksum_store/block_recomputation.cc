#include "engine/checksum_store/block_recomputation.h"

#include <algorithm>

#include "engine/array/row_reader.h"

namespace ecvol {

// An entry that changes meanwhile is in the region's newer changes, which hide the one that is computed here.
Task<Block> recompute_table_block(Array& array, Channels& channels, uint64_t block_index, bool may_read_rows) {
  const Layout& layout = array.context.layout;
  ChecksumTable& table = array.checksums;
  if (Block cached = table.copy_cached_block(block_index)) co_return cached;
  const uint64_t first_row = block_index * table.get_geometry().block_row_count;
  const uint64_t end_row = std::min(layout.get_row_count(), first_row + table.get_geometry().block_row_count);
  std::vector<RowRead> rows;
  for (uint64_t row = first_row; row < end_row; ++row) {
    const ExtentState state = array.get_extent_state(row / layout.get_extent_row_count());
    const BitMask positions = layout.get_data_positions() - table.get_frozen_positions(row);
    // A freeing extent gets the entries 0 too, and becomes free only when the log has space for them.
    if (positions.is_empty() || state != ExtentState::kAllocated || table.get_geometry().find_table_row(layout, row))
      continue;
    // A bad block needs its stored entry in order to return.
    if (!may_read_rows || !array.get_marked_positions(row, positions, RowMark::kLost).is_empty()) co_return Block();
    rows.emplace_back().row = row;
    rows.back().first_choice = positions;
    rows.back().is_rewritten = true;
  }
  rows = co_await read_rows(array, channels, std::move(rows),
                            {.deadline = array.context.get_io_deadline(), .skips_damaged_rows = true});
  Block block = Block::copy_from(Block::get_zero_block().data());
  for (const RowRead& row : rows) {
    if (!row.is_successful) co_return Block();
    for (const uint32_t position : row.first_choice) {
      get_table_entries(block)[(row.row - first_row) * layout.data_count + position] =
          table.compute_entry({row.row, position}, row.blocks[position].data());
    }
  }
  co_return block;
}

}  // namespace ecvol
