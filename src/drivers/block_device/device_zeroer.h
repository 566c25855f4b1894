// Zeroes ranges of a block device, and lets the drive deallocate them.
#pragma once

#include <atomic>
#include <mutex>

#include "drivers/block_device/nvme_commands.h"

namespace ecvol {

// A discard is never used, because a drive may ignore it. Thread-safe.
class DeviceZeroer {
 public:
  explicit DeviceZeroer(int descriptor);

  // Whether concurrent calls of zero_range() run in parallel. Otherwise the kernel serializes them.
  bool is_parallel() const { return is_parallel_; }
  // Blocks. Returns zero or an errno.
  int zero_range(uint64_t offset, uint64_t length);

 private:
  bool run_passthrough(unsigned long request, nvme_passthru_cmd command);
  std::optional<ProtectionType> read_protection_type();
  bool send_nvme_commands(uint64_t offset, uint64_t length);

  const int descriptor_;
  uint32_t namespace_id_ = 0;
  uint64_t sector_size_ = 0;
  uint64_t max_command_size_ = 0;
  std::mutex identify_mutex_;
  std::optional<ProtectionType>
      protection_type_;                    // Empty until it is read, or if only the kernel can zero the namespace.
  std::atomic<bool> is_parallel_ = false;  // The device is a whole NVMe namespace that accepts passthrough commands.
};

}  // namespace ecvol
