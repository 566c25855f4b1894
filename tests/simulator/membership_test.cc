// Disks and controllers that leave and return.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(MembershipTest, ServiceResumesInEveryOrderOfReturn) {
  std::vector<uint32_t> order = {0, 1, 2};
  do {
    for (const int variant : {0, 1, 2, 3}) {
      const bool is_rebuilding = (variant & 1) != 0;
      const bool is_restarted = (variant & 2) != 0;
      TestSet set(limit_rebuild_rate(make_cluster_options(2, 1, variant), 500ms));
      VolumeModel& volume = set.create_full_volume();
      if (is_rebuilding) {
        set.remove_member(1);
        set.replace_member(1);
      }
      set.start_load();
      for (uint32_t index = 0; index < 3; ++index) {
        set.run_for(30ms);
        set.get_disk(index).power_off();
      }
      EXPECT_EQ(set.write_blocks(volume, 0).code(), ErrorCode::kUnavailable);
      EXPECT_EQ(set.get_status().state, SetState::kUnavailable);
      if (is_restarted) {
        set.crash_controller();
        set.start_controller();
      }
      for (const uint32_t index : order) {
        set.get_disk(index).power_on();
        set.run_for(150ms);
      }
      set.verify_set();
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST(MembershipTest, MoreThanPLostDisksRefuseWritesAndKeepAnswerableReads) {
  TestSet set(10, 2);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  uint64_t lost_block = 1;
  while (set.find_home(volume, lost_block).member_index != (home.member_index + 1) % 12) ++lost_block;
  for (const uint32_t distance : {1, 2, 3}) set.get_disk((home.member_index + distance) % 12).power_off();
  set.wait_for_state(SetState::kUnavailable);
  EXPECT_EQ(set.write_blocks(volume, 1).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(set.read_blocks(volume, lost_block).code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(set.read_blocks(volume, 0).ok());
  for (uint32_t index = 0; index < 12; ++index) set.get_disk(index).power_on();
  set.verify_set();
}

// The tenant's own check follows the engine's rule for extending a write's timeout. This one uses only P4's bound.
TEST(MembershipTest, OutageEndsEveryQueuedWriteWithinTheTimeout) {
  for (Duration delay = 0ms; delay < 40ms; delay += 5ms) {
    TestSet set(3, 2);
    VolumeModel& volume = set.create_full_volume();
    const ClusterOptions& options = set.get_cluster().get_options();
    set.set_delay_function([](const OperationInfo&) { return Duration(5ms); });
    const uint64_t size = options.format.max_request_size;
    ASSERT_GE(volume.size, 3 * size);
    std::vector<std::shared_ptr<std::optional<Status>>> results;
    for (uint64_t index = 0; index < 24; ++index) {
      // The zeroing has three parts, and the unaligned write waits for every earlier write of its block.
      const std::array<Request, 3> requests{{{RequestType::kWrite, index / 3 % 3 * size, size},
                                             {RequestType::kWriteZeroes, 0, 3 * size},
                                             {RequestType::kWrite, 0, kCellBoundaries[1]}}};
      results.push_back(set.start_request(volume, requests[index % requests.size()]));
    }
    set.run_for(delay);
    for (const uint32_t index : {0, 1, 2}) set.get_disk(index).set_paused(true);
    set.run_for(options.engine.io_timeout * 10 / 9);
    EXPECT_TRUE(std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }));
    EXPECT_TRUE(std::ranges::any_of(results, [](const auto& result) { return *result && !(*result)->ok(); }));
    for (const uint32_t index : {0, 1, 2}) set.get_disk(index).set_paused(false);
    set.verify_set();
  }
}

TEST(MembershipTest, CommitDuringAnOutageExtendsNoTimeout) {
  // A whole block waits in the lane's queue. A partial write also waits for the earlier write of its block.
  for (const uint64_t length : {kBlockSize, uint64_t{512}}) {
    TestSet set(4, 2);
    VolumeModel& volume = set.create_full_volume();
    const Duration io_timeout = set.get_cluster().get_options().engine.io_timeout;
    // The first write's record is submitted, and gets two of its p + 1 = 3 copies.
    set.set_delay_function(
        [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? Duration(10ms) : 0ns; });
    const auto submitted_result = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
    set.run_for(5ms);
    for (const uint32_t index : {2, 3, 4, 5}) set.get_disk(index).power_off();
    set.wait_for_state(SetState::kUnavailable);
    const TimePoint deadline = set.get_scheduler().get_time() + io_timeout * 7 / 9;
    const auto queued_result = set.start_request(volume, {RequestType::kWrite, 0, length});
    set.run_for(io_timeout * 5 / 8);
    ASSERT_FALSE(submitted_result->has_value());

    // A third member lets that record commit, and is one less than the quorum.
    set.get_disk(2).power_on();
    set.run_for(deadline - set.get_scheduler().get_time());
    ASSERT_EQ(*submitted_result, Status()) << "length " << length;
    ASSERT_TRUE(queued_result->has_value()) << "length " << length;
    EXPECT_EQ((*queued_result)->code(), ErrorCode::kUnavailable) << "length " << length;
    for (const uint32_t index : {3, 4, 5}) set.get_disk(index).power_on();
    set.verify_set();
  }
}

TEST(MembershipTest, UnresponsiveDiskDelaysNeitherRequestsNorCommands) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    TestSet set(limit_rebuild_rate(make_cluster_options(4, 2, seed), 300ms));
    set.create_full_volume();
    set.remove_member(0);
    set.replace_member(0);
    set.start_load();
    set.run_for(50ms);
    const uint32_t paused_index = seed % 2;
    set.get_disk(paused_index).set_paused(true);
    EXPECT_TRUE(set.call(set.get_controller().set_disk_offline(paused_index)).ok());
    set.run_for(200ms);
    EXPECT_TRUE(set.call(set.get_controller().set_disk_online(paused_index, "")).ok());
    set.get_disk(paused_index).set_paused(false);
    set.wait_for_state(SetState::kHealthy);
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.verify_set();
  }
}

