// A member changes to its copy or its former disk with k disks of both memberships (M15), and no disk is forgotten
// while a damaged row needs it (M13).
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

using testing::HasSubstr;

bool has_member_disk(TestSet& set, uint32_t member, SimulatedDisk& disk) {
  const MemberStatus status = set.get_status().members[member];
  return status.address == set.get_cluster().get_address(disk) && status.state == MemberState::kInSync;
}

void wait_for_quarter(TestSet& set, uint32_t member, uint64_t quarter_count) {
  set.wait_until([&](const SetStatus& status) {
    const auto& rebuild = status.members[member].rebuild;
    return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes * quarter_count / 4;
  });
}

void accept_journal_loss_until_serving(TestSet& set) {
  for (int count = 0; count < 40 && !is_serving(set.get_status()); ++count) {
    set.run_for(500ms);
    if (set.get_status().reason.find("ecvol recover") != std::string::npos)
      set.require_ok(set.call(set.get_controller().accept_journal_loss()));
  }
}

// The checkpoint of the switch of member 0 has reached only member 1, and the controller has crashed.
class InterruptedSwitchTest : public testing::Test {
 protected:
  InterruptedSwitchTest() {
    set_.get_disk(2).set_delay_function([](const OperationInfo&) { return Duration(15ms); });
    set_.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
    const Uuid target_uuid = read_superblock(target_)->disk_uuid;
    EXPECT_TRUE(set_.get_scheduler().run_until(
        [&] { return read_superblock(set_.get_disk(1))->checkpoint.slots[0].disk_uuid == target_uuid; }, 5ms));
    set_.run_for(1ms);
    switch_status_ = set_.get_status();
    set_.crash_controller();
    for (SimulatedDisk* disk : {&source_, &set_.get_disk(2)}) {
      disk->discard_pending_writes();
      disk->power_off();
      disk->set_delay_function(nullptr);
      EXPECT_NE(read_superblock(*disk)->checkpoint.slots[0].disk_uuid, target_uuid);
    }
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(2, 1), 200ms)};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& source_ = set_.get_disk(0);
  SimulatedDisk& target_ = set_.replace_member(0);
  SetStatus switch_status_;
};

TEST_F(InterruptedSwitchTest, CopyIsNotReportedAsFinished) {
  EXPECT_EQ(switch_status_.state, SetState::kRebuilding);
  EXPECT_EQ(switch_status_.members[0].incoming_address, cluster_.get_address(target_));
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.copy_finished"], 0);
}

TEST_F(InterruptedSwitchTest, TakeoverUsesTheSourceIfAMemberIsUnwritable) {
  source_.power_on();
  set_.get_disk(2).power_on();
  set_.get_disk(2).set_read_only(true);
  set_.select_node(cluster_.start_controller(
      {cluster_.get_address(source_), cluster_.get_address(set_.get_disk(1)), cluster_.get_address(set_.get_disk(2))}));
  set_.wait_until(is_serving);
  set_.verify_volumes();
}

// The source and member 2 are k disks of the old membership, on which another controller may serve.
TEST_F(InterruptedSwitchTest, TakeoverNeedsBothDisksOfTheMember) {
  set_.select_node(cluster_.start_controller({cluster_.get_address(set_.get_disk(1))}));
  set_.run_for(1s);
  ASSERT_EQ(set_.get_status().state, SetState::kUnavailable);
  EXPECT_THAT(set_.get_status().reason, HasSubstr("its previous disk " + cluster_.get_address(source_)));
  source_.power_on();
  set_.wait_for_state(SetState::kDegraded);
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.copy_finished"], 1);
  set_.fill_volume(volume_);
  source_.power_off();
  set_.restart_controller();
  set_.get_disk(2).power_on();
  set_.verify_set();
}

TEST_F(InterruptedSwitchTest, AdoptionStartsTheSetWithoutThePreviousDisk) {
  const std::vector addresses = {cluster_.get_address(target_), cluster_.get_address(set_.get_disk(1))};
  set_.require_ok(set_.get_scheduler().run_task(adopt_set(cluster_.get_connector(), addresses)).status());
  set_.select_node(cluster_.start_controller(addresses));
  set_.wait_for_state(SetState::kDegraded);
  set_.verify_volumes();
}

TEST_F(InterruptedSwitchTest, AdoptionReturnsToThePreviousDiskWithoutTheNewOne) {
  target_.power_off();
  source_.power_on();
  const std::vector addresses = {cluster_.get_address(source_), cluster_.get_address(set_.get_disk(1))};
  set_.require_ok(set_.get_scheduler().run_task(adopt_set(cluster_.get_connector(), addresses)).status());
  set_.select_node(cluster_.start_controller(addresses));
  accept_journal_loss_until_serving(set_);
  ASSERT_EQ(set_.get_status().state, SetState::kDegraded) << describe_status(set_.get_status());
  set_.verify_volumes();
}

