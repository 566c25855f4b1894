// Decides when a pinned thread leaves a CPU that another task has taken, where it goes, and when it returns.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/executor.h"

namespace ecvol {

enum class ThreadState : uint8_t { kRunning, kWaitingForCpu, kBlocked };

struct ThreadSample {
  ThreadState state = ThreadState::kBlocked;
  Duration cpu_time{};
};

// The kernel's side, by thread index.
class ThreadController {
 public:
  virtual ~ThreadController() = default;
  virtual ThreadSample sample_thread(size_t thread_index) = 0;
  // Returns false if `cpu` is no longer allowed.
  virtual bool pin_thread(size_t thread_index, int cpu) = 0;
};

// A thread never migrates to the CPU of one with a higher priority, or of a latency-critical one.
enum class ThreadPriority : uint8_t {
  kCooperative,  // It may share its CPU with another process, to which it yields.
  kBackground,
  kLatencyCritical,
};

struct PinnedThread {
  int home_cpu = 0;
  ThreadPriority priority = ThreadPriority::kBackground;
};

// The kernel cannot migrate a pinned thread, so it would wait for as long as the other task runs
// (journal/preempted-threads.md).
class MigrationPolicy {
 public:
  // A thread migrates once it has been runnable for this long without any CPU time.
  static constexpr Duration get_max_wait(ThreadPriority priority) {
    constexpr std::array<Duration, 3> kMaxWaits = {50ms, 8ms, 400us};
    return kMaxWaits[static_cast<size_t>(priority)];
  }
  // The interval between checks is inversely proportional to the latency-critical threads' CPU usage.
  static constexpr Duration kMinCheckInterval = 1ms;
  static constexpr Duration kMaxCheckInterval = 32ms;
  // A thread's time away from its home CPU doubles up to this, while it finds that CPU still taken.
  static constexpr Duration kMaxAbsence = 1s;
  // A CPU on which a migrated thread has waited for an outside task takes no thread for this long. So threads stay at
  // home while all CPUs are contended.
  static constexpr Duration kHostingPause = 100ms;

  MigrationPolicy(const std::vector<PinnedThread>& threads, ThreadController& controller);

  // Returns the time of the next call.
  TimePoint check_threads(TimePoint now);

 private:
  struct Entry : PinnedThread {
    bool is_latency_critical() const { return priority == ThreadPriority::kLatencyCritical; }
    Duration get_max_wait() const { return MigrationPolicy::get_max_wait(priority); }

    int cpu = 0;
    Duration cpu_time{};
    std::optional<TimePoint> wait_start_time{};
    Duration absence{};
    TimePoint return_time{};  // Of the current absence, or else of the last one.
    TimePoint next_hosting_time{};
  };

  void start_round(TimePoint now);
  void check_thread(size_t thread_index, TimePoint now);
  void leave_home(size_t thread_index, TimePoint now);
  void leave_host(size_t thread_index, TimePoint now);
  void return_home(size_t thread_index, TimePoint now);
  std::optional<int> choose_cpu(ThreadPriority priority, TimePoint now);
  bool move_thread(size_t thread_index, int cpu);

  ThreadController& controller_;
  std::vector<Entry> entries_;
  size_t next_host_index_ = 0;
  uint64_t round_count_ = 0;
  TimePoint round_time_;
  Duration check_interval_ = kMaxCheckInterval;
  Duration critical_cpu_time_{};  // Sampled since round_time_.
};

}  // namespace ecvol
