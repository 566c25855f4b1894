// Keeps a checkpoint's records of the drives that are no members.
#pragma once

#include <span>

#include "engine/format/superblock.h"

namespace ecvol {

// Adds the drives of `previous_members` that have been replaced. Removes the former drives that are in use again, and
// the drives of former spares.
void update_drive_records(Checkpoint& checkpoint, std::span<const MemberRecord> previous_members);

}  // namespace ecvol
