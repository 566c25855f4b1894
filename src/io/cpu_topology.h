// Which CPUs are hardware threads of the same core.
#pragma once

#include <filesystem>
#include <vector>

namespace ecvol {

// The CPUs of one core.
using CoreCpus = std::vector<int>;

// Groups `cpus`, and orders the cores by their first CPU in it. A CPU that sysfs does not describe is a core.
std::vector<CoreCpus> group_by_core(const std::vector<int>& cpus,
                                    const std::filesystem::path& sysfs_directory = "/sys/devices/system/cpu");

}  // namespace ecvol