TEST(DiskSwitchTest, SlowDisksSwitchWithoutFailingARequest) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 500ms));
  VolumeModel& volume = set.create_full_volume();
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  SimulatedDisk& source = set.get_disk(0);
  SimulatedDisk& target = set.replace_member(0);
  for (SimulatedDisk* disk : {&source, &target})
    disk->set_delay_function([](const OperationInfo&) { return Duration(28ms); });
  for (uint64_t block = 0; block < 400; ++block) {
    ASSERT_EQ(set.read_blocks(volume, block % 64), Status());
    set.run_for(20ms);
  }
  EXPECT_TRUE(has_member_disk(set, 0, target));
}

TEST(DiskSwitchTest, CopyReplacesAVerySlowSourceWhilePOthersAreDead) {
  TestSet set(4, 2);
  set.create_full_volume();
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  SimulatedDisk& source = set.get_disk(0);
  source.set_delay_function([](const OperationInfo&) { return Duration(60ms); });
  SimulatedDisk& target = set.replace_member(0);
  set.wait_until([&](const SetStatus&) { return has_member_disk(set, 0, target); });
  source.power_off();
  set.verify_volumes();
}

TEST(DiskSwitchTest, ProgressOfACopyStaysCompleteDuringItsSwitch) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 200ms));
  set.create_full_volume();
  set.remove_member(0);
  set.replace_member(0);
  set.wait_for_state(SetState::kHealthy);
  set.replace_member(0);
  set.set_delay_function([](const OperationInfo& operation) { return operation.is_write() ? 5ms : 0ms; });
  RebuildStatus previous;
  set.wait_until([&](const SetStatus& status) {
    const std::optional<RebuildStatus>& rebuild = status.members[0].rebuild;
    if (!rebuild) return true;
    EXPECT_GE(rebuild->checkpoint_bytes, std::exchange(previous, *rebuild).checkpoint_bytes);
    EXPECT_TRUE(status.counters.at("completed_copies") == 0 || rebuild->cursor_bytes == rebuild->total_bytes);
    return false;
  });
  EXPECT_EQ(set.get_status().counters.at("completed_copies"), 1);
  EXPECT_EQ(previous.checkpoint_bytes, previous.total_bytes);
}

TEST(DiskSwitchTest, AdoptionEndsACopyWhoseTargetIsNotListed) {
  ClusterOptions options = limit_rebuild_rate(make_cluster_options(3, 2), 1s);
  options.engine.spare_timeout = 60s;
  TestSet set(options);
  set.create_full_volume();
  const std::vector<std::string> addresses = set.get_member_addresses();
  set.require_ok(set.call(set.get_controller().replace_disk(0, set.get_cluster().add_disk(), {})));
  wait_for_quarter(set, 0, 1);
  set.crash_controller();
  set.run_for(10ms);
  set.require_ok(set.get_scheduler().run_task(adopt_set(set.get_cluster().get_connector(), addresses)).status());
  set.select_node(set.get_cluster().start_controller(addresses));
  set.wait_until(is_serving);
  ASSERT_FALSE(set.get_status().members[0].rebuild.has_value());
  set.replace_member(3);
  set.wait_for_state(SetState::kHealthy);
  set.verify_volumes();
}

// The copy has reached the last row, and has missed fewer writes than its running source.
TEST(DiskSwitchTest, IncompleteCopySuppliesItsRowsInAnOutageWithoutASwitch) {
  ClusterOptions options = limit_rebuild_rate(make_cluster_options(4, 2), 500ms);
  options.engine.spare_timeout = 60s;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  SimulatedDisk& source = set.get_disk(0);
  // An unreadable row keeps the copy incomplete.
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  for (const uint32_t member : {0, 3, 4}) set.get_disk(member).add_read_fault(disk_block, 1, {});
  SimulatedDisk& target = set.replace_member(0);
  set.wait_until([](const SetStatus& status) {
    return status.members[0].rebuild->checkpoint_bytes == status.members[0].rebuild->total_bytes;
  });
  set.set_repairs_held(true);
  source.power_off();
  set.run_for(200ms);
  for (uint64_t block = 64; block < 256; block += 32) set.require_ok(set.write_blocks(volume, block, 32));
  set.wait_until_destaged();
  source.power_on();
  set.remove_member(1);
  set.run_for(200ms);

  set.get_disk(2).reset_connections();
  set.run_for(500ms);
  ASSERT_EQ(set.get_status().members[0].address, set.get_cluster().get_address(source));
  set.get_disk(2).power_off();
  set.run_for(500ms);
  ASSERT_EQ(set.get_status().members[0].incoming_address, set.get_cluster().get_address(target));
  for (uint64_t block = 64; block < 256; block += 32) EXPECT_EQ(set.read_blocks(volume, block, 32), Status());
}

