// Bad blocks of a set without checksums return although their marks have overflowed the state log (M8).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

enum class Variant : uint8_t { kPlain, kZeroBlock, kAbsentMember, kDiscard, kDiscardAndOverwrite, kCorrupt };

Status run_discard(TestSet& set) {
  uint64_t first_row = 0;
  do {
    const Result<DiscardProgress> part =
        set.call(set.get_controller().discard_bad_blocks("", first_row, DistrustedBlockChoice::kKeep));
    if (!part.ok()) return part.status();
    first_row = part->next_row;
  } while (first_row != 0);
  return {};
}

void lose_blocks_across_an_overflow(Variant variant) {
  ClusterOptions options = remove_checksums(make_cluster_options(4, 2));
  options.stripe_area_size = 16 * kMiB;
  options.format.state_log_size = kBlockSize;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  const Layout layout = read_superblock(set.get_disk(0))->layout;
  const uint64_t first_row = first_block - layout.get_row_offset(0) / kBlockSize;
  if (variant == Variant::kZeroBlock) {
    set.start_request(volume, {RequestType::kWriteZeroes, 0, kBlockSize});
    set.run_for(100ms);
    set.wait_until_destaged();
  }
  for (uint64_t row = 0; row < volume.size / kBlockSize / 4; row += 2) {
    if (variant == Variant::kCorrupt) {
      set.get_disk(layout.get_member(first_row + row, 0)).get_media().corrupt_block(first_block + row);
      continue;
    }
    for (const uint32_t member : {0, 1, 2, 3, 4}) set.get_disk(member).add_read_fault(first_block + row, 1, {});
  }
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.wait_until([](const SetStatus& status) { return status.scrub.completed_count == 1; });
  ASSERT_GT(set.get_scheduler().get_counters()["event.state_log_overflow"], 0);
  if (variant == Variant::kDiscard || variant == Variant::kDiscardAndOverwrite) {
    EXPECT_EQ(run_discard(set), Status());
    EXPECT_GT(set.get_scheduler().get_counters()["event.bad_blocks_discarded"], 0);
  }
  if (variant == Variant::kDiscardAndOverwrite) {
    const auto trim = set.start_request(volume, {RequestType::kWriteZeroes, 0, volume.size - kMiB});
    set.wait_until([&](const SetStatus& status) { return *trim && status.bad_block_count <= kMiB / kBlockSize; });
    EXPECT_EQ(run_discard(set), Status());
  }
  set.crash_controller();
  if (variant == Variant::kAbsentMember) set.get_disk(5).power_off();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.restart_controller();
  // Widened marks would also cover the rows between the unreadable ones.
  for (uint64_t block = 0; block < 96; ++block) {
    if ((variant == Variant::kDiscard || variant == Variant::kCorrupt) && block % 2 == 0) {
      // The tenant fails the run at a wrong answer.
      set.read_blocks(volume, block).IgnoreError();
      continue;
    }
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

TEST(WidenedMarkTest, BlocksBetweenDiscardedOnesAreReadableAfterARestart) {
  lose_blocks_across_an_overflow(Variant::kDiscard);
}

TEST(WidenedMarkTest, DiscardContinuesAfterAnOverwrite) {
  lose_blocks_across_an_overflow(Variant::kDiscardAndOverwrite);
}

TEST(WidenedMarkTest, DiscardEndsAlthoughMediaErrorsSurviveItsWrites) {
  constexpr uint64_t kRowCount = 64;
  ClusterOptions options = remove_checksums(make_cluster_options(4, 2));
  options.format.state_log_size = kBlockSize;
  TestSet set(options);
  const uint64_t first_block = set.find_home(set.create_full_volume(), 0).disk_block;
  for (const uint32_t member : {0, 1, 2})
    set.get_disk(member).add_read_fault(first_block, kRowCount, {.is_cleared_by_write = false});
  set.complete_scrub();
  DiscardProgress total;
  for (uint64_t part_count = 0; part_count == 0 || total.next_row != 0; ++part_count) {
    ASSERT_LT(part_count, kRowCount);
    const Result<DiscardProgress> part =
        set.call(set.get_controller().discard_bad_blocks("", total.next_row, DistrustedBlockChoice::kKeep));
    ASSERT_EQ(part.status(), Status());
    total.discarded_row_count += part->discarded_row_count;
    total.next_row = part->next_row;
  }
  EXPECT_GE(total.discarded_row_count, kRowCount);
}

TEST(WidenedMarkTest, DiscardWidensNoMarkWhileTheChecksumsAreComputed) {
  ClusterOptions options = remove_checksums(make_cluster_options(4, 2));
  options.stripe_area_size = 16 * kMiB;
  options.format.state_log_size = kBlockSize;
  TestSet set(options);
  VolumeModel& volume = set.create_volume("volume", 32 * kMiB);
  set.fill_volume(volume);
  set.wait_until_destaged();
  const uint64_t first_block = set.find_home(volume, 0).disk_block;
  // The computation waits for this member, and the discard does not, because it has no row.
  set.remove_member(5);
  set.replace_member(5).power_off();
  set.get_cluster().upgrade_controllers({});
  set.restart_controller();
  set.wait_until([](const SetStatus& status) { return status.checksums.state == ChecksumState::kComputing; });
  for (uint64_t row = 0; row < volume.size / kBlockSize / 4; row += 2) {
    for (const uint32_t member : {0, 1, 2, 3, 4}) set.get_disk(member).add_read_fault(first_block + row, 1, {});
    set.start_request(volume, {RequestType::kRead, 4 * row * kBlockSize, kBlockSize});
    set.run_for(1ms);
  }
  set.run_for(5s);
  EXPECT_EQ(run_discard(set), Status());
  EXPECT_GT(set.get_scheduler().get_counters()["event.bad_blocks_discarded"], 0);
  set.crash_controller();
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.clear_read_faults();
  set.restart_controller();
  for (uint64_t block = 1; block < 512; block += 2)
    ASSERT_EQ(set.read_blocks(volume, block), Status()) << "block " << block;
}

TEST(WidenedMarkTest, BlocksBetweenCorruptOnesAreReadableAfterARestart) {
  lose_blocks_across_an_overflow(Variant::kCorrupt);
}

}  // namespace
}  // namespace ecvol::simulator
