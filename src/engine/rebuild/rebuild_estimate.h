// Estimates when a rebuild ends. Free extents are zeroed without a read, so only allocated rows count.
#pragma once

#include "engine/array/array.h"

namespace ecvol {

class RebuildEstimate {
 public:
  explicit RebuildEstimate(const Array& array) : array_(array) {}
  // Takes each completed window, and returns the remaining seconds, or zero while no row has been decoded.
  uint64_t add_window(RowRange range, uint64_t decoded_row_count);

 private:
  uint64_t count_allocated_rows(uint64_t first_row) const;

  const Array& array_;
  TimePoint window_time_ = get_time();
  TimePoint count_time_ = TimePoint::min();
  uint64_t remaining_row_count_ = 0;
  // Of the windows that decoded rows. Both decay, so that the estimate follows the load.
  double decoded_row_count_ = 0;
  double decoding_seconds_ = 0;
};

}  // namespace ecvol
