#include "backup/backup_plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "admin/backup_job.h"
#include "base/mix_bits.h"

namespace ecvol {
namespace {

using Action = BackupStep::Action;
using SnapshotList = std::vector<const PlannedSnapshot*>;

// Between the time in a name of release 5.0.0 and the creation, which the clocks of two machines have given.
constexpr absl::Duration kMaxNameTimeDifference = absl::Minutes(10);

SnapshotList select_snapshots(const PlannedVolume& volume, const auto& is_selected) {
  SnapshotList selected;
  for (const PlannedSnapshot& snapshot : volume.snapshots) {
    if (is_selected(snapshot)) selected.push_back(&snapshot);
  }
  return selected;
}

const PlannedSnapshot* find_last_snapshot(const PlannedVolume& volume, const auto& is_selected) {
  const SnapshotList selected = select_snapshots(volume, is_selected);
  return selected.empty() ? nullptr : selected.back();
}

bool is_copy(const PlannedSnapshot& snapshot) {
  return !snapshot.origin.empty();
}

uint32_t get_backup_creator(const PlannedSnapshot& backup) {
  return backup.creator == kUnknownCreator ? kInheritedCreator : backup.creator;
}

class BackupPlanner {
 public:
  BackupPlanner(const BackupJob& job, const PlannedVolume& source, const PlannedVolume& target,
                const BackupProgress& progress)
      : job_(job), source_(source), target_(target), progress_(progress) {}

  Result<BackupStep> choose_step() {
    ECVOL_RETURN_IF_ERROR(choose_owner());
    own_snapshots_ = select_snapshots(source_, [this](const auto& snapshot) { return is_own_snapshot(snapshot); });
    if (target_.owner != owner_ && (target_.is_backup || !progress_.sent_id.empty()))
      return BackupStep{.action = Action::kStoreOwner, .owner = owner_};
    if (!progress_.sent_id.empty()) return choose_step_after_send();
    return progress_.new_name.empty() ? choose_step_before_creation() : choose_step_after_creation();
  }

 private:
  bool has_label(const PlannedSnapshot& snapshot) const {
    const std::optional<BackupName> name = parse_backup_name(snapshot.name);
    return name && name->label == job_.label;
  }

  // The target's copy that the source's latest snapshot in common with it corresponds to.
  struct CommonCopy {
    const PlannedSnapshot* copy = nullptr;
    bool is_restored = false;  // The source's snapshot came from `copy`, and it has sent none since.
    uint32_t creator = 0;      // Of the latest one that is a backup, or 0.
  };

  CommonCopy find_common_copy() const {
    CommonCopy common;
    for (const PlannedSnapshot& snapshot : source_.snapshots) {
      for (const PlannedSnapshot* copy : select_snapshots(target_, is_copy)) {
        // An operator's copy of a backup is a restore, and its volume is in use.
        const bool is_sent = copy->origin == snapshot.id && (!is_copy(snapshot) || copy->creator > kOperatorCreator);
        const bool is_restored = copy->id == snapshot.origin && copy->creator != kOperatorCreator;
        if (!is_sent && !is_restored) continue;
        common = {copy, is_restored, copy->creator == kOperatorCreator ? common.creator : get_backup_creator(*copy)};
      }
    }
    return common;
  }

  // Of a target without an owner and without a common copy. One without an identity does not exist yet.
  bool is_target_unused() const {
    if (std::ranges::any_of(target_.snapshots, is_copy)) return false;
    if (!target_.sender_identity.empty()) return target_.sender_identity == source_.identity;
    return target_.is_backup || target_.identity.empty();
  }

  Status choose_owner() {
    owner_.volume_id = owner_.creator = compute_job_id(source_.identity);
    if (source_.is_backup && source_.owner) owner_.set_ids = source_.owner->set_ids;
    std::erase(owner_.set_ids, job_.source_set_id);
    owner_.set_ids.push_back(job_.source_set_id);
    const BackupOwner stored = target_.owner.value_or(BackupOwner{.set_ids = {0}});
    const CommonCopy common = find_common_copy();
    // A vault's job must not send its backups over their original, or over a restore of them.
    const PlannedSnapshot* const last_copy = find_last_snapshot(target_, is_copy);
    const bool is_original = source_.owner && source_.owner->volume_id == compute_job_id(target_.identity);
    const bool is_restore = source_.is_backup && !target_.is_backup && last_copy != nullptr &&
                            last_copy->creator == kOperatorCreator && last_copy != common.copy;
    if (is_original || is_restore) return make_other_owner_error();
    const bool is_same_set = stored.set_ids.back() == job_.source_set_id;
    if (common.creator != 0 && (is_same_set || !common.is_restored)) owner_.creator = common.creator;
    if (stored.volume_id == owner_.volume_id) owner_.creator = stored.creator;
    // A volume that has got the name of another one of its set continues beside that one's backups.
    if (is_same_set) {
      owner_.displaced_volume_id = stored.displaced_volume_id;
      return {};
    }
    // The original may still exist. It then keeps its backups, and takes the target back with its next run.
    if (common.is_restored) {
      owner_.displaced_volume_id = stored.volume_id;
      return {};
    }
    if (stored.displaced_volume_id == owner_.volume_id) return {};
    if (common.copy == nullptr
            ? !target_.owner && is_target_unused()
            : !target_.owner || common.copy->creator == kUnknownCreator || common.copy == last_copy) {
      return {};
    }
    return make_other_owner_error();
  }

