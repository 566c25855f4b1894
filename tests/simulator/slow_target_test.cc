// Two jobs, of which one has a slow disk or far more work, do not delay the return of redundancy (R8).
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

ClusterOptions make_slow_target_options() {
  ClusterOptions options = make_cluster_options(4, 2);
  options.stripe_area_size = 4 * kMiB;
  return options;
}

// Members 0 and 1 have missed the writes of the first `dirty_percentage` of the volume.
class TwoJobSet : public TestSet {
 public:
  explicit TwoJobSet(uint64_t dirty_percentage) : TestSet(make_slow_target_options()) {
    VolumeModel& volume = create_full_volume();
    for (const uint32_t member : {0, 1}) remove_member(member);
    for (uint64_t block = 0; block + 16 <= volume.size / kBlockSize * dirty_percentage / 100; block += 16)
      require_ok(write_blocks(volume, block, 16));
    wait_until_destaged();
  }

  // Each write waits behind the earlier ones for `row_delay` a row, and then takes `latency`.
  void delay_writes(SimulatedDisk& disk, Duration latency, Duration row_delay) {
    disk.set_delay_function([=, this, end_time = TimePoint()](const OperationInfo& operation) mutable {
      if (!operation.is_write() || !is_in_volume_area(operation)) return Duration();
      const TimePoint now = get_scheduler().get_time();
      end_time = std::max(end_time, now) + static_cast<int64_t>(operation.block_count) * row_delay;
      return end_time - now + latency;
    });
  }
};

// The parameters are the dirty percentage, and the latency and the delay for each row of the slow disk's writes.
class SlowTargetTest : public testing::TestWithParam<std::tuple<uint64_t, Duration, Duration>> {
 protected:
  void delay_writes(SimulatedDisk& disk) { set_.delay_writes(disk, std::get<1>(GetParam()), std::get<2>(GetParam())); }
  MemberState get_state(uint32_t member) { return set_.get_status().members[member].state; }

  TwoJobSet set_{std::get<0>(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Disks, SlowTargetTest,
                         testing::Values(std::tuple(100, 60ms, 0ms), std::tuple(25, 60ms, 0ms),
                                         std::tuple(25, 0ms, 4ms)));

// The rebuild takes under 50 ms if the returned disk is fast.
TEST_P(SlowTargetTest, SlowCatchUpDoesNotDelayARebuild) {
  delay_writes(set_.get_disk(1));
  set_.get_disk(1).power_on();
  set_.wait_for_member_state(1, MemberState::kCatchingUp);
  set_.run_for(200ms);
  set_.replace_member(0);
  set_.run_for(100ms);
  EXPECT_EQ(get_state(0), MemberState::kInSync);
  EXPECT_EQ(get_state(1), MemberState::kCatchingUp);
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_set();
}

TEST_P(SlowTargetTest, SlowReplacementDoesNotDelayACatchUp) {
  delay_writes(set_.replace_member(0));
  set_.run_for(200ms);
  set_.get_disk(1).power_on();
  set_.wait_for_member_state(1, MemberState::kCatchingUp);
  set_.run_for(100ms);
  EXPECT_EQ(get_state(1), MemberState::kInSync);
  EXPECT_EQ(get_state(0), MemberState::kRebuilding);
  set_.wait_for_state(SetState::kHealthy);
  set_.verify_set();
}

// The parameter is the dirty percentage of the former disk.
class FormerDiskRateTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Percentages, FormerDiskRateTest, testing::Values(10, 30, 50, 80));

TEST_P(FormerDiskRateTest, CatchUpDoesNotDelayTheRedundancyThatItsReplacementRestores) {
  constexpr Duration kRebuildDuration = 2s;
  TwoJobSet set(GetParam());
  set.require_ok(set.get_controller().set_pacer_options(
      limit_rebuild_rate(make_slow_target_options(), kRebuildDuration).engine.pacer));
  SimulatedDisk& former_disk = set.get_disk(0);
  const TimePoint start_time = set.get_scheduler().get_time();
  set.replace_member(0);
  former_disk.power_on();
  set.wait_for_session(former_disk);
  set.wait_for_member_state(0, MemberState::kInSync);
  EXPECT_LT(to_seconds(set.get_scheduler().get_time() - start_time), 1.1 * to_seconds(kRebuildDuration));
}

}  // namespace
}  // namespace ecvol::simulator