void verify_switch_under_load(uint32_t data_count, uint32_t dead_count) {
  TestSet set(data_count, 2);
  set.create_full_volume();
  for (uint32_t member = 1; member <= dead_count; ++member) set.remove_member(member);
  SimulatedDisk& source = set.get_disk(0);
  set.start_load();
  SimulatedDisk& target = set.replace_member(0);
  set.run_for(3s);
  ASSERT_TRUE(has_member_disk(set, 0, target)) << "the copy has not switched: " << describe_status(set.get_status());
  source.power_off();
  set.run_for(100ms);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.restart_controller();
  set.verify_volumes();
}

TEST(DiskSwitchTest, CopyBecomesTheMemberWhilePOthersAreDead) {
  verify_switch_under_load(6, 2);
}

TEST(DiskSwitchTest, SwitchIsNoOutageWhilePOthersAreDead) {
  TestSet set(4, 2);
  set.create_full_volume();
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  set.get_disk(0).set_delay_function([](const OperationInfo&) { return Duration(2ms); });
  SimulatedDisk& target = set.replace_member(0);
  bool was_unavailable = false;
  ASSERT_TRUE(set.get_scheduler().run_until(
      [&] {
        was_unavailable |= set.get_status().state == SetState::kUnavailable;
        return has_member_disk(set, 0, target) && set.get_status().state == SetState::kDegraded;
      },
      10s));
  EXPECT_FALSE(was_unavailable);
}

TEST(DiskSwitchTest, SwitchWaitsForAnUnreadableSuperblockWhilePOthersAreDead) {
  for (const bool is_source_faulty : {true, false}) {
    TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 1s));
    set.create_full_volume();
    for (const uint32_t member : {1, 2}) set.remove_member(member);
    SimulatedDisk& source = set.get_disk(0);
    SimulatedDisk& target = set.replace_member(0);
    wait_for_quarter(set, 0, 1);
    SimulatedDisk& faulty_disk = is_source_faulty ? source : target;
    faulty_disk.set_delay_function([](const OperationInfo& operation) {
      return !operation.is_write() && operation.first_block == 0 && operation.block_count != 0 ? Duration(150ms) : 0ns;
    });
    set.start_load();
    set.run_for(5s);
    EXPECT_EQ(set.stop_load().error_count, 0) << is_source_faulty;
    EXPECT_NE(set.get_scheduler().get_counters()["event.switch_postponed"], 0);
    faulty_disk.set_delay_function(nullptr);
    set.run_for(2s);
    EXPECT_TRUE(has_member_disk(set, 0, target)) << describe_status(set.get_status());
    set.verify_volumes();
  }
}

TEST(DiskSwitchTest, SourceSuppliesAnUnreadableBlockOfItsCopyWhilePOthersAreDead) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 1s));
  VolumeModel& volume = set.create_full_volume();
  uint64_t block = 0;
  while (set.find_home(volume, block).member_index != 0) ++block;
  const uint64_t disk_block = set.find_home(volume, block).disk_block;
  for (const uint32_t member : {1, 2}) set.remove_member(member);
  SimulatedDisk& target = set.replace_member(0);
  target.add_read_fault(disk_block, 1, {.is_cleared_by_write = false});
  ASSERT_EQ(set.read_blocks(volume, block, 1), Status());
  set.run_for(5s);
  EXPECT_TRUE(has_member_disk(set, 0, target));
  EXPECT_EQ(set.read_blocks(volume, block, 1), Status());
}

TEST(DiskSwitchTest, CompleteCopyMissesNoWriteWhileItsSourceIsOutOfSync) {
  ClusterOptions options = limit_rebuild_rate(make_cluster_options(3, 1), 1s);
  options.engine.spare_timeout = 60s;
  TestSet set(options);
  set.create_full_volume();
  SimulatedDisk& source = set.get_disk(0);
  SimulatedDisk& target = set.replace_member(0);
  target.set_delay_function([](const OperationInfo&) { return Duration(2ms); });
  set.start_load(8, 500us);
  wait_for_quarter(set, 0, 1);
  source.power_off();
  set.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
  const uint64_t caught_up_row_count = set.get_status().counters.at("caught_up_rows");
  set.wait_until([&](const SetStatus&) { return has_member_disk(set, 0, target); });
  EXPECT_EQ(set.get_status().counters.at("caught_up_rows"), caught_up_row_count);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_set();
}

TEST(DiskSwitchTest, CommandsWaitForASwitchWhilePOthersAreDead) {
  for (const bool is_disk_command : {true, false}) {
    TestSet set(4, 2);
    set.create_full_volume();
    for (const uint32_t member : {1, 2}) set.remove_member(member);
    set.get_disk(0).set_delay_function([](const OperationInfo&) { return Duration(20ms); });
    set.replace_member(0);
    set.wait_until([](const SetStatus& status) { return status.counters.at("completed_copies") == 1; });
    Controller& controller = set.get_controller();
    EXPECT_EQ(set.call(is_disk_command ? controller.replace_disk(1, set.get_cluster().add_disk(), {})
                                       : controller.rename_volume("full", "renamed")),
              Status())
        << "is_disk_command: " << is_disk_command;
  }
}

