// A takeover finds the journal fragments that a member has left on its replacement (J7, M13).
#include <gtest/gtest.h>

#include "simulator/edit_checkpoint.h"
#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

class OtherDiskJournalTest : public testing::Test {
 protected:
  // Members 1 and 2 die before the destage of acknowledged writes, and the former disk of member 0 is its primary
  // again. Until the switch has its quorum, member 2 only holds the tails.
  void SetUp() override {
    set.remove_member(0);
    replacement = &set.replace_member(0);
    set.wait_until([](const SetStatus& status) {
      const auto& rebuild = status.members[0].rebuild;
      return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes * 3 / 4;
    });
    set.set_repairs_held(true);
    if (has_other_copy) set.replace_member(5);
    set.require_ok(set.write_blocks(volume, 0, 8));
    set.wait_until_destaged();
    set.remove_member(1);
    // A member that is out of sync gets a fragment only if too many others are late.
    set.set_delay_function(
        [this](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 10ms : 0ms; });
    replacement->set_delay_function(nullptr);
    set.get_disk(2).set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && set.is_in_stripe_area(operation) ? 10s : 0s;
    });
    for (uint64_t block = 8; block < 16; ++block) set.require_ok(set.write_blocks(volume, block));
    for (const uint32_t member : {1, 3, 4, 5}) set.get_disk(member).set_delay_function(nullptr);
    original.set_delay_function(nullptr);
    run_until_crash();
    set.crash_controller();
  }
  void power_off_second_member() {
    set.get_disk(2).power_off();
    set.get_disk(2).set_delay_function(nullptr);
  }
  virtual void run_until_crash() {
    set.switch_to_former_disk(0, original);
    power_off_second_member();
    set.run_for(200ms);
  }
  void expect_waiting_takeover() {
    set.start_controller();
    set.run_for(1s);
    EXPECT_TRUE(set.get_status().reason.find("may have a committed record") != std::string::npos)
        << describe_status(set.get_status());
  }
  void verify_takeover() {
    set.wait_until([](const SetStatus& status) { return status.is_active; });
    set.set_repairs_held(false);
    set.wait_until(is_serving);
    set.verify_volumes();
    for (const uint32_t member : {1, 2}) set.get_disk(member).power_on();
    set.wait_until([](const SetStatus& status) { return status.members[0].incoming_address.empty(); });
    set.verify_set();
  }

  TestSet set{limit_rebuild_rate(make_cluster_options(4, 2), 4s)};
  VolumeModel& volume = set.create_full_volume();
  SimulatedDisk& original = set.get_disk(0);
  SimulatedDisk* replacement = nullptr;
  bool has_other_copy = false;
};

TEST_F(OtherDiskJournalTest, ReplacementSuppliesTheFragments) {
  set.start_controller();
  verify_takeover();
}

TEST_F(OtherDiskJournalTest, ReplacementSuppliesThemToASecondTakeover) {
  set.start_controller();
  set.run_for(1s);
  set.crash_controller();
  set.start_controller();
  verify_takeover();
}

TEST_F(OtherDiskJournalTest, TakeoverWaitsForAnAbsentReplacement) {
  replacement->power_off();
  expect_waiting_takeover();
  replacement->power_on();
  verify_takeover();
}

TEST_F(OtherDiskJournalTest, ConsentToTheLossOfTheReplacementOutlastsARestart) {
  replacement->power_off();
  expect_waiting_takeover();
  // The outage goes on, so the command's wait for the trim times out.
  set.call(set.get_controller().accept_journal_loss()).IgnoreError();
  set.crash_controller();
  ASSERT_TRUE(read_superblock(set.get_disk(3))->checkpoint.slots[0].has_lost_fragments);
  set.start_controller();
  set.run_for(1s);
  EXPECT_TRUE(set.get_status().is_active);
  EXPECT_EQ(set.get_status().counters.at("recovery_waits"), 0) << describe_status(set.get_status());
}

TEST_F(OtherDiskJournalTest, BlankReplacementProvesNothing) {
  replacement->get_media().restore_image({});
  expect_waiting_takeover();
}

