// A takeover waits for unreadable superblock slots and state logs, unless the operator gives them up (M7).
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class UnreadableMetadataTest : public testing::Test {
 protected:
  void expect_wait(const std::string& expected_text) {
    set_.start_controller();
    set_.run_for(1s);
    for (int count = 0; count < 20; ++count) {
      ASSERT_EQ(set_.get_status().outage_cause, OutageCause::kTakeoverFailed) << describe_status(set_.get_status());
      set_.run_for(20ms);
    }
    EXPECT_THAT(set_.get_status().reason, testing::HasSubstr(expected_text));
  }

  void clear_media_errors() {
    for (SimulatedDisk& disk : set_.get_cluster().get_disks()) disk.get_media().clear_media_errors();
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(3, 2), 2s)};
  VolumeModel& volume_ = set_.create_full_volume();
};

// Member 0 is being rebuilt, and its former disk has missed writes.
class UnreadableStateLogTest : public UnreadableMetadataTest {
 protected:
  UnreadableStateLogTest() {
    set_.remove_member(0);
    set_.replace_member(0);
    set_.run_for(600ms);
    set_.set_repairs_held(true);
    set_.fill_volume(volume_);
    set_.wait_until_destaged();
    checkpoint_bytes_ = set_.get_status().members[0].rebuild->checkpoint_bytes;
    set_.require_ok(
        set_.get_scheduler().run_task(set_.get_cluster().stop_controller(set_.get_node(), StopMode::kDrain)));
    for (uint32_t member = 0; member < 5; ++member) {
      SimulatedDisk& disk = set_.get_disk(member);
      disk.get_media().set_media_error(read_superblock(disk)->get_state_log_offset() / kBlockSize);
    }
  }

  void finish_rebuild() {
    original_.power_on();
    set_.set_repairs_held(false);
    set_.verify_set();
  }

  SimulatedDisk& original_ = set_.get_disk(0);
  uint64_t checkpoint_bytes_ = 0;
};

TEST_F(UnreadableStateLogTest, RebuildKeepsItsCursorOnceTheLogIsReadable) {
  ASSERT_GT(checkpoint_bytes_, 0);
  expect_wait("no readable state log");
  clear_media_errors();
  set_.wait_for_state(SetState::kRebuilding);
  EXPECT_GE(set_.get_status().members[0].rebuild->checkpoint_bytes, checkpoint_bytes_);
  finish_rebuild();
}

TEST_F(UnreadableStateLogTest, ConsentForgetsTheFormerDisk) {
  expect_wait("ecvol recover --accept-data-loss");
  set_.require_ok(set_.call(set_.get_controller().accept_journal_loss()));
  set_.wait_for_state(SetState::kRebuilding);
  EXPECT_EQ(set_.get_status().members[0].former_address, "");
  EXPECT_EQ(set_.get_status().members[0].rebuild->checkpoint_bytes, 0);
  finish_rebuild();
}

TEST_F(UnreadableStateLogTest, ConsentCountsAsSoonAsTheStatusAsksForIt) {
  set_.start_controller();
  set_.wait_until(
      [](const SetStatus& status) { return status.reason.find("--accept-data-loss") != std::string::npos; });
  ASSERT_EQ(set_.call(set_.get_controller().accept_journal_loss()), Status());
  finish_rebuild();
}

TEST_F(UnreadableStateLogTest, SuccessfulConsentOutlastsTheController) {
  expect_wait("ecvol recover --accept-data-loss");
  set_.require_ok(set_.call(set_.get_controller().accept_journal_loss()));
  set_.restart_controller();
  finish_rebuild();
}

TEST_F(UnreadableMetadataTest, TakeoverWaitsForTheNewestSuperblockSlots) {
  set_.start_load();
  set_.run_for(100ms);
  set_.crash_controller();
  set_.stop_load();
  set_.run_for(400ms);
  for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
    disk.restore_image(disk.get_media().copy_image());
    for (const uint64_t offset : {uint64_t{0}, kBackupSuperblockOffset})
      disk.get_media().set_media_error((offset + read_superblock(disk)->get_slot_offset()) / kBlockSize);
  }
  const uint64_t write_count = read_superblock(set_.get_disk(0))->write_count;
  expect_wait("superblock slots that are unreadable");
  EXPECT_EQ(read_superblock(set_.get_disk(0))->write_count, write_count);
  EXPECT_EQ(set_.get_disk(0).get_media().count_media_errors(), 2);
  clear_media_errors();
  set_.verify_set();
}

