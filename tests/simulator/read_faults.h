// The unreadable ranges of one simulated disk. Their content is intact, and is readable again when a fault ends.
#pragma once

#include <vector>

#include "base/executor.h"

namespace ecvol::simulator {

struct ReadFault {
  enum class Kind : uint8_t {
    kMediaError,  // The read fails with kDataLoss.
    kIoError,     // EIO from a local drive, which its driver reports as the loss of the connection (kUnavailable).
    kTimeout,     // The read gets no reply, and the disk answers all other requests.
  };
  Kind kind = Kind::kMediaError;
  // The time until the error is reported. A kTimeout with a delay models the kernel's command timeout: the disk holds
  // the read as in SimulatedDisk::hold_requests(), and then reports kIoError.
  Duration delay{};
  // The fault ends by itself after this time. Zero is unlimited.
  Duration duration{};
  // Whether a block becomes readable when it is written, as when a drive remaps a sector.
  bool is_cleared_by_write = true;
};

class ReadFaults {
 public:
  void add_fault(uint64_t first_block, uint64_t block_count, const ReadFault& fault, TimePoint now);
  void clear_faults() { ranges_.clear(); }
  // Returns the oldest fault of the block, or null. The pointer is valid until the next change.
  const ReadFault* find_fault(uint64_t block_index, TimePoint now) const;
  void record_write(uint64_t block_index);

 private:
  struct Range {
    bool contains(uint64_t block_index) const { return block_index - first_block < is_unreadable.size(); }

    uint64_t first_block;
    std::vector<bool> is_unreadable;  // By block, from first_block on.
    ReadFault fault;
    TimePoint end_time;
  };

  std::vector<Range> ranges_;
};

}  // namespace ecvol::simulator
