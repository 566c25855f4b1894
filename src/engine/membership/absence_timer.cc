#include "engine/membership/absence_timer.h"

#include <utility>

namespace ecvol {

void AbsenceTimer::update_absence(bool is_absent, TimePoint now, const PauseDetector& pause_detector) {
  if (absent_since_) absence_ += pause_detector.get_running_duration(*absent_since_, now);
  absent_since_ = is_absent ? std::optional(now) : std::nullopt;
}

void AbsenceTimer::record_confirmation(const Progress& progress) {
  const bool has_cursor_moved = std::exchange(cursor_, progress.cursor).value_or(progress.cursor) != progress.cursor &&
                                !progress.has_refused_write;
  const bool is_complete = progress.is_rebuilt && progress.dirty_row_count == 0;
  const bool has_caught_up =
      progress.is_rebuilt && progress.dirty_row_count < min_dirty_row_count_.value_or(0) && !progress.has_refused_write;
  if (has_cursor_moved || is_complete || has_caught_up || progress.is_blocked) {
    absence_ = {};
    absent_since_.reset();
  }
  if (is_complete || !progress.is_rebuilt || progress.is_blocked) {
    min_dirty_row_count_.reset();
  } else if (has_caught_up || !min_dirty_row_count_) {
    min_dirty_row_count_ = progress.dirty_row_count;
  }
}

}  // namespace ecvol