TEST(DiskSwitchTest, CopyBecomesTheMemberWhileOnlyItsSourceCouldTakeASpareFragment) {
  verify_switch_under_load(3, 1);
  verify_switch_under_load(4, 2);
}

TEST(DiskSwitchTest, CopyBecomesTheMemberWhileEveryRecordNeedsItsSource) {
  verify_switch_under_load(3, 2);
}

TEST(DiskSwitchTest, NoRequestFailsDuringASwitchWhilePOthersAreCorrupt) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 1s));
  set.create_full_volume();
  SimulatedDisk& target = set.replace_member(0);
  set.start_load(8, 500us);
  wait_for_quarter(set, 0, 3);
  for (const uint32_t member : {1, 2}) {
    set.get_disk(member).set_delay_function([&set, member](const OperationInfo& operation) {
      if (!operation.is_write() && set.is_in_volume_area(operation))
        set.get_disk(member).get_media().corrupt_block(operation.first_block);
      return Duration{};
    });
  }
  set.run_for(3s);
  EXPECT_TRUE(has_member_disk(set, 0, target)) << describe_status(set.get_status());
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_volumes();
}

TEST(DiskSwitchTest, CopyBecomesTheMemberUnderLoadBesideSlowMembers) {
  TestSet set(3, 2);
  set.create_full_volume();
  for (const uint32_t member : {1, 2}) {
    set.get_disk(member).set_delay_function(
        [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? 3ms : 0ms; });
  }
  set.start_load(8, 500us);
  SimulatedDisk& target = set.replace_member(0);
  wait_for_quarter(set, 0, 3);
  set.run_for(1s);
  EXPECT_TRUE(has_member_disk(set, 0, target)) << describe_status(set.get_status());
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST(RebuildDuringMediaErrorsTest, BlocksReturnAlthoughTheChecksumTableWasUnreadable) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.engine.spare_timeout = 200ms;
  options.engine.checksum_cache_size = 0;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  // These writes make the merge pass the table, and move the other rows' entries out of the log.
  const auto turn_over_log = [&] {
    for (uint64_t index = 0; index < 1000; ++index) {
      set.require_ok(set.write_blocks(volume, 0, 64));
      set.run_for(10ms);
    }
  };
  turn_over_log();
  set.restart_controller();
  set.remove_member(1);
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const ChecksumGeometry& geometry = superblock.checkpoint.checksums.geometry;
  // The table without its log, and a few rows of the volume.
  for (uint64_t row = 0; row < layout.get_row_count(); ++row) {
    const std::optional<uint64_t> table_row = geometry.find_table_row(layout, row);
    if (table_row ? *table_row < geometry.log_row_count : row / 4 != layout.get_row_count() / 8) continue;
    for (const uint32_t member : {0, 2})
      set.get_disk(member).add_read_fault(layout.get_row_offset(row) / kBlockSize, 1, {});
  }
  set.replace_member(1);
  turn_over_log();
  for (const uint32_t member : {0, 2}) set.get_disk(member).clear_read_faults();
  set.run_for(20s);
  ASSERT_EQ(set.get_status().bad_block_count, 0) << describe_status(set.get_status());
}

class ReplacedDiskTest : public testing::Test {
 protected:
  Controller& get_controller() { return set_.get_controller(); }

  // The first block of the volume from `block` on that `member` stores.
  std::pair<uint64_t, Home> find_block(uint32_t member, uint64_t block = 0) {
    while (set_.find_home(volume_, block).member_index != member) ++block;
    return {block, set_.find_home(volume_, block)};
  }

  // Returns a block of the volume that only the original disk of member 0 can supply afterwards.
  uint64_t rebuild_beside_media_errors() {
    const auto [block, home] = find_block(0);
    for (const uint32_t member : {1, 2}) set_.get_disk(member).get_media().set_media_error(home.disk_block);
    set_.remove_member(0);
    set_.replace_member(0);
    set_.wait_for_member_state(0, MemberState::kInSync);
    return block;
  }

  void adopt_with_original(const std::vector<uint32_t>& members) {
    std::vector addresses = {cluster_.get_address(original_)};
    for (const uint32_t member : members) addresses.push_back(cluster_.get_address(set_.get_disk(member)));
    set_.require_ok(set_.get_scheduler().run_task(adopt_set(cluster_.get_connector(), addresses)).status());
    set_.select_node(cluster_.start_controller(addresses));
    accept_journal_loss_until_serving(set_);
    set_.wait_for_member_state(0, MemberState::kInSync);
    set_.verify_volumes();
  }

