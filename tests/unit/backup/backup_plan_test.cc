#include "backup/backup_plan.h"

#include <gtest/gtest.h>

#include <functional>

#include "admin/backup_job.h"
#include "base/archive.h"
#include "engine/catalog/snapshot_list.h"

namespace ecvol {
namespace {

using Action = BackupStep::Action;
using State = PlannedSnapshot::State;
using Snapshots = std::vector<PlannedSnapshot>;

constexpr uint32_t kJobCreator = 100;
constexpr uint32_t kOtherCreator = 101;
constexpr uint32_t kSourceSetId = 200;
constexpr uint32_t kOtherSetId = 201;
constexpr char kSourceIdentity[] = "set:1";
constexpr uint64_t kLogSize = 1 << 20;

enum class SendResult : uint8_t { kSuccess, kFailure, kOldSnapshotFails, kBadBlock, kFullTarget };

std::string format_name(uint64_t time, const std::string& label = "backup") {
  return format_backup_name({label, absl::FromUnixSeconds(static_cast<int64_t>(time))});
}

BackupOwner make_owner(uint32_t creator = compute_job_id(kSourceIdentity)) {
  return {compute_job_id(kSourceIdentity), creator, {kSourceSetId}};
}

// Two sets in memory. Each id that begins with "foreign" is of a snapshot that the job must leave.
struct Model {
  // Returns whether the run has finished with a new backup. It is killed after `step_count` steps.
  bool run_night(SendResult send_result = SendResult::kSuccess, int step_count = 50) {
    BackupProgress progress;
    for (; step_count > 0; --step_count) {
      const Result<BackupStep> step = choose_backup_step(job, source, target, progress);
      if (!step.ok()) return false;
      if (step->action == Action::kFinish) {
        const std::string name = format_name(time);
        EXPECT_EQ(target.snapshots.back().origin, name);
        return true;
      }
      if (step->action != Action::kSend) {
        run_step(*step, progress);
      } else if (!run_send(*step, send_result, progress)) {
        return false;
      }
    }
    is_killed = true;
    return false;
  }

  bool run_send(const BackupStep& step, SendResult result, BackupProgress& progress) {
    EXPECT_TRUE(step.snapshot.is_ready());
    EXPECT_FALSE(step.snapshot.id.starts_with("foreign"));
    if (result == SendResult::kFullTarget && !std::exchange(progress.is_target_full, true)) return true;
    if (result != SendResult::kSuccess && (result != SendResult::kOldSnapshotFails || progress.new_name.empty())) {
      progress.has_failed_send = true;
      return progress.new_name.empty() || result == SendResult::kBadBlock;
    }
    progress.sent_id = step.snapshot.id;
    if (std::ranges::count(target.snapshots, step.snapshot.id, &PlannedSnapshot::origin) == 0) {
      target.snapshots.push_back({.id = "copy of " + step.snapshot.id,
                                  .origin = step.snapshot.id,
                                  .name = step.snapshot.name,
                                  .creator = step.owner.creator});
    }
    target.identity = "vault:1";
    target.is_backup = true;
    return true;
  }

  void run_step(const BackupStep& step, BackupProgress& progress) {
    EXPECT_FALSE(step.snapshot.id.starts_with("foreign")) << step.snapshot.id;
    Snapshots& snapshots = (step.action == Action::kDeleteBackup ? target : source).snapshots;
    const auto snapshot = std::ranges::find(snapshots, step.snapshot.id, &PlannedSnapshot::id);
    if (step.action == Action::kStoreOwner) {
      target.owner = step.owner;
    } else if (step.action == Action::kCreateSnapshot) {
      progress = {.new_name = format_name(++time)};
      snapshots.push_back({.id = progress.new_name, .name = progress.new_name, .creator = job.creator});
    } else if (step.action == Action::kKeepBookmark) {
      snapshot->state = State::kBookmark;
    } else if (snapshot->id.starts_with("open")) {
      EXPECT_TRUE(progress.open_backup_ids.insert(snapshot->id).second);
    } else {
      if (step.action == Action::kDeleteBackup && snapshot->is_ready()) {
        EXPECT_GE(std::count_if(snapshot + 1, snapshots.end(), is_own_backup), job.keep_count);
      }
      snapshots.erase(snapshot);
    }
  }

