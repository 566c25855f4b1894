// Measures the time in which the controller, or one of its threads, did not run: after SIGSTOP, in a paused virtual
// machine, or on an overloaded CPU.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "base/executor.h"

namespace ecvol {

// Thread-safe. Each thread that runs calls record_heartbeat() at least once in `period`.
class PauseDetector {
 public:
  // For a pause of all threads, which postpones requests and so must not be overestimated (P4): a gap of more than two
  // periods is a pause, except for its first period.
  static PauseDetector make_for_process(Duration period) { return {2 * period, period}; }
  // For the starvation of one thread, which must not be attributed to a disk: a gap that is a quarter too long is a
  // pause.
  static PauseDetector make_for_thread(Duration period) { return {period + period / 4, {}}; }

  void record_heartbeat(TimePoint now);
  // The paused time between `start_time` and `now`. It includes a pause that no heartbeat has ended yet, because the
  // timers of requests may run before the first heartbeat.
  Duration get_paused_duration(TimePoint start_time, TimePoint now) const;
  Duration get_running_duration(TimePoint start_time, TimePoint now) const {
    return now - start_time - get_paused_duration(start_time, now);
  }
  bool is_paused(TimePoint now) const { return get_last_pause_end(now) == now; }
  // `now` if no heartbeat has ended the pause yet, and TimePoint::min() if there was none.
  TimePoint get_last_pause_end(TimePoint now) const;

 private:
  struct Pause {
    TimePoint begin;
    TimePoint end;
  };

  PauseDetector(Duration max_gap, Duration running_part) : max_gap_(max_gap), running_part_(running_part) {}
  std::optional<Pause> get_current_pause(TimePoint now) const;

  const Duration max_gap_;
  const Duration running_part_;  // Of a longer gap.
  mutable std::mutex mutex_;
  std::optional<TimePoint> heartbeat_time_;
  std::deque<Pause> pauses_;
};

}  // namespace ecvol
