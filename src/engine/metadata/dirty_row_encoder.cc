#include "engine/metadata/dirty_row_encoder.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr uint64_t kMaxBitmapLengthSize = 4;
constexpr uint64_t kEstimatedPartOverhead = 4 * kKiB;

}  // namespace

DirtyRowEncoder::DirtyRowEncoder(const Layout& layout, const Validity& validity)
    : row_count_(layout.get_row_count()), validity_(validity) {
  for (uint32_t log_index = 0; log_index < layout.get_log_index_count(); ++log_index) {
    const RowSet& rows = validity.get_logged_rows(log_index, RowMark::kDirty);
    const std::vector<uint64_t> indexes = rows.list_parts();
    for (const uint64_t index : indexes) parts_.insert({0, static_cast<uint8_t>(log_index), index});
    set_count_ += indexes.empty() ? 0 : 1;
    estimated_length_ += indexes.size() * kEstimatedPartOverhead + rows.get_count() * sizeof(uint16_t);
  }
}

uint64_t DirtyRowEncoder::get_min_length() const {
  return set_count_ * MarkChange::kMaxEncodedSize;
}

std::vector<uint8_t> DirtyRowEncoder::encode_next_change(uint64_t remaining_length, uint64_t& container_count) {
  // The share never falls, because no part takes more than its own.
  const uint64_t share = remaining_length / parts_.size();
  if (share < MarkChange::kMaxEncodedSize) return encode_set_as_range(parts_.begin()->log_index);
  const Part part = parts_.extract(parts_.begin()).value();
  PortableBitmap bitmap = validity_.get_logged_rows(part.log_index, RowMark::kDirty).copy_part(part.index);
  if (bitmap.get_container_count() == 0) return {};
  container_count += bitmap.get_container_count();

  const uint64_t first_row = part.index * RowSet::kPartRowCount;
  const RowRange bounds{first_row + bitmap.get_min_value(), first_row + bitmap.get_max_value() + 1};
  const auto get_length = [&] {
    return MarkChange::kMaxEncodedSize + kMaxBitmapLengthSize + bitmap.get_encoded_size();
  };
  // The shorter parts go first, so that the share includes what they leave.
  if (get_length() > share && part.exact_length == 0) {
    parts_.insert({get_length(), part.log_index, part.index});
    return {};
  }
  uint64_t group_row_count = 1;
  for (; get_length() > share; group_row_count *= 2) {
    if (group_row_count >= bounds.get_count()) return encode_range(part.log_index, bounds);
    bitmap.halve_values();
  }
  max_group_row_count_ = std::max(max_group_row_count_, group_row_count);
  Encoder encoder;
  encoder(MarkChange{part.log_index, RowMark::kDirty, MarkChange::Kind::kInsertGroups, first_row, group_row_count},
          bitmap.encode_bytes());
  return std::move(encoder.get_bytes());
}

std::vector<uint8_t> DirtyRowEncoder::encode_set_as_range(uint8_t log_index) {
  RowRange range{row_count_, 0};
  std::erase_if(parts_, [&](const Part& part) {
    if (part.log_index != log_index) return false;
    range.begin = std::min(range.begin, part.index * RowSet::kPartRowCount);
    range.end = std::max(range.end, std::min(row_count_, (part.index + 1) * RowSet::kPartRowCount));
    return true;
  });
  return encode_range(log_index, range);
}

std::vector<uint8_t> DirtyRowEncoder::encode_range(uint8_t log_index, RowRange range) {
  max_group_row_count_ = std::max(max_group_row_count_, range.get_count());
  return encode_value(
      MarkChange{log_index, RowMark::kDirty, MarkChange::Kind::kInsert, range.begin, range.get_count()});
}

}  // namespace ecvol