  // Stops the set while member 0 has a dirty row.
  void stop_after_missed_write() {
    const uint64_t block = find_block(0).first;
    set_.remove_member(0);
    set_.require_ok(set_.write_blocks(volume_, block));
    set_.wait_until_destaged();
    set_.crash_controller();
    set_.run_for(10ms);
    original_.power_on();
  }

  // Adopts `listed_disk` as member 0, with members 3 and 4.
  void expect_adoption_to_need_consent(SimulatedDisk& listed_disk, SimulatedDisk& unlisted_disk) {
    const std::vector addresses = {cluster_.get_address(listed_disk), cluster_.get_address(set_.get_disk(3)),
                                   cluster_.get_address(set_.get_disk(4))};
    const auto adopt_disks = [&](bool accepts_data_loss) {
      return set_.get_scheduler().run_task(adopt_set(cluster_.get_connector(), addresses, accepts_data_loss)).status();
    };
    EXPECT_THAT(get_message(adopt_disks(false)),
                testing::AllOf(HasSubstr("member 0 lacks"), HasSubstr(cluster_.get_address(unlisted_disk))));
    EXPECT_EQ(read_superblock(listed_disk)->set_uuid, read_superblock(unlisted_disk)->set_uuid);
    EXPECT_EQ(adopt_disks(true), Status());
    EXPECT_NE(read_superblock(listed_disk)->set_uuid, read_superblock(unlisted_disk)->set_uuid);
  }

  TestSet set_{limit_rebuild_rate(make_cluster_options(3, 2), 2s)};
  Cluster& cluster_ = set_.get_cluster();
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& original_ = set_.get_disk(0);
};

TEST_F(ReplacedDiskTest, FormerDiskReturnsWhilePOthersAreDead) {
  set_.remove_member(0);
  set_.replace_member(0);
  wait_for_quarter(set_, 0, 1);
  set_.remove_member(1);
  set_.get_disk(2).power_off();
  set_.wait_for_state(SetState::kUnavailable);
  // Its record holds the tail until member 2 is recorded as absent.
  set_.start_request(volume_, {RequestType::kWrite, find_block(3).first * kBlockSize, kBlockSize});
  set_.run_for(5ms);
  original_.power_on();
  set_.run_for(3s);
  ASSERT_TRUE(is_serving(set_.get_status())) << describe_status(set_.get_status());
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  set_.verify_volumes();
}

TEST_F(ReplacedDiskTest, FormerDiskIsKeptWhileADamagedRowNeedsIt) {
  rebuild_beside_media_errors();
  set_.restart_controller();
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().members[0].former_address, cluster_.get_address(original_));
  for (const uint32_t member : {1, 2}) set_.get_disk(member).get_media().clear_media_errors();
  set_.wait_until([](const SetStatus& status) { return status.members[0].former_address.empty(); });
  set_.verify_set();
}

TEST_F(ReplacedDiskTest, AbsentCopyIsKeptWhileItHasABlockThatItsSourceHasLost) {
  const auto [block, home] = find_block(0);
  SimulatedDisk& target = set_.replace_member(0);
  wait_for_quarter(set_, 0, 3);
  target.power_off();
  for (SimulatedDisk* disk : {&original_, &set_.get_disk(1), &set_.get_disk(2)})
    disk->get_media().set_media_error(home.disk_block);
  // A rate-limited scrub would reach the row only after the copy's timeout.
  set_.require_ok(get_controller().set_pacer_options({}));
  set_.complete_scrub();
  set_.run_for(2 * cluster_.get_options().engine.spare_timeout + 1s);
  EXPECT_EQ(set_.get_status().members[0].incoming_address, cluster_.get_address(target));
  EXPECT_THAT(get_message(set_.call(get_controller().cancel_replacement(0, true))), HasSubstr("damaged rows need"));
}

TEST_F(ReplacedDiskTest, DeadCopyIsNotKeptForARowThatTheOtherMembersCanDecode) {
  const auto [block, home] = find_block(0);
  SimulatedDisk& target = set_.replace_member(0);
  wait_for_quarter(set_, 0, 2);
  // The repair of the block does not finish.
  original_.set_delay_function([this](const OperationInfo& operation) {
    return operation.is_write() && set_.is_in_volume_area(operation) ? 50ms : 0ms;
  });
  original_.get_media().set_media_error(home.disk_block);
  set_.require_ok(set_.read_blocks(volume_, block));
  for (SimulatedDisk* disk : {&original_, &target}) disk->power_off();
  set_.wait_for_member_state(0, MemberState::kAbsent);
  ASSERT_GT(set_.get_status().members[0].repairable_bytes, 0);
  set_.require_ok(set_.call(get_controller().add_spare(cluster_.add_disk())));
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_volumes();
}

