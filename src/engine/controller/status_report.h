// Derives a set's status from a checkpoint.
#pragma once

#include "engine/controller/set_status.h"
#include "engine/format/superblock.h"

namespace ecvol {

SetStatus describe_checkpoint(const Uuid& set_uuid, const Layout& layout, const Checkpoint& checkpoint,
                              BitMask reachable_slots);
// Derives tolerated_failure_count and each member's same_drive_members from the other fields of the members.
void update_tolerated_failures(SetStatus& status);

}  // namespace ecvol
