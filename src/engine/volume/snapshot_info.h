// What the engine reports about a snapshot.
#pragma once

#include <cstdint>
#include <string>

namespace ecvol {

// Of one volume, expired ones included. Long names lower it, because their encoding has at most 2 KiB.
inline constexpr size_t kMaxSnapshotCount = 64;

// Values of SnapshotInfo::creator. Each higher one identifies a backup job.
inline constexpr uint32_t kUnknownCreator = 0;  // Release 5.0.0 stored none.
inline constexpr uint32_t kOperatorCreator = 1;

// Whether a backup job has created the snapshot only to send it, or has left it as its bookmark.
inline bool is_job_snapshot(const auto& snapshot) {
  return snapshot.creator > kOperatorCreator && snapshot.origin == 0;
}

struct SnapshotInfo {
  std::string name;    // Unique within its volume.
  uint64_t nonce = 0;  // Positive. No other snapshot of the volume ever has it.
  // Positive if the snapshot was created together with those of other volumes, which have the same value.
  uint32_t group_id = 0;
  uint64_t created_unix_seconds = 0;
  uint64_t size_bytes = 0;  // Of the volume at the creation.
  // The extents that hold the old content of the blocks written between this snapshot and the next listed one.
  uint64_t log_bytes = 0;
  bool is_expired = false;   // Its content is given up. It stays listed until it is deleted.
  bool is_bookmark = false;  // It has no content, and is the start of the changes up to later snapshots.
  uint64_t origin = 0;       // Positive for the verified copy of a snapshot, which it identifies.
  uint32_t creator = kUnknownCreator;
  uint32_t group_size = 0;  // The volumes of its group at the creation. 0 without a group, and for release 5.0.0.
};

// What a snapshot becomes once a send has verified it.
struct ReceivedSnapshot {
  std::string name;
  uint64_t origin = 0;
  uint32_t creator = kOperatorCreator;
  uint64_t size = 0;  // Of the source's snapshot. The volume may be larger.
};

struct RollbackOptions {
  bool is_continuation = false;    // Starts no rollback, in case another caller has finished it.
  bool accepts_data_loss = false;  // The snapshot's unreadable blocks become zeros.
  bool is_group = false;       // The volumes are those that still have a snapshot of one group, which has to be whole.
  std::string request_hash{};  // A request that the volumes have recorded starts no rollback (request_record.h).
};

}  // namespace ecvol
