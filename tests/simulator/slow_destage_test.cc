// Overload in which every disk is slow.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(SlowDestageTest, WritesWaitWhileAFullJournalDrains) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 2 * kMiB;
  TestSet set(options);
  set.create_volume("volume", set.get_status().free_bytes);
  set.set_delay_function([](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kDestage ? Duration(15ms) : Duration();
  });
  set.start_load(8, 500us);
  set.run_for(3s);
  const TestSet::LoadReport report = set.stop_load();
  EXPECT_EQ(report.error_count, 0);
  EXPECT_GT(report.max_latency, options.engine.io_timeout);
  set.set_delay_function(nullptr);
  set.verify_set();
}

}  // namespace
}  // namespace ecvol::simulator
