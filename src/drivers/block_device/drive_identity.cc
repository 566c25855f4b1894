#include "drivers/block_device/drive_identity.h"

#include "drivers/block_device/sysfs.h"

namespace ecvol {
namespace {

namespace fs = std::filesystem;

// SCSI's Unit Serial Number page has a header before the text.
constexpr size_t kVpdHeaderSize = 4;
constexpr std::string_view kEnclosureLinkPrefix = "enclosure_device:";

std::string find_slot(const fs::path& device_directory, const fs::path& sysfs_directory) {
  std::string pci_address = read_attribute(device_directory / "address");
  for (const fs::path& path : list_directory(device_directory)) {
    const std::string name = path.filename();
    if (name.starts_with(kEnclosureLinkPrefix)) return name.substr(kEnclosureLinkPrefix.size());
    // With native NVMe multipathing, the device is the subsystem, which links to its controllers.
    if (pci_address.empty() && name.starts_with("nvme")) pci_address = read_attribute(path / "address");
  }
  // A slot's address omits the PCI function.
  for (const fs::path& slot : list_directory(sysfs_directory / "bus/pci/slots")) {
    if (pci_address.starts_with(read_attribute(slot / "address") + ".")) return slot.filename();
  }
  return {};
}

}  // namespace

DriveIdentity read_drive_identity(dev_t device_number, const fs::path& sysfs_directory) {
  const fs::path disk = find_drive_directory(get_device_directory(device_number, sysfs_directory));
  const fs::path device = disk / "device";
  // NVMe has the first attribute, and SCSI and SATA have the second.
  std::string serial_number = read_attribute(device / "serial");
  if (serial_number.empty()) serial_number = read_attribute(device / "vpd_pg80", kVpdHeaderSize);
  return {.model = read_attribute(device / "model"),
          .serial_number = std::move(serial_number),
          .slot = find_slot(device, sysfs_directory)};
}

}  // namespace ecvol
