// Requests that depend on a row with more than p losses.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The unreadable blocks return during an outage, so only the dirty ones are still bad when it ends (A10).
TEST(DamagedRowRequestTest, ReadSucceedsAsSoonAsTheLastMemberHasReturned) {
  constexpr uint64_t kRowCount = 96;
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 1), 2s));
  VolumeModel& volume = set.create_full_volume();
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  set.remove_member(0);
  set.fill_volume(volume);
  set.wait_until_destaged();
  set.get_disk(1).add_read_fault(disk_block, kRowCount, {});
  for (uint64_t block = 0; block < 4 * kRowCount; block += 64) set.read_blocks(volume, block, 64).IgnoreError();
  set.remove_member(2);
  set.get_disk(1).clear_read_faults();
  set.wait_until(
      [](const SetStatus& status) { return status.members[1].repairable_bytes < kRowCount * kBlockSize / 3; });
  ASSERT_GT(set.get_status().bad_block_count, 0);
  set.get_disk(2).power_on();
  set.wait_for_state(SetState::kDegraded);
  for (uint64_t block = 0; block < 4 * kRowCount; block += 64) EXPECT_EQ(set.read_blocks(volume, block, 64), Status());
}

// The only free extent is zeroed after a blocked read that starts later than the write. The tenant checks the bound.
TEST(DamagedRowRequestTest, WriteThatWaitsForAFreedExtentEndsInTime) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t extent_size = set.get_status().extent_bytes;
  const Home home = set.find_home(volume, 0);
  uint64_t other_block = extent_size / kBlockSize;
  while (set.find_home(volume, other_block).member_index != home.member_index) ++other_block;
  for (const uint64_t block : {uint64_t{0}, other_block})
    set.get_disk(home.member_index).add_read_fault(set.find_home(volume, block).disk_block, 1, {});
  for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 6);
  set.start_request(volume, {RequestType::kWrite, 0, 512});
  set.run_for(5ms);
  set.start_request(volume, {RequestType::kWriteZeroes, 0, extent_size});
  set.run_for(5ms);
  const auto write = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
  set.run_for(300ms);
  set.start_request(volume, {RequestType::kRead, other_block * kBlockSize, kBlockSize});
  set.run_for(1s);
  EXPECT_TRUE(write->has_value());
  EXPECT_EQ(set.write_blocks(volume, 0), Status());
}

// The only free extent is zeroed after the destage of its release, whose rows have neither entries nor a spare block.
TEST(DamagedRowRequestTest, WriteThatWaitsForTheCatalogDestageEndsInTime) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t extent_size = set.get_status().extent_bytes;
  set.crash_controller();
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const ChecksumRecord& record = superblock.checkpoint.checksums;
  const uint64_t log_row = record.geometry.get_array_row(layout, (record.log_head - 1) % record.geometry.log_row_count);
  for (const uint32_t member : layout.get_all_members())
    set.get_disk(member).get_media().corrupt_block(layout.get_row_offset(log_row) / kBlockSize);
  set.get_disk(0).add_read_fault(layout.get_row_offset(0) / kBlockSize,
                                 layout.get_first_volume_extent() * layout.get_extent_row_count(), {});
  set.restart_and_accept_checksum_loss();
  set.start_request(volume, {RequestType::kWriteZeroes, 0, extent_size});
  set.run_for(20ms);
  const auto write = set.start_request(volume, {RequestType::kWrite, 0, extent_size});
  set.run_for(set.get_cluster().get_reply_bound());
  EXPECT_TRUE(write->has_value());
  set.run_for(2s);
  EXPECT_EQ(set.write_blocks(volume, 0, extent_size / kBlockSize), Status());
}

// The zeroing of the only free extent exceeds io_timeout, and does not depend on the other volume's row (P7).
TEST(DamagedRowRequestTest, HeldWriteOfAnotherVolumeFailsNoSlowFirstWrite) {
  const ClusterOptions options = make_cluster_options(4, 2);
  const Duration io_timeout = options.engine.io_timeout;
  TestSet set(options);
  const uint64_t extent_size = set.get_status().extent_bytes;
  VolumeModel& damaged_volume = set.create_volume("damaged", extent_size);
  set.fill_volume(damaged_volume);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(damaged_volume, 0);
  for (const uint32_t distance : {0, 1, 2})
    set.get_disk((home.member_index + distance) % 6).add_read_fault(home.disk_block, 1, {});
  ASSERT_EQ(set.write_blocks(damaged_volume, 0), Status());
  set.run_for(3s);
  ASSERT_EQ(set.get_status().undestageable_bytes, kBlockSize);

  set.get_cluster().suspend_reply_bound_until(kNoDeadline);  // All disks are slow.
  set.set_delay_function([io_timeout](const OperationInfo&) { return io_timeout / 11; });
  set.start_request(volume, {RequestType::kWriteZeroes, 0, extent_size});
  set.run_for(5ms);
  const TimePoint start_time = set.get_scheduler().get_time();
  EXPECT_EQ(set.write_blocks(volume, 0), Status());
  EXPECT_GT(set.get_scheduler().get_time() - start_time, io_timeout);
  EXPECT_EQ(set.get_status().undestageable_bytes, kBlockSize);
}

}  // namespace
}  // namespace ecvol::simulator
