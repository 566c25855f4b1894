#include "engine/session/pause_detector.h"

#include <algorithm>

namespace ecvol {
namespace {

// Each pause ends a gap of more than a period, so this covers a timeout of as many periods.
constexpr size_t kMaxPauseCount = 64;

}  // namespace

void PauseDetector::record_heartbeat(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (const std::optional<Pause> pause = get_current_pause(now)) {
    if (!pauses_.empty() && pauses_.back().end == pause->begin) {
      pauses_.back().end = pause->end;
    } else {
      if (pauses_.size() == kMaxPauseCount) pauses_.pop_front();
      pauses_.push_back(*pause);
    }
  }
  heartbeat_time_ = std::max(heartbeat_time_.value_or(now), now);
}

Duration PauseDetector::get_paused_duration(TimePoint start_time, TimePoint now) const {
  const auto get_overlap = [&](const Pause& pause) {
    return std::max(Duration::zero(), std::min(pause.end, now) - std::max(pause.begin, start_time));
  };
  const std::lock_guard lock(mutex_);
  const std::optional<Pause> current_pause = get_current_pause(now);
  Duration duration = current_pause ? get_overlap(*current_pause) : Duration::zero();
  for (const Pause& pause : pauses_) duration += get_overlap(pause);
  return duration;
}

TimePoint PauseDetector::get_last_pause_end(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  if (get_current_pause(now)) return now;
  return pauses_.empty() ? TimePoint::min() : pauses_.back().end;
}

std::optional<PauseDetector::Pause> PauseDetector::get_current_pause(TimePoint now) const {
  if (!heartbeat_time_ || now <= *heartbeat_time_ + max_gap_) return std::nullopt;
  return Pause{*heartbeat_time_ + running_part_, now};
}

}  // namespace ecvol
