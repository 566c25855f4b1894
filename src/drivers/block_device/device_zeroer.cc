#include "drivers/block_device/device_zeroer.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "base/buffer.h"
#include "drivers/block_device/sysfs.h"

namespace ecvol {

// Linux before 6.2 never sets the deallocate bit, and a drive may then write the zeros to its flash.
DeviceZeroer::DeviceZeroer(int descriptor) : descriptor_(descriptor) {
  struct stat attributes{};
  if (fstat(descriptor, &attributes) != 0) return;
  // A partition has none of these attributes. The limit is zero for a drive whose command the kernel does not trust.
  const std::filesystem::path directory = get_device_directory(attributes.st_rdev);
  if (!absl::SimpleAtoi(read_attribute(directory / "nsid"), &namespace_id_) ||
      !absl::SimpleAtoi(read_attribute(directory / "queue/logical_block_size"), &sector_size_) ||
      !absl::SimpleAtoi(read_attribute(directory / "queue/write_zeroes_max_bytes"), &max_command_size_)) {
    return;
  }
  max_command_size_ = get_max_zeroing_size(max_command_size_, sector_size_);
  is_parallel_ = max_command_size_ != 0;
}

int DeviceZeroer::zero_range(uint64_t offset, uint64_t length) {
  if (is_parallel_ && send_nvme_commands(offset, length)) return 0;
  // The kernel's command is retried, and reports a lasting failure as an errno.
  // On a block device, FALLOC_FL_PUNCH_HOLE is not a discard: it is the write-zeroes command, and fails on a device
  // without one. FALLOC_FL_ZERO_RANGE then makes the kernel write zero pages.
  for (const int mode : {FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE}) {
    if (fallocate(descriptor_, mode | FALLOC_FL_KEEP_SIZE, offset, length) == 0) return 0;
    if (errno != EOPNOTSUPP) break;
  }
  return errno;
}

bool DeviceZeroer::run_passthrough(unsigned long request, nvme_passthru_cmd command) {
  const int result = ioctl(descriptor_, request, &command);
  if (is_passthrough_refused(result, errno)) is_parallel_ = false;
  return result == 0;
}

// With extended LBAs, sysfs shows no integrity format although reads verify the protection information.
std::optional<ProtectionType> DeviceZeroer::read_protection_type() {
  const std::lock_guard lock(identify_mutex_);
  alignas(kBlockSize) NamespaceDescription description{};
  if (!protection_type_ && run_passthrough(NVME_IOCTL_ADMIN_CMD, make_identify_command(namespace_id_, description))) {
    if (reads_deallocated_blocks_as_zeros(description)) protection_type_ = decode_protection_type(description);
    if (!protection_type_) is_parallel_ = false;
  }
  return protection_type_;
}

bool DeviceZeroer::send_nvme_commands(uint64_t offset, uint64_t length) {
  // The constructor must not wait for the drive.
  const std::optional<ProtectionType> protection_type = read_protection_type();
  if (!protection_type) return false;
  for (const uint64_t end = offset + length; offset < end; offset += max_command_size_) {
    const nvme_passthru_cmd command =
        make_write_zeroes_command(namespace_id_, *protection_type, offset / sector_size_,
                                  std::min(max_command_size_, end - offset) / sector_size_);
    if (!run_passthrough(NVME_IOCTL_IO_CMD, command)) return false;
  }
  return true;
}

}  // namespace ecvol
