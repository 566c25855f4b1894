// A scrub that succeeds has repaired the damage that the disks had at its start, and has written what it counts.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

class ScrubResultTest : public testing::Test {
 protected:
  // Corrupts the last `block_count` blocks of the volume that are on the member of its first block.
  uint32_t corrupt_blocks(uint64_t block_count) {
    const uint32_t member = set.find_home(volume, 0).member_index;
    const DiskMedia& media = set.get_disk(member).get_media();
    for (uint64_t block = volume.size / kBlockSize - 1; media.get_damaged_blocks().size() < block_count; --block) {
      if (const Home home = set.find_home(volume, block); home.member_index == member)
        set.get_disk(member).get_media().corrupt_block(home.disk_block);
    }
    return member;
  }

  // Leaves a scrub that has read everything, and whose repairs of the returned member wait for the rate limit.
  uint32_t stall_repairs() {
    set.require_ok(set.call(set.get_controller().start_scrub(1)));
    while (set.get_status().scrub.cursor_bytes < set.get_status().scrub.total_bytes) set.run_for(100us);
    set.require_ok(set.call(set.get_controller().set_scrub_paused(true)));
    set.require_ok(set.get_controller().set_pacer_options({.max_bytes_per_second = 1}));
    const uint32_t member = corrupt_blocks(64);
    set.verify_volumes();
    set.require_ok(set.call(set.get_controller().set_scrub_paused(false)));
    set.run_for(1s);
    return member;
  }

  TestSet set{3, 2};
  VolumeModel& volume = set.create_full_volume();
};

TEST_F(ScrubResultTest, RepairsAWrittenBlockThatIsStillInTheOverlay) {
  const Home home = set.find_home(volume, 0);
  DiskMedia& media = set.get_disk(home.member_index).get_media();
  bool is_written = false;
  set.get_disk(home.member_index).set_observer([&](SimulatedDisk&, const OperationInfo& operation) {
    is_written |= operation.is_write() && operation.first_block == home.disk_block;
  });
  ASSERT_TRUE(set.write_blocks(volume, 0).ok());
  while (!is_written) set.run_for(100us);
  set.get_disk(home.member_index).set_observer(nullptr);
  // The block stays in the overlay until its disk has flushed it.
  set.get_disk(home.member_index).set_delay_function([](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kRead ? 0ms : 40ms;
  });
  media.flush_writes_before(UINT64_MAX);
  media.corrupt_block(home.disk_block);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 1);
  EXPECT_FALSE(media.is_damaged(home.disk_block));
  set.verify_set();
}

TEST_F(ScrubResultTest, WaitsForTheRepairsOfADisconnectedMember) {
  const uint32_t member = stall_repairs();
  SimulatedDisk& disk = set.get_disk(member);
  set.remove_member(member);
  set.run_for(1s);
  ASSERT_FALSE(disk.get_media().get_damaged_blocks().empty());
  EXPECT_EQ(set.get_status().scrub.completed_count, 0);

  set.require_ok(set.get_controller().set_pacer_options(set.get_cluster().get_options().engine.pacer));
  disk.power_on();
  set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 1; });
  EXPECT_TRUE(disk.get_media().get_damaged_blocks().empty());
  set.verify_set();
}

TEST_F(ScrubResultTest, ReportsCorruptRowsIfItsRepairsMakeNoProgress) {
  const uint32_t member = stall_repairs();
  while (set.get_status().scrub.completed_count == 0) set.run_for(1s);
  ASSERT_FALSE(set.get_disk(member).get_media().get_damaged_blocks().empty());
  EXPECT_GT(set.get_status().scrub.corrupt_row_count, 0);
}

}  // namespace
}  // namespace ecvol::simulator
