// What is on the disks before the controller relies on a checkpoint, a term or a lease.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

bool is_superblock_write(const OperationInfo& operation) {
  return operation.is_write() && is_superblock_offset(operation.first_block * kBlockSize);
}

// Member `index` writes each superblock with a delay of `index` steps.
void stagger_superblock_writes(TestSet& set, Duration step) {
  for (uint32_t index = 0; index < set.get_cluster().get_member_count(); ++index) {
    set.get_disk(index).set_delay_function([delay = index * step](const OperationInfo& operation) {
      return is_superblock_write(operation) ? delay : 0ns;
    });
  }
}

uint32_t count_checkpoints(TestSet& set, const std::function<bool(const Checkpoint&)>& predicate) {
  return std::ranges::count_if(set.get_cluster().get_disks(), [&](SimulatedDisk& disk) {
    const Result<Superblock> superblock = read_superblock(disk);
    return superblock.ok() && superblock->has_checkpoint() && predicate(superblock->checkpoint);
  });
}

TEST(CheckpointTest, ChangeIsOnKMembersWhenItIsConfirmed) {
  TestSet set(3, 2);
  stagger_superblock_writes(set, 5ms);
  ASSERT_TRUE(set.call(set.get_controller().set_rebuild_paused(true)).ok());
  EXPECT_GE(count_checkpoints(set, &Checkpoint::is_rebuild_paused), 3);
}

TEST(CheckpointTest, SlowMemberThatSkipsCheckpointsKeepsItsNewestSlot) {
  TestSet set(3, 2);
  set.create_full_volume();
  // The member skips odd and even numbers of checkpoints.
  set.get_disk(4).set_delay_function([&](const OperationInfo& operation) {
    return is_superblock_write(operation) ? set.get_scheduler().get_random().draw_duration(5ms, 25ms) : 0ns;
  });
  std::vector<uint64_t> written_blocks;
  std::map<uint64_t, std::string> contents;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    if (&disk != &set.get_disk(4) || !operation.is_write() || operation.first_block * kBlockSize >= kSuperblockPairSize)
      return;
    // A new session first stores the same bytes again, which no tear can damage.
    const Bytes bytes = disk.get_media().get_block(operation.first_block).get_bytes();
    const std::string content(bytes.begin(), bytes.end());
    if (std::exchange(contents[operation.first_block], content) != content)
      written_blocks.push_back(operation.first_block);
  });
  set.start_load();
  set.run_for(300ms);
  EXPECT_GT(written_blocks.size(), 10);
  EXPECT_EQ(std::ranges::adjacent_find(written_blocks), written_blocks.end());
}

TEST(CheckpointTest, ReplacementIsCommittedBeforeItIsUsed) {
  TestSet set(3, 2);
  set.create_full_volume();
  set.remove_member(0);
  stagger_superblock_writes(set, 5ms);
  const std::string address = set.get_cluster().add_disk();
  std::optional<uint32_t> count_at_first_use;
  set.get_cluster().add_observer([&](SimulatedDisk& disk, const OperationInfo& operation) {
    // Claiming the disk writes only its superblock slots, and zeros outside the stripe area.
    const bool is_erasure = operation.operation == DiskOperation::kWriteZeroes && !set.is_in_stripe_area(operation);
    if (&disk != &set.get_cluster().get_disk(address) || !operation.is_write() || is_erasure ||
        is_superblock_write(operation) || count_at_first_use) {
      return;
    }
    count_at_first_use = count_checkpoints(set, [&](const Checkpoint& checkpoint) {
      return checkpoint.slots[0].address == address && checkpoint.slots[0].cursor == 0;
    });
  });
  ASSERT_TRUE(set.call(set.get_controller().replace_disk(0, address, {})).ok());
  set.wait_for_state(SetState::kHealthy);
  EXPECT_GE(count_at_first_use.value(), 3);
}

TEST(CheckpointTest, ControllersThatCrashInTurnUseDifferentTerms) {
  TestSet set(3, 2);
  const uint64_t old_term = set.get_status().term;
  set.crash_controller();
  stagger_superblock_writes(set, 5ms);
  set.start_controller();
  // Only member 0 gets a checkpoint of the new term, and the next controller does not see it.
  const auto get_term = [&] { return read_superblock(set.get_disk(0))->checkpoint.id.term; };
  ASSERT_TRUE(set.get_scheduler().run_until([&] { return get_term() > old_term; }, 1s));
  set.crash_controller();
  for (uint32_t index = 0; index < 5; ++index) set.get_disk(index).power_off();
  for (uint32_t index = 1; index < 5; ++index) set.get_disk(index).power_on();
  set.restart_controller();
  EXPECT_GT(set.get_status().term, get_term());
}

TEST(CheckpointTest, CutOffControllerAnswersNoReadFromItsCache) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.engine.destage_delay = 2s;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  Node& old_node = set.depose_controller();
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  set.select_node(old_node);
  EXPECT_EQ(set.read_blocks(volume, 0).code(), ErrorCode::kUnavailable);
}

TEST(CheckpointTest, ControllerThatWasSuspendedAnswersNoReadFromItsCache) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.engine.destage_delay = 2s;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  const TimePoint suspend_time = set.get_scheduler().get_time();
  set.get_cluster().set_controller_paused(set.get_node(), true);
  Node& old_node = set.depose_controller();
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  for (SimulatedExecutor* executor : old_node.executors)
    executor->add_suspended_duration(set.get_scheduler().get_time() - suspend_time);
  set.get_cluster().set_controller_paused(old_node, false);
  set.select_node(old_node);
  EXPECT_EQ(set.read_blocks(volume, 0).code(), ErrorCode::kUnavailable);
}

TEST(CheckpointTest, StandbyLeavesABusyControllerWithPLostMembersAlone) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.engine.checkpoint_interval = 1ms;
  TestSet set(options);
  set.create_full_volume();
  set.remove_member(0);
  set.run_for(100ms);
  const HostId standby_host = set.get_cluster().start_controller().host;
  set.get_disk(2).set_delay_function(
      [&](const OperationInfo& operation) { return operation.host == standby_host ? Duration(3ms) : Duration(); });
  set.run_for(50ms);
  set.get_disk(1).set_delay_function(
      [](const OperationInfo& operation) { return is_superblock_write(operation) ? Duration(89ms) : Duration(); });
  const uint64_t term = set.get_status().term;
  // Under frequent checkpoints, the standby's last read of a current disk often looks like an older copy.
  set.start_load();
  set.run_for(1s);
  EXPECT_EQ(set.stop_load().error_count, 0);
  EXPECT_EQ(read_superblock(set.get_disk(2))->promised_term, term);
}

}  // namespace
}  // namespace ecvol::simulator
