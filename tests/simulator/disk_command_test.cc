// Spares, cancellation, confirmation, and copies of a member's disk.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class DiskCommandTest : public testing::Test {
 protected:
  Controller& get_controller() { return set_.get_controller(); }
  std::string add_spare() {
    std::string address = cluster_.add_disk();
    set_.require_ok(set_.call(get_controller().add_spare(address)));
    return address;
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(3, 2), 1s)};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
};

TEST_F(DiskCommandTest, SpareIsReservedByEachControllerAndBlankAfterItsRemoval) {
  const std::string address = add_spare();
  SimulatedDisk& spare = cluster_.get_disk(address);
  EXPECT_TRUE(spare.is_reserved_by(set_.get_node().host));
  set_.restart_controller();
  set_.run_for(50ms);
  EXPECT_TRUE(spare.is_reserved_by(set_.get_node().host));
  ASSERT_TRUE(read_superblock(spare).ok());
  ASSERT_EQ(set_.call(get_controller().remove_spare(address)), Status());
  set_.run_for(500ms);
  EXPECT_EQ(read_superblock(spare).status().code(), ErrorCode::kNotFound);
}

TEST_F(DiskCommandTest, ReplacementWaitsForTheFirstSessionsOfATakeover) {
  set_.remove_member(1);
  set_.crash_controller();
  set_.set_delay_function([](const OperationInfo&) { return 1ms; });
  set_.start_controller();
  set_.wait_until([](const SetStatus& status) { return status.is_active; });
  ASSERT_EQ(set_.get_status().members[0].state, MemberState::kAbsent);
  set_.replace_member(1);
  set_.verify_set();
}

TEST_F(DiskCommandTest, DeadSpareIsReportedAndPassedOverUntilItReturns) {
  const std::string dead_address = add_spare();
  const std::string live_address = add_spare();
  cluster_.get_disk(dead_address).hold_requests();
  set_.wait_until([](const SetStatus& status) { return !status.spares[0].is_usable; });
  EXPECT_THAT(set_.get_status().spares[0].reason, HasSubstr(dead_address));
  EXPECT_TRUE(set_.get_status().spares[1].is_usable);
  set_.remove_member(1);
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().members[1].address, live_address);
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.spare_failed"], 1);
  cluster_.get_disk(dead_address).release_held_requests();
  set_.wait_until([](const SetStatus& status) { return status.spares.at(0).is_usable; });
}

TEST_F(DiskCommandTest, SpareThatWasGivenOtherContentIsNotOverwritten) {
  SimulatedDisk& spare = cluster_.get_disk(add_spare());
  spare.restore_image({});
  Block content = Block::copy_from(Block::get_zero_block().data());
  content.data()[0x438] = 0x53;
  spare.get_media().write_block(0, content, 1, /*is_torn=*/false);
  set_.remove_member(1);
  set_.run_for(2s);
  EXPECT_THAT(set_.get_status().spares.at(0).reason, HasSubstr("not blank"));
  EXPECT_EQ(spare.get_media().get_block(0).data()[0x438], 0x53);
}

