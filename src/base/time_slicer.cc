#include "base/time_slicer.h"

#include <algorithm>

namespace ecvol {

bool TimeSlicer::try_start_operation() {
  if (slice_end_time_) return waiters_.empty() && get_time() < *slice_end_time_;
  slice_end_time_ = get_time() + kSliceDuration;
  tasks_.spawn(run_slices());
  return true;
}

Task<> TimeSlicer::run_slices() {
  co_await yield_execution();
  while (!waiters_.empty()) {
    const TimePoint end_time = get_time() + kSliceDuration;
    slice_end_time_ = end_time;
    do {
      const std::coroutine_handle<> waiter = waiters_.front();
      waiters_.pop_front();
      waiter.resume();
    } while (!waiters_.empty() && get_time() < end_time);
    if (const Duration excess = get_time() - end_time; excess >= Duration::zero())
      co_await sleep_for(std::clamp(excess, kMinPauseDuration, kMaxPauseDuration));
    co_await yield_execution();
  }
  slice_end_time_.reset();
}

}  // namespace ecvol
