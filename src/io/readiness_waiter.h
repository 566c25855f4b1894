// Lets a coroutine wait for events of a descriptor.
#pragma once

#include <coroutine>
#include <optional>

#include "io/event_loop.h"

namespace ecvol {

// One coroutine waits at a time.
class ReadinessWaiter : public DescriptorWatcher {
 public:
  // Resumes at the next event or at `deadline`.
  auto wait_for_event(TimePoint deadline) {
    struct Awaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<> handle) const {
        waiter->handle_ = handle;
        waiter->timer_ = Executor::get_current().start_timer(time, [target = waiter] { target->resume_waiter(); });
      }
      ReadinessWaiter* waiter;
      TimePoint time;
    };
    return Awaiter{{}, this, deadline};
  }

  void handle_events(uint32_t /*events*/) override { resume_waiter(); }

 private:
  void resume_waiter() {
    if (!handle_) return;
    Executor::get_current().cancel_timer(timer_);
    std::exchange(handle_, nullptr).resume();
  }

  std::coroutine_handle<> handle_;
  TimerId timer_;
};

}  // namespace ecvol
