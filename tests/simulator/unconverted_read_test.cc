// Reads of rows that have no keyed checksums yet (K9).
#include <gtest/gtest.h>

#include "simulator/crc_entries.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

// The conversion reaches its row late.
constexpr uint64_t kStaleBlock = 300;

// The tenant fails the run at a wrong answer. The dead members are others than that of the stale block.
void read_after_lost_write(bool has_table, uint32_t dead_member_count = 0) {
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
  for (uint32_t distance = 1; distance <= dead_member_count; ++distance)
    set.remove_member((home.member_index + distance) % set.get_cluster().get_member_count());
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

// journal/bugs/limits-of-the-checksums.md
TEST(UnconvertedReadTest, StaleBlockThatMatchesItsCrcIsNotAnsweredWithPDeadMembers) {
  expect_known_bug("P2: volume", [] { read_after_lost_write(/*has_table=*/true, /*dead_member_count=*/2); });
}

TEST(UnconvertedReadTest, StaleBlockOfASetWithoutATableIsNotAnsweredWithPDeadMembers) {
  expect_known_bug("P2: volume", [] { read_after_lost_write(/*has_table=*/false, /*dead_member_count=*/2); });
}

}  // namespace
}  // namespace ecvol::simulator
