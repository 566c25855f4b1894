// A snapshot loses a block only if the operator has discarded it (N10).
#include "engine/session/expiry_rule.h"
#include "simulator/discard_bad_blocks.h"
#include "simulator/snapshot_set.h"

namespace ecvol::simulator {
namespace {

void discard_row(SnapshotSet& set, Home home) {
  set.damage_row(home);
  set.complete_scrub();
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  set.clear_read_faults();
}

void end_damage(SnapshotSet& set) {
  set.clear_read_faults();
  set.complete_scrub();
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
}

// The parameters are whether the request is a trim, its length, and whether a scrub has listed the bad block before it.
class TransientDamageTest : public testing::TestWithParam<std::tuple<bool, uint64_t, bool>> {
 protected:
  TransientDamageTest() {
    set.create_snapshot(set.volume, "s");
    set.damage_row(set.find_home(set.volume, 0));
    if (std::get<2>(GetParam())) set.complete_scrub();
  }

  SnapshotSet set;
  const Request request{std::get<0>(GetParam()) ? RequestType::kWriteZeroes : RequestType::kWrite, 0,
                        std::get<1>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(Writes, TransientDamageTest,
                         testing::Combine(testing::Values(false), testing::Values(kBlockSize, SnapshotSet::kExtentSize),
                                          testing::Bool()));
INSTANTIATE_TEST_SUITE_P(Trims, TransientDamageTest,
                         testing::Combine(testing::Values(true),
                                          testing::Values(3 * kBlockSize, SnapshotSet::kVolumeSize), testing::Bool()));

TEST_P(TransientDamageTest, FailsTheWriteInTimeAndKeepsTheBlock) {
  const SnapshotSet::PendingStatus write = set.start_request(set.volume, request);
  set.run_for(get_min_expiry_age(set.get_cluster().get_options().engine.io_timeout) - 5ms);
  EXPECT_FALSE(write->has_value());
  set.run_for(20ms);
  ASSERT_TRUE(write->has_value());
  EXPECT_EQ(write->value().code(), ErrorCode::kUnavailable);
  end_damage(set);
  set.require_ok(set.send_request(set.volume, request));
  EXPECT_EQ(set.count_events("snapshot_block_lost"), 0);
  set.verify_set();
}

TEST_P(TransientDamageTest, DelaysTheWriteUntilTheBlockReturns) {
  const SnapshotSet::PendingStatus write = set.start_request(set.volume, request);
  set.run_for(200ms);
  set.clear_read_faults();
  set.require_ok(set.wait_for_status(write));
  end_damage(set);
  set.verify_set();
}

TEST(SnapshotContentTest, HungSectorsFailTheWriteInTimeAndKeepTheBlocks) {
  SnapshotSet set;
  set.create_snapshot(set.volume, "s");
  const Home home = set.find_home(set.volume, 0);
  for (uint32_t index = 0; index < 3; ++index)
    set.get_disk((home.member_index + index) % 6).add_read_fault(home.disk_block, 2, {ReadFault::Kind::kTimeout});
  const SnapshotSet::PendingStatus write = set.start_write(set.volume, 0, 8);
  set.run_for(set.get_cluster().get_reply_bound());
  ASSERT_TRUE(write->has_value());
  EXPECT_EQ(write->value().code(), ErrorCode::kUnavailable);
  set.clear_read_faults();
  set.run_for(5s);
  set.wait_for_state(SetState::kHealthy);
  set.verify_volumes();
}

// The parameter is the number of damaged rows in each of the log's two extents. The fourth has the key block.
class DamagedLogTakeoverTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Rows, DamagedLogTakeoverTest, testing::Values(3, 4));

TEST_P(DamagedLogTakeoverTest, WriteEndsInTime) {
  SnapshotSet set;
  set.create_snapshot(set.volume, "s");
  // The log allocates its second extent ahead.
  set.require_ok(set.write_blocks(set.volume, 0, 10));
  set.wait_until_destaged();
  const uint64_t first_row_block = set.find_key_blocks().at(0).disk_block - 3;
  set.crash_controller();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) {
    for (const uint64_t first_block : {first_row_block, first_row_block + 4})
      disk.add_read_fault(first_block, GetParam(), {.delay = 100ms});
  }
  set.restart_controller();
  const SnapshotSet::PendingStatus write = set.start_write(set.volume, 20);
  set.run_for(set.get_cluster().get_reply_bound());
  ASSERT_TRUE(write->has_value());
  EXPECT_TRUE(write->value().ok() || GetParam() == 4) << write->value();
  end_damage(set);
  set.require_ok(set.write_blocks(set.volume, 20));
  set.verify_volumes();
}

TEST(SnapshotContentTest, BadBlockThatHasAKeyFailsNoWrite) {
  SnapshotSet set;
  set.create_snapshot(set.volume, "s");
  // The row of block 1 also has the blocks 3, 5 and 7.
  for (const uint64_t block : {1, 3, 5, 7}) set.require_ok(set.write_blocks(set.volume, block));
  set.wait_until_destaged();
  set.damage_row(set.find_home(set.volume, 1));
  set.require_ok(set.write_blocks(set.volume, 0, 8));
  end_damage(set);
  set.verify_set();
}

TEST(SnapshotContentTest, DiscardedBlockFailsInTheSnapshotAndNotTheWrite) {
  SnapshotSet set;
  VolumeModel& snapshot = set.create_snapshot(set.volume, "s");
  discard_row(set, set.find_home(set.volume, 0));
  set.require_ok(set.write_blocks(set.volume, 0, 8));
  EXPECT_EQ(set.count_events("snapshot_block_lost"), 1);
  set.restart_controller();
  expect_error(set.read_blocks(snapshot, 0), ErrorCode::kDataLoss, "offset 0");
  set.require_ok(set.read_blocks(snapshot, 1));
  set.require_ok(set.read_blocks(snapshot, 5, 60));
  set.require_ok(set.read_blocks(set.volume, 0, 64));
}

// The names of the snapshots that have lost block 0, once `expected_count` blocks are reported.
std::vector<std::string> list_damaged_snapshots(SnapshotSet& set, uint64_t expected_count) {
  set.run_for(100ms);
  EXPECT_EQ(set.get_status().lost_snapshot_block_count, expected_count);
  std::vector<std::string> names;
  const std::vector<BadBlock> blocks = set.call(set.get_controller().list_bad_blocks(100)).value();
  for (const BadBlock& block : blocks) {
    if (!block.member_index && block.offset == 0) names.push_back(block.volume_name);
  }
  return names;
}

TEST(SnapshotContentTest, LostBlockIsListedForExactlyTheSnapshotsThatReadIt) {
  SnapshotSet set;
  set.create_snapshot(set.volume, "intact");
  set.require_ok(set.write_blocks(set.volume, 0));
  set.wait_until_destaged();
  VolumeModel& older = set.create_snapshot(set.volume, "older");
  VolumeModel& newer = set.create_snapshot(set.volume, "newer");
  discard_row(set, set.find_home(set.volume, 0));
  EXPECT_THAT(list_damaged_snapshots(set, 0), testing::IsEmpty());
  set.require_ok(set.write_blocks(set.volume, 0));
  set.create_snapshot(set.volume, "later");
  EXPECT_THAT(list_damaged_snapshots(set, 2), testing::ElementsAre("volume/newer", "volume/older"));
  set.require_ok(set.delete_snapshot(newer));
  EXPECT_THAT(list_damaged_snapshots(set, 1), testing::ElementsAre("volume/older"));
  set.restart_controller();
  EXPECT_THAT(list_damaged_snapshots(set, 1), testing::ElementsAre("volume/older"));
  set.require_ok(set.delete_snapshot(older));
  EXPECT_THAT(list_damaged_snapshots(set, 0), testing::IsEmpty());
  set.restart_controller();
  EXPECT_THAT(list_damaged_snapshots(set, 0), testing::IsEmpty());
}

TEST(SnapshotContentTest, KeysOfABookmarkAreNoLostBlocks) {
  SnapshotSet set;
  set.forget_snapshot(set.create_snapshot(set.volume, "bookmark"));
  set.require_ok(set.call(set.get_controller().delete_snapshots("bookmark", {"volume"}, /*keeps_bookmarks=*/true)));
  set.require_ok(set.write_blocks(set.volume, 0, 8));
  set.create_snapshot(set.volume, "s");
  set.restart_controller();
  EXPECT_THAT(list_damaged_snapshots(set, 0), testing::IsEmpty());
}

TEST(SnapshotContentTest, DiscardedBlockOfATemplateCountsOnlyIfTheCloneReadsIt) {
  SnapshotSet set;
  const Home template_home = set.find_home(set.volume, 0);
  set.require_ok(set.freeze_volume(set.volume));
  VolumeModel& sharing_clone = set.clone_volume(set.volume, "sharing");
  VolumeModel& written_clone = set.clone_volume(set.volume, "written");
  set.require_ok(set.write_blocks(written_clone, 0));
  set.wait_until_destaged();
  const Home own_home = set.find_home(written_clone, 0);
  const std::vector<VolumeModel*> snapshots = set.create_snapshots("s", {&sharing_clone, &written_clone});
  discard_row(set, template_home);
  set.damage_row(own_home);
  set.complete_scrub();

  set.require_ok(set.write_blocks(sharing_clone, 0));
  expect_error(set.read_blocks(*snapshots[0], 0), ErrorCode::kDataLoss, "offset 0");
  EXPECT_EQ(set.write_blocks(written_clone, 0).code(), ErrorCode::kUnavailable);
  set.clear_read_faults();
  set.require_ok(set.write_blocks(written_clone, 0));
  set.require_ok(set.read_blocks(*snapshots[1], 0));
}

}  // namespace
}  // namespace ecvol::simulator
