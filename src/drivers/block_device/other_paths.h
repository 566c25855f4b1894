// Finds the other device nodes of a drive, such as the second port of a dual-port drive, without accessing any.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace ecvol {

// Returns the device's node in /dev, which is no symbolic link.
std::string get_kernel_path(dev_t device_number, const std::filesystem::path& sysfs_directory = "/sys");

// Returns the devices that a process could hold and that may have the same blocks as `device_number`: those with its
// size and serial number, and `previous_number` unless its size or serial number differs.
std::vector<dev_t> list_possible_aliases(dev_t device_number, std::optional<dev_t> previous_number,
                                         const std::filesystem::path& sysfs_directory = "/sys");

}  // namespace ecvol
