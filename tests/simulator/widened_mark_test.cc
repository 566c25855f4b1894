// Bad blocks of a set without checksums return although their marks have overflowed the state log (M8).
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

enum class Variant : uint8_t { kPlain, kZeroBlock, kAbsentMember, kDiscard };

void lose_blocks_across_an_overflow(Variant variant) {
  ClusterOptions options = remove_checksums(make_cluster_options(4, 2));
  options.stripe_area_size = 16 * kMiB;
  options.format.state_log_size = kBlockSize;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  if (variant == Variant::kZeroBlock) {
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
  if (variant == Variant::kDiscard) discard_bad_blocks(set);
  set.crash_controller();
  if (variant == Variant::kAbsentMember) set.get_disk(5).power_off();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.restart_controller();
  // Widened marks would also cover the rows between the unreadable ones.
  for (uint64_t block = 0; block < 96; ++block) {
    if (variant == Variant::kDiscard && block % 2 == 0) continue;
    ASSERT_EQ(set.read_blocks(volume, block), Status()) << "block " << block;
  }
}

TEST(WidenedMarkTest, BlocksReturnAfterARestart) {
  lose_blocks_across_an_overflow(Variant::kPlain);
}

// A zero block without kUnreadable looks like one that its disk has never got, so it confirms nothing.
TEST(WidenedMarkTest, ZeroBlocksReturnAfterARestart) {
  lose_blocks_across_an_overflow(Variant::kZeroBlock);
}

TEST(WidenedMarkTest, BlocksReturnAfterARestartWithoutAMember) {
  lose_blocks_across_an_overflow(Variant::kAbsentMember);
}

// journal/bugs/state-log-overflow-made-losses-final.md
TEST(WidenedMarkTest, BlocksBetweenDiscardedOnesAreReadableAfterARestart) {
  expect_known_bug("DATA_LOSS: the block at array address", [] { lose_blocks_across_an_overflow(Variant::kDiscard); });
}

}  // namespace
}  // namespace ecvol::simulator
