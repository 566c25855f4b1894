#include "engine/lane/unreadable_row_gate.h"

namespace ecvol {

bool UnreadableRowGate::try_admit_row(uint64_t row, TimePoint now) {
  const Layout& layout = array_.context.layout;
  if (!array_.get_marked_positions(row, layout.get_data_positions(), RowMark::kLost).is_empty() &&
      !array_.get_marked_positions(row, layout.get_all_members(), RowMark::kUnreadable).is_empty()) {
    // The row holds the journal's tail. By this deadline a silent member that delays the window is disconnected.
    const TimePoint deadline = now + 3 * array_.context.options.absence_timeout / 2;
    Wait& wait = waits_.try_emplace(row, nullptr, deadline).first->second;
    if (wait.ticket == nullptr || *wait.ticket == VerificationState::kSkipped)
      wait.ticket = array_.verification_queue.add_row(row);
    const bool is_verified = wait.ticket != nullptr && *wait.ticket == VerificationState::kFinished;
    if (!is_verified && now < wait.deadline) return false;
  }
  waits_.erase(row);
  return true;
}

}  // namespace ecvol
