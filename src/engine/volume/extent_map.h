// Where one volume's blocks are in the array.
#pragma once

#include <vector>

#include "engine/format/layout.h"

namespace ecvol {

// Belongs to the executor of the volume's lane. A `block` and a `volume_extent` count from the volume's start.
class ExtentMap {
 public:
  enum class State : uint8_t { kUnmapped, kAllocating, kMapped, kReleasing };

  explicit ExtentMap(const Layout& layout) : extent_block_count_(layout.get_extent_block_count()) {}
  void resize(uint64_t block_count) { entries_.resize(divide_rounding_up(block_count, extent_block_count_)); }

  // The extents that `blocks` overlap.
  VolumeExtentRange get_extents(VolumeBlockRange blocks) const {
    return {blocks.begin / extent_block_count_, divide_rounding_up(blocks.end, extent_block_count_)};
  }
  VolumeBlockRange get_blocks(uint64_t volume_extent) const {
    return {volume_extent * extent_block_count_, (volume_extent + 1) * extent_block_count_};
  }
  State get_state(uint64_t volume_extent) const { return entries_[volume_extent].state; }
  bool has_state(VolumeBlockRange blocks, State state) const;
  uint64_t count_mapped_blocks(VolumeBlockRange blocks) const;
  // Any other block reads as zeros.
  bool is_mapped(uint64_t block) const { return get_state(block / extent_block_count_) == State::kMapped; }
  uint64_t get_address(uint64_t block) const {
    return entries_[block / extent_block_count_].extent * extent_block_count_ + block % extent_block_count_;
  }

  void start_allocation(uint64_t volume_extent);
  void map_extent(uint64_t volume_extent, uint32_t extent);
  // Returns the array's extent.
  uint32_t start_release(uint64_t volume_extent);
  // Ends a release, or an allocation that has failed.
  void unmap_extent(uint64_t volume_extent);

 private:
  struct Entry {
    uint32_t extent = 0;
    State state = State::kUnmapped;
  };

  const uint64_t extent_block_count_;
  std::vector<Entry> entries_;
};

}  // namespace ecvol
