// Tells an outage that keeps ending and returning from one that lasts.
#pragma once

#include <array>
#include <mutex>

#include "base/executor.h"

namespace ecvol {

// Thread-safe.
class RecentRecoveries {
 public:
  void record_state(bool is_in_outage, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_in_outage_, is_in_outage) && !is_in_outage) recovery_times_ = {recovery_times_[1], now};
  }

  // Whether two outages have ended since `start_time`. One may be a link that has returned before it was cut again.
  bool is_flapping(TimePoint start_time) const {
    const std::lock_guard lock(mutex_);
    return recovery_times_[0] >= start_time;
  }

 private:
  mutable std::mutex mutex_;
  bool is_in_outage_ = false;
  std::array<TimePoint, 2> recovery_times_ = {TimePoint::min(), TimePoint::min()};  // Oldest first.
};

}  // namespace ecvol
