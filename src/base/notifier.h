// A condition variable for coroutines.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <coroutine>
#include <mutex>

#include "base/task.h"

namespace ecvol {

// Thread-safe. A waiter resumes on its own executor, never inside notify_all().
class Notifier {
 public:
  class Waiter {
   public:
    Waiter(Notifier& notifier, uint64_t ticket, TimePoint deadline)
        : notifier_(notifier), ticket_(ticket), deadline_(deadline) {}
    bool await_ready() const { return false; }
    bool await_suspend(std::coroutine_handle<> handle);
    void await_resume();

   private:
    friend class Notifier;
    void expire();

    Notifier& notifier_;
    uint64_t ticket_;
    TimePoint deadline_;
    Executor* executor_ = nullptr;
    std::coroutine_handle<> handle_;
    std::optional<TimerId> timer_;
  };

  void notify_all();

  // Take a ticket before testing a condition; wait() returns at once if there was a notification since.
  uint64_t get_ticket() const { return state_.load() & ~kWaiterFlag; }
  [[nodiscard]] Waiter wait(uint64_t ticket, TimePoint deadline = kNoDeadline) { return {*this, ticket, deadline}; }

  // Returns false if `predicate` is still false at `deadline`.
  template <typename Predicate>
  Task<bool> wait_until(Predicate predicate, TimePoint deadline = kNoDeadline) {
    while (true) {
      const uint64_t ticket = get_ticket();
      if (predicate()) co_return true;
      if (deadline != kNoDeadline && get_time() >= deadline) co_return false;
      co_await wait(ticket, deadline);
    }
  }

 private:
  // Set while `waiters_` may have an element. It changes only under the mutex, and a notification without it needs
  // none.
  static constexpr uint64_t kWaiterFlag = 1;
  static constexpr uint64_t kNotificationStep = 2;

  std::atomic<uint64_t> state_ = 0;  // The ticket, and kWaiterFlag.
  std::mutex mutex_;
  absl::InlinedVector<Waiter*, 2> waiters_;
};

}  // namespace ecvol
