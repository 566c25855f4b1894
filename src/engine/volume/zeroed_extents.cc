#include "engine/volume/zeroed_extents.h"

#include <algorithm>

namespace ecvol {
namespace {

// A file system trims in ascending order, so only the ranges near its requests in flight can still complete an extent.
constexpr size_t kMaxPartialExtentCount = 256;
constexpr size_t kMaxRangeCount = 16;

}  // namespace

void ZeroedExtents::add_range(uint64_t volume_extent, RowRange extent_blocks, RowRange blocks) {
  ++change_count_;
  if (!whole_extents_.contains(volume_extent)) {
    std::vector<RowRange>& ranges = partial_extents_[volume_extent];
    std::erase_if(ranges, [&](RowRange range) {
      if (range.end < blocks.begin || blocks.end < range.begin) return false;
      blocks = {std::min(blocks.begin, range.begin), std::max(blocks.end, range.end)};
      return true;
    });
    if (blocks.get_count() < extent_blocks.get_count()) {
      if (ranges.size() < kMaxRangeCount) ranges.push_back(blocks);
      if (partial_extents_.size() > kMaxPartialExtentCount) {
        const auto first = partial_extents_.begin();
        partial_extents_.erase(first->first != volume_extent ? first : std::prev(partial_extents_.end()));
      }
      return;
    }
    partial_extents_.erase(volume_extent);
  }
  whole_extents_[volume_extent] = change_count_;
}

void ZeroedExtents::forget_extents(RowRange volume_extents) {
  partial_extents_.erase(partial_extents_.lower_bound(volume_extents.begin),
                         partial_extents_.lower_bound(volume_extents.end));
  whole_extents_.erase(whole_extents_.lower_bound(volume_extents.begin),
                       whole_extents_.lower_bound(volume_extents.end));
}

std::vector<uint64_t> ZeroedExtents::take_whole_extents(uint64_t change_count) {
  std::vector<uint64_t> volume_extents;
  std::erase_if(whole_extents_, [&](const auto& entry) {
    if (entry.second <= change_count) volume_extents.push_back(entry.first);
    return entry.second <= change_count;
  });
  return volume_extents;
}

}  // namespace ecvol