// The checkpoint lists no previous disks, like one of format version 3.
class UnlistedDiskJournalTest : public OtherDiskJournalTest {
 protected:
  void SetUp() override {
    OtherDiskJournalTest::SetUp();
    set.run_for(10ms);
    for (SimulatedDisk* const disk : {&original, replacement, &set.get_disk(3), &set.get_disk(4), &set.get_disk(5)})
      edit_checkpoint(set, *disk, [](Checkpoint& checkpoint) { checkpoint.previous_disks.clear(); });
  }
};

// journal/bugs/upgrade-during-a-catch-up-needs-consent.md
TEST_F(UnlistedDiskJournalTest, TakeoverNeedsNoConsent) {
  set.start_controller();
  set.run_for(1s);
  expect_known_bug("may have a committed record", [this] {
    EXPECT_EQ(set.get_status().reason.find("ecvol recover"), std::string::npos) << set.get_status().reason;
  });
}

TEST_F(UnlistedDiskJournalTest, StatusNamesTheReplacementUntilItIsScanned) {
  const auto names_replacement = [this](const SetStatus& status) {
    return status.reason.find("the previous disk " + set.get_cluster().get_address(*replacement)) != std::string::npos;
  };
  replacement->power_off();
  expect_waiting_takeover();
  ASSERT_TRUE(names_replacement(set.get_status())) << set.get_status().reason;
  replacement->power_on();
  set.wait_until(std::not_fn(names_replacement));
  // The outage goes on, so the command's wait for the trim times out.
  set.call(set.get_controller().accept_journal_loss()).IgnoreError();
  verify_takeover();
}

// The controller crashes before the replacement has a session as a mirror.
class UnscannedDiskJournalTest : public OtherDiskJournalTest, public testing::WithParamInterface<bool> {
 protected:
  UnscannedDiskJournalTest() { has_other_copy = GetParam(); }

  void run_until_crash() override {
    replacement->power_off();
    original.power_on();
    const auto is_exchange_stored = [this](uint32_t member) {
      return read_superblock(set.get_disk(member))->checkpoint.find_copy_target(0).has_value();
    };
    for (int step = 0; !std::ranges::all_of(std::array{3U, 4U, 5U}, is_exchange_stored); ++step) {
      ASSERT_LT(step, 20'000);
      set.run_for(100us);
    }
    power_off_second_member();
    replacement->power_on();
  }
};

INSTANTIATE_TEST_SUITE_P(HasOtherCopy, UnscannedDiskJournalTest, testing::Bool());

TEST_P(UnscannedDiskJournalTest, TakeoverNeedsNoConsent) {
  set.start_controller();
  verify_takeover();
}

// The replacement finishes as a copy while its source still catches up, so the source is not drained.
class FinishedCopyJournalTest : public OtherDiskJournalTest, public testing::WithParamInterface<bool> {
 protected:
  void run_until_crash() override {
    original.set_delay_function([this](const OperationInfo& operation) {
      return operation.is_write() && set.is_in_volume_area(operation) ? 40ms : 0ms;
    });
    OtherDiskJournalTest::run_until_crash();
    set.start_load();
    set.set_repairs_held(false);
    set.require_ok(set.get_controller().set_pacer_options({}));
    const auto is_switch_stored = [this] {
      const Checkpoint checkpoint = read_superblock(set.get_disk(3))->checkpoint;
      return checkpoint.slots[0].disk_uuid == read_superblock(*replacement)->disk_uuid &&
             checkpoint.pending_switches.empty();
    };
    ASSERT_TRUE(set.get_scheduler().run_until(is_switch_stored, 30s));
    ASSERT_TRUE(read_superblock(set.get_disk(3))->checkpoint.slots[0].has_lost_fragments);
    const auto is_reported = [this] { return set.get_scheduler().get_counters()["event.copy_finished"] == 1; };
    if (!GetParam()) return;
    // The source is released only when the set has a spare member.
    set.get_disk(1).power_on();
    ASSERT_TRUE(set.get_scheduler().run_until(is_reported, 30s));
    original.power_off();
  }
};

INSTANTIATE_TEST_SUITE_P(IsSourceRemovedAfterTheEvent, FinishedCopyJournalTest, testing::Bool());

TEST_P(FinishedCopyJournalTest, TakeoverNeedsNoConsent) {
  set.stop_load();
  set.start_controller();
  verify_takeover();
}

}  // namespace
}  // namespace ecvol::simulator
