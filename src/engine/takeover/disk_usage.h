// Tells whether a running controller uses a disk, without disturbing its reservation.
#pragma once

#include "engine/checkpoint/disk_handle.h"

namespace ecvol {

// Fails with kFailedPrecondition if `disk` is a member, a mirror or a spare of a set whose controller runs, even a
// member that is absent or offline there (M6). It watches the superblock for one lease, or for `default_lease_duration`
// if the disk states none, and reads the other disks that the superblock names. A blank disk passes at once.
Task<Status> check_disk_unused(DiskConnector& connector, DiskHandle& disk, Duration default_lease_duration);

// Whether a controller writes to the disk itself within `lease_duration`.
Task<Result<bool>> is_superblock_changing(DiskHandle& disk, Duration lease_duration);

}  // namespace ecvol