TEST_F(ReplacedDiskTest, WaitingReplacementContinuesWhileItsMemberIsOffline) {
  SimulatedDisk& second_original = set_.get_disk(1);
  set_.remove_member(1);
  SimulatedDisk& replacement = set_.replace_member(1);
  wait_for_quarter(set_, 1, 1);
  set_.set_repairs_held(true);
  set_.replace_member(0);
  second_original.power_on();
  set_.wait_until([](const SetStatus& status) {
    return !status.members[1].incoming_address.empty() && status.members[1].is_reachable;
  });
  set_.require_ok(set_.call(get_controller().set_disk_offline(1)));
  second_original.power_off();
  set_.start_load();
  set_.set_repairs_held(false);
  set_.wait_until([&](const SetStatus&) { return has_member_disk(set_, 1, replacement); });
  set_.verify_set();
}

TEST_F(ReplacedDiskTest, NoSpareReplacesAMemberWhoseSevenDisksAreAllNeeded) {
  const Layout layout = read_superblock(original_)->layout;
  std::vector<std::pair<uint64_t, Home>> blocks{find_block(0)};
  while (blocks.size() <= layout.get_slot_count() - layout.get_member_count())
    blocks.push_back(find_block(0, blocks.back().first + 1));
  std::vector<SimulatedDisk*> disks;
  for (const auto& [block, home] : blocks) {
    if (!disks.empty()) set_.replace_member(0);
    set_.wait_for_member_state(0, MemberState::kInSync);
    set_.require_ok(set_.write_blocks(volume_, block));
    set_.wait_until_destaged();
    disks.push_back(&set_.get_disk(0));
    set_.remove_member(0);
    for (const uint32_t member : {1, 2}) set_.get_disk(member).get_media().set_media_error(home.disk_block);
    set_.read_blocks(volume_, block).IgnoreError();
  }
  set_.require_ok(set_.call(get_controller().add_spare(cluster_.add_disk())));
  set_.run_for(2 * cluster_.get_options().engine.spare_timeout + 1s);
  EXPECT_EQ(set_.get_status().spare_addresses.size(), 1);
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.spare_refused"], 1);
  EXPECT_THAT(get_message(set_.call(get_controller().replace_disk(0, cluster_.add_disk(), {}))),
              HasSubstr("damaged rows need"));
  for (SimulatedDisk* disk : disks) disk->power_on();
  set_.wait_for_state(SetState::kHealthy);
  set_.run_for(3s);
  set_.verify_volumes();
}

TEST_F(ReplacedDiskTest, SecondReplacementKeepsTheFirstInPlaceOfTheDeadOriginal) {
  set_.remove_member(0);
  SimulatedDisk& first = set_.replace_member(0);
  wait_for_quarter(set_, 0, 3);
  set_.set_repairs_held(true);
  const uint64_t checkpoint_bytes = set_.get_status().members[0].rebuild->checkpoint_bytes;
  set_.replace_member(0);
  set_.require_ok(set_.call(get_controller().cancel_replacement(0)));
  set_.run_for(2s);
  ASSERT_EQ(set_.get_status().members[0].address, cluster_.get_address(first));
  EXPECT_GE(set_.get_status().members[0].rebuild->checkpoint_bytes, checkpoint_bytes);
  EXPECT_EQ(set_.get_scheduler().get_counters()["event.copy_finished"], 0);
}

TEST_F(ReplacedDiskTest, OriginalReturnsAfterASecondReplacement) {
  set_.remove_member(0);
  set_.replace_member(0);
  wait_for_quarter(set_, 0, 3);
  set_.set_repairs_held(true);
  set_.remove_member(0);
  set_.replace_member(0);
  original_.power_on();
  set_.run_for(2s);
  EXPECT_TRUE(has_member_disk(set_, 0, original_));
}

TEST(SecondSpareTest, EitherEarlierDiskReturnsAfterWritesAndARestart) {
  for (const bool does_original_return : {true, false}) {
    TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 2s));
    VolumeModel& volume = set.create_volume("small", 64 * kBlockSize);
    set.fill_volume(volume);
    set.create_full_volume();
    SimulatedDisk& original = set.get_disk(0);
    set.remove_member(0);
    SimulatedDisk& first = set.replace_member(0);
    wait_for_quarter(set, 0, does_original_return ? 3 : 1);
    set.set_repairs_held(true);
    set.remove_member(0);
    const std::string spare = set.get_cluster().add_disk();
    set.require_ok(set.call(set.get_controller().add_spare(spare)));
    set.wait_until([&](const SetStatus& status) { return status.members[0].address == spare; });
    set.require_ok(set.write_blocks(volume, 0, 32));
    set.restart_controller();
    set.require_ok(set.write_blocks(volume, 32, 32));
    set.wait_until_destaged();
    SimulatedDisk& returned = does_original_return ? original : first;
    set.get_cluster().get_disk(spare).power_off();
    returned.power_on();
    set.run_for(2 * set.get_cluster().get_options().engine.absence_timeout);
    set.get_cluster().get_disk(spare).power_on();
    set.run_for(2s);
    ASSERT_EQ(set.get_status().members[0].address, set.get_cluster().get_address(returned));
    set.verify_volumes();
    EXPECT_EQ(set.get_status().members[0].checksum_error_count, 0);
    (does_original_return ? first : original).power_on();
    set.start_load();
    set.set_repairs_held(false);
    set.wait_until([&](const SetStatus&) { return has_member_disk(set, 0, set.get_cluster().get_disk(spare)); });
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set.get_status().members[0].former_address, "");
    for (const uint32_t member : {1, 2}) set.remove_member(member);
    set.verify_volumes();
  }
}