  Status make_other_owner_error() const {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the target volume {0} was not made for this volume's backups; give each source set its own "
                      "--prefix, or rename it with `ecvol volume rename {0} NEW_NAME`",
                      target_.name);
  }

  bool is_own_snapshot(const PlannedSnapshot& snapshot) const {
    if (is_copy(snapshot) || !has_label(snapshot)) return false;
    if (snapshot.creator != kUnknownCreator) return snapshot.creator == job_.creator;
    if (!snapshot.is_ready()) return true;
    // Release 5.0.0 stored no creator, so this needs evidence that its job has run and has chosen the name.
    const absl::Time creation_time = absl::FromUnixSeconds(static_cast<int64_t>(snapshot.created_unix_seconds));
    const auto is_job_backup = [&](const PlannedSnapshot& backup) {
      return is_copy(backup) && has_label(backup) &&
             (backup.creator == kUnknownCreator ||
              (backup.creator != kOperatorCreator && backup.origin == snapshot.id));
    };
    const std::optional<BackupName> name = parse_backup_name(snapshot.name);
    return name && absl::AbsDuration(name->time - creation_time) <= kMaxNameTimeDifference &&
           ((target_.sender_identity == source_.identity && target_.snapshots.size() <= 1) ||
            std::ranges::any_of(target_.snapshots, is_job_backup));
  }

  // B1, B2. Null unless a backup is expired, or has `keep_count` newer ones.
  const PlannedSnapshot* find_due_backup(uint32_t keep_count) const {
    const SnapshotList backups = select_snapshots(target_, [this](const PlannedSnapshot& backup) {
      return is_copy(backup) && get_backup_creator(backup) == owner_.creator && has_label(backup);
    });
    size_t newer_count = std::ranges::count_if(backups, &PlannedSnapshot::is_ready);
    for (const PlannedSnapshot* backup : backups) {
      if (backup->is_ready() && --newer_count < std::max(keep_count, 1u)) continue;
      if (backup->origin != progress_.sent_id && !progress_.open_backup_ids.contains(backup->id)) return backup;
    }
    return nullptr;
  }

  // The bookmark comes last, so that the next run repeats these steps after an interruption (B4).
  Result<BackupStep> choose_step_after_send() const {
    const auto is_new_backup = [this](const PlannedSnapshot& backup) {
      return backup.origin == progress_.sent_id && backup.is_ready();
    };
    if (std::ranges::none_of(target_.snapshots, is_new_backup))
      return make_error(ErrorCode::kNotFound, "the new backup is no longer in the target volume {}", target_.name);
    const auto sent = std::ranges::find(own_snapshots_, progress_.sent_id, &PlannedSnapshot::id);
    const bool is_own = sent != own_snapshots_.end();
    if (is_own && sent != own_snapshots_.begin()) return BackupStep{Action::kDeleteSnapshot, *own_snapshots_.front()};
    if (const PlannedSnapshot* backup = find_due_backup(job_.keep_count))
      return BackupStep{Action::kDeleteBackup, *backup};
    if (is_own && (*sent)->is_ready()) return BackupStep{Action::kKeepBookmark, **sent};
    return BackupStep{progress_.new_name.empty() ? Action::kCreateSnapshot : Action::kFinish};
  }

  BackupStep choose_step_before_creation() const {
    if (!own_snapshots_.empty() && own_snapshots_.back()->is_ready() && !progress_.has_failed_send)
      return choose_send_step(*own_snapshots_.back());
    // The first entry stays even if it has expired: it has the time of the last backup, and shows whose the target is.
    const bool gives_up_all = progress_.is_source_full && target_.owner == owner_;
    for (const PlannedSnapshot* snapshot : own_snapshots_) {
      const bool is_base = snapshot == own_snapshots_.front() || snapshot->state == PlannedSnapshot::State::kBookmark;
      if (snapshot->is_ready() || !is_base || gives_up_all) return {Action::kDeleteSnapshot, *snapshot};
    }
    return {Action::kCreateSnapshot};
  }

