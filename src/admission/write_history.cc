#include "admission/write_history.h"

#include <algorithm>
#include <atomic>

#include "base/buffer.h"

namespace ecvol {
namespace {

// Only trims are longer, and a range holds them in less memory.
constexpr uint64_t kMaxBitmapRangeLength = 32 * kMiB;

std::atomic<size_t> total_bitmap_count = 0;

}  // namespace

void WriteHistory::clear_writes() {
  entries_.clear();
  for (BitmapTable& table : tables_) {
    for (const auto& [region_index, bitmaps] : table.regions) total_bitmap_count -= bitmaps.size();
    table.regions.clear();
  }
}

WriteHistory::BlockMask WriteHistory::make_mask(uint64_t region_index, uint64_t begin_block, uint64_t end_block) {
  const uint64_t base = region_index * kRegionBlockCount;
  const uint64_t begin = std::clamp(begin_block, base, base + kRegionBlockCount) - base;
  const uint64_t end = std::clamp(end_block, base + begin, base + kRegionBlockCount) - base;
  return ~BlockMask() >> (kRegionBlockCount - (end - begin)) << begin;
}

// A block that is overwritten only in part stays.
void WriteHistory::erase_from_bitmaps(BitmapTable& table, uint64_t begin, uint64_t end) {
  const uint64_t begin_block = (begin + table.block_size - 1) / table.block_size;
  const uint64_t end_block = end / table.block_size;
  for (auto region = table.regions.lower_bound(begin_block / kRegionBlockCount);
       region != table.regions.end() && region->first * kRegionBlockCount < end_block;) {
    const BlockMask kept_blocks = ~make_mask(region->first, begin_block, end_block);
    for (Bitmap& bitmap : region->second) bitmap.blocks &= kept_blocks;
    const size_t count = std::erase_if(region->second, [](const Bitmap& bitmap) { return bitmap.blocks.none(); });
    if (count != 0) total_bitmap_count -= count;
    region = region->second.empty() ? table.regions.erase(region) : std::next(region);
  }
}

bool WriteHistory::try_add_to_bitmaps(uint64_t end, const Entry& entry) {
  BitmapTable& table = tables_[(entry.begin | end) % tables_[0].block_size == 0 ? 0 : 1];
  if (entry.origin.label_hash != 0 || entry.other_origin.epoch != 0 || (entry.begin | end) % table.block_size != 0 ||
      end - entry.begin > kMaxBitmapRangeLength || total_bitmap_count >= kMaxBitmapCount) {
    return false;
  }
  const uint64_t begin_block = entry.begin / table.block_size;
  const uint64_t end_block = end / table.block_size;
  for (uint64_t index = begin_block / kRegionBlockCount; index * kRegionBlockCount < end_block; ++index) {
    std::vector<Bitmap>& bitmaps = table.regions[index];
    auto bitmap = std::ranges::find(bitmaps, entry.origin, &Bitmap::origin);
    if (bitmap == bitmaps.end()) {
      bitmap = bitmaps.insert(bitmap, {entry.origin, {}});
      ++total_bitmap_count;
    }
    bitmap->blocks |= make_mask(index, begin_block, end_block);
  }
  return true;
}

void WriteHistory::record_write(uint64_t begin, uint64_t end, Origin origin) {
  for (BitmapTable& table : tables_) erase_from_bitmaps(table, begin, end);
  for (auto entry = entries_.upper_bound(begin); entry != entries_.end() && entry->second.begin < end;) {
    if (entry->second.begin < begin) entries_.emplace_hint(entry, begin, entry->second);
    entry->second.begin = end;
    entry = entry->first <= end ? entries_.erase(entry) : entries_.end();
  }
  entries_.emplace(end, Entry{begin, origin});
  if (entries_.size() <= kCapacity) return;
  std::erase_if(entries_, [this](const auto& entry) { return try_add_to_bitmaps(entry.first, entry.second); });
  if (entries_.size() > kCapacity / 2) merge_neighbours(/*merges_connections=*/false);
  if (entries_.size() > kCapacity / 2) merge_neighbours(/*merges_connections=*/true);
}

// The last connection stays apart, so that its own writes never make those of an ended connection look recent.
void WriteHistory::add_origin(Entry& entry, Origin origin) {
  if (origin.epoch == 0) return;
  if (origin.connection_id != entry.origin.connection_id && origin.epoch > entry.origin.epoch)
    std::swap(origin, entry.origin);
  Origin& target = origin.connection_id == entry.origin.connection_id ? entry.origin : entry.other_origin;
  if (target.epoch == 0) target = origin;
  if (target.connection_id != origin.connection_id) target.connection_id = 0;
  if (target.label_hash != origin.label_hash) target.label_hash = 0;
  target.epoch = std::max(target.epoch, origin.epoch);
}

// Merges each run of one connection's entries, or else every pair.
void WriteHistory::merge_neighbours(bool merges_connections) {
  for (auto entry = entries_.begin(); entry != entries_.end() && std::next(entry) != entries_.end();) {
    const Entry& current = entry->second;
    Entry& next = std::next(entry)->second;
    const bool has_one_connection = current.origin.connection_id == next.origin.connection_id &&
                                    current.other_origin.epoch == 0 && next.other_origin.epoch == 0;
    if (!merges_connections && !has_one_connection) {
      ++entry;
      continue;
    }
    next.begin = current.begin;
    add_origin(next, current.origin);
    add_origin(next, current.other_origin);
    entry = entries_.erase(entry);
    if (merges_connections) ++entry;
  }
}

bool WriteHistory::has_write(uint64_t begin, uint64_t end, const std::function<bool(const Origin&)>& predicate) const {
  for (auto entry = entries_.upper_bound(begin); entry != entries_.end() && entry->second.begin < end; ++entry) {
    const Origin& other_origin = entry->second.other_origin;
    if (predicate(entry->second.origin) || (other_origin.epoch != 0 && predicate(other_origin))) return true;
  }
  for (const BitmapTable& table : tables_) {
    const uint64_t begin_block = begin / table.block_size;
    const uint64_t end_block = (end + table.block_size - 1) / table.block_size;
    for (auto region = table.regions.lower_bound(begin_block / kRegionBlockCount);
         region != table.regions.end() && region->first * kRegionBlockCount < end_block; ++region) {
      const BlockMask blocks = make_mask(region->first, begin_block, end_block);
      for (const Bitmap& bitmap : region->second) {
        if ((bitmap.blocks & blocks).any() && predicate(bitmap.origin)) return true;
      }
    }
  }
  return false;
}

}  // namespace ecvol
