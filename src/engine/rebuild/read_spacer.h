// Spaces the reads of windows evenly in time.
//
// Windows become ready in groups: a destage batch releases several fences, and a busy thread starts all that it has
// received. Their reads would then form a queue on every survivor, in which the tenants' requests wait. The spacer's
// rate follows the recent rate of the windows, so it delays a window only within such a group.
#pragma once

#include <atomic>

#include "base/executor.h"

namespace ecvol {

class ReadSpacer {
 public:
  // These two belong to one thread. The windows have read `byte_count` bytes of each member in `duration`.
  void add_interval(uint64_t byte_count, Duration duration);
  // Reads are not spaced until the next add_interval().
  void reset_rate() { bytes_per_second_ = 0; }

  // Thread-safe. Returns the time at which a window may read `byte_count` bytes of each member.
  TimePoint reserve_start_time(uint64_t byte_count, TimePoint now);

 private:
  std::atomic<double> bytes_per_second_ = 0;
  std::atomic<TimePoint> next_start_time_{};
};

}  // namespace ecvol
