// A trim above the maximum request size is entirely visible after a crash, or not at all (V8).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Crashes the controller at each of the request's first writes to the journal. The tenant fails the run at a mixture.
void crash_during_trim(uint32_t extent_stripe_count, uint64_t offset, uint64_t length) {
  for (uint32_t crash_index = 1; crash_index < 50; crash_index += 2) {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = kMiB;
    options.format.extent_stripe_count = extent_stripe_count;
    TestSet set(options);
    VolumeModel& volume = set.create_full_volume();
    uint32_t write_count = 0;
    set.get_cluster().add_observer(
        [&](SimulatedDisk&, const OperationInfo& operation) { write_count += set.is_data_record_write(operation); });
    const auto result = set.start_request(volume, {RequestType::kWriteZeroes, offset, length});
    set.get_scheduler().run_until([&] { return write_count >= crash_index || result->has_value(); }, 1s);
    set.get_cluster().remove_last_observer();
    set.restart_controller();
    set.verify_volumes();
  }
}

TEST(LongTrimTest, WithWholeExtentsIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/2, kBlockSize, 512 * kKiB);
}

TEST(LongTrimTest, InsideOneExtentIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/16, kBlockSize, 384 * kKiB);
}

TEST(LongTrimTest, WithPartialBlocksIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/2, kCellBoundaries[1], 512 * kKiB);
}

TEST(LongTrimTest, WithOnePartialBlockIsAtomic) {
  crash_during_trim(/*extent_stripe_count=*/2, kCellBoundaries[1], 512 * kKiB - kCellBoundaries[1]);
  crash_during_trim(/*extent_stripe_count=*/16, 0, 256 * kKiB + kCellBoundaries[1]);
}

// With `is_crashing`, the next controller finds the trim prepared. The tenant fails the run at a mixture.
void trim_up_to_an_unreadable_block(bool is_crashing) {
  constexpr uint64_t kLastBlock = 128;
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t disk_block = set.find_home(volume, kLastBlock).disk_block;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.add_read_fault(disk_block, 1, {});
  const auto result =
      set.start_request(volume, {RequestType::kWriteZeroes, kCellBoundaries[1], kLastBlock * kBlockSize});
  set.run_for(is_crashing ? 20ms : set.get_cluster().get_reply_bound());
  if (is_crashing) set.restart_controller();
  ASSERT_FALSE(result->value_or(Status()).ok());
  EXPECT_EQ(set.read_blocks(volume, 0, 2), Status());
  EXPECT_EQ(set.write_blocks(volume, 2), Status());
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.run_for(3s);
  set.restart_controller();
  set.verify_volumes();
}

TEST(LongTrimTest, UnreadablePartialBlockLeavesTheRangeOld) {
  trim_up_to_an_unreadable_block(/*is_crashing=*/false);
  trim_up_to_an_unreadable_block(/*is_crashing=*/true);
}

}  // namespace
}  // namespace ecvol::simulator
