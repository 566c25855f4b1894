// Bad blocks of a set without checksums return although their marks have overflowed the state log (M8).
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

void lose_blocks_across_an_overflow(bool has_zero_blocks) {
  ClusterOptions options = remove_checksums(make_cluster_options(4, 2));
  options.stripe_area_size = 16 * kMiB;
  options.format.state_log_size = kBlockSize;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  if (has_zero_blocks) {
    set.start_request(volume, {RequestType::kWriteZeroes, 0, kBlockSize});
    set.run_for(100ms);
    set.wait_until_destaged();
  }
  for (uint64_t row = 0; row < volume.size / kBlockSize / 4; row += 2) {
    for (const uint32_t member : {0, 1, 2, 3, 4}) set.get_disk(member).add_read_fault(first_block + row, 1, {});
  }
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 1; });
  ASSERT_GT(set.get_scheduler().get_counters()["event.state_log_overflow"], 0);
  set.crash_controller();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.restart_controller();
  // The widened marks also cover the rows between the unreadable ones.
  for (uint64_t block = 0; block < 96; ++block)
    ASSERT_EQ(set.read_blocks(volume, block), Status()) << "block " << block;
}

TEST(WidenedMarkTest, BlocksReturnAfterARestart) {
  lose_blocks_across_an_overflow(/*has_zero_blocks=*/false);
}

// A zero block without kUnreadable looks like one that its disk has never got, so it confirms nothing.
TEST(WidenedMarkTest, ZeroBlocksReturnAfterARestart) {
  expect_known_bug("DATA_LOSS: the block at array address",
                   [] { lose_blocks_across_an_overflow(/*has_zero_blocks=*/true); });
}

}  // namespace
}  // namespace ecvol::simulator
