#include "daemon/connection_balancer.h"

#include <gtest/gtest.h>

#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

size_t choose_thread(std::vector<double> utilizations, size_t connection_index) {
  return choose_connection_thread(utilizations, {.lane_index = 0, .connection_index = connection_index});
}

TEST(ConnectionBalancerTest, ConnectionLeavesOnlyAThreadThatIsBusyAndBusierThanAnother) {
  EXPECT_EQ(choose_thread({0.9, 0.5, 0.4}, 0), 2);
  EXPECT_EQ(choose_thread({0.55, 0, 0}, 0), 0);
  EXPECT_EQ(choose_thread({1, 0.85, 0.9}, 0), 0);
  EXPECT_EQ(choose_thread({1}, 0), 0);
}

TEST(ConnectionBalancerTest, ConnectionReturnsWhenItsLaneIsClearlyBelowTheThreshold) {
  EXPECT_EQ(choose_thread({0.55, 0.3, 0.2}, 1), 1);
  EXPECT_EQ(choose_thread({0.45, 0.3, 0.2}, 1), 0);
  EXPECT_EQ(choose_thread({0.9, 0.9, 0.85}, 1), 0);
  EXPECT_EQ(choose_thread({0.9, 0.9, 0.2}, 1), 2);
}

TEST(ConnectionBalancerTest, NoMoveIsFollowedByAnotherAtTheSameUtilizations) {
  constexpr int kLevelCount = 21;
  for (int state = 0; state < kLevelCount * kLevelCount * kLevelCount; ++state) {
    std::vector<double> utilizations;
    for (int rest = state; utilizations.size() < 3; rest /= kLevelCount)
      utilizations.push_back((rest % kLevelCount) / (kLevelCount - 1.0));
    for (size_t index = 0; index < utilizations.size(); ++index) {
      const size_t target_index = choose_thread(utilizations, index);
      ASSERT_EQ(choose_thread(utilizations, target_index), target_index) << state;
      ASSERT_TRUE(target_index == index || target_index == 0 || utilizations[target_index] < utilizations[index]);
    }
  }
}

TEST(ConnectionBalancerTest, ThreadGivesUpOneConnectionInAnInterval) {
  VirtualTimeExecutor idle_executor;
  VirtualTimeExecutor executor;
  ConnectionBalancer balancer({&executor, &idle_executor});
  const auto run_saturated = [&](Duration duration) {
    executor.advance_time(duration);
    executor.add_occupied_duration(duration);
    return balancer.find_target_thread({});
  };
  EXPECT_EQ(balancer.find_target_thread({}), std::nullopt);
  EXPECT_EQ(run_saturated(20ms), 1);
  balancer.record_move({}, 1);
  EXPECT_EQ(run_saturated(ConnectionBalancer::kMoveInterval / 2), std::nullopt);
  EXPECT_EQ(run_saturated(ConnectionBalancer::kMoveInterval / 2), 1);

  const VolumeThreads moved_threads{.lane_index = 1, .connection_index = 0};
  EXPECT_EQ(balancer.find_target_thread(moved_threads), 1);
  balancer.record_move(moved_threads, 1);
  EXPECT_EQ(balancer.find_target_thread({}), 1);
  executor.advance_time(ConnectionBalancer::kReturnInterval / 2);
  EXPECT_EQ(balancer.find_target_thread(moved_threads), std::nullopt);
  executor.advance_time(ConnectionBalancer::kReturnInterval / 2);
  EXPECT_EQ(balancer.find_target_thread(moved_threads), 1);
  EXPECT_EQ(balancer.get_move_count(), 2);
}

}  // namespace
}  // namespace ecvol
