// Damage in the part of a volume's last extent that follows the volume's end.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// No tenant can overwrite such a row, and no command names it.
TEST(VolumeEndDamageTest, UndecodableRowAfterTheEndLeavesNoBadBlock) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_volume("volume", kBlockSize);
  set.fill_volume(volume);
  set.wait_until_destaged();
  const Home home = set.find_home(volume, 0);
  set.get_disk(home.member_index).get_media().set_media_error(home.disk_block + 1);
  for (const uint32_t distance : {1, 2}) set.remove_member((home.member_index + distance) % 5);
  for (const uint32_t distance : {1, 2}) set.replace_member((home.member_index + distance) % 5);
  set.wait_for_state(SetState::kHealthy);
  EXPECT_GT(set.get_status().counters.at("undecodable_rows"), 0);
  set.run_for(1s);
  EXPECT_EQ(set.get_status().bad_block_count, 0);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
