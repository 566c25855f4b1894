// Many rows return after media errors on more than p members (A10).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// Four slots repair the same rows, and many threads permit many windows in flight.
TEST(ReturnedRowTest, RepairsOfSeveralSlotsFailNoRead) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 8 * kMiB;
  options.separate_destage_thread_count = 30;
  options.engine.checkpoint_interval = 15ms;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const uint64_t disk_block = set.find_home(volume, 0).disk_block;
  for (const uint32_t member : {1, 3, 4}) set.get_disk(member).add_read_fault(disk_block, 1800, {});
  set.complete_scrub();
  set.replace_member(4);
  set.run_for(1s);
  for (const uint32_t member : {1, 3, 4}) set.get_cluster().get_disks()[member].clear_read_faults();
  set.start_load(/*client_count=*/8);
  set.wait_until([](const SetStatus& status) { return status.bad_block_count == 0; });
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.verify_volumes();
}

}  // namespace
}  // namespace ecvol::simulator
