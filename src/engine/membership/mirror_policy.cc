#include "engine/membership/mirror_policy.h"

namespace ecvol {
namespace {

bool is_out_of_sync(PrimarySync sync) {
  return sync == PrimarySync::kCatchingUp || sync == PrimarySync::kRebuilding;
}

MirrorAction decide_target_action(const MirrorState& state) {
  if (!state.is_connected) {
    const bool is_outage = is_out_of_sync(state.primary_sync) && state.other_lost_count >= state.parity_count;
    return state.is_given_up && !is_outage ? MirrorAction::kCancel : MirrorAction::kKeep;
  }
  if (state.primary_sync == PrimarySync::kUnrecorded) return MirrorAction::kKeep;
  // Rows that need the source would wait for it without end, so the target takes over as a spare would.
  const bool is_source_given_up =
      is_out_of_sync(state.primary_sync) && state.primary_absence == PrimaryAbsence::kGivenUp;
  return (state.is_complete && !state.has_damage) || is_source_given_up ? MirrorAction::kSwitch : MirrorAction::kKeep;
}

MirrorAction decide_former_action(const MirrorState& state) {
  if (state.primary_sync == PrimarySync::kInSync) {
    // While p other members are lost, an unreadable sector of the primary would lose its block. A dead primary counts
    // as in sync until its absence can be recorded (M3).
    const bool is_redundant = state.is_primary_connected && state.other_lost_count < state.parity_count;
    return is_redundant ? MirrorAction::kRelease : MirrorAction::kKeep;
  }
  if (!state.is_connected || !is_out_of_sync(state.primary_sync) || state.is_primary_offline)
    return MirrorAction::kKeep;
  // A primary that only catches up gets its rows from this mirror.
  const bool ends_rebuild_wait = state.is_complete && state.primary_sync == PrimarySync::kRebuilding;
  return ends_rebuild_wait || state.primary_absence != PrimaryAbsence::kNone ? MirrorAction::kSwitch
                                                                             : MirrorAction::kKeep;
}

}  // namespace

MirrorAction decide_mirror_action(const MirrorState& state) {
  ECVOL_CHECK(state.role == SlotRole::kCopyTarget || state.role == SlotRole::kFormer, static_cast<int>(state.role));
  return state.role == SlotRole::kCopyTarget ? decide_target_action(state) : decide_former_action(state);
}

}  // namespace ecvol
