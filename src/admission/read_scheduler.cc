#include "admission/read_scheduler.h"

#include <algorithm>

namespace ecvol {

void ReadScheduler::record_read(uint64_t length) {
  credit_ -= std::clamp(static_cast<int64_t>(length), kMinCost, kMaxCost);
  post_refill_if_exhausted();
}

void ReadScheduler::record_write(TimePoint now) {
  write_time_ = now;
  if (is_refill_posted_) write_credit_ += kMinCost;
}

void ReadScheduler::post_refill_if_exhausted() {
  if (credit_ > 0 || std::exchange(is_refill_posted_, true)) return;
  Executor::get_current().post([self = shared_from_this()] { self->refill_credit(); });
}

void ReadScheduler::refill_credit() {
  credit_ += (has_recent_write() ? kQuantumWithWrites : kQuantum) + std::exchange(write_credit_, 0);
  while (credit_ > 0 && !waiters_.empty()) {
    const std::coroutine_handle<> waiter = waiters_.front();
    waiters_.pop_front();
    waiter.resume();
  }
  is_refill_posted_ = false;
  post_refill_if_exhausted();
}

}  // namespace ecvol
