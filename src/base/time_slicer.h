// Keeps a burst of operations from holding an executor, whose timers and I/O run only between its callbacks.
#pragma once

#include <deque>

#include "base/task_group.h"

namespace ecvol {

// Belongs to one executor. Operations start in the order of their arrival, for at most one slice between two polls.
// The work of an operation counts up to its next suspension.
class TimeSlicer {
 public:
  static constexpr Duration kSliceDuration = 1ms;
  // A full slice is followed by a pause as long as its excess, within these bounds. An exchange with the disks takes
  // several polls, and would otherwise wait for one long operation at each.
  static constexpr Duration kMinPauseDuration = 250us;
  static constexpr Duration kMaxPauseDuration = 20ms;

  // `tasks` gets the task that starts the waiting operations.
  explicit TimeSlicer(TaskGroup& tasks) : tasks_(tasks) {}

  [[nodiscard]] auto wait_for_turn() {
    struct Awaiter : std::suspend_always {
      bool await_ready() const { return slicer->try_start_operation(); }
      void await_suspend(std::coroutine_handle<> handle) const { slicer->waiters_.push_back(handle); }
      TimeSlicer* slicer;
    };
    return Awaiter{{}, this};
  }

 private:
  bool try_start_operation();
  Task<> run_slices();

  TaskGroup& tasks_;
  std::deque<std::coroutine_handle<>> waiters_;
  std::optional<TimePoint> slice_end_time_;  // Set while run_slices() runs.
};

}  // namespace ecvol
