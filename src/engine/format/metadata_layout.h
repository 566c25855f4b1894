// Where a member keeps the backup of its superblock and its state log. docs/format.md describes the result.
#pragma once

#include "engine/format/layout.h"

namespace ecvol {

// Partitioning tools write the first and the last MiB of a disk. A set keeps nothing there that it cannot lose.
inline constexpr uint64_t kDiskEdgeSize = kMiB;
inline constexpr uint64_t kSuperblockPairSize = 2 * kSuperblockSlotSize;
inline constexpr uint64_t kBackupSuperblockOffset = kDiskEdgeSize;

// The backup takes the start of the state log's first half. That is too small on small sets of format version 1, which
// instead move both halves into journal segments.
inline bool can_hold_backup(const Layout& layout) {
  return layout.get_state_log_size() > kDiskEdgeSize;
}

// The longest log that may be written. Two moved halves and the backup are together as long as two segments.
inline uint64_t get_state_log_capacity(const Layout& layout) {
  if (can_hold_backup(layout)) return layout.get_state_log_size() - kDiskEdgeSize;
  return std::min(layout.get_state_log_size(), layout.segment_block_count * kBlockSize - kSuperblockSlotSize);
}

inline uint64_t locate_state_log(const Layout& layout, bool is_second_half, bool has_backup) {
  if (has_backup && !can_hold_backup(layout)) {
    return std::max(kBackupSuperblockOffset + kSuperblockPairSize, layout.get_segment_offset(0)) +
           (is_second_half ? get_state_log_capacity(layout) : 0);
  }
  return is_second_half ? layout.get_state_log_offset(1) : kStateLogOffset + (has_backup ? kDiskEdgeSize : 0);
}

// Whether a journal segment overlaps the backup or a moved state log. Only earlier releases wrote fragments there (M7).
inline bool is_metadata_segment(const Layout& layout, uint32_t segment) {
  return !can_hold_backup(layout) && layout.get_segment_offset(segment + 1) > kBackupSuperblockOffset &&
         layout.get_segment_offset(segment) <
             locate_state_log(layout, /*is_second_half=*/true, /*has_backup=*/true) + get_state_log_capacity(layout);
}

// Whether `offset` is in one of the four slots of a disk that has a backup.
inline bool is_superblock_offset(uint64_t offset) {
  return offset < kSuperblockPairSize || offset - kBackupSuperblockOffset < kSuperblockPairSize;
}

}  // namespace ecvol