  Result<BackupStep> choose_step_after_creation() const {
    const auto own = std::ranges::find(own_snapshots_, progress_.new_name, &PlannedSnapshot::name);
    const PlannedSnapshot* snapshot = own != own_snapshots_.end() ? *own : nullptr;
    if (progress_.has_failed_send) {
      if (snapshot != nullptr) return BackupStep{Action::kDeleteSnapshot, *snapshot};
      return absl::NotFoundError("its snapshot was given up");
    }
    // A volume that was receiving a backup has got no snapshot, and its newest backup is its last complete state.
    if (snapshot == nullptr && source_.is_backup)
      snapshot = find_last_snapshot(source_, [](const auto& backup) { return is_copy(backup) && backup.is_ready(); });
    if (snapshot == nullptr || !snapshot->is_ready()) {
      return make_error(ErrorCode::kNotFound, "its snapshot {} {} before it was sent", progress_.new_name,
                        snapshot != nullptr && snapshot->state == PlannedSnapshot::State::kExpired
                            ? "has expired, because the set was full,"
                            : "was deleted");
    }
    if (is_copy(*snapshot) && std::ranges::count(target_.snapshots, snapshot->id, &PlannedSnapshot::origin) != 0) {
      return make_error(ErrorCode::kFailedPrecondition, "it has received no complete backup since {}, which was sent",
                        snapshot->name);
    }
    return choose_send_step(*snapshot);
  }

  BackupStep choose_send_step(const PlannedSnapshot& snapshot) const {
    if (!progress_.is_target_full) return {Action::kSend, snapshot, owner_};
    if (const PlannedSnapshot* backup = find_due_backup(job_.keep_count)) return {Action::kDeleteBackup, *backup};
    // The send would make this one due. Its log becomes free only if no older snapshot needs it.
    const PlannedSnapshot* const backup = find_due_backup(job_.keep_count - 1);
    if (backup != nullptr && backup == &*std::ranges::find_if(target_.snapshots, &PlannedSnapshot::is_ready) &&
        progress_.missing_bytes && *progress_.missing_bytes <= backup->log_bytes)
      return {Action::kDeleteBackup, *backup};
    // Snapshots that are not the job's may leave no entries for `keep_count` backups.
    if (progress_.missing_bytes == 0 && target_.snapshots.size() > compute_max_keep_count(job_.label)) {
      if (const PlannedSnapshot* oldest = find_due_backup(1))
        return {.action = Action::kDeleteBackup, .snapshot = *oldest, .is_list_full = true};
    }
    return {Action::kSend, snapshot, owner_};
  }

  const BackupJob& job_;
  const PlannedVolume& source_;
  const PlannedVolume& target_;
  const BackupProgress& progress_;
  BackupOwner owner_;
  SnapshotList own_snapshots_;  // Of the source.
};

}  // namespace

uint32_t compute_job_id(std::string_view text) {
  uint64_t hash = 0;
  for (const char character : text) hash = mix_bits(hash ^ static_cast<uint8_t>(character));
  return std::max(static_cast<uint32_t>(hash), kInheritedCreator + 1);
}

uint32_t compute_max_keep_count(const std::string& label) {
  constexpr size_t kEntriesSize = 2036;  // kMaxSnapshotListSize without the list's own fields.
  constexpr size_t kMaxEntryOverhead = 48;
  return std::max<size_t>(kEntriesSize / (format_backup_name({label, {}}).size() + kMaxEntryOverhead), 1) - 1;
}

std::string format_backup_owner(const BackupOwner& owner) {
  return fmt::format("{:x} {:x} {:x} {:x}", owner.volume_id, owner.creator, owner.displaced_volume_id,
                     fmt::join(owner.set_ids, " "));
}

std::optional<BackupOwner> parse_backup_owner(const std::string& text) {
  std::vector<uint32_t> numbers;
  for (const absl::string_view field : absl::StrSplit(text, ' ')) {
    if (!absl::SimpleHexAtoi(field, &numbers.emplace_back())) return std::nullopt;
  }
  if (numbers.size() < 4) return std::nullopt;
  return BackupOwner{numbers[0], numbers[1], {numbers.begin() + 3, numbers.end()}, numbers[2]};
}

Result<BackupStep> choose_backup_step(const BackupJob& job, const PlannedVolume& source,
                                      const std::optional<PlannedVolume>& target, const BackupProgress& progress) {
  if (!target && !progress.sent_id.empty()) return absl::NotFoundError("the target volume was deleted or renamed");
  const PlannedVolume missing_target;
  Result<BackupStep> step = BackupPlanner(job, source, target ? *target : missing_target, progress).choose_step();
  if (step.ok() && step->action == Action::kDeleteBackup) {
    const auto is_other_backup = [&](const PlannedSnapshot& other) {
      return other.is_ready() && is_copy(other) && other.id != step->snapshot.id;
    };
    ECVOL_CHECK(target && (!step->snapshot.is_ready() || std::ranges::any_of(target->snapshots, is_other_backup)));
  }
  return step;
}

}  // namespace ecvol
