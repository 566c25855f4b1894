// Lets threads compute for others in the time that they would spend polling (journal/idle-decoding.md).
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <deque>
#include <optional>

#include "base/spinning_mutex.h"
#include "base/task_group.h"

namespace ecvol {

class DivisibleJob;

// Thread-safe. It must outlive its jobs.
class IdleWorkQueue {
 public:
  // Runs one step of the oldest job. Returns false if there is none, or another thread holds the queue's mutex.
  bool try_run_step();

 private:
  friend class DivisibleJob;

  SpinningMutex mutex_;
  std::deque<DivisibleJob*> jobs_;  // Those with unclaimed steps.
  alignas(64) std::atomic<bool> has_jobs_ = false;
};

// A computation whose steps take a few microseconds each, and may run in any order and on any thread. Its owner calls
// run_next_steps() until that returns false, so the job needs no idle thread, and then awaits join().
class DivisibleJob {
 public:
  // Runs the steps from `begin` to before `end`. It must not block, or use an executor.
  using StepFunction = absl::AnyInvocable<void(size_t begin, size_t end) const>;

  // If `queue` is null, the owner runs every step.
  DivisibleJob(IdleWorkQueue* queue, size_t step_count, StepFunction function);
  DivisibleJob(const DivisibleJob&) = delete;
  DivisibleJob& operator=(const DivisibleJob&) = delete;

  // Runs the unclaimed steps up to the next multiple of `alignment`. Returns whether there were further ones.
  bool run_next_steps(size_t alignment);
  // Waits for the steps that other threads are running.
  Task<> join() { return tasks_.join(); }

 private:
  friend class IdleWorkQueue;

  // `lock` holds the queue's mutex, if there is a queue. Another thread may destroy the job before this returns.
  bool claim_and_run_steps(size_t alignment, std::unique_lock<SpinningMutex> lock);

  IdleWorkQueue* const queue_;
  const size_t step_count_;
  const StepFunction function_;
  size_t claimed_count_ = 0;  // Under the queue's mutex.
  std::atomic<size_t> finished_count_ = 0;
  TaskGroup tasks_;
  std::optional<decltype(std::declval<TaskGroup>().enter())> entry_;  // Until the last step has finished.
};

}  // namespace ecvol
