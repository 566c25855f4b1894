// The deletion of a volume whose last writes have not ended.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// The lane of the deleted volume does not report the end of its writes, as while its journal is full.
class BlockedDeletionTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.separate_destage_thread_count = 1;
    return options;
  }

  void SetUp() override {
    set_.require_ok(create_volume("old"));
    set_.require_ok(create_volume("other"));
    set_.wait_until_destaged();
    volume_lane_executor_.set_paused(true);
    ASSERT_TRUE(absl::IsUnavailable(call(set_.get_controller().delete_volume("old"))));
  }

  // TestSet::call() may start on the paused executor.
  template <typename T>
  T call(Task<T> task) {
    return set_.get_scheduler().run_task(run_on(*set_.get_node().executors.front(), std::move(task)));
  }
  Status create_volume(const std::string& name) { return call(set_.get_controller().create_volume(name, 64 * kKiB)); }
  Status get_volume_status(const std::string& name) {
    return call(set_.get_controller().get_volume_info(name)).status();
  }

  TestSet set_{make_options()};
  SimulatedExecutor& volume_lane_executor_ = *set_.get_node().executors.at(1);
};

TEST_F(BlockedDeletionTest, DelaysNoChangeOfAnotherVolume) {
  EXPECT_EQ(create_volume("new"), Status());
  volume_lane_executor_.set_paused(false);
  set_.run_for(100ms);
  set_.restart_controller();
  EXPECT_TRUE(absl::IsNotFound(get_volume_status("old")));
  EXPECT_EQ(get_volume_status("new"), Status());
}

// Otherwise a crash would leave two volumes with one name.
TEST_F(BlockedDeletionTest, KeepsItsNameUntilItIsCommitted) {
  EXPECT_TRUE(absl::IsUnavailable(create_volume("old")));
  EXPECT_TRUE(absl::IsUnavailable(call(set_.get_controller().rename_volume("other", "old"))));
  EXPECT_TRUE(absl::IsUnavailable(call(set_.get_controller().delete_volume("old"))));
  volume_lane_executor_.set_paused(false);
  EXPECT_EQ(create_volume("old"), Status());
  set_.restart_controller();
  EXPECT_EQ(get_volume_status("old"), Status());
  EXPECT_EQ(get_volume_status("other"), Status());
}

}  // namespace
}  // namespace ecvol::simulator
