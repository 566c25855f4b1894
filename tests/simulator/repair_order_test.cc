// The order of concurrent rebuilds, copies and catch-ups (R8).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

// A 4+2 set in which one rebuild takes kRebuildDuration.
class RepairOrderTest : public testing::Test {
 protected:
  static constexpr Duration kRebuildDuration = 2s;

  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(4, 2);
    options.stripe_area_size = 8 * kMiB;
    return limit_rebuild_rate(options, kRebuildDuration);
  }

  TimePoint get_now() { return set_.get_scheduler().get_time(); }
  double get_rebuilt_fraction(uint32_t member) {
    const std::optional<RebuildStatus> rebuild = set_.get_status().members[member].rebuild;
    return rebuild ? static_cast<double>(rebuild->cursor_bytes) / static_cast<double>(rebuild->total_bytes) : 1;
  }
  void wait_for_fraction(uint32_t member, double fraction) {
    set_.wait_until([&](const SetStatus&) { return get_rebuilt_fraction(member) >= fraction; });
  }
  SimulatedDisk& replace_dead_member(uint32_t member) {
    set_.remove_member(member);
    return set_.replace_member(member);
  }
  // Returns the time until `member` is in sync, in multiples of kRebuildDuration.
  double measure_time_until_in_sync(uint32_t member) {
    const TimePoint start_time = get_now();
    set_.wait_for_member_state(member, MemberState::kInSync);
    return to_seconds(get_now() - start_time) / to_seconds(kRebuildDuration);
  }
  void delay_rows(SimulatedDisk& disk, Duration row_delay) {
    disk.set_delay_function([this, row_delay](const OperationInfo& operation) {
      return set_.is_in_stripe_area(operation) ? Duration(operation.block_count * row_delay) : Duration();
    });
  }

  TestSet set_{make_options()};
  VolumeModel& volume_ = set_.create_full_volume();
};

// The parameter is the percentage of the first rebuild at which the second disk dies.
class SecondFailureTest : public RepairOrderTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Percentages, SecondFailureTest, testing::Values(0, 4, 10, 19, 40, 80));

TEST_P(SecondFailureTest, RedundancyReturnsWithinATenthOfTheBestTime) {
  replace_dead_member(3);
  wait_for_fraction(3, GetParam() / 100.0);
  replace_dead_member(1);
  const double best_time = 1 - get_rebuilt_fraction(3);
  EXPECT_LT(measure_time_until_in_sync(3), 1.1 * best_time);
  set_.verify_set();
}

TEST_F(RepairOrderTest, CloseRebuildsShareTheirReads) {
  replace_dead_member(0);
  wait_for_fraction(0, 0.03);
  replace_dead_member(1);
  EXPECT_LT(measure_time_until_in_sync(1), 1.1);
  EXPECT_EQ(get_rebuilt_fraction(0), 1);
}

TEST_F(RepairOrderTest, DeferredRebuildKeepsAdvancing) {
  replace_dead_member(0);
  wait_for_fraction(0, 0.3);
  replace_dead_member(1);
  for (const double fraction : {0.5, 0.7, 0.9}) {
    const double previous_fraction = get_rebuilt_fraction(1);
    wait_for_fraction(0, fraction);
    EXPECT_GT(get_rebuilt_fraction(1), previous_fraction) << "fraction=" << fraction;
  }
}

TEST_F(RepairOrderTest, StallOfTheLeadingReplacementCostsOnlyItsDuration) {
  SimulatedDisk& disk = replace_dead_member(0);
  wait_for_fraction(0, 0.4);
  replace_dead_member(1);
  const Duration stall_duration = 7 * set_.get_cluster().get_options().engine.absence_timeout / 10;
  const TimePoint stall_time = get_now() + 150ms;
  disk.set_delay_function([=, this](const OperationInfo&) {
    return get_now() < stall_time ? Duration() : std::max(stall_time + stall_duration - get_now(), Duration());
  });
  const double best_time = 1 - get_rebuilt_fraction(0) + to_seconds(stall_duration) / to_seconds(kRebuildDuration);
  EXPECT_LT(measure_time_until_in_sync(0), 1.1 * best_time);
  EXPECT_EQ(set_.get_status().members[0].disconnect_count, 0);
}

TEST_F(RepairOrderTest, SlowLeaderIsOvertaken) {
  SimulatedDisk& disk = replace_dead_member(0);
  wait_for_fraction(0, 0.4);
  delay_rows(disk, 20ms);
  replace_dead_member(1);
  EXPECT_LT(measure_time_until_in_sync(1), 1.3);
  EXPECT_LT(get_rebuilt_fraction(0), 0.5);
}

