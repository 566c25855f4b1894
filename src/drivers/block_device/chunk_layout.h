// The boundaries at which the kernel splits a device's transfers. Linux 6.1 fails such a transfer under RWF_NOWAIT, and
// it then takes the slower path through the drive's helper.
#pragma once

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/buffer.h"
#include "drivers/block_device/sysfs.h"

namespace ecvol {

struct ChunkLayout {
  // The part of `length` that precedes the next boundary after `offset`.
  uint64_t limit_length(uint64_t offset, uint64_t length) const {
    return chunk_size == 0 ? length : std::min(length, chunk_size - (partition_offset + offset) % chunk_size);
  }

  uint64_t chunk_size = 0;  // Zero if the device has no boundaries, or they are not between blocks.
  uint64_t partition_offset = 0;
};

inline ChunkLayout read_chunk_layout(dev_t device_number, const std::filesystem::path& sysfs_directory = "/sys") {
  const auto read_byte_count = [](const std::filesystem::path& path) {
    constexpr uint64_t kSysfsSectorSize = 512;
    uint64_t sector_count = 0;
    return absl::SimpleAtoi(read_attribute(path), &sector_count) ? sector_count * kSysfsSectorSize : 0;
  };
  const std::filesystem::path device = get_device_directory(device_number, sysfs_directory);
  const ChunkLayout layout{read_byte_count(find_drive_directory(device) / "queue/chunk_sectors"),
                           read_byte_count(device / "start")};
  return layout.chunk_size % kBlockSize == 0 && layout.partition_offset % kBlockSize == 0 ? layout : ChunkLayout();
}

}  // namespace ecvol
