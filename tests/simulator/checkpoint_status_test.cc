// The status does not claim more than its controller knows.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(CheckpointStatusTest, StandbyToleratesNoMoreFailuresThanTheController) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  Controller& standby = *set.get_cluster().start_controller().controller;
  const Home home = set.find_home(volume, 0);
  for (const uint32_t distance : {0, 1, 2})
    set.get_disk((home.member_index + distance) % 6).get_media().set_media_error(home.disk_block);
  ASSERT_NE(set.read_blocks(volume, 0), Status());
  set.run_for(200ms);
  ASSERT_LT(set.get_status().tolerated_failure_count, 2);
  EXPECT_LE(standby.get_status().tolerated_failure_count, set.get_status().tolerated_failure_count);

  for (uint32_t member = 0; member < 6; ++member) set.get_disk(member).get_media().clear_media_errors();
  set.wait_until([&](const SetStatus&) { return standby.get_status().tolerated_failure_count == 2; });
}

TEST(CheckpointStatusTest, MovedSetShowsNoRebuildForACopyWhoseTargetIsNotListed) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 20s));
  Cluster& cluster = set.get_cluster();
  set.create_full_volume();
  const std::vector<std::string> originals = set.get_member_addresses();
  set.replace_member(0);
  set.run_for(1s);
  set.require_ok(set.call(set.get_controller().stop(StopMode::kDrain)));
  set.crash_controller();
  std::vector<std::string> addresses;
  for (const std::string& original : originals) {
    addresses.push_back(cluster.add_disk());
    cluster.get_disk(addresses.back()).restore_image(cluster.get_disk(original).get_media().copy_image());
    cluster.get_disk(original).power_off();
  }
  set.select_node(cluster.start_controller(addresses));
  set.wait_until(is_serving);
  EXPECT_EQ(set.get_status().members[0].state, MemberState::kInSync);
  EXPECT_FALSE(set.get_status().members[0].rebuild.has_value());
  set.wait_until([](const SetStatus& status) { return status.members[0].has_abandoned_copy; });
  set.verify_volumes();
}

// The switch to a finished copy begins before the checkpoint with the last window's cursor is committed (P5).
TEST(CheckpointStatusTest, CrashDuringASwitchKeepsTheReportedCheckpoint) {
  TestSet set(limit_rebuild_rate(make_cluster_options(2, 1), 100ms));
  set.create_full_volume();
  SimulatedDisk& target = set.replace_member(0);
  const auto get_rebuild = [&] { return set.get_status().members[0].rebuild.value(); };
  while (get_rebuild().checkpoint_bytes < get_rebuild().total_bytes) set.run_for(5us);
  const uint64_t reported_bytes = get_rebuild().checkpoint_bytes;
  set.crash_and_discard_caches();
  const Checkpoint checkpoint = read_superblock(set.get_disk(1))->checkpoint;
  EXPECT_EQ(checkpoint.slots[checkpoint.find_slot(read_superblock(target)->disk_uuid).value()].cursor * kBlockSize,
            reported_bytes);
  set.restart_controller();
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
