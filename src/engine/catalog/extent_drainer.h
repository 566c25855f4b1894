// Waits until no record of a lane names the extents that a volume has given up (V2).
#pragma once

#include "engine/lane/lane.h"

namespace ecvol {

// Belongs to the lane's executor.
class ExtentDrainer {
 public:
  ExtentDrainer(Array& array, Lane& lane) : array_(array), layout_(array.context.layout), lane_(lane) {}
  Executor& get_executor() const { return lane_.get_executor(); }

  // `extents` are sorted, and no volume writes to them. Returns those that are still in the journal because one of
  // their rows is undetermined (W4); a later call may drain them. Returns all of them if the scope stops.
  Task<std::vector<uint32_t>> drain_extents(std::span<const uint32_t> extents);

 private:
  std::shared_ptr<WriteRequest> enqueue_zero_row(uint64_t row);

  Array& array_;
  const Layout& layout_;
  Lane& lane_;
  WriteStream stream_;
};

}  // namespace ecvol
