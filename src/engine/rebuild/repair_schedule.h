// Orders the rebuilds, copies and catch-ups so that redundancy returns as early as possible (R8).
//
// Rebuilt rows are a prefix of each disk, so the rows ahead of the leading cursor have the least redundancy, and the
// set tolerates one more failure when the first job ends. The job with the shortest remaining time therefore goes
// first. journal/repair-order.md has the alternatives.
#pragma once

#include <span>

#include "base/bit_mask.h"

namespace ecvol {

// A rebuild may be delayed by its remaining time divided by this, so that those behind it can share its reads.
inline constexpr int kJoinDelayDivisor = 16;
// A catch-up that goes first still takes turns with a rebuild, and its windows have half as many rows. So it restores
// redundancy sooner only if the rebuild has this multiple of its rows left.
inline constexpr uint64_t kDirtyRowWeight = 3;

// The remaining work of one connected disk.
struct RepairJob {
  uint32_t slot = 0;
  uint64_t next_row = 0;  // Of its rebuild. It is the row count if only a catch-up remains.
  uint64_t dirty_row_count = 0;
  double seconds_per_row = 0;   // Positive.
  bool restores_member = true;  // False for a mirror whose primary is in sync.
  bool is_mirror = false;       // It shares no window, because it can read the member that it writes.
};

struct RepairAssignment {
  // The slots that one read of the survivors rebuilds from the job's next row. Empty if the job has no rebuild, or
  // waits for the rebuilds behind it.
  BitMask group;
  uint64_t end_row = 0;      // Where another rebuild joins the group, or the row count.
  bool is_deferred = false;  // The job's windows yield to those of the others. It is never suspended.

  bool operator==(const RepairAssignment&) const = default;
};

// Returns the assignment of `slot`, which is empty if it has no job.
RepairAssignment schedule_repair(std::span<const RepairJob> jobs, uint64_t row_count, uint32_t slot);

}  // namespace ecvol
