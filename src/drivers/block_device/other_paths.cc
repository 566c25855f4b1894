#include "drivers/block_device/other_paths.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "drivers/block_device/drive_identity.h"
#include "drivers/block_device/sysfs.h"

namespace ecvol {

namespace fs = std::filesystem;

std::string get_kernel_path(dev_t device_number, const fs::path& sysfs_directory) {
  std::error_code error;
  return "/dev" / fs::read_symlink(get_device_directory(device_number, sysfs_directory), error).filename();
}

std::vector<dev_t> list_possible_aliases(dev_t device_number, std::optional<dev_t> previous_number,
                                         const fs::path& sysfs_directory) {
  const std::string size = read_attribute(get_device_directory(device_number, sysfs_directory) / "size");
  const std::string serial_number = read_drive_identity(device_number, sysfs_directory).serial_number;
  std::vector<dev_t> numbers;
  for (const fs::path& directory : list_directory(sysfs_directory / "dev/block")) {
    const std::pair<std::string, std::string> name = absl::StrSplit(directory.filename().string(), ':');
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    if (!absl::SimpleAtoi(name.first, &major_number) || !absl::SimpleAtoi(name.second, &minor_number)) continue;
    const dev_t number = makedev(major_number, minor_number);
    if (number == device_number || (serial_number.empty() && number != previous_number)) continue;
    // A holder, such as a multipath device, has the only exclusive claim.
    if (read_attribute(directory / "size") != size || !list_directory(directory / "holders").empty()) continue;
    const std::string other_serial_number = read_drive_identity(number, sysfs_directory).serial_number;
    if (serial_number.empty() || other_serial_number.empty() ? number == previous_number
                                                             : other_serial_number == serial_number) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace ecvol