  static bool is_own_backup(const PlannedSnapshot& snapshot) {
    return snapshot.is_ready() && !snapshot.id.starts_with("foreign");
  }

  // The state after a successful run.
  void check_rotation() const {
    const auto is_own = [](const PlannedSnapshot& snapshot) {
      return !snapshot.id.starts_with("foreign") && !snapshot.id.starts_with("open");
    };
    EXPECT_EQ(std::ranges::count_if(source.snapshots, is_own), 1);
    EXPECT_EQ(source.snapshots.back().state, State::kBookmark);
    EXPECT_LE(std::ranges::count_if(target.snapshots, is_own), job.keep_count);
  }

  BackupJob job{.label = "backup", .keep_count = 2, .creator = kJobCreator, .source_set_id = kSourceSetId};
  PlannedVolume source{.name = "db", .identity = kSourceIdentity};
  PlannedVolume target{.name = "db"};  // It has no identity until a send creates it.
  uint64_t time = 1000;
  bool is_killed = false;
};

// Calls `visit` with each list of at most `max_count` further `kinds`.
void enumerate_lists(const Snapshots& kinds, size_t max_count, const std::function<void(const Snapshots&)>& visit,
                     const Snapshots& list = {}) {
  visit(list);
  if (max_count == 0) return;
  for (PlannedSnapshot snapshot : kinds) {
    snapshot.created_unix_seconds = list.size() + 1;
    snapshot.id += std::to_string(list.size());
    snapshot.name = format_name(snapshot.created_unix_seconds, snapshot.name.empty() ? "backup" : snapshot.name);
    Snapshots longer_list = list;
    longer_list.push_back(snapshot);
    enumerate_lists(kinds, max_count - 1, visit, longer_list);
  }
}

// Ends a run with each result at each step, and expects the next run to succeed.
void check_interruptions(const Model& initial_model) {
  for (const SendResult result : {SendResult::kSuccess, SendResult::kFailure, SendResult::kOldSnapshotFails,
                                  SendResult::kBadBlock, SendResult::kFullTarget}) {
    for (int step_count = 1;; ++step_count) {
      ASSERT_LT(step_count, 20);
      Model model = initial_model;
      const bool is_successful = model.run_night(result, step_count);
      const bool is_killed = model.is_killed;
      ASSERT_EQ(is_successful,
                !is_killed && (result == SendResult::kSuccess || result == SendResult::kOldSnapshotFails));
      ASSERT_TRUE(model.run_night());
      model.check_rotation();
      if (!is_killed) break;
    }
  }
}

TEST(BackupPlanTest, EveryStateLeadsToANewBackupAndKeepsForeignSnapshots) {
  const Snapshots source_kinds = {{.id = "unsent", .creator = kJobCreator},
                                  {.id = "bookmark", .creator = kJobCreator, .state = State::kBookmark},
                                  {.id = "expired", .creator = kJobCreator, .state = State::kExpired},
                                  {.id = "old bookmark", .state = State::kBookmark},
                                  {.id = "foreign manual", .creator = kOperatorCreator},
                                  {.id = "foreign job", .creator = kOtherCreator},
                                  {.id = "foreign received", .origin = "x"}};
  const Snapshots target_kinds = {{.id = "backup", .origin = "unsent0", .creator = kInheritedCreator},
                                  {.id = "open", .origin = "y", .creator = kInheritedCreator},
                                  {.id = "old", .origin = "y"},
                                  {.id = "expired", .origin = "y", .state = State::kExpired},
                                  {.id = "foreign manual", .origin = "y", .creator = kOperatorCreator},
                                  {.id = "foreign volume", .origin = "y", .creator = kOtherCreator},
                                  {.id = "foreign label", .origin = "y", .name = "x", .creator = kInheritedCreator},
                                  {.id = "foreign local"}};
  size_t state_count = 0;
  enumerate_lists(source_kinds, 2, [&](const Snapshots& snapshots) {
    enumerate_lists(target_kinds, 2, [&](const Snapshots& backups) {
      Model model;
      model.job.keep_count = 1 + state_count++ % 2;
      model.source.snapshots = snapshots;
      model.target.snapshots = backups;
      model.target.owner = make_owner(kInheritedCreator);
      if (!HasFailure()) check_interruptions(model);
    });
  });
  EXPECT_EQ(state_count, 57 * 73);
}

Model make_model_with_backups() {
  Model model;
  EXPECT_TRUE(model.run_night() && model.run_night());
  return model;
}

void replace_source(Model& model, uint32_t set_id) {
  model.source = {.name = "db", .identity = "other:2"};
  model.job.source_set_id = set_id;
}

TEST(BackupPlanTest, AnotherSetsVolumeOfTheSameNameIsRefused) {
  for (const bool has_owner : {true, false}) {
    Model model = make_model_with_backups();
    if (!has_owner) model.target.owner.reset();
    replace_source(model, kOtherSetId);
    EXPECT_TRUE(absl::IsFailedPrecondition(choose_backup_step(model.job, model.source, model.target, {}).status()));
  }
}

TEST(BackupPlanTest, UnfinishedSendOfAnotherSourceIsRefused) {
  for (const std::string identity : {kSourceIdentity, "other:2"}) {
    Model model;
    model.target.identity = "vault:1";
    model.target.sender_identity = identity;
    EXPECT_EQ(model.run_night(), identity == kSourceIdentity);
  }
}

TEST(BackupPlanTest, NewVolumeOfTheSameSetKeepsItsPredecessorsBackups) {
  Model model = make_model_with_backups();
  replace_source(model, kSourceSetId);
  for (PlannedSnapshot& backup : model.target.snapshots) backup.id = "foreign " + backup.id;
  check_interruptions(model);
}

Model restore_backup(Model model, size_t index, uint32_t set_id) {
  replace_source(model, set_id);
  const PlannedSnapshot& backup = model.target.snapshots[index];
  model.source.snapshots = {{.id = "foreign", .origin = backup.id, .name = backup.name, .creator = kOperatorCreator}};
  model.time += 1000;
  return model;
}

TEST(BackupPlanTest, VolumeThatItsSetHasRestoredContinuesTheRotation) {
  for (const size_t index : {0, 1}) check_interruptions(restore_backup(make_model_with_backups(), index, kSourceSetId));
}

TEST(BackupPlanTest, CopyInAnotherSetDeletesNoBackupAndYieldsToTheOriginal) {
  for (const size_t index : {0, 1}) {
    Model original = make_model_with_backups();
    for (PlannedSnapshot& backup : original.target.snapshots) backup.id = "foreign " + backup.id;
    Model copy = restore_backup(original, index, kOtherSetId);
    check_interruptions(copy);
    ASSERT_TRUE(copy.run_night() && copy.run_night());
    original.target = copy.target;
    original.job.keep_count = 5;
    ASSERT_TRUE(original.run_night());
    copy.target = original.target;
    EXPECT_FALSE(copy.run_night());
  }
}

TEST(BackupPlanTest, JobOfTheTargetsSetLeavesTheOriginalAndARestoredVolume) {
  Model forward = make_model_with_backups();
  for (const PlannedVolume& volume : {forward.source, restore_backup(forward, 0, kOtherSetId).source}) {
    Model backward{.source = forward.target, .target = volume};
    backward.job.source_set_id = kOtherSetId + 1;
    EXPECT_FALSE(choose_backup_step(backward.job, backward.source, backward.target, {}).ok());
  }
}

TEST(BackupPlanTest, VolumeThatNoSendHasMadeIsRefused) {
  Model model;
  EXPECT_TRUE(choose_backup_step(model.job, model.source, std::nullopt, {}).ok());
  model.target.identity = "vault:1";
  EXPECT_TRUE(absl::IsFailedPrecondition(choose_backup_step(model.job, model.source, model.target, {}).status()));
}

TEST(BackupPlanTest, FullListCostsTheOldestOwnBackupButNeverTheLast) {
  Model model = make_model_with_backups();
  model.job.keep_count = 20;
  model.source.snapshots.push_back({.name = format_name(2000), .creator = kJobCreator});
  Snapshots& backups = model.target.snapshots;
  const std::string oldest_id = backups.front().id;
  backups.insert(backups.begin(), compute_max_keep_count("backup"), {.id = "foreign"});
  const BackupProgress progress{.new_name = format_name(2000), .is_target_full = true, .missing_bytes = 0};
  EXPECT_EQ(choose_backup_step(model.job, model.source, model.target, progress)->snapshot.id, oldest_id);
  backups.pop_back();
  EXPECT_EQ(choose_backup_step(model.job, model.source, model.target, progress)->action, Action::kSend);
}

TEST(BackupPlanTest, ContinuesTheBackupsOfRelease5) {
  Model model;
  model.source.snapshots = {{.id = "b", .name = format_name(2), .state = State::kBookmark, .created_unix_seconds = 2},
                            {.id = "foreign", .name = format_name(3), .created_unix_seconds = 5000},
                            {.id = "c", .name = format_name(4), .created_unix_seconds = 4}};
  model.target.snapshots = {{.id = "A", .origin = "a", .name = format_name(1)},
                            {.id = "B", .origin = "b", .name = format_name(2)}};
  EXPECT_EQ(choose_backup_step(model.job, model.source, model.target, {})->snapshot.id, "c");
  check_interruptions(model);
}

TEST(BackupPlanTest, SnapshotOfRelease5IsForeignIfNoJobHasRun) {
  Model model;
  model.source.snapshots = {{.id = "foreign", .name = format_name(3), .created_unix_seconds = 3}};
  check_interruptions(model);
  EXPECT_TRUE(model.run_night() && model.run_night());
}

TEST(BackupPlanTest, ExpiredOrDeletedNewSnapshotIsAnError) {
  Model model = make_model_with_backups();
  const BackupProgress progress{.new_name = format_name(2000)};
  EXPECT_FALSE(choose_backup_step(model.job, model.source, model.target, progress).ok());
  model.source.snapshots.push_back({.name = progress.new_name, .creator = kJobCreator, .state = State::kExpired});
  EXPECT_FALSE(choose_backup_step(model.job, model.source, model.target, progress).ok());
}

TEST(BackupPlanTest, FullTargetLosesOnlyADueBackupWhoseSpaceSuffices) {
  Model model = make_model_with_backups();
  model.target.snapshots.front().log_bytes = kLogSize;
  model.target.snapshots.insert(model.target.snapshots.begin(), {.id = "foreign", .state = State::kBookmark});
  model.source.snapshots.push_back({.name = format_name(2000), .creator = kJobCreator});
  for (const uint32_t keep_count : {1, 2, 3}) {
    for (const std::optional<uint64_t> size : {std::optional<uint64_t>(), {kLogSize}, {kLogSize + 1}}) {
      model.job.keep_count = keep_count;
      const BackupProgress progress{.new_name = format_name(2000), .is_target_full = true, .missing_bytes = size};
      const bool is_due = keep_count == 1 || (keep_count == 2 && size == kLogSize);
      EXPECT_EQ(choose_backup_step(model.job, model.source, model.target, progress)->action,
                is_due ? Action::kDeleteBackup : Action::kSend);
    }
  }
  model.job.keep_count = 1;
  model.target.snapshots.pop_back();
  const BackupProgress progress{.new_name = format_name(2000), .is_target_full = true, .missing_bytes = 0};
  EXPECT_EQ(choose_backup_step(model.job, model.source, model.target, progress)->action, Action::kSend);
}

TEST(BackupPlanTest, MaxKeepCountFitsTheSnapshotList) {
  EXPECT_GE(compute_max_keep_count("backup"), 25U);
  for (size_t length = 1; length <= 112; ++length) {
    const std::string label(length, 'n');
    SnapshotList list{.epoch = UINT32_MAX, .entries = {}};
    for (uint32_t index = 0; index <= compute_max_keep_count(label); ++index) {
      list.entries.push_back({.id = 200'000'000 + index,
                              .state = SnapshotState::kAvailable,
                              .name = format_name(0, label),
                              .random_value = UINT32_MAX,
                              .unix_seconds = UINT32_MAX,
                              .block_count = UINT32_MAX,
                              .origin = UINT64_MAX,
                              .creator = UINT32_MAX});
    }
    EXPECT_LE(encode_value(list).size(), kMaxSnapshotListSize) << length;
  }
}

TEST(BackupPlanTest, StoredValuesDoNotChange) {
  EXPECT_EQ(compute_job_id(kSourceIdentity), 0x7dbeb292u);
  EXPECT_EQ(format_backup_owner({10, 11, {12, 13}, 14}), "a b e c d");
  EXPECT_EQ(parse_backup_owner("a b e c d"), (BackupOwner{10, 11, {12, 13}, 14}));
  EXPECT_EQ(parse_backup_owner("a b"), std::nullopt);
}

}  // namespace
}  // namespace ecvol
