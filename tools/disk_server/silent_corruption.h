// Faults that change a disk's content without any error.
#pragma once

#include <atomic>
#include <mutex>
#include <random>
#include <vector>

#include "tools/disk_server/backing_file.h"

namespace ecvol {

struct DiskRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Overwrites `range` with random bytes.
Status write_garbage(const BackingFile& file, DiskRange range);
// Flips one bit in each 4 KiB of `range`.
Status flip_bits(const BackingFile& file, DiskRange range);

enum class WriteFault : uint8_t { kLost, kMisdirected };

// Thread-safe. Writes that are acknowledged, but executed elsewhere or not at all.
class WriteFaults {
 public:
  // The next `write_count` writes that overlap `range` have `fault`. A misdirected write starts at a random block of
  // `range` instead, as far as it fits on the disk.
  void add_fault(WriteFault fault, DiskRange range, uint64_t write_count);
  void remove_faults();
  // Returns the offset at which `write` is executed, or nothing if it is lost.
  std::optional<uint64_t> redirect_write(DiskRange write, uint64_t disk_size);
  // The writes that have had `fault`.
  uint64_t count_writes(WriteFault fault) const { return write_counts_[static_cast<size_t>(fault)].load(); }

 private:
  struct PendingFault {
    WriteFault fault = WriteFault::kLost;
    DiskRange range;
    uint64_t remaining_count = 0;
  };

  std::atomic<bool> is_empty_ = true;
  std::array<std::atomic<uint64_t>, 2> write_counts_{};
  std::mutex mutex_;
  std::vector<PendingFault> pending_faults_;
  std::mt19937_64 random_generator_{std::random_device()()};
};

}  // namespace ecvol
