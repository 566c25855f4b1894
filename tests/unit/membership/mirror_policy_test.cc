#include "engine/membership/mirror_policy.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

std::vector<MirrorState> enumerate_states() {
  using enum PrimarySync;
  std::vector<MirrorState> states;
  for (const SlotRole role : {SlotRole::kCopyTarget, SlotRole::kFormer}) {
    for (const PrimarySync sync : {kInSync, kCatchingUp, kRebuilding, kUnrecorded}) {
      for (const auto absence : {PrimaryAbsence::kNone, PrimaryAbsence::kLasting, PrimaryAbsence::kGivenUp}) {
        for (uint32_t lost_count = 0; lost_count <= 3; ++lost_count) {
          for (BitMask flags; flags.bits < 64; ++flags.bits) {
            states.push_back({role, flags.contains(0), flags.contains(1), flags.contains(2), flags.contains(3), sync,
                              absence, flags.contains(4), flags.contains(5), /*parity_count=*/2, lost_count});
          }
        }
      }
    }
  }
  return states;
}

TEST(MirrorPolicyTest, NoActionCostsTheMemberARow) {
  for (const MirrorState& state : enumerate_states()) {
    const bool is_in_sync = state.primary_sync == PrimarySync::kInSync;
    switch (decide_mirror_action(state)) {
      case MirrorAction::kSwitch:
        ASSERT_TRUE(state.is_connected && state.primary_sync != PrimarySync::kUnrecorded);
        ASSERT_TRUE(state.is_complete || state.primary_absence != PrimaryAbsence::kNone);
        ASSERT_TRUE(!is_in_sync || (state.role == SlotRole::kCopyTarget && state.is_complete && !state.has_damage));
        break;
      case MirrorAction::kRelease:
        ASSERT_TRUE(state.role == SlotRole::kFormer && is_in_sync && state.other_lost_count < state.parity_count);
        ASSERT_TRUE(state.is_primary_connected);
        break;
      case MirrorAction::kCancel:
        ASSERT_TRUE(state.role == SlotRole::kCopyTarget && !state.is_connected && state.is_given_up);
        break;
      case MirrorAction::kKeep:
        break;
    }
  }
}

TEST(MirrorPolicyTest, ConnectedMirrorEndsTheWaitForARebuildOrADeadPrimary) {
  for (const MirrorState& state : enumerate_states()) {
    if (!state.is_connected || state.is_primary_offline || state.primary_sync != PrimarySync::kRebuilding) continue;
    if ((state.is_complete && !state.has_damage) || state.primary_absence == PrimaryAbsence::kGivenUp) {
      ASSERT_EQ(decide_mirror_action(state), MirrorAction::kSwitch);
    }
  }
}

// Otherwise the two disks of a finished copy would change roles without end.
TEST(MirrorPolicyTest, FormerDiskNeverReplacesAWorkingCompletePrimary) {
  for (const MirrorState& state : enumerate_states()) {
    if (state.role == SlotRole::kFormer && state.primary_sync != PrimarySync::kRebuilding &&
        state.primary_absence == PrimaryAbsence::kNone) {
      ASSERT_NE(decide_mirror_action(state), MirrorAction::kSwitch);
    }
  }
}

}  // namespace
}  // namespace ecvol
