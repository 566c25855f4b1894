// Where a member keeps the backup of its superblock and its state log. docs/format.md describes the result.
#pragma once

#include "engine/format/layout.h"

namespace ecvol {

// Partitioning tools write the first and the last MiB of a disk. A set keeps nothing there that it cannot lose.
inline constexpr uint64_t kDiskEdgeSize = kMiB;
inline constexpr uint64_t kSuperblockPairSize = 2 * kSuperblockSlotSize;
inline constexpr uint64_t kBackupSuperblockOffset = kDiskEdgeSize;

// The backup takes the start of the state log's first half, which is too small on small sets of format version 1.
inline bool can_hold_backup(const Layout& layout) {
  return layout.get_state_log_size() > kDiskEdgeSize;
}

// The longest log that may be written.
inline uint64_t get_state_log_capacity(const Layout& layout) {
  return layout.get_state_log_size() - (can_hold_backup(layout) ? kDiskEdgeSize : 0);
}

inline uint64_t locate_state_log(const Layout& layout, bool is_second_half, bool has_backup) {
  return is_second_half ? layout.get_state_log_offset(1) : kStateLogOffset + (has_backup ? kDiskEdgeSize : 0);
}

// Whether `offset` is in one of the four slots of a disk that has a backup.
inline bool is_superblock_offset(uint64_t offset) {
  return offset < kSuperblockPairSize || offset - kBackupSuperblockOffset < kSuperblockPairSize;
}

}  // namespace ecvol
