// Gives each target that is far slower than another job's a limit of its own (R8).
//
// The pacer's limit is for the queues that all jobs share. A window that spends its time on one slow disk would hold a
// part of that limit meanwhile, and its duration would lower it.
#pragma once

#include <optional>
#include <vector>

#include "base/bit_mask.h"
#include "base/buffer.h"
#include "base/executor.h"

namespace ecvol {

// Windows in flight. The bytes are those of one member, and a window that only writes zeros has none.
struct WindowLoad {
  static WindowLoad make_single(uint64_t byte_count) { return {byte_count, 1, byte_count == 0 ? 1u : 0u}; }
  WindowLoad& operator+=(const WindowLoad& other);
  WindowLoad& operator-=(const WindowLoad& other);

  uint64_t byte_count = 0;
  size_t window_count = 0;
  size_t zero_window_count = 0;
};

// A job is identified by the slot of its first target.
class SlowTargets {
 public:
  // A job exists for this long after it has had a window waiting or in flight.
  static constexpr Duration kJobTimeout = 250ms;

  struct WindowSample {
    uint64_t byte_count = 0;
    TimePoint start_time;
    Duration duration{};
    Duration write_duration{};
  };

  explicit SlowTargets(size_t slot_count) : jobs_(slot_count) {}

  // A deferred job makes no other one slow.
  void record_job(uint32_t slot, bool is_deferred, TimePoint now);
  WindowLoad& get_load(uint32_t slot) { return jobs_[slot].load; }
  const WindowLoad& get_load(uint32_t slot) const { return jobs_[slot].load; }
  // The slot's own limit grows, up to `max_limit`, while its windows queue for at most `max_delay`.
  void add_sample(uint32_t slot, const WindowSample& sample, Duration max_delay, double max_limit);
  // No slot whose writes take less than `min_write_duration` becomes slow. Returns whether the slow slots have changed.
  bool update_slow_slots(Duration min_write_duration, TimePoint now);

  BitMask get_slow_slots() const { return slow_slots_; }
  double get_limit(uint32_t slot) const { return jobs_[slot].limit; }

 private:
  struct Job {
    WindowLoad load;
    bool is_deferred = false;
    TimePoint active_time;
    // Smoothed over its windows, and zero before the first one.
    Duration read_duration{};
    Duration write_duration{};
    // For a slow slot.
    TimePoint slow_time;
    std::optional<Duration> min_duration;  // Of the windows that started after `slow_time`.
    double limit = kBlockSize;
  };

  std::vector<Job> jobs_;
  BitMask active_slots_;
  BitMask slow_slots_;
};

}  // namespace ecvol
