// The faults that are injected into a disk's requests.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <mutex>

#include "base/executor.h"
#include "base/status.h"
#include "tools/disk_server/silent_corruption.h"

namespace ecvol {

// Thread-safe. Byte ranges that fail to read until they are written.
class MediaErrors {
 public:
  void add_range(uint64_t offset, uint64_t length);
  void remove_range(uint64_t offset, uint64_t length);
  Status check_range(uint64_t offset, uint64_t length) const;
  uint64_t count_bytes() const;

 private:
  void remove_range_locked(uint64_t start, uint64_t end);

  std::atomic<bool> is_empty_ = true;
  mutable std::mutex mutex_;
  absl::btree_map<uint64_t, uint64_t> starts_by_end_;  // Disjoint ranges.
};

struct FaultState {
  std::atomic<Duration> extra_latency{};
  std::atomic<bool> is_full = false;  // Writes fail with ENOSPC.
  MediaErrors media_errors;
  WriteFaults write_faults;
};

}  // namespace ecvol
