// A thread that applies MigrationPolicy to pinned event loop threads.
#pragma once

#include <pthread.h>

#include <memory>
#include <vector>

#include "base/task.h"
#include "io/event_loop.h"
#include "io/migration_policy.h"

namespace ecvol {

// Destroy it before any monitored thread ends.
class PreemptionMonitor final : private ThreadController {
 public:
  struct MonitoredLoop {
    Executor* loop = nullptr;  // Its thread is running, and pinned to `thread.home_cpu`.
    PinnedThread thread;
  };

  // The monitor's thread inherits the caller's affinity mask.
  static Result<std::unique_ptr<PreemptionMonitor>> start(const std::vector<MonitoredLoop>& loops);

 private:
  struct ThreadHandle {
    pthread_t thread{};
    clockid_t cpu_clock{};
    FileDescriptor stat_file;
  };

  explicit PreemptionMonitor(const std::vector<PinnedThread>& threads) : policy_(threads, *this) {}
  static Task<Result<ThreadHandle>> open_current_thread();
  void check_threads();
  ThreadSample sample_thread(size_t thread_index) override;
  bool pin_thread(size_t thread_index, int cpu) override;

  std::vector<ThreadHandle> handles_;
  MigrationPolicy policy_;
  std::unique_ptr<EventLoopThread> thread_;  // The last member, so that it stops first.
};

}  // namespace ecvol
