// Reads a drive's model, serial number and slot from sysfs.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "engine/disk/disk.h"

namespace ecvol {

// Reads only attributes that the kernel has cached. A partition has the identity of its drive.
DriveIdentity read_drive_identity(dev_t device_number, const std::filesystem::path& sysfs_directory = "/sys");

}  // namespace ecvol