TEST_F(DiskCommandTest, CancelledCopyLeavesTheMemberInSync) {
  const std::vector<std::string> addresses = set_.get_member_addresses();
  set_.start_load();
  ASSERT_EQ(set_.call(get_controller().replace_disk(1, cluster_.add_disk(), {})), Status());
  set_.run_for(300ms);
  ASSERT_EQ(set_.call(get_controller().cancel_replacement(1)), Status());
  EXPECT_EQ(set_.get_status().state, SetState::kHealthy);
  EXPECT_EQ(set_.call(get_controller().cancel_replacement(1)).code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.restart_controller();
  set_.run_for(2s);
  EXPECT_EQ(set_.get_status().members[1].address, addresses[1]);
  set_.verify_set();
}

TEST_F(DiskCommandTest, CancelledRebuildReleasesItsDiskAndCanStartAgain) {
  set_.remove_member(1);
  SimulatedDisk& disk = set_.replace_member(1);
  set_.start_load();
  set_.run_for(300ms);
  ASSERT_EQ(set_.call(get_controller().cancel_replacement(1)), Status());
  set_.run_for(10ms);
  const uint64_t write_count = read_superblock(disk)->write_count;
  set_.run_for(500ms);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.restart_controller();
  set_.run_for(500ms);
  EXPECT_EQ(read_superblock(disk)->write_count, write_count);
  EXPECT_EQ(set_.get_status().state, SetState::kDegraded);
  EXPECT_EQ(set_.get_status().members[1].address, "");
  ASSERT_EQ(set_.call(get_controller().replace_disk(1, cluster_.get_address(disk), {.force = true})), Status());
  set_.verify_set();
}

TEST_F(DiskCommandTest, RebuildThatTheSetDependsOnIsNotCancelled) {
  set_.remove_member(1);
  set_.replace_member(1);
  set_.remove_member(2);
  set_.get_disk(3).set_paused(true);
  EXPECT_FALSE(set_.call(get_controller().cancel_replacement(1)).ok());
  set_.get_disk(2).power_on();
  set_.get_disk(3).set_paused(false);
  set_.verify_set();
}

TEST_F(DiskCommandTest, CancelledScrubEndsAndTheNextOneChecksEveryRow) {
  set_.complete_scrub();
  const uint64_t row_count = set_.get_status().counters.at("scrubbed_rows");
  ASSERT_EQ(set_.call(get_controller().start_scrub(1)), Status());
  set_.run_for(400ms);
  ASSERT_EQ(set_.call(get_controller().cancel_scrub()), Status());
  const SetStatus status = set_.get_status();
  EXPECT_EQ(status.scrub.state, ScrubState::kIdle);
  EXPECT_EQ(status.scrub.completed_count, 1);
  EXPECT_LT(status.scrub.cursor_bytes, status.scrub.total_bytes);
  EXPECT_EQ(set_.call(get_controller().cancel_scrub()).code(), ErrorCode::kFailedPrecondition);
  set_.complete_scrub();
  EXPECT_EQ(set_.get_status().counters.at("scrubbed_rows") - status.counters.at("scrubbed_rows"), row_count);
}

TEST_F(DiskCommandTest, RiskyCommandsNeedConfirmation) {
  const ReplaceOptions unconfirmed{.needs_confirmation = true};
  ASSERT_EQ(set_.call(get_controller().set_disk_offline(0, /*needs_confirmation=*/true)), Status());
  EXPECT_THAT(get_message(set_.call(get_controller().set_disk_offline(1, /*needs_confirmation=*/true))),
              HasSubstr("no further disk failure"));
  EXPECT_THAT(get_message(set_.call(get_controller().replace_disk(1, cluster_.add_disk(), unconfirmed))),
              HasSubstr("replace member 0 instead"));
  EXPECT_EQ(set_.get_status().state, SetState::kDegraded);
  EXPECT_EQ(set_.get_status().tolerated_failure_count, 1);
  set_.replace_member(0, unconfirmed);
  set_.verify_set();
}

TEST_F(DiskCommandTest, ProgressOfACopyBelongsToOneDiskInTheStatusAndInTheCheckpoint) {
  SimulatedDisk& blank_disk = cluster_.get_disk(cluster_.add_disk());
  SimulatedDisk& target = set_.replace_member(1);
  set_.wait_until([](const SetStatus& status) { return status.members[1].rebuild->checkpoint_bytes > 0; });
  const std::string old_uuid = set_.get_status().members[1].incoming_disk_uuid;
  EXPECT_EQ(old_uuid, read_superblock(target)->disk_uuid.to_string());
  set_.set_repairs_held(true);
  target.power_off();
  target.restore_image(blank_disk.get_media().copy_image());
  target.power_on();
  uint32_t stored_count = 0;
  set_.wait_until([&](const SetStatus& status) {
    const MemberStatus& member = status.members[1];
    EXPECT_EQ(member.rebuild->checkpoint_bytes > 0, member.incoming_disk_uuid == old_uuid);
    const MemberRecord stored = read_superblock(set_.get_disk(0))->checkpoint.slots.back();
    EXPECT_EQ(stored.cursor > 0, stored.disk_uuid.to_string() == old_uuid);
    return stored.cursor == 0 && ++stored_count > 1;
  });
  set_.set_repairs_held(false);
  set_.verify_set();
}

TEST(DriveIdentityTest, CopyOnAnotherDriveBecomesTheMemberOnlyOnRequest) {
  for (const bool is_at_member_address : {false, true}) {
    TestSet set(3, 2);
    Cluster& cluster = set.get_cluster();
    SimulatedDisk& original = set.get_disk(1);
    SimulatedDisk& copy = cluster.get_disk(cluster.add_disk());
    original.set_serial_number("S1");
    copy.set_serial_number("S2");
    set.restart_controller();
    set.create_full_volume();
    set.remove_member(1);
    copy.restore_image(original.get_media().copy_image());
    if (is_at_member_address) cluster.swap_addresses(original, copy);
    set.run_for(1s);
    const MemberStatus member = set.get_status().members[1];
    EXPECT_FALSE(member.is_reachable);
    EXPECT_EQ(member.serial_number, "S1");
    EXPECT_THAT(member.reason, HasSubstr("holds a copy of drive S1"));
    ASSERT_EQ(set.call(set.get_controller().set_disk_online(1, cluster.get_address(copy))), Status());
    set.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set.get_status().members[1].serial_number, "S2");
    set.verify_volumes();
  }
}

TEST_F(DiskCommandTest, MemberIsNotTakenFromOneOfTwoDisksWithItsSuperblock) {
  const std::string first_address = cluster_.add_disk();
  const std::string second_address = cluster_.add_disk();
  set_.restart_controller();
  set_.wait_for_state(SetState::kHealthy);
  set_.remove_member(1);
  const DiskImage image = set_.get_disk(1).get_media().copy_image();
  for (const std::string& address : {first_address, second_address}) cluster_.get_disk(address).restore_image(image);
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().members[1].state, MemberState::kFailed);
  EXPECT_THAT(set_.get_status().members[1].reason, AllOf(HasSubstr(first_address), HasSubstr(second_address)));
  ASSERT_EQ(set_.call(get_controller().set_disk_online(1, second_address)), Status());
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.get_status().members[1].address, second_address);
  set_.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