// The parameter is the first of the lost members.
class ErasurePatternTest : public testing::TestWithParam<uint32_t> {};

TEST_P(ErasurePatternTest, EveryStripIsReadableAndWritable) {
  for (uint32_t second_index = GetParam(); second_index < 12; ++second_index) {
    ClusterOptions options = make_cluster_options(10, 2);
    options.format.strip_size = kBlockSize;
    options.stripe_area_size = 16 * kBlockSize;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    set.remove_member(GetParam());
    set.remove_member(second_index);
    // Twelve stripes rotate the parity through every member.
    const uint64_t block_count = std::min<uint64_t>(120, volume.size / kBlockSize);
    for (uint64_t strip = 0; strip < 10; ++strip) {
      for (uint64_t block = strip; block < block_count; block += 10) {
        ASSERT_TRUE(set.read_blocks(volume, block).ok());
        ASSERT_TRUE(set.write_blocks(volume, block).ok());
      }
      set.run_for(15ms);
    }
    set.wait_until_destaged();
    set.verify_volumes();
    for (const uint32_t index : {GetParam(), second_index}) set.get_disk(index).power_on();
    set.verify_set();
  }
}

INSTANTIATE_TEST_SUITE_P(TenPlusTwo, ErasurePatternTest, testing::Range<uint32_t>(0, 12));

TEST(MembershipTest, OneOfTwoSimultaneousControllersServes) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    TestSet set(3, 2, seed);
    VolumeModel& volume = set.create_volume("volume", 16 * kBlockSize);
    set.crash_controller();
    Node* nodes[] = {&set.get_cluster().start_controller(), &set.get_cluster().start_controller()};
    set.run_for(1500ms);
    if (!nodes[0]->controller->get_status().is_active) std::swap(nodes[0], nodes[1]);
    set.select_node(*nodes[1]);
    EXPECT_EQ(set.get_status().state, SetState::kStandby) << "seed " << seed;
    EXPECT_FALSE(set.write_blocks(volume, 0).ok());
    set.select_node(*nodes[0]);
    EXPECT_TRUE(set.write_blocks(volume, 0).ok()) << "seed " << seed;
    set.verify_set();
  }
}

