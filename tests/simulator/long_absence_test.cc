// Dirty rows that exceed the state log cost a member none of its progress (M12).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(LongAbsenceTest, MemberOnlyCatchesUpAfterTheLogOverflowsAndTheControllerRestarts) {
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.state_log_size = kBlockSize;
  options.stripe_area_size = 32 * kMiB;
  TestSet set(options);
  set.create_volume("volume", set.get_status().free_bytes);
  set.remove_member(1);
  set.start_load(8, 500us);
  set.wait_until([](const SetStatus& status) { return status.counters.at("state_log_overflows") > 0; });
  EXPECT_EQ(set.stop_load().error_count, 0);
  set.restart_controller();
  EXPECT_FALSE(set.get_status().members[1].rebuild);
  EXPECT_LT(set.get_status().members[1].dirty_bytes, options.stripe_area_size * 3 / 4);
  set.get_disk(1).power_on();
  set.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set.get_status().counters.at("rebuilt_rows"), 0);
  set.restart_controller();
  EXPECT_EQ(set.get_status().members[1].dirty_bytes, 0);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
