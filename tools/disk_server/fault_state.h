// The faults that are injected into a disk's requests.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "base/status.h"
#include "tools/disk_server/disk_profile.h"
#include "tools/disk_server/silent_corruption.h"

namespace ecvol {

// How the reads of a range fail. The content of the range stays intact.
struct ReadFailure {
  enum class Kind : uint8_t {
    kMediaError,
    kIoError,  // The connection is closed, which is how the driver of a local drive reports EIO.
    kTimeout,  // The read gets no reply while the fault lasts.
  };
  Kind kind = Kind::kMediaError;
  Duration delay{};  // Until the error is reported.
  TimePoint end_time = kNoDeadline;
  bool is_cleared_by_write = true;

  bool operator==(const ReadFailure&) const = default;
};

// Thread-safe.
class UnreadableRanges {
 public:
  void add_range(DiskRange range, const ReadFailure& failure);
  void record_write(DiskRange range);
  void remove_ranges();
  std::optional<ReadFailure> find_failure(DiskRange range);
  uint64_t count_bytes(ReadFailure::Kind kind);

 private:
  struct RangeSet {
    void remove_range(DiskRange range);

    ReadFailure failure;
    absl::btree_map<uint64_t, uint64_t> starts_by_end;  // Disjoint ranges.
  };

  void remove_ended_sets();

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::vector<RangeSet> sets_;
};

struct FaultState {
  std::atomic<Duration> extra_latency{};
  Throttle throttle;
  std::atomic<bool> is_full = false;  // Writes fail with ENOSPC.
  UnreadableRanges unreadable_ranges;
  WriteFaults write_faults;
};

}  // namespace ecvol