TEST(MembershipTest, DeposedControllerWritesNothingAndAnswersNoRead) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    TestSet set(3, 2, seed);
    VolumeModel& volume = set.create_volume("volume", 16 * kBlockSize);
    ASSERT_TRUE(set.write_blocks(volume, 0, 4).ok());
    Node& old_node = set.get_node();
    set.get_cluster().set_controller_paused(old_node, true);
    set.start_controller();
    Node& new_node = set.get_node();
    set.wait_for_state(SetState::kHealthy);
    ASSERT_TRUE(set.write_blocks(volume, 0, 4).ok());

    uint64_t old_write_count = 0;
    set.get_cluster().add_observer([&](SimulatedDisk&, const OperationInfo& operation) {
      if (operation.host == old_node.host && operation.is_write()) ++old_write_count;
    });
    set.select_node(old_node);
    const auto read_result = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
    const auto write_result = set.start_request(volume, {RequestType::kWrite, kBlockSize, kBlockSize});
    set.run_for(1ms);
    set.get_cluster().set_controller_paused(old_node, false);
    set.run_for(1s);
    EXPECT_FALSE(read_result->value().ok());
    EXPECT_FALSE(write_result->value().ok());
    EXPECT_EQ(old_write_count, 0);
    EXPECT_EQ(set.get_status().state, SetState::kStandby);
    set.select_node(new_node);
    set.verify_set();
  }
}

TEST(MembershipTest, AbsentDiskCatchesUpOnOnlyTheRowsItMissed) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 7);
  set.remove_member(home.member_index);
  ASSERT_TRUE(set.write_blocks(volume, 7).ok());
  set.wait_until_destaged();
  set.restart_controller();
  std::vector<uint64_t> written_blocks;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (&disk != &set.get_disk(home.member_index) || !operation.is_write() || !set.is_in_volume_area(operation)) return;
    for (uint64_t index = 0; index < operation.block_count; ++index)
      written_blocks.push_back(operation.first_block + index);
  });
  set.get_disk(home.member_index).power_on();
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(written_blocks, std::vector{home.disk_block});
  set.verify_set();
}

TEST(MembershipTest, ThreeShortOutagesInTurnLeaveNoRowUndecodable) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    TestSet set(3, 2, seed);
    VolumeModel& volume = set.create_full_volume();
    // Without catch-up, each outage leaves its member dirty.
    set.set_repairs_held(true);
    for (uint32_t index = 0; index < 3; ++index) {
      set.get_disk(index).power_off();
      set.run_for(30ms);
      EXPECT_TRUE(set.write_blocks(volume, 0, 30).ok());
      set.run_for(50ms);
      set.get_disk(index).power_on();
      set.run_for(seed * 30ms);
    }
    if (seed % 2 == 0) set.restart_controller();
    set.set_repairs_held(false);
    set.verify_set();
  }
}

TEST(MembershipTest, DirtyRowsOfAReturnedMemberAreNotRead) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_full_volume();
  set.set_repairs_held(true);
  set.remove_member(0);
  ASSERT_TRUE(set.write_blocks(volume, 0, 30).ok());
  set.wait_until_destaged();
  set.get_disk(0).power_on();
  set.run_for(500ms);
  set.verify_volumes();
  // The checksums would also reveal a stale block, and blame its member.
  const MemberStatus member = set.get_status().members[0];
  ASSERT_TRUE(member.is_reachable);
  ASSERT_GT(member.dirty_bytes, 0);
  EXPECT_EQ(member.checksum_error_count, 0);
}

TEST(MembershipTest, OfflineAndReplaceRefuseToExceedP) {
  TestSet set(3, 2);
  set.create_full_volume();
  for (const uint32_t index : {0, 1}) ASSERT_TRUE(set.call(set.get_controller().set_disk_offline(index)).ok());
  EXPECT_EQ(set.call(set.get_controller().set_disk_offline(2)).code(), ErrorCode::kFailedPrecondition);
  set.restart_controller();
  EXPECT_TRUE(set.get_status().members[0].is_offline);
  EXPECT_FALSE(set.get_status().members[2].is_offline);
  set.get_disk(2).power_off();
  set.wait_for_state(SetState::kUnavailable);
  EXPECT_FALSE(set.call(set.get_controller().replace_disk(2, set.get_cluster().add_disk(), {})).ok());
  set.get_disk(2).power_on();
  set.wait_for_state(SetState::kDegraded);
  for (const uint32_t index : {0, 1}) ASSERT_TRUE(set.call(set.get_controller().set_disk_online(index, "")).ok());
  set.verify_set();
}

