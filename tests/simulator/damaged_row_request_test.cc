// Requests that depend on a row with more than p losses.
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"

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

// The volume's first block is bad, because its member was replaced while a second member could not read its row.
class BadBlockRequestTest : public testing::Test {
 protected:
  void SetUp() override {
    get_other_disk(1).add_read_fault(home.disk_block, 1, {});
    set.remove_member(home.member_index);
    set.replace_member(home.member_index);
    set.wait_for_member_state(home.member_index, MemberState::kInSync);
    ASSERT_EQ(set.read_blocks(volume, 0).code(), ErrorCode::kDataLoss);
  }
  SimulatedDisk& get_other_disk(uint32_t distance) { return set.get_disk((home.member_index + distance) % 5); }
  // The media error ends while two further members are unreachable.
  void start_outage() {
    get_other_disk(2).power_off();
    set.wait_for_state(SetState::kDegraded);
    get_other_disk(3).power_off();
    set.wait_for_state(SetState::kUnavailable);
    get_other_disk(1).clear_read_faults();
  }
  void end_outage() {
    for (const uint32_t distance : {2, 3}) get_other_disk(distance).power_on();
  }

  TestSet set{4, 1};
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
};

// The outage exceeds the time for which a read waits for a window.
TEST_F(BadBlockRequestTest, ReadWaitsForTheEndOfAShortOutage) {
  start_outage();
  const auto read = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
  set.run_for(set.get_cluster().get_options().engine.io_timeout * 55 / 100);
  end_outage();
  set.run_for(set.get_cluster().get_reply_bound());
  EXPECT_EQ(*read, Status());
}

TEST_F(BadBlockRequestTest, LongOutageIsNotReportedAsDataLoss) {
  start_outage();
  for (int index = 0; index < 2; ++index) EXPECT_EQ(set.read_blocks(volume, 0).code(), ErrorCode::kUnavailable);
  end_outage();
  set.wait_until(is_serving);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
}

// The successor has acknowledged an overwrite of the block, so the error would be a stale answer (M4).
TEST_F(BadBlockRequestTest, DeposedControllerReportsNoBadBlock) {
  ASSERT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  set.run_for(1s);
  Node& deposed_node = set.depose_controller();
  ASSERT_EQ(set.write_blocks(volume, 0), Status());
  set.select_node(deposed_node);
  const auto read = set.start_request(volume, {RequestType::kRead, 0, kBlockSize});
  const auto write = set.start_request(volume, {RequestType::kWrite, 0, kCellBoundaries[1]});
  set.run_for(set.get_cluster().get_reply_bound());
  for (const auto& result : {read, write}) EXPECT_EQ(result->value_or(Status()).code(), ErrorCode::kUnavailable);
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

// The write's first row is damaged and the lane holds no further block. The repeated reads of its second row are slow.
TEST(DamagedRowRequestTest, RefusedWriteExpiresDuringASlowRead) {
  constexpr uint64_t kDamagedStripeCount = 30;
  constexpr uint64_t kStripeBlockCount = 8;
  TestSet set(4, 2);
  const EngineOptions& options = set.get_cluster().get_options().engine;
  VolumeModel& volume = set.create_full_volume();
  for (uint64_t stripe = 0; stripe < kDamagedStripeCount; ++stripe) {
    const uint64_t disk_block = set.find_home(volume, stripe * kStripeBlockCount).disk_block;
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(disk_block, 1, {});
  }
  for (uint64_t stripe = 1; set.write_blocks(volume, stripe * kStripeBlockCount).ok(); ++stripe) {
    ASSERT_LT(stripe, kDamagedStripeCount);
    set.run_for(50ms);
  }
  const auto write = set.start_request(volume, {RequestType::kWrite, 0, 2 * kBlockSize});
  const Duration delay = options.absence_timeout * 9 / 10;
  set.run_for(options.io_timeout * 3 / 4 - delay * 2 / 3);
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_in_volume_area(operation) ? delay : Duration(); });
  set.run_for(delay * 5 / 6);
  EXPECT_EQ(write->value_or(Status()).code(), ErrorCode::kUnavailable);
  set.set_delay_function(nullptr);
  set.run_for(options.io_timeout);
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
