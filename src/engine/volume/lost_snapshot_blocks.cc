#include "engine/volume/lost_snapshot_blocks.h"

#include <utility>

namespace ecvol {

void LostSnapshotBlocks::set_blocks(uint32_t log_id, std::vector<uint64_t> blocks) {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t>& stored_blocks = blocks_by_log_[log_id];
  count_ += blocks.size() - stored_blocks.size();
  stored_blocks = std::move(blocks);
  if (stored_blocks.empty()) blocks_by_log_.erase(log_id);
}

std::vector<LostSnapshotBlock> LostSnapshotBlocks::list_blocks(size_t max_count) const {
  const std::lock_guard lock(mutex_);
  std::vector<LostSnapshotBlock> result;
  for (const auto& [log_id, blocks] : blocks_by_log_) {
    for (const uint64_t block : blocks) {
      if (result.size() == max_count) return result;
      result.push_back({log_id, block});
    }
  }
  return result;
}

}  // namespace ecvol
