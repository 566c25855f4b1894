#include "engine/volume/zeroed_extents.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr size_t kMaxDataExtentCount = 256;
constexpr size_t kMaxRangeCount = 16;

}  // namespace

void ZeroedExtents::add_zero_blocks(uint64_t volume_extent, VolumeBlockRange blocks) {
  Extent& extent = extents_.try_emplace(volume_extent, Extent{++last_version_}).first->second;
  ++extent.change_count;
  // An unaligned write has zeroed a part of each adjacent block too.
  if (extent.data_block && blocks.begin <= *extent.data_block + 1 && *extent.data_block <= blocks.end)
    extent.data_block.reset();
  std::vector<VolumeBlockRange>& ranges = extent.zero_ranges;
  std::erase_if(ranges, [&](VolumeBlockRange range) {
    if (range.end < blocks.begin || blocks.end < range.begin) return false;
    blocks = {std::min(blocks.begin, range.begin), std::max(blocks.end, range.end)};
    return true;
  });
  ranges.insert(std::ranges::lower_bound(ranges, blocks.begin, {}, &VolumeBlockRange::begin), blocks);
  if (ranges.size() > kMaxRangeCount) ranges.pop_back();
}

void ZeroedExtents::add_data_block(uint64_t volume_extent, uint64_t block, uint64_t change_count) {
  if (get_change_count(volume_extent) == change_count) extents_.at(volume_extent).data_block = block;
}

void ZeroedExtents::forget_zero_blocks(VolumeExtentRange volume_extents) {
  for (auto entry = extents_.lower_bound(volume_extents.begin);
       entry != extents_.end() && entry->first < volume_extents.end;) {
    entry->second = {.version = ++last_version_, .data_block = entry->second.data_block};
    entry = entry->second.data_block ? std::next(entry) : extents_.erase(entry);
  }
}

std::vector<uint64_t> ZeroedExtents::collect_candidates() {
  std::vector<uint64_t> candidates;
  std::map<uint64_t, uint64_t> others_by_version;
  for (const auto& [volume_extent, extent] : extents_) {
    if (extent.data_block) {
      others_by_version[extent.version] = volume_extent;
    } else {
      candidates.push_back(volume_extent);
    }
  }
  while (others_by_version.size() > kMaxDataExtentCount)
    extents_.erase(others_by_version.extract(others_by_version.begin()).mapped());
  return candidates;
}

uint64_t ZeroedExtents::get_version(uint64_t volume_extent) const {
  const auto entry = extents_.find(volume_extent);
  return entry == extents_.end() || entry->second.data_block ? 0 : entry->second.version;
}

// A file system trims in ascending order, so data is most likely right after a zeroed range.
VolumeBlockRange ZeroedExtents::find_unknown_blocks(uint64_t volume_extent, VolumeBlockRange extent_blocks) const {
  const std::vector<VolumeBlockRange>& ranges = extents_.at(volume_extent).zero_ranges;
  const VolumeBlockRange following{ranges.front().end, ranges.size() > 1 ? ranges[1].begin : extent_blocks.end};
  return following.get_count() != 0 ? following : VolumeBlockRange{extent_blocks.begin, ranges.front().begin};
}

}  // namespace ecvol