// The leader is slow only in its stalls, and fast for the last fifth of each period.
TEST_F(RepairOrderTest, LeaderThatKeepsStallingIsOvertaken) {
  SimulatedDisk& disk = replace_dead_member(0);
  wait_for_fraction(0, 0.4);
  const Duration period = 8 * set_.get_cluster().get_options().engine.absence_timeout / 10;
  disk.set_delay_function([=, this](const OperationInfo&) {
    return std::max(4 * period / 5 - get_now().time_since_epoch() % period, Duration());
  });
  replace_dead_member(1);
  EXPECT_LT(measure_time_until_in_sync(1), 1.3);
  EXPECT_LT(get_rebuilt_fraction(0), 0.7);
}

TEST_F(RepairOrderTest, LeaderThatWasSlowGoesFirstAgain) {
  SimulatedDisk& disk = replace_dead_member(0);
  wait_for_fraction(0, 0.8);
  delay_rows(disk, 20ms);
  replace_dead_member(1);
  wait_for_fraction(1, 0.02);
  disk.set_delay_function(nullptr);
  set_.wait_for_member_state(0, MemberState::kInSync);
  EXPECT_LT(get_rebuilt_fraction(1), 0.7);
}

TEST_F(RepairOrderTest, SlowFollowerDoesNotDelayTheLeader) {
  replace_dead_member(0);
  wait_for_fraction(0, 0.4);
  delay_rows(replace_dead_member(1), 20ms);
  const double best_time = 1 - get_rebuilt_fraction(0);
  EXPECT_LT(measure_time_until_in_sync(0), 1.1 * best_time);
}

TEST_F(RepairOrderTest, CopyOfAWorkingDiskYieldsToARebuild) {
  set_.replace_member(0);
  wait_for_fraction(0, 0.5);
  replace_dead_member(1);
  EXPECT_LT(measure_time_until_in_sync(1), 1.1);
  set_.verify_set();
}

TEST_F(RepairOrderTest, CatchUpIsNotDeferredForALongerRebuild) {
  replace_dead_member(0);
  set_.remove_member(1);
  set_.require_ok(set_.write_blocks(volume_, 0, 64));
  set_.wait_until_destaged();
  ASSERT_NE(set_.get_status().members[1].dirty_bytes, 0);
  set_.get_disk(1).power_on();
  EXPECT_LT(measure_time_until_in_sync(1), 0.15);
}

TEST_F(RepairOrderTest, PauseHoldsNoCatchUp) {
  set_.require_ok(set_.call(set_.get_controller().set_rebuild_paused(true)));
  set_.remove_member(1);
  set_.require_ok(set_.write_blocks(volume_, 0, 64));
  set_.wait_until_destaged();
  ASSERT_NE(set_.get_status().members[1].dirty_bytes, 0);
  set_.get_disk(1).power_on();
  set_.wait_for_state(SetState::kHealthy);
}

TEST_F(RepairOrderTest, PauseHoldsARebuildOnlyWhileTheSetHasRedundancy) {
  set_.require_ok(set_.call(set_.get_controller().set_rebuild_paused(true)));
  replace_dead_member(0);
  set_.run_for(kRebuildDuration);
  EXPECT_EQ(get_rebuilt_fraction(0), 0);
  EXPECT_EQ(set_.get_status().pacer_limit, "paused");

  set_.remove_member(1);
  wait_for_fraction(0, 0.3);
  EXPECT_EQ(set_.get_status().pacer_limit, "cap");
  set_.replace_member(1);
  set_.wait_for_member_state(0, MemberState::kInSync);
  set_.run_for(100ms);
  const double fraction = get_rebuilt_fraction(1);
  set_.run_for(kRebuildDuration);
  EXPECT_EQ(get_rebuilt_fraction(1), fraction);
}

TEST_F(RepairOrderTest, StatusReportsTheTimeWithoutRedundancy) {
  set_.remove_member(0);
  set_.run_for(1s);
  EXPECT_EQ(set_.get_status().total_seconds_without_redundancy, 0);
  for (const double total_seconds : {2, 4}) {
    set_.remove_member(1);
    set_.run_for(2s);
    EXPECT_NEAR(set_.get_status().seconds_without_redundancy, 2, 0.2);
    set_.get_disk(1).power_on();
    set_.wait_for_member_state(1, MemberState::kInSync);
    set_.run_for(1s);
    EXPECT_EQ(set_.get_status().seconds_without_redundancy, 0);
    EXPECT_NEAR(set_.get_status().total_seconds_without_redundancy, total_seconds, 0.3);
  }
}

}  // namespace
}  // namespace ecvol::simulator