TEST(MembershipTest, EmptyOrOlderDiskIsNeverBelieved) {
  for (const int variant : {0, 1, 2, 3}) {
    TestSet set(3, 2, variant);
    VolumeModel& volume = set.create_full_volume();
    const DiskImage image = (variant & 1) != 0 ? set.get_disk(1).get_media().copy_image() : DiskImage();
    set.fill_volume(volume);
    set.wait_until_destaged();
    if ((variant & 2) != 0) set.crash_controller();
    set.get_disk(1).restore_image(image);
    if ((variant & 2) != 0) set.restart_controller();
    for (int count = 0; count < 10; ++count) {
      set.verify_volumes();
      set.run_for(10ms);
    }
    set.run_for(1s);
    if (set.get_status().members[1].state != MemberState::kInSync) set.replace_member(1);
    set.verify_set();
  }
}

TEST(MembershipTest, DisksOnEachOthersAddressesAreRecognized) {
  TestSet set(3, 2);
  set.create_full_volume();
  set.start_load();
  for (const uint32_t index : {1, 4}) set.get_disk(index).power_off();
  set.get_cluster().swap_addresses(set.get_disk(1), set.get_disk(4));
  for (const uint32_t index : {1, 4}) set.get_disk(index).power_on();
  set.run_for(100ms);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_status().members[1].address, set.get_member_addresses()[1]);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_set();
}

TEST(MembershipTest, ShortOutageAfterUnnoticedDeathLosesNoRow) {
  TestSet set(3, 2);
  set.create_full_volume();
  set.set_repairs_held(true);
  set.remove_member(0);
  set.replace_member(0);
  // Member 2 is dead and still looks connected when member 1 leaves for a moment.
  set.get_disk(2).set_paused(true);
  set.get_disk(1).power_off();
  set.start_load();
  set.run_for(400ms);
  set.stop_load();
  EXPECT_EQ(set.get_status().members[1].dirty_bytes, 0);
  set.get_disk(1).power_on();
  set.set_repairs_held(false);
  set.run_for(1s);
  set.wait_for_member_state(1, MemberState::kInSync);
  set.replace_member(2);
  set.verify_set();
}

TEST(MembershipTest, DeposedControllerDoesNotRejectRequestsByAnOldSize) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  Node& old_node = set.depose_controller();
  ASSERT_TRUE(set.call(set.get_controller().resize_volume("volume", 2 * kBlockSize)).ok());
  set.select_node(old_node);
  EXPECT_EQ(set.read_blocks(volume, 1).code(), ErrorCode::kUnavailable);
}

TEST(MembershipTest, VolumeChangeWaitsForDisksThatReconnect) {
  TestSet set(3, 2);
  for (uint32_t index = 0; index < 5; ++index) set.get_disk(index).reset_connections();
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return set.get_status().state == SetState::kUnavailable; }, 1s));
  EXPECT_EQ(set.call(set.get_controller().create_volume("volume", kBlockSize)), Status());
}

TEST(MembershipTest, QueuedVolumeChangeWaitsForDisksThatReconnect) {
  TestSet set(4, 1);
  std::vector<uint32_t> unused_members = {0, 1, 2, 3, 4};
  for (const uint32_t index : unused_members) {
    set.get_disk(index).set_delay_function([&, index](const OperationInfo& operation) {
      if (!set.is_data_record_write(operation)) return Duration();
      std::erase(unused_members, index);
      return Duration(5ms);
    });
  }
  TaskGroup changes;
  for (const char* name : {"first", "second"}) {
    changes.spawn_on(set.get_scheduler().get_main_executor(), [](Task<Status> change) -> Task<> {
      EXPECT_EQ(co_await change, Status());
    }(set.get_cluster().call_node(set.get_node(), set.get_controller().create_volume(name, kBlockSize))));
  }
  // One change commits on its three members while the set has no quorum, and the other one is queued behind it.
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return unused_members.size() == 2; }, 1s));
  const std::vector<uint32_t> lost_members = unused_members;
  for (const uint32_t index : lost_members) set.get_disk(index).power_off();
  set.run_for(20ms);
  for (const uint32_t index : lost_members) set.get_disk(index).power_on();
  set.get_scheduler().run_task(changes.join());
  set.set_delay_function(nullptr);
}

