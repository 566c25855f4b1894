#include "base/notifier.h"

#include <algorithm>

namespace ecvol {

bool Notifier::Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  executor_ = &Executor::get_current();
  {
    const std::lock_guard lock(notifier_.mutex_);
    if ((notifier_.state_.fetch_or(kWaiterFlag) & ~kWaiterFlag) != ticket_) return false;
    notifier_.waiters_.push_back(this);
  }
  // A notification from another thread cannot resume the coroutine yet: it posts to this executor.
  if (deadline_ != kNoDeadline) timer_ = executor_->start_timer(deadline_, [this] { expire(); });
  return true;
}

void Notifier::Waiter::await_resume() {
  if (timer_) executor_->cancel_timer(*timer_);
}

void Notifier::Waiter::expire() {
  timer_.reset();
  {
    const std::lock_guard lock(notifier_.mutex_);
    auto* const position = std::ranges::find(notifier_.waiters_, this);
    if (position == notifier_.waiters_.end()) return;
    notifier_.waiters_.erase(position);
  }
  handle_.resume();
}

void Notifier::notify_all() {
  for (uint64_t state = state_.load(); (state & kWaiterFlag) == 0;) {
    if (state_.compare_exchange_weak(state, state + kNotificationStep)) return;
  }
  absl::InlinedVector<Waiter*, 2> waiters;
  {
    const std::lock_guard lock(mutex_);
    for (uint64_t state = state_.load();
         !state_.compare_exchange_weak(state, (state & ~kWaiterFlag) + kNotificationStep);) {
    }
    waiters.swap(waiters_);
  }
  for (Waiter* waiter : waiters) waiter->executor_->post(waiter->handle_);
}

}  // namespace ecvol