TEST_F(ReplacedDiskTest, FormerDiskAtAnotherAddressRestoresBadBlocks) {
  const uint64_t block = rebuild_beside_media_errors();
  cluster_.swap_addresses(original_, cluster_.get_disk(cluster_.add_disk()));
  original_.power_on();
  ASSERT_FALSE(set_.read_blocks(volume_, block).ok());
  ASSERT_EQ(set_.call(get_controller().set_disk_online(0, cluster_.get_address(original_))), Status());
  set_.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  set_.verify_set();
}

TEST_F(ReplacedDiskTest, DiskThatIsGivenUpWhilePOthersCatchUpIsKept) {
  set_.set_repairs_held(true);
  for (const uint32_t member : {1, 2}) set_.remove_member(member);
  set_.require_ok(set_.write_blocks(volume_, 0, 32));
  set_.wait_until_destaged();
  original_.power_off();
  for (const uint32_t member : {1, 2}) set_.get_disk(member).power_on();
  set_.run_for(1s);
  set_.replace_member(0, {.accept_data_loss = true});
  set_.run_for(2s);
  ASSERT_EQ(set_.get_status().members[0].former_address, cluster_.get_address(original_));
  original_.power_on();
  set_.set_repairs_held(false);
  set_.wait_until(
      [](const SetStatus& status) { return status.state == SetState::kHealthy && status.bad_block_count == 0; });
  set_.verify_set();
}

TEST_F(ReplacedDiskTest, UnwritableFormerDiskDoesNotBecomeTheMemberInAnOutage) {
  set_.remove_member(0);
  SimulatedDisk& replacement = set_.replace_member(0);
  wait_for_quarter(set_, 0, 1);
  for (const uint32_t member : {1, 2}) set_.get_disk(member).power_off();
  original_.set_full(true, /*tears_writes=*/false);
  original_.power_on();
  set_.run_for(3s);
  ASSERT_EQ(set_.get_status().members[0].address, cluster_.get_address(replacement))
      << describe_status(set_.get_status());
  EXPECT_EQ(set_.read_blocks(volume_, 0, 32), Status());
  original_.set_full(false);
  set_.wait_until(is_serving);
  set_.verify_volumes();
}

TEST_F(ReplacedDiskTest, ForceDoesNotOverwriteTheFormerDiskInAnOutage) {
  set_.require_ok(set_.call(get_controller().set_disk_offline(0)));
  set_.replace_member(0);
  for (const uint32_t member : {1, 2}) set_.get_disk(member).power_off();
  set_.wait_for_state(SetState::kUnavailable);
  ASSERT_THAT(get_message(set_.call(get_controller().add_spare(cluster_.get_address(original_), /*force=*/true))),
              HasSubstr("is the former disk of member 0"));
  set_.require_ok(set_.call(get_controller().set_disk_online(0, "")));
  set_.wait_until(is_serving);
  set_.verify_volumes();
}

TEST_F(ReplacedDiskTest, AdoptionAcceptsTheFormerDiskAndKnowsItsDirtyRows) {
  const uint64_t block = find_block(0).first;
  set_.remove_member(0);
  set_.replace_member(0);
  set_.require_ok(set_.write_blocks(volume_, block));
  set_.wait_until_destaged();
  set_.require_ok(set_.call(get_controller().cancel_replacement(0)));
  set_.crash_controller();
  set_.run_for(10ms);
  set_.get_disk(1).power_off();
  original_.power_on();
  adopt_with_original({2, 3, 4});
  EXPECT_EQ(set_.get_status().members[0].checksum_error_count, 0);
}

TEST_F(ReplacedDiskTest, AdoptionAcceptsTheFormerDiskAsOneOfKDisks) {
  set_.remove_member(0);
  set_.replace_member(0);
  set_.require_ok(set_.call(get_controller().cancel_replacement(0)));
  for (const uint32_t member : {1, 2}) set_.get_disk(member).power_off();
  set_.run_for(1s);
  original_.power_on();
  set_.run_for(3s);
  // journal/bugs/former-disk-is-no-part-of-a-quorum.md
  expect_known_bug("the former disk is unused",
                   [this] { EXPECT_TRUE(is_serving(set_.get_status())) << "the former disk is unused"; });
  EXPECT_THAT(get_message(set_.call(get_controller().set_disk_online(0, cluster_.get_address(original_)))),
              HasSubstr("ecvol adopt"));
  set_.crash_controller();
  set_.run_for(10ms);
  adopt_with_original({3, 4});
}

