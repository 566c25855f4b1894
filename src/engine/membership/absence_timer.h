// Decides when a disk is given up: after it has had no session for a total of the spare timeout since it last made
// progress. The rule is the same for a dead disk and for one that connects and fails again. Time in a session never
// counts, so a slow or paused rebuild costs no disk.
#pragma once

#include <optional>

#include "engine/session/pause_detector.h"

namespace ecvol {

class AbsenceTimer {
 public:
  Duration get_absence() const { return absence_; }
  // Adds the time since the last call, if that one had `is_absent`, without the pauses of the controller.
  void update_absence(bool is_absent, TimePoint now, const PauseDetector& pause_detector);

  struct Progress {
    uint64_t cursor = 0;
    bool is_rebuilt = false;  // The cursor is at the end.
    uint64_t dirty_row_count = 0;
    bool is_blocked = false;  // The rebuild is paused, or waits for other members.
    // The disk has refused a write a moment ago. A full one may accept a few more rows in each session.
    bool has_refused_write = false;
  };
  // The disk has confirmed a checkpoint. The timer restarts if the disk has made progress, or has none to make.
  void record_confirmation(const Progress& progress);

 private:
  Duration absence_{};
  std::optional<TimePoint> absent_since_;
  std::optional<uint64_t> cursor_;
  // The lowest count of this catch-up. Progress must beat it, and not merely shrink the count within a session: in each
  // session, a full disk still accepts the rows that it has allocated.
  std::optional<uint64_t> min_dirty_row_count_;
};

}  // namespace ecvol
