// Reads of rows that have no keyed checksums yet (K9).
#include <gtest/gtest.h>

#include "simulator/crc_entries.h"

namespace ecvol::simulator {
namespace {

// The conversion reaches its row late.
constexpr uint64_t kStaleBlock = 300;

// The tenant fails the run at a wrong answer. The absent members are others than that of the stale block.
void read_after_lost_write(bool has_table, uint32_t absent_member_count = 0) {
  const ClusterOptions options = limit_rebuild_rate(make_cluster_options(3, 2), 2s);
  TestSet set(has_table ? options : remove_checksums(options));
  set.get_tenant().set_self_checking_layout(SelfCheckingLayout::kEverySector);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, kStaleBlock);
  set.get_disk(home.member_index).set_next_write_fault(home.disk_block, {WriteFault::Kind::kLost});
  set.require_ok(set.write_blocks(volume, kStaleBlock));
  set.wait_until_destaged();
  if (has_table) stop_and_store_crc_entries(set);
  set.restart_controller();
  for (uint32_t distance = 1; distance <= absent_member_count; ++distance)
    set.remove_member((home.member_index + distance) % set.get_cluster().get_member_count());
  if (absent_member_count != 0) {
    set.run_for(3s);
    EXPECT_EQ(set.read_blocks(volume, 0, 8), Status());
    for (SimulatedDisk& disk : set.get_cluster().get_disks()) disk.power_on();
    set.run_for(200ms);
  }
  EXPECT_EQ(set.read_blocks(volume, kStaleBlock).code(), ErrorCode::kDataLoss);
  EXPECT_EQ(set.read_blocks(volume, kStaleBlock + 2), Status());
  EXPECT_NE(set.get_status().checksums.state, ChecksumState::kComplete);
}

TEST(UnconvertedReadTest, StaleBlockThatMatchesItsCrcIsNotAnswered) {
  read_after_lost_write(/*has_table=*/true);
}

TEST(UnconvertedReadTest, StaleBlockOfASetWithoutATableIsNotAnswered) {
  read_after_lost_write(/*has_table=*/false);
}

// The limit in docs/promises.md: k blocks are served unchecked, but the conversion gives the stale one no entry.
TEST(UnconvertedReadTest, AbsenceOfPMembersDoesNotConfirmAStaleBlock) {
  for (const bool has_table : {true, false}) read_after_lost_write(has_table, /*absent_member_count=*/2);
}

}  // namespace
}  // namespace ecvol::simulator