// The controller knows the checkpoint in the unreadable slots. The parameter says whether it was stopped cleanly.
class UnreadableSlotTest : public UnreadableMetadataTest, public testing::WithParamInterface<bool> {
 protected:
  UnreadableSlotTest() {
    if (GetParam()) set_.require_ok(set_.call(set_.get_controller().stop(StopMode::kDrain)));
    set_.run_for(100ms);
    known_set_ = set_.get_controller().get_known_set();
    set_.crash_controller();
    set_.run_for(100ms);
    for (SimulatedDisk& disk : set_.get_cluster().get_disks()) {
      const uint64_t slot_offset = read_superblock(disk)->get_slot_offset();
      for (const uint64_t offset : {uint64_t{0}, kBackupSuperblockOffset})
        disk.get_media().set_media_error((offset + slot_offset) / kBlockSize);
    }
  }

  void start_controller(const KnownSet& known_set) {
    set_.select_node(set_.get_cluster().start_controller({}, known_set));
    set_.run_for(1s);
  }

  KnownSet known_set_;
};
INSTANTIATE_TEST_SUITE_P(CleanStop, UnreadableSlotTest, testing::Bool());

TEST_P(UnreadableSlotTest, ConsentOverridesTheKnownCheckpointOfEveryController) {
  start_controller(known_set_);
  ASSERT_THAT(set_.get_status().reason, testing::HasSubstr("superblock slots that are unreadable"));
  ASSERT_EQ(set_.call(set_.get_controller().accept_journal_loss()), Status());
  set_.crash_controller();
  start_controller(known_set_);
  ASSERT_TRUE(is_serving(set_.get_status())) << describe_status(set_.get_status());
  set_.verify_set();
}

TEST_P(UnreadableSlotTest, ConsentIsNotOfferedForACheckpointThatTheSlotsCannotHold) {
  KnownSet later_term = known_set_;
  ++later_term.committed_id.term;
  KnownSet other_copy = known_set_;
  ++other_copy.term_nonce;
  for (const KnownSet& known_set : {later_term, other_copy}) {
    start_controller(known_set);
    EXPECT_FALSE(set_.call(set_.get_controller().accept_journal_loss()).ok());
    EXPECT_EQ(set_.get_status().outage_cause, OutageCause::kCopiedSet) << describe_status(set_.get_status());
    set_.crash_controller();
  }
}

// The first attempt leaves the offline member out.
TEST_F(UnreadableMetadataTest, StatusAsksForConsentOnlyAfterAnAttemptWithEveryMember) {
  set_.require_ok(set_.call(set_.get_controller().set_disk_offline(0)));
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  set_.require_ok(set_.get_scheduler().run_task(set_.get_cluster().stop_controller(set_.get_node(), StopMode::kDrain)));
  for (uint32_t member = 1; member < 5; ++member) {
    SimulatedDisk& disk = set_.get_disk(member);
    disk.get_media().set_media_error(read_superblock(disk)->get_state_log_offset() / kBlockSize);
  }
  set_.start_controller();
  set_.wait_until(
      [](const SetStatus& status) { return status.reason.find("--accept-data-loss") != std::string::npos; });
  ASSERT_EQ(set_.call(set_.get_controller().accept_journal_loss()), Status());
  set_.wait_for_state(SetState::kDegraded);
  set_.verify_volumes();
}

TEST_F(UnreadableMetadataTest, HungBlockBehindASuperblockCostsNoMember) {
  for (const uint32_t member : {0, 1}) set_.remove_member(member);
  set_.get_disk(2).add_read_fault((kBackupSuperblockOffset + kSuperblockSlotSize) / kBlockSize - 1, 1,
                                  {.kind = ReadFault::Kind::kTimeout});
  for (const bool is_local : {false, true}) {
    set_.crash_controller();
    set_.get_disk(2).set_local(is_local);
    set_.start_controller();
    set_.run_for(2s);
    ASSERT_EQ(set_.get_status().state, SetState::kDegraded) << describe_status(set_.get_status());
    set_.verify_volumes();
  }
}

}  // namespace
}  // namespace ecvol::simulator
