// Preparation of the DISK arguments that an operator gives.
#pragma once

#include <string>
#include <vector>

#include "engine/disk/disk.h"

namespace ecvol {

// Makes a relative device path absolute, because the superblocks record it for other processes.
std::string resolve_disk_address(const std::string& address);

// For disks that were started a moment ago: returns when none is unreachable, or after 2 s. The operation that follows
// reports any error.
Task<> wait_for_disks(DiskConnector& connector, std::vector<std::string> addresses);

}  // namespace ecvol
