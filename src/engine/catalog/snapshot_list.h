// A volume's snapshots and undo logs, as its entry in the volume table stores them.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "engine/volume/undo_log_ids.h"

namespace ecvol {

// The rest of a table block is for the volume's attributes and attachments.
inline constexpr size_t kMaxSnapshotListSize = 2048;

enum class SnapshotState : uint8_t {
  kPending = 1,    // Its creation is in progress.
  kAvailable = 2,  // It can be read.
  kHidden = 3,     // It is deleted or was never completed, and an older snapshot needs its log.
  kExpired = 4,    // It has no log.
  kBookmark = 5,   // It cannot be read, and its log tells which blocks have changed since.
};

struct SnapshotEntry {
  bool operator==(const SnapshotEntry&) const = default;
  bool is_listed() const { return state != SnapshotState::kPending && state != SnapshotState::kHidden; }
  bool has_content() const { return state == SnapshotState::kPending || state == SnapshotState::kAvailable; }
  // Unlike `id`, it differs from that of a snapshot that an older copy of the set has created.
  uint64_t get_nonce() const { return uint64_t{random_value} << 32 | id; }
  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.id, self.state);
    archive.visit_required(2, self.name, self.random_value, self.unix_seconds, self.block_count, self.group_id);
    archive.visit_required(3, self.origin);
    archive.visit_ignorable(4, self.creator);
    archive.visit_ignorable(5, self.group_size);
    archive.visit_ignorable(6, self.merge_start_extent_count);
    archive.visit_ignorable(7, self.wasted_extent_count);
  }

  uint32_t id = 0;  // The owner of its log's extents. Volumes and snapshots share one sequence of ids.
  SnapshotState state = SnapshotState::kPending;
  std::string name{};
  uint32_t random_value = 0;
  uint64_t unix_seconds = 0;
  uint64_t block_count = 0;
  uint32_t group_id = 0;
  uint64_t origin = 0;
  uint32_t creator = 0;
  uint32_t group_size = 0;
  // Of a hidden entry: the extents that the log before it had when a compaction began to add its keys, or 0.
  uint32_t merge_start_extent_count = 0;
  // The extents of its sealed log that takeovers have wasted. They do not count against an explicit reserve.
  uint32_t wasted_extent_count = 0;
};

// A rollback in progress (N14).
struct StoredRollback {
  bool operator==(const StoredRollback&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.snapshot_id, self.reserve_extent_count); }

  uint32_t snapshot_id = 0;           // Of an available snapshot, or 0.
  uint32_t reserve_extent_count = 0;  // The volume's logs need at most these until the end.
};

// The expired entries come first, and the first of the others is not hidden. Only an addition makes the encoding
// longer, so a deletion and an expiry need no space in the volume table.
struct SnapshotList {
  bool operator==(const SnapshotList&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.epoch, self.entries); }
  // Whether the ids ascend, and the states are known and in a permitted order.
  bool is_valid() const;

  // Null unless such an entry is listed.
  const SnapshotEntry* find_snapshot(const std::string& name) const;
  SnapshotEntry* find_snapshot(const std::string& name) {
    return const_cast<SnapshotEntry*>(std::as_const(*this).find_snapshot(name));
  }
  // Empty unless the snapshot `id` is available.
  std::string find_available_name(uint32_t id) const;
  // The oldest entry that has a log, or null.
  const SnapshotEntry* find_first_log() const;
  size_t count_entries(SnapshotState state) const;
  UndoLogIds list_log_ids() const;
  // Of the listed entries before `end_id`.
  std::map<std::string, uint32_t> list_log_ids_by_name(uint32_t end_id) const;
  // Whether the last entry is `id`, and pending.
  bool is_pending(uint32_t id) const;

  // Erases an expired entry, and hides any other.
  void delete_snapshot(uint32_t id);
  // Erases the pending entry, whose log has never had a key.
  void erase_pending_entry();
  // Gives up the first log, and the hidden ones that follow it. Returns its entry as it was.
  SnapshotEntry expire_first_log();
  // Ends an interrupted creation, and gives up all logs unless `current_epoch` is the list's (N11).
  void recover_entries(uint64_t current_epoch);

  uint64_t epoch = 0;  // The volume's snapshot epoch at the last addition.
  std::vector<SnapshotEntry> entries;
  bool is_packed = false;  // Stored by pack_snapshots() in place of visit_fields().

 private:
  void erase_unneeded_entries();
};

}  // namespace ecvol
