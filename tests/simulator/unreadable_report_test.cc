// A block that fails because its damaged row lacks a member is reported, although it is not bad (A5).
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

TEST(UnreadableReportTest, BlocksOfADamagedRowAreListedWhileItsMembersAreAbsent) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.get_disk(home.member_index).get_media().set_media_error(home.disk_block);
  for (const uint32_t distance : {1, 4}) set.remove_member((home.member_index + distance) % 6);
  ASSERT_FALSE(set.read_blocks(volume, 0).ok());
  const std::vector<BadBlock> blocks = *set.call(set.get_controller().list_bad_blocks(100));
  ASSERT_EQ(blocks.size(), 2);
  EXPECT_EQ(blocks[0].offset, 0);
  EXPECT_FALSE(set.read_blocks(volume, blocks[1].offset / kBlockSize).ok());
  EXPECT_EQ(set.get_status().unreadable_block_count, 2);
  EXPECT_EQ(set.get_status().bad_block_count, 0);

  for (const uint32_t distance : {1, 4}) set.get_disk((home.member_index + distance) % 6).power_on();
  set.wait_until([](const SetStatus& status) { return status.unreadable_block_count == 0; });
  set.run_for(1s);
  set.verify_set();
}

TEST(UnreadableReportTest, ListNamesWhatADiscardGivesUpAheadOfARebuild) {
  TestSet set(4, 2);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.set_repairs_held(true);
  for (const uint32_t distance : {1, 4}) set.remove_member((home.member_index + distance) % 6);
  set.get_disk(home.member_index).get_media().set_media_error(home.disk_block);
  ASSERT_FALSE(set.read_blocks(volume, 0).ok());
  // The cap lets one row pass. Its verification has to use that up before the replacements would let it mark the
  // blocks.
  set.run_for(1s);
  for (const uint32_t distance : {1, 4}) set.replace_member((home.member_index + distance) % 6);
  for (const uint32_t distance : {1, 4})
    set.wait_until(
        [&](const SetStatus& status) { return status.members[(home.member_index + distance) % 6].is_reachable; });
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  const std::vector<BadBlock> blocks = *set.call(set.get_controller().list_bad_blocks(100));
  set.require_ok(set.get_controller().set_pacer_options({}));
  EXPECT_EQ(discard_bad_blocks(set).discarded_row_count, 1);
  EXPECT_EQ(blocks.size(), set.get_status().bad_block_count);
}

}  // namespace
}  // namespace ecvol::simulator
