// Derives a set's status from a checkpoint.
#pragma once

#include "engine/controller/set_status.h"
#include "engine/format/superblock.h"

namespace ecvol {

SetStatus describe_checkpoint(const Uuid& set_uuid, const Layout& layout, const Checkpoint& checkpoint,
                              BitMask reachable_slots);

}  // namespace ecvol
