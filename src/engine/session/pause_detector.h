// Measures the time in which no thread of the controller ran, for example after SIGSTOP or in a paused virtual machine.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "base/executor.h"

namespace ecvol {

// Thread-safe. A gap of more than two periods between heartbeats is a pause, except for its first period.
class PauseDetector {
 public:
  explicit PauseDetector(Duration period) : period_(period) {}

  Duration get_period() const { return period_; }
  // Each thread that runs calls this at least once in a period.
  void record_heartbeat(TimePoint now);
  // The paused time between `start_time` and `now`. It includes a pause that no heartbeat has ended yet, because the
  // timers of requests may run before the first heartbeat.
  Duration get_paused_duration(TimePoint start_time, TimePoint now) const;
  Duration get_running_duration(TimePoint start_time, TimePoint now) const {
    return now - start_time - get_paused_duration(start_time, now);
  }

 private:
  struct Pause {
    TimePoint begin;
    TimePoint end;
  };

  std::optional<Pause> get_current_pause(TimePoint now) const;

  const Duration period_;
  mutable std::mutex mutex_;
  std::optional<TimePoint> heartbeat_time_;
  std::deque<Pause> pauses_;
};

}  // namespace ecvol
