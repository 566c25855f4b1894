// Finds the extents of a volume that have been zeroed whole, by one request or by several.
#pragma once

#include <map>
#include <vector>

#include "engine/format/layout.h"

namespace ecvol {

// The state is in memory only, and forgetting a part of it only leaves an extent allocated.
class ZeroedExtents {
 public:
  // `blocks` lie within `extent_blocks`, the part of the extent that is inside the volume.
  void add_range(uint64_t volume_extent, RowRange extent_blocks, RowRange blocks);
  void forget_extents(RowRange volume_extents);
  bool is_empty() const { return partial_extents_.empty() && whole_extents_.empty(); }
  bool has_whole_extent() const { return !whole_extents_.empty(); }

  // Rises with every add_range().
  uint64_t get_change_count() const { return change_count_; }
  // Removes the whole extents that have not changed since get_change_count() returned `change_count`.
  std::vector<uint64_t> take_whole_extents(uint64_t change_count);

 private:
  std::map<uint64_t, std::vector<RowRange>> partial_extents_;  // The ranges neither overlap nor touch.
  std::map<uint64_t, uint64_t> whole_extents_;                 // The number of each one's last change.
  uint64_t change_count_ = 0;
};

}  // namespace ecvol
