// Decides when a mirror becomes its member's primary, and when the set lets it go (M13).
#pragma once

#include "engine/format/superblock.h"

namespace ecvol {

enum class PrimarySync : uint8_t {
  kInSync,
  kCatchingUp,  // Out of sync, with its cursor at the last row.
  kRebuilding,
  kUnrecorded,  // It was given up while p other members were out of sync, so it is not recorded as such yet (M3).
};

enum class PrimaryAbsence : uint8_t {
  kNone,     // Connected, offline, or absent for less than `absence_timeout`.
  kLasting,  // Absent for that long, or the member has no disk.
  kGivenUp,  // A spare could replace it.
};

struct MirrorState {
  SlotRole role = SlotRole::kFormer;
  bool is_connected = false;
  bool is_complete = false;  // Its cursor is at the last row, and it has no dirty row.
  bool has_damage = false;   // It has blocks that await their repair.
  bool is_given_up = false;  // It has been absent for `copy_target_timeout`.
  PrimarySync primary_sync = PrimarySync::kInSync;
  PrimaryAbsence primary_absence = PrimaryAbsence::kNone;
  bool is_primary_offline = false;
  bool is_primary_connected = false;
  uint32_t parity_count = 0;
  uint32_t other_lost_count = 0;  // Of the other members.
};

// The caller skips kCancel and kRelease while the mirror has a block that a damaged row needs.
enum class MirrorAction : uint8_t { kKeep, kSwitch, kCancel, kRelease };

MirrorAction decide_mirror_action(const MirrorState& state);

}  // namespace ecvol
