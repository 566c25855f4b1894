// Decides whether the snapshots that one command has created all still exist.
#pragma once

#include <span>

#include "base/status.h"
#include "engine/catalog/catalog_format.h"

namespace ecvol {

// `volumes` are all of the set, and `last_id` is the last id that it has given to a volume or a snapshot. Returns
// kFailedPrecondition if the group of `snapshot` lacks one. Release 5.0.0 stored no group size, so its groups also fail
// if they may lack one.
Status check_whole_group(std::span<const VolumeEntry* const> volumes, const SnapshotEntry& snapshot, uint32_t last_id);

}  // namespace ecvol
