// The operator's discard gives up many rows with each checkpoint, so that it ends after a large loss too (A7).
#include <gtest/gtest.h>

#include "simulator/discard_bad_blocks.h"

namespace ecvol::simulator {
namespace {

TEST(DiscardRateTest, WindowsGrowAlthoughEachWaitsForACheckpoint) {
  ClusterOptions options = make_cluster_options(4, 1);
  options.stripe_area_size = 8 * kMiB;
  options.engine = {};
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  set.set_repairs_held(true);
  set.remove_member(0);
  set.replace_member(0);
  set.get_disk(1).power_off();
  set.run_for(2 * options.engine.absence_timeout);
  set.replace_member(1, {.accept_data_loss = true});
  set.set_repairs_held(false);
  for (const uint32_t index : {0, 1}) set.wait_for_member_state(index, MemberState::kInSync);

  const TimePoint start_time = set.get_scheduler().get_time();
  const uint64_t row_count = discard_bad_blocks(set).discarded_row_count;
  const auto interval_count = (set.get_scheduler().get_time() - start_time) / options.engine.checkpoint_interval;
  EXPECT_GE(row_count, volume.size / kBlockSize / 4);
  EXPECT_LT(interval_count, row_count / 16);
}

}  // namespace
}  // namespace ecvol::simulator
