// Decides the next step of one volume's backup. journal/backup-jobs.md has the reasoning.
//
//   B1  A job deletes only snapshots that have its stored creator and its label, or that release 5.0.0 made for it.
//   B2  It deletes a backup only while `keep_count` newer ones are readable, or one fewer if that is at least one and
//       the deletion gives a send the space that it lacks. Only a full list of snapshots lowers that further.
//   B3  A backup is done only when this run has sent this run's snapshot, and the target has it.
//   B4  No step depends on an earlier run having finished.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace ecvol {

// The creator of the backups that continue those of release 5.0.0.
inline constexpr uint32_t kInheritedCreator = 2;

// A hash of `text` that is above kInheritedCreator. It is stored, and so must not change.
uint32_t compute_job_id(std::string_view text);

// The most backups with that label that fit the list of a volume's snapshots beside a new one.
uint32_t compute_max_keep_count(const std::string& label);

// Stored with a backup's volume.
struct BackupOwner {
  bool operator==(const BackupOwner&) const = default;

  uint32_t volume_id = 0;            // compute_job_id() of the source volume's identity.
  uint32_t creator = 0;              // Of the backups of that volume, and of the one from which it was restored.
  std::vector<uint32_t> set_ids;     // Of the sets that the data has come through. The last one is the source's.
  uint32_t displaced_volume_id = 0;  // The owner before a volume that another set has restored, or 0.
};
std::string format_backup_owner(const BackupOwner& owner);
std::optional<BackupOwner> parse_backup_owner(const std::string& text);

struct PlannedSnapshot {
  enum class State : uint8_t { kReady, kBookmark, kExpired };

  bool is_ready() const { return state == State::kReady; }

  std::string id{};
  std::string origin{};  // The id of the snapshot of which this is a copy, or empty.
  std::string name{};
  uint32_t creator = 0;
  State state = State::kReady;
  uint64_t created_unix_seconds = 0;
  uint64_t log_bytes = 0;
};

struct PlannedVolume {
  std::string name{};
  std::string identity{};
  bool is_backup = false;           // Only backup jobs have written it.
  std::string sender_identity{};    // Of the source of an unfinished send, or empty.
  bool has_unclaimed_send = false;  // Release 5.0.0 has left it unfinished.
  std::optional<BackupOwner> owner{};
  std::vector<PlannedSnapshot> snapshots{};  // Oldest first.
};

struct BackupJob {
  std::string label;
  uint32_t keep_count = 1;
  uint32_t creator = 0;  // Of its snapshots in the source's set.
  uint32_t source_set_id = 0;
};

// What one run has learnt about one volume. It first sends what an earlier run has left, and then its own snapshot.
struct BackupProgress {
  std::string new_name{};        // Of the run's snapshot. Empty until the run has tried to create it.
  std::string sent_id{};         // Of the source's snapshot whose send has succeeded.
  bool has_failed_send = false;  // The snapshot is given up.
  bool is_source_full = false;   // It has no space or no entry for a snapshot.
  bool is_target_full = false;
  std::optional<uint64_t> missing_bytes{};  // The space that the target lacks, if that is known.
  std::set<std::string> open_backup_ids{};  // Their deletion was refused.
};

struct BackupStep {
  enum class Action : uint8_t {
    kSend,
    kStoreOwner,
    kDeleteBackup,
    kDeleteSnapshot,
    kKeepBookmark,
    kCreateSnapshot,  // Ends the first part of a run.
    kFinish,
  };

  Action action = Action::kFinish;
  PlannedSnapshot snapshot{};  // The target's for kDeleteBackup, and otherwise the source's, if the action has one.
  BackupOwner owner{};         // For kSend and kStoreOwner.
  bool is_list_full = false;   // For kDeleteBackup: fewer than `keep_count` backups will remain.
};

// `target` is absent if the target's set has no volume of that name. An error ends this run's backup of the volume.
Result<BackupStep> choose_backup_step(const BackupJob& job, const PlannedVolume& source,
                                      const std::optional<PlannedVolume>& target, const BackupProgress& progress);

}  // namespace ecvol
