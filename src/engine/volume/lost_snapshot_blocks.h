// The blocks that fail in snapshots because their volume has overwritten them after they were given up (N10).
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

namespace ecvol {

struct LostSnapshotBlock {
  uint32_t log_id = 0;  // Of the snapshot.
  uint64_t block = 0;
};

// Of all volumes. Thread-safe.
class LostSnapshotBlocks {
 public:
  // Replaces those of one snapshot.
  void set_blocks(uint32_t log_id, std::vector<uint64_t> blocks);
  // A block counts once for each snapshot.
  uint64_t get_count() const { return count_; }
  std::vector<LostSnapshotBlock> list_blocks(size_t max_count) const;

 private:
  mutable std::mutex mutex_;
  std::map<uint32_t, std::vector<uint64_t>> blocks_by_log_;
  std::atomic<uint64_t> count_ = 0;
};

}  // namespace ecvol
