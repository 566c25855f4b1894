// The engine's only access to threads, time and randomness. The io_uring event loop and the simulator implement it.
#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace ecvol {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
struct BootClock;
using BootTime = std::chrono::time_point<BootClock, Duration>;
using Callback = absl::AnyInvocable<void()>;
using namespace std::chrono_literals;

// The default value names no timer.
struct TimerId {
  uint64_t serial = 0;
  size_t slot_index = 0;
};

inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

class IdleWorkQueue;

// Runs callbacks one at a time. Only post() may be called from another thread.
class Executor {
 public:
  virtual ~Executor() = default;

  // The executor whose callback is running on this thread.
  static Executor& get_current();
  static void set_current(Executor* executor);

  // Monotonic time. All executors of one process share the clock.
  virtual TimePoint get_time() = 0;
  // Monotonic time that, unlike get_time(), also advances while the machine is suspended.
  virtual BootTime get_boot_time() { return BootTime(get_time().time_since_epoch()); }
  virtual uint64_t get_random() = 0;
  // Fills at most 256 bytes with random values that no result of get_random() reveals.
  virtual void fill_secret(std::span<uint8_t> secret);
  // Callbacks from one thread run in order, never inside post(). An executor polls for I/O between a callback and the
  // callbacks that it posts, so a coroutine that yields in a loop does not starve I/O.
  virtual void post(Callback callback) = 0;
  virtual TimerId start_timer(TimePoint deadline, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId timer) = 0;
  // Any thread. The total time in which the executor's CPU was not available for bulk transfers.
  virtual Duration get_occupied_duration() const { return {}; }
  // Null unless other threads help with this executor's computations.
  virtual IdleWorkQueue* get_idle_work_queue() const { return nullptr; }
};

inline TimePoint get_time() {
  return Executor::get_current().get_time();
}

inline BootTime get_boot_time() {
  return Executor::get_current().get_boot_time();
}

// Timers in the order of their deadlines, and then of their start, for Executor implementations. Most requests start a
// timer and cancel it, and neither allocates memory nor moves another timer's callback.
class TimerQueue {
 public:
  TimerId add_timer(TimePoint deadline, Callback callback);
  void remove_timer(TimerId timer);
  TimePoint get_next_deadline() const { return heap_.empty() ? kNoDeadline : heap_.front().deadline; }
  // Removes the earliest timer. The queue must not be empty.
  Callback pop_timer() { return take_timer(0); }

 private:
  struct HeapEntry {
    bool precedes(const HeapEntry& other) const {
      return std::pair(deadline, timer.serial) < std::pair(other.deadline, other.timer.serial);
    }

    TimePoint deadline;
    TimerId timer;
  };
  struct Slot {
    Callback callback;
    size_t heap_index = 0;  // Outdated while the slot is free.
  };

  Callback take_timer(size_t heap_index);
  // Stores `entry` in the gap at `heap_index`, after moving that gap to where the entry belongs.
  void fill_gap(size_t heap_index, HeapEntry entry);

  std::vector<HeapEntry> heap_;
  std::vector<Slot> slots_;
  std::vector<size_t> free_slot_indexes_;
  uint64_t next_serial_ = 1;
};

}  // namespace ecvol
