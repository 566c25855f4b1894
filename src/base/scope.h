// Cooperative cancellation of a group of long-running tasks.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/task_group.h"

namespace ecvol {

// Thread-safe. Every task must end soon after stop(): it waits only on watched notifiers, on sleep_for(), or on I/O
// that stopping completes.
class Scope {
 public:
  bool is_stopped() const { return is_stopped_.load(); }
  void stop();
  // stop() notifies `notifier`, which must live as long as the scope can be stopped.
  void watch(Notifier& notifier);

  // Both return false if the scope is stopped.
  Task<bool> sleep_for(Duration duration);
  // `notifier` must be watched. Also returns false at `deadline`.
  template <typename Predicate>
  Task<bool> wait_until(Notifier& notifier, Predicate predicate, TimePoint deadline = kNoDeadline) {
    const bool is_met = co_await notifier.wait_until([&] { return is_stopped() || predicate(); }, deadline);
    co_return is_met && !is_stopped();
  }
  Task<> wait_until_stopped();

  TaskGroup& get_tasks() { return tasks_; }

 private:
  std::atomic<bool> is_stopped_ = false;
  Notifier stopped_;
  std::mutex mutex_;
  std::vector<Notifier*> watched_;
  TaskGroup tasks_;
};

}  // namespace ecvol
