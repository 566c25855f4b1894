// Which standbys can take over, and in which order, so that they do not preempt each other.
#pragma once

#include "engine/format/options.h"
#include "engine/format/superblock.h"

namespace ecvol {

// The members that `next` records as out of sync, although the last committed checkpoint has the same disks in sync.
inline BitMask list_uncommitted_absences(const Layout& layout, const Checkpoint& committed, const Checkpoint& next) {
  BitMask members;
  for (const uint32_t member : layout.get_all_members()) {
    const MemberRecord& record = next.slots[member];
    if (record.is_out_of_sync && !record.is_rebuilding && !record.is_offline &&
        !committed.slots[member].is_out_of_sync && committed.slots[member].disk_uuid == record.disk_uuid) {
      members.insert(member);
    }
  }
  return members;
}

// The members that may have missed a write (M3). A successor has the others in sync as soon as it reaches them.
inline BitMask list_outdated_members(const Layout& layout, const Checkpoint& checkpoint) {
  BitMask members;
  for (const uint32_t member : layout.get_all_members()) {
    if (checkpoint.slots[member].is_out_of_sync) members.insert(member);
  }
  return members - BitMask{checkpoint.uncommitted_absences};
}

// The number of standbys that may precede this one. The previous controller, of `previous_rank`, is none of them. The
// one that it has named is the first. Another one that has handed the set over follows all that have not.
inline uint32_t count_preceding_standbys(const EngineOptions& options, uint32_t previous_rank, bool has_handed_over,
                                         uint32_t successor_number = 0) {
  if (successor_number == options.rank + 1) return 0;
  const uint32_t position = options.rank - (previous_rank < options.rank ? 1 : 0) + (successor_number != 0 ? 1 : 0);
  return position + (has_handed_over ? options.controller_count - 1 : 0);
}

}  // namespace ecvol
