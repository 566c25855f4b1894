// A scrub that the operator starts reads every row.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(ScrubRestartTest, StartDuringAScrubRepairsTheRowsBehindItsCursor) {
  TestSet set(limit_rebuild_rate(make_cluster_options(4, 2), 1s));
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  set.wait_until([](const SetStatus& status) { return status.scrub.cursor_bytes > status.scrub.total_bytes / 2; });
  set.get_disk(home.member_index).get_media().corrupt_block(home.disk_block);
  set.complete_scrub();
  EXPECT_EQ(set.get_status().scrub.repaired_block_count, 1);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
