#include "backup/send_plan.h"

#include <gtest/gtest.h>

#include <ranges>

#include "base/units.h"

namespace ecvol {
namespace {

constexpr std::array kStates = {ListedState::kExpired, ListedState::kBookmark, ListedState::kReady};
constexpr std::array kStages = {SendStage::kNone, SendStage::kChecking, SendStage::kCopying, SendStage::kVerifying,
                                SendStage::kUnknown};

ListedSnapshot make_original(const std::string& name, ListedState state = ListedState::kReady) {
  return {.name = name, .id = "source-" + name, .state = state, .size = kMiB};
}

ListedSnapshot make_copy(const std::string& name, ListedState state = ListedState::kReady) {
  return {.name = name, .id = "target-" + name, .origin = "source-" + name, .state = state, .size = kMiB};
}

SendVolume make_volume(const std::string& identity, std::vector<ListedSnapshot> snapshots) {
  return {.name = "db", .identity = identity, .size = kMiB, .snapshots = std::move(snapshots)};
}

SendRequest make_request(const std::string& name, bool is_backup = false) {
  return {.snapshot_name = name, .copy_name = name, .is_backup = is_backup};
}

// The source has the entries old, new and later, and sends new. The target has any subset of their copies.
std::vector<SendVolume> list_targets() {
  std::vector<SendVolume> targets = {make_volume("target", {})};
  const auto add_variants = [&](const std::function<void(SendVolume&)>& change, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      SendVolume variant = targets[index];
      change(variant);
      targets.push_back(std::move(variant));
    }
  };
  for (const char* name : {"old", "new", "later"}) {
    const size_t count = targets.size();
    for (const ListedState state : kStates)
      add_variants([&](SendVolume& target) { target.snapshots.push_back(make_copy(name, state)); }, count);
  }
  add_variants([](SendVolume& target) { target.is_empty = true; }, targets.size());
  add_variants([](SendVolume& target) { target.is_backup = target.is_received = true; }, targets.size());
  add_variants([](SendVolume& target) { target.is_partial = true; }, targets.size());
  std::vector<SendProgress> records;
  for (const char* source : {"source", "other"}) {
    for (const char* origin : {"source-old", "source-new"}) {
      for (const char* base : {"", "target-old"}) {
        for (const SendStep step : {SendStep::kCheck, SendStep::kCount, SendStep::kCopy, SendStep::kVerify})
          records.push_back({.source = source, .origin = origin, .base = base, .step = step, .offset = kBlockSize});
      }
    }
  }
  const size_t count = targets.size();
  for (const SendStage stage : kStages | std::views::drop(1)) {
    for (const SendProgress& record : records) {
      // The claim's stage and its progress are stored together.
      if (stage == SendStage::kChecking && record.step > SendStep::kCount) continue;
      add_variants([&](SendVolume& target) { target.stage = stage, target.progress = record; }, count);
    }
  }
  return targets;
}

void check_plan(const SendVolume& source, const SendVolume& target, const SendRequest& request) {
  const Result<SendPlan> plan = plan_send(source, target, request);
  const auto get_state = [&](const char* name) {
    const ListedSnapshot* const entry = target.find_snapshot(&ListedSnapshot::name, name);
    return entry != nullptr ? entry->state : ListedState::kExpired;
  };
  if (request.is_backup) {
    // A reference is content that one of the two volumes can read. The source's `later` follows the sent snapshot.
    const bool has_reference = std::ranges::any_of(target.snapshots, &ListedSnapshot::is_ready) ||
                               get_state("new") == ListedState::kBookmark ||
                               (get_state("old") == ListedState::kBookmark && source.snapshots[0].is_ready());
    const bool has_unfinished_send = target.stage > SendStage::kChecking;
    ASSERT_EQ(plan.ok(), has_reference || target.is_partial || target.is_backup || has_unfinished_send);
  }
  if (!plan.ok()) {
    // Only a send without consent is refused, and never one that continues its own copy.
    ASSERT_TRUE(absl::IsFailedPrecondition(plan.status()));
    ASSERT_FALSE(request.force);
    ASSERT_FALSE(request.is_backup ? target.is_backup || target.stage > SendStage::kChecking : target.is_empty);
    ASSERT_FALSE(target.stage > SendStage::kChecking && target.progress.source == "source");
    ASSERT_NE(get_state("old"), ListedState::kReady);
    return;
  }
  // Success needs a readable copy, and only a backup may leave the volume itself different.
  ASSERT_EQ(plan->present_copy.has_value(), get_state("new") == ListedState::kReady);
  ASSERT_TRUE(plan->has_steps || (request.is_backup && plan->present_copy));
  if (!plan->has_steps) return;
  ASSERT_NE(plan->creates_snapshot, plan->present_copy.has_value());
  ASSERT_FALSE(plan->replaces_entry && get_state("new") == ListedState::kReady);

  // The base is the latest pair of entries that both record their changes.
  std::string expected_base;
  if (source.snapshots[0].state != ListedState::kExpired && get_state("old") != ListedState::kExpired)
    expected_base = "old";
  if (get_state("new") != ListedState::kExpired) expected_base = "new";
  ASSERT_EQ(plan->source_base_name, expected_base);
  ASSERT_EQ(plan->target_base_name, expected_base);

  // Only a claim that the controller has enforced lets a send skip a part of its work.
  const SendProgress& progress = plan->progress;
  const bool is_claimed = target.stage != SendStage::kNone && target.stage != SendStage::kUnknown;
  const bool is_continued = progress.offset != 0;
  ASSERT_EQ(std::tuple(progress.source, progress.origin), std::tuple("source", "source-new"));
  ASSERT_EQ(progress.base, expected_base.empty() ? "" : "target-" + expected_base);
  ASSERT_TRUE(is_continued ? is_claimed && progress == target.progress : progress.step <= SendStep::kCount);
  ASSERT_TRUE(progress.verifies_all || !request.verifies_all);

  // S2: the check is skipped only with consent, or for content that is a send's.
  const bool is_written_by_send =
      (is_claimed && target.stage != SendStage::kChecking) || (target.is_backup && request.is_backup);
  ASSERT_TRUE(progress.step == SendStep::kCheck || request.force || (target.is_empty && !request.is_backup) ||
              is_written_by_send || is_continued);
  // The content that a check accepts stays readable in one of the two volumes.
  if (plan->reference && !plan->reference->is_ready())
    ASSERT_TRUE(source.find_snapshot(&ListedSnapshot::id, plan->reference->origin)->is_ready());
  ASSERT_TRUE(plan->accepted_snapshot.is_ready());
  // A backup's volume never needs the space of one that clients write, and the copy of an original gets its snapshot.
  ASSERT_FALSE(plan->keeps_reservation && (request.is_backup || target.is_received));
  ASSERT_FALSE(plan->may_omit_snapshot);
}

TEST(SendPlanTest, EveryStateKeepsTheRules) {
  const std::vector<SendVolume> targets = list_targets();
  for (const ListedState old_state : kStates) {
    const SendVolume source =
        make_volume("source", {make_original("old", old_state), make_original("new"), make_original("later")});
    for (const uint32_t flags : {0, 1, 2, 4}) {
      SendRequest request = make_request("new", /*is_backup=*/flags == 1);
      request.force = flags == 2;
      request.verifies_all = flags == 4;
      for (size_t index = 0; index < targets.size(); ++index) {
        check_plan(source, targets[index], request);
        ASSERT_FALSE(HasFatalFailure()) << "index=" << index << " flags=" << flags
                                        << " old_state=" << static_cast<int>(old_state);
      }
    }
  }
}

TEST(SendPlanTest, RestoredOlderBackupIsTheBaseAndTheNewestIsTheReference) {
  ListedSnapshot restored = make_original("first");
  restored.origin = "target-first";
  restored.id = "restored-first";
  const SendVolume source = make_volume("restored", {restored, make_original("third")});
  const SendVolume target = make_volume("target", {make_copy("first"), make_copy("second")});
  EXPECT_FALSE(plan_send(source, target, make_request("first", /*is_backup=*/true))->has_steps);
  const Result<SendPlan> plan = plan_send(source, target, make_request("third", /*is_backup=*/true));
  EXPECT_EQ(plan->target_base_name, "first");
  EXPECT_EQ(plan->reference, make_copy("second"));
}

TEST(SendPlanTest, LargerEntryIsNoBase) {
  SendVolume source = make_volume("source", {make_original("first"), make_original("second"), make_original("third")});
  source.snapshots[1].size = 2 * kMiB;
  const SendVolume target = make_volume("target", {make_copy("first"), make_copy("second")});
  EXPECT_EQ(plan_send(source, target, make_request("third", /*is_backup=*/true))->source_base_name, "first");
}

TEST(SendPlanTest, RestoreToTheOriginalVolumeKeepsItsBookmark) {
  const SendVolume vault = make_volume("target", {make_copy("first")});
  const SendVolume original = make_volume("source", {make_original("first", ListedState::kBookmark)});
  const Result<SendPlan> plan = plan_send(vault, original, make_request("first"));
  EXPECT_EQ(plan->progress.step, SendStep::kCheck);
  EXPECT_EQ(plan->target_base_name, "first");
  EXPECT_FALSE(plan->creates_snapshot || plan->replaces_entry);
}

TEST(SendPlanTest, RefusesAnUnsuitableTargetAlsoWithForce) {
  const SendVolume source = make_volume("source", {make_original("first"), make_original(kPendingSnapshotName)});
  SendRequest request = make_request("first");
  request.force = true;
  const auto get_refusal = [&](const SendVolume& target) {
    return get_message(plan_send(source, target, request).status());
  };
  EXPECT_NE(get_refusal(source).find("is the source"), std::string::npos);
  SendVolume target = make_volume("target", {{.name = "first", .id = "unrelated"}});
  EXPECT_NE(get_refusal(target).find("has another snapshot"), std::string::npos);
  target = make_volume("target", {});
  target.size = 2 * kMiB;
  target.is_backup = true;
  EXPECT_NE(get_refusal(target).find("is larger"), std::string::npos);
  EXPECT_TRUE(plan_send(source, target, make_request("first", /*is_backup=*/true)).ok());
  EXPECT_TRUE(absl::IsNotFound(plan_send(source, target, make_request(kPendingSnapshotName)).status()));
}

}  // namespace
}  // namespace ecvol
