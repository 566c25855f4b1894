// Identifies what a disk without a superblock holds.
#pragma once

#include "engine/disk/disk.h"

namespace ecvol {

// Returns a clause such as "it is blank" or "it holds ext4 (LABEL=home)". It only reads the disk.
Task<Result<std::string>> describe_disk_content(DiskConnector& connector, std::string address);

}  // namespace ecvol