TEST_F(ReplacedDiskTest, AdoptionNeedsConsentIfOneOfKDisksIsAFormerDiskWithDirtyRows) {
  const uint64_t block = find_block(0).first;
  set_.remove_member(0);
  SimulatedDisk& replacement = set_.replace_member(0);
  set_.require_ok(set_.write_blocks(volume_, block));
  set_.wait_until_destaged();
  set_.crash_controller();
  set_.run_for(10ms);
  original_.power_on();
  expect_adoption_to_need_consent(original_, replacement);
}

TEST_F(ReplacedDiskTest, AdoptionNeedsConsentIfOneOfKDisksIsAPartlyRebuiltReplacement) {
  set_.remove_member(0);
  SimulatedDisk& replacement = set_.replace_member(0);
  wait_for_quarter(set_, 0, 1);
  set_.crash_controller();
  set_.run_for(10ms);
  expect_adoption_to_need_consent(replacement, set_.get_disk(1));
}

TEST_F(ReplacedDiskTest, AdoptionNeedsConsentIfOneOfKDisksIsAMemberWithDirtyRows) {
  stop_after_missed_write();
  expect_adoption_to_need_consent(original_, set_.get_disk(1));
}

TEST_F(ReplacedDiskTest, AdoptionNeedsConsentIfTheDisksWithTheDirtyRowsAreOlderCopies) {
  std::map<uint32_t, DiskImage> older_images;
  for (const uint32_t member : {1, 2}) older_images[member] = set_.get_disk(member).get_media().copy_image();
  stop_after_missed_write();
  for (const auto& [member, image] : older_images) set_.get_disk(member).restore_image(image);
  const Status status =
      set_.get_scheduler().run_task(adopt_set(cluster_.get_connector(), set_.get_member_addresses())).status();
  EXPECT_THAT(get_message(status),
              testing::AllOf(HasSubstr("member 0 lacks"), HasSubstr(cluster_.get_address(set_.get_disk(1)))));
}

TEST_F(ReplacedDiskTest, AdoptionNeedsNoConsentIfKOtherDisksHaveTheDirtyRows) {
  stop_after_missed_write();
  adopt_with_original({2, 3, 4});
}

TEST_F(ReplacedDiskTest, RepeatedReplacementFollowsTheDiskToAnotherAddress) {
  set_.remove_member(0);
  SimulatedDisk& replacement = set_.replace_member(0);
  wait_for_quarter(set_, 0, 1);
  SimulatedDisk& absent_disk = cluster_.get_disk(cluster_.add_disk());
  absent_disk.power_off();
  cluster_.swap_addresses(replacement, absent_disk);
  replacement.reset_connections();
  set_.run_for(200ms);
  set_.require_ok(set_.call(get_controller().replace_disk(0, cluster_.get_address(replacement), {})));
  EXPECT_TRUE(set_.get_status().members[0].is_reachable);
  EXPECT_GT(set_.get_status().members[0].rebuild->checkpoint_bytes, 0);
}

TEST_F(ReplacedDiskTest, SecondCopyTargetIsNeitherRetiredNorOverwritten) {
  set_.remove_member(0);
  set_.replace_member(0);
  set_.set_repairs_held(true);
  original_.power_on();
  set_.wait_until([](const SetStatus& status) { return !status.members[0].incoming_address.empty(); });
  SimulatedDisk& second_original = set_.get_disk(1);
  set_.remove_member(1);
  const std::string address = cluster_.get_address(set_.replace_member(1));
  set_.set_repairs_held(false);
  wait_for_quarter(set_, 1, 0);
  second_original.power_on();
  set_.wait_until([&](const SetStatus& status) { return status.members[1].incoming_address == address; });
  set_.set_repairs_held(true);

  EXPECT_EQ(set_.get_scheduler().run_task(examine_disk(cluster_.get_connector(), address))->role, DiskRole::kMember);
  FormatOptions options = cluster_.get_options().format;
  options.data_count = 2;
  options.parity_count = 1;
  options.force = true;
  const Result<FormatReport> report = set_.get_scheduler().run_task(
      format_set(cluster_.get_connector(), {address, cluster_.add_disk(), cluster_.add_disk()}, options, nullptr));
  EXPECT_THAT(get_message(report.status()), HasSubstr("in use"));
  EXPECT_THAT(get_message(set_.call(get_controller().add_spare(address, true))), HasSubstr("in use"));
}

}  // namespace
}  // namespace ecvol::simulator
