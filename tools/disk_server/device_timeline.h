// The timing model of a drive.
#pragma once

#include <atomic>
#include <coroutine>
#include <vector>

#include "engine/disk/disk.h"
#include "io/event_loop.h"
#include "tools/disk_server/disk_profile.h"

namespace ecvol {

enum class DiskProfile : uint8_t {
  kNone,  // Requests complete as soon as they have executed.
  kNvme,  // A 7.68 TB PCIe 4 drive.
  kSata,  // A SATA solid-state drive.
};

// Thread-safe. All requests occupy one first-in, first-out timeline, and complete a fixed latency after they leave it.
class DeviceTimeline {
 public:
  explicit DeviceTimeline(DiskProfile profile) : profile_(profile) {}
  // Returns the earliest completion time of a request that arrives at `arrival_time`.
  TimePoint add_request(DiskOperation operation, uint64_t length, TimePoint arrival_time);

 private:
  const DiskProfile profile_;
  alignas(64) std::atomic<TimePoint> busy_until_{};
};

// Delays the completions of one connection. The timeline spaces a batch of requests microseconds apart, and answering
// each separately would cost both ends a system call and a wake-up. So requests that arrive in one loop iteration and
// are due within `max_extra_delay` of each other complete together, when the last of them is due.
class CompletionScheduler final : private BatchHandler {
 public:
  explicit CompletionScheduler(Duration max_extra_delay) : max_extra_delay_(max_extra_delay) {}

  // Resumes at `deadline` or later.
  auto wait_until(TimePoint deadline) {
    struct Awaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<> handle) const { scheduler->add_waiter({time, handle}); }
      CompletionScheduler* scheduler;
      TimePoint time;
    };
    return Awaiter{{}, this, deadline};
  }

 private:
  struct Waiter {
    TimePoint deadline;
    std::coroutine_handle<> handle;
  };
  void add_waiter(Waiter waiter);
  void process_batch() override;

  const Duration max_extra_delay_;
  std::vector<Waiter> waiters_;
};

}  // namespace ecvol
