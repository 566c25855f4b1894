// Measures the time in which one more failure of a disk would make the set unavailable.
#pragma once

#include <optional>

#include "base/executor.h"

namespace ecvol {

class RedundancyTimer {
 public:
  // Of the present period without redundancy, or zero.
  Duration get_duration() const { return duration_; }
  Duration get_total_duration() const { return total_duration_; }
  void update_durations(bool has_redundancy, TimePoint now) {
    const Duration elapsed = now - update_time_.value_or(now);
    total_duration_ += elapsed;
    duration_ = has_redundancy ? Duration() : duration_ + elapsed;
    update_time_ = has_redundancy ? std::nullopt : std::optional(now);
  }

 private:
  std::optional<TimePoint> update_time_;  // Only without redundancy.
  Duration duration_{};
  Duration total_duration_{};
};

}  // namespace ecvol
