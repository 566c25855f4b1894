#include "engine/metadata/row_set.h"

#include <algorithm>

#include "engine/metadata/portable_bitmap.h"

namespace ecvol {
namespace {

uint64_t count_in_bitmap(const Roaring& bitmap, RowRange range) {
  if (range.get_count() == 1) return bitmap.contains(range.begin) ? 1 : 0;
  return roaring_bitmap_range_cardinality(&bitmap.roaring, range.begin, range.end);
}

}  // namespace

RowRange RowSet::clip_range(RowRange range, uint64_t key) {
  const uint64_t base = key * kBitmapSize;
  return {std::max(range.begin, base) - base, std::min(range.end - base, kBitmapSize)};
}

bool RowSet::contains(uint64_t row) const {
  const auto found = bitmaps_.find(row / kBitmapSize);
  return found != bitmaps_.end() && found->second.contains(row % kBitmapSize);
}

uint64_t RowSet::count_range(RowRange range) const {
  uint64_t count = 0;
  for (auto entry = bitmaps_.lower_bound(range.begin / kBitmapSize);
       entry != bitmaps_.end() && entry->first * kBitmapSize < range.end; ++entry) {
    count += count_in_bitmap(entry->second, clip_range(range, entry->first));
  }
  return count;
}

bool RowSet::insert_range(RowRange range) {
  if (range.begin >= range.end) return false;
  const uint64_t added_count = range.get_count() - count_range(range);
  if (added_count == 0) return false;
  for (uint64_t key = range.begin / kBitmapSize; key * kBitmapSize < range.end; ++key) {
    const RowRange part = clip_range(range, key);
    if (part.get_count() == 1) {
      bitmaps_[key].add(part.begin);
    } else {
      roaring_bitmap_add_range_closed(&bitmaps_[key].roaring, part.begin, part.end - 1);
    }
  }
  count_ += added_count;
  return true;
}

bool RowSet::erase_range(RowRange range) {
  const uint64_t removed_count = range.begin < range.end ? count_range(range) : 0;
  if (removed_count == 0) return false;
  for (auto entry = bitmaps_.lower_bound(range.begin / kBitmapSize);
       entry != bitmaps_.end() && entry->first * kBitmapSize < range.end;) {
    const RowRange part = clip_range(range, entry->first);
    if (part.get_count() == 1) {
      entry->second.remove(part.begin);
    } else {
      roaring_bitmap_remove_range_closed(&entry->second.roaring, part.begin, part.end - 1);
    }
    entry = entry->second.isEmpty() ? bitmaps_.erase(entry) : std::next(entry);
  }
  count_ -= removed_count;
  return true;
}

std::vector<uint64_t> RowSet::list_rows(RowRange range, size_t max_count) const {
  std::vector<uint64_t> rows;
  for (auto entry = bitmaps_.lower_bound(range.begin / kBitmapSize);
       entry != bitmaps_.end() && entry->first * kBitmapSize < range.end && rows.size() < max_count; ++entry) {
    const RowRange part = clip_range(range, entry->first);
    roaring_uint32_iterator_t iterator;
    roaring_init_iterator(&entry->second.roaring, &iterator);
    roaring_move_uint32_iterator_equalorlarger(&iterator, part.begin);
    for (; iterator.has_value && iterator.current_value < part.end && rows.size() < max_count;
         roaring_advance_uint32_iterator(&iterator)) {
      rows.push_back(entry->first * kBitmapSize + iterator.current_value);
    }
  }
  return rows;
}

std::optional<RowSet::Part> RowSet::copy_next_part(uint64_t row) const {
  const auto entry = bitmaps_.lower_bound(divide_rounding_up(row, kBitmapSize));
  if (entry == bitmaps_.end()) return std::nullopt;
  return Part{entry->first, entry->second};
}

bool RowSet::decode(Decoder& decoder) {
  uint32_t bitmap_count = 0;
  decoder(bitmap_count);
  for (; bitmap_count > 0 && decoder.is_ok(); --bitmap_count) {
    uint32_t key = 0;
    std::vector<uint8_t> bytes;
    decoder(key, bytes);
    std::optional<Roaring> bitmap = decode_bitmap(bytes);
    if (!bitmap || bitmap->maximum() >= kBitmapSize) return false;
    count_ += bitmap->cardinality();
    if (!bitmaps_.emplace(key, *std::move(bitmap)).second) return false;
  }
  return decoder.is_ok();
}

}  // namespace ecvol
