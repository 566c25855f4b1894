// What is known about the zeros in those extents of a volume that zero writes have touched.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/format/layout.h"

namespace ecvol {

// An extent is a candidate for release from a zero write until one of its blocks is found to hold data. The state is in
// memory only, and forgetting a part of it costs reads or leaves an extent allocated.
class ZeroedExtents {
 public:
  // `blocks` lie within the extent, and may be empty.
  void add_zero_blocks(uint64_t volume_extent, VolumeBlockRange blocks);
  // Does nothing if get_change_count() is no longer `change_count`, because the block may have been zeroed since.
  void add_data_block(uint64_t volume_extent, uint64_t block, uint64_t change_count);
  uint64_t get_change_count(uint64_t volume_extent) const { return extents_.at(volume_extent).change_count; }
  // A write may have stored data anywhere in `volume_extents`.
  void forget_zero_blocks(VolumeExtentRange volume_extents);
  void erase_extent(uint64_t volume_extent) { extents_.erase(volume_extent); }
  void erase_all_extents() { extents_.clear(); }
  bool is_empty() const { return extents_.empty(); }

  // Also bounds the memory of the other extents.
  std::vector<uint64_t> collect_candidates();
  // Changes when the extent's zero blocks are forgotten. It is zero unless the extent is a candidate.
  uint64_t get_version(uint64_t volume_extent) const;
  // The next of a candidate's `extent_blocks` that are not known to be zero. Empty if there is none.
  VolumeBlockRange find_unknown_blocks(uint64_t volume_extent, VolumeBlockRange extent_blocks) const;

 private:
  struct Extent {
    uint64_t version = 0;
    uint64_t change_count = 0;                    // Of add_zero_blocks().
    std::vector<VolumeBlockRange> zero_ranges{};  // Sorted. They neither overlap nor touch.
    std::optional<uint64_t> data_block{};
  };

  std::map<uint64_t, Extent> extents_;
  uint64_t last_version_ = 0;
};

}  // namespace ecvol
