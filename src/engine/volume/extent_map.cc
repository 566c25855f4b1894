#include "engine/volume/extent_map.h"

#include <algorithm>

namespace ecvol {

void ExtentMap::resize(uint64_t block_count) {
  if (block_count == block_count_) return;
  block_count_ = block_count;
  entries_.resize(divide_rounding_up(block_count, extent_block_count_));
}

std::vector<uint32_t> ExtentMap::list_own_extents() const {
  std::vector<uint32_t> extents;
  for (const Entry& entry : entries_) {
    if (entry.state == State::kMapped) extents.push_back(entry.extent);
  }
  std::ranges::sort(extents);
  return extents;
}

bool ExtentMap::has_state(VolumeBlockRange blocks, State state) const {
  const VolumeExtentRange extents = get_extents(blocks);
  return std::any_of(entries_.begin() + extents.begin, entries_.begin() + extents.end,
                     [&](const Entry& entry) { return entry.state == state; });
}

void ExtentMap::start_allocation(uint64_t volume_extent) {
  ECVOL_CHECK(get_state(volume_extent) == State::kUnmapped, volume_extent);
  entries_[volume_extent].state = State::kAllocating;
}

void ExtentMap::map_extent(uint64_t volume_extent, uint32_t extent) {
  ECVOL_CHECK(get_state(volume_extent) != State::kMapped, volume_extent, extent);
  entries_[volume_extent] = {extent, State::kMapped};
}

uint32_t ExtentMap::start_release(uint64_t volume_extent) {
  ECVOL_CHECK(get_state(volume_extent) == State::kMapped, volume_extent);
  entries_[volume_extent].state = State::kReleasing;
  return entries_[volume_extent].extent;
}

void ExtentMap::unmap_extent(uint64_t volume_extent) {
  ECVOL_CHECK(get_state(volume_extent) != State::kMapped, volume_extent);
  entries_[volume_extent] = {};
}

}  // namespace ecvol