TEST(MembershipTest, MemberThatTimesOutAgainIsLeftOutForAnAbsenceTimeout) {
  TestSet set(3, 2);
  set.create_full_volume();
  const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
  set.get_disk(0).set_delay_function([&](const OperationInfo& operation) {
    return operation.is_write() && set.is_in_stripe_area(operation) ? 3 * absence_timeout / 2 : Duration();
  });
  set.start_load();
  // The writes of a member that is out of sync are omitted after each session, so it never lags enough for an eviction.
  set.remove_member(0);
  set.run_for(5 * absence_timeout);
  set.get_disk(0).power_on();
  const uint64_t first_count = set.get_status().members[0].disconnect_count;
  set.wait_until([&](const SetStatus& status) { return status.members[0].disconnect_count == first_count + 1; });
  // The session held the journal tails for an absence timeout, and they need time to advance.
  set.run_for(3 * absence_timeout / 4);
  EXPECT_FALSE(set.get_status().members[0].is_reachable);
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.set_delay_function(nullptr);
  set.verify_set();
}

TEST(MembershipTest, ResetOfAnIdleConnectionIsNoticedBeforeItsNextUse) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    TestSet set(3, 2, seed);
    set.create_full_volume();
    // Some seeds reset only connections that carry nothing while the set is idle.
    set.get_disk(0).reset_connections(/*one_in=*/4);
    set.run_for(set.get_cluster().get_options().engine.absence_timeout / 2);
    const uint64_t disconnect_count = set.get_status().members[0].disconnect_count;
    set.wait_for_state(SetState::kHealthy);
    set.complete_scrub();
    EXPECT_EQ(set.get_status().members[0].disconnect_count, disconnect_count) << "seed " << seed;
  }
}

TEST(MembershipTest, ReplacementDoesNotInheritTheCountersOfTheOldDisk) {
  for (const bool is_old_disk_working : {false, true}) {
    TestSet set(3, 2);
    set.create_full_volume();
    set.verify_volumes();
    set.get_disk(1).reset_connections();
    set.run_for(100ms);
    if (!is_old_disk_working) set.remove_member(1);
    const MemberStatus old_member = set.get_status().members[1];
    ASSERT_GT(old_member.disconnect_count, 0);
    set.replace_member(1);
    set.wait_for_state(SetState::kHealthy);
    set.run_for(100ms);
    const MemberStatus member = set.get_status().members[1];
    EXPECT_EQ(member.disconnect_count, 0);
    EXPECT_LT(member.read_bytes, old_member.read_bytes);
    EXPECT_LT(member.written_bytes, old_member.written_bytes);
  }
}

TEST(MembershipTest, StandbyNamesAMissingMemberAndNotAReplacedDisk) {
  TestSet set(3, 2);
  const std::string replaced_address = set.get_member_addresses()[0];
  set.remove_member(0);
  set.replace_member(0);
  set.wait_for_state(SetState::kHealthy);
  const std::string missing_address = set.get_member_addresses()[2];
  set.crash_controller();
  for (const uint32_t index : {2, 3, 4}) set.get_disk(index).power_off();
  set.start_controller();
  set.run_for(1s);
  const std::string reason = set.get_status().reason;
  EXPECT_EQ(reason.find(replaced_address), std::string::npos) << reason;
  EXPECT_NE(reason.find(missing_address), std::string::npos) << reason;
}

TEST(MembershipTest, CheckpointKeepsBothAddressesWhileOneSwappedDiskIsAway) {
  TestSet set(3, 2);
  for (const uint32_t index : {1, 4}) set.get_disk(index).power_off();
  set.get_cluster().swap_addresses(set.get_disk(1), set.get_disk(4));
  set.get_disk(1).power_on();
  set.run_for(300ms);
  set.crash_controller();
  set.get_disk(4).power_on();
  set.select_node(set.get_cluster().start_controller({set.get_member_addresses()[0]}));
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
