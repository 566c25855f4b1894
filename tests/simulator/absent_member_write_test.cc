// Writes to a bad block whose member is absent. Only the parity then holds the new content.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The parameters are the parity count, whether the media errors end before the write, and whether the controller
// restarts after it.
class AbsentMemberWriteTest : public testing::TestWithParam<std::tuple<uint32_t, bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(Orders, AbsentMemberWriteTest,
                         testing::Combine(testing::Values(1, 2), testing::Bool(), testing::Bool()));

TEST_P(AbsentMemberWriteTest, SurvivesTheReturnOfTheUnreadableBlocksOfItsRow) {
  const auto [parity_count, ends_errors_first, restarts_controller] = GetParam();
  const uint32_t member_count = 3 * parity_count;
  TestSet set(2 * parity_count, parity_count);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  const auto clear_read_faults = [&] {
    for (uint32_t member = 0; member < member_count; ++member) set.get_disk(member).clear_read_faults();
  };
  for (uint32_t member = 0; member < member_count; ++member)
    set.get_disk(member).add_read_fault(home.disk_block, 1, {});
  EXPECT_FALSE(set.read_blocks(volume, 0).ok());
  set.run_for(2s);
  ASSERT_EQ(set.get_status().bad_block_count, 2 * parity_count);

  set.remove_member(home.member_index);
  set.run_for(100ms);
  if (ends_errors_first) clear_read_faults();
  const bool is_written = set.write_blocks(volume, 0).ok();
  set.run_for(100ms);
  if (restarts_controller) set.restart_controller();
  clear_read_faults();
  // Blocks of one row are a strip of two blocks apart.
  EXPECT_EQ(set.read_blocks(volume, 2), Status());
  set.run_for(100ms);
  set.get_disk(home.member_index).power_on();
  set.run_for(3s);
  EXPECT_TRUE(is_written);
  EXPECT_EQ(set.read_blocks(volume, 0), Status());
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

TEST(PausedMemberWriteTest, OverwritesABadBlockWhoseMediaErrorsHaveEnded) {
  TestSet set(2, 1);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  for (const uint32_t member : {0, 1, 2}) set.get_disk(member).add_read_fault(home.disk_block, 1, {.duration = 2s});
  EXPECT_FALSE(set.read_blocks(volume, 0).ok());
  set.run_for(2s);
  ASSERT_EQ(set.get_status().bad_block_count, 2);

  ASSERT_EQ(set.write_blocks(volume, 0), Status());
  set.get_disk(home.member_index).set_paused(true);
  set.run_for(300ms);
  set.get_disk(home.member_index).power_off();
  set.get_disk(home.member_index).set_paused(false);
  set.get_disk(home.member_index).power_on();
  set.run_for(3s);
  ASSERT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
