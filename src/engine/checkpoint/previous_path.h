// A reservation of a local drive covers one device node, but a drive may have several (L4).
#pragma once

#include "engine/checkpoint/disk_handle.h"

namespace ecvol {

// Fails while writes that were sent to `disk` through `previous_address` may still execute. An empty address means
// the one that the disk's own checkpoint records. The same applies to the superblock's device_path, which the next
// promise updates after a success.
Task<Status> check_previous_path(DiskConnector& connector, ReservedDisk& disk, std::string previous_address,
                                 Duration timeout);
// The same for a reserved disk that is about to be overwritten, which erases its device_path. The disk may be a copy
// whose original is in use at that path.
Task<Status> check_path_before_overwrite(DiskConnector& connector, DiskHandle& disk, Duration timeout);

}  // namespace ecvol
