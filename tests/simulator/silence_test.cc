// A disk loses its session only for its own silence, and is named when it is slow.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

uint64_t get_counter(TestSet& set, const std::string& name) {
  return set.get_status().counters.at(name);
}

TEST(SilenceTest, StarvedThreadCostsNoDiskItsSession) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.separate_destage_thread_count = 6;
  TestSet set(options);
  set.create_full_volume();
  // The first executor is the control thread.
  for (SimulatedExecutor* executor : std::span(set.get_node().executors).subspan(1)) {
    set.start_load();
    set.run_for(20ms);
    for (const Duration gap : {45ms, 45ms, 45ms, 45ms, 200ms}) {
      executor->set_paused(true);
      set.run_for(gap);
      executor->set_paused(false);
      set.run_for(10us);
    }
    set.run_for(50ms);
    set.stop_load();
    set.wait_until_destaged();
  }
  EXPECT_EQ(get_counter(set, "disconnects"), 0);
  set.verify_set();
}

// Another thread runs the lane meanwhile, but the requests that the starved one has submitted do not complete.
TEST(SilenceTest, StarvedSubmitterOfALaneCostsNoDiskItsSession) {
  ClusterOptions options = make_cluster_options(4, 2);
  options.has_four_foreground_threads = options.has_lane_executors = true;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  const Duration stall_duration = 6 * options.engine.absence_timeout;
  for (SimulatedExecutor* executor : std::span(set.get_node().executors).subspan(1, 4)) {
    set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time() + 2 * stall_duration);
    size_t held_count = 0;
    set.set_delay_function([&](const OperationInfo& operation) {
      if (!set.is_data_record_write(operation)) return options.disk_latency;
      ++held_count;
      return stall_duration;
    });
    const auto result = set.start_request(volume, {RequestType::kWrite, 0, kBlockSize});
    set.run_for(5ms);
    set.set_delay_function(nullptr);
    ASSERT_GT(held_count, 0);
    executor->set_paused(true);
    set.run_for(2 * options.engine.absence_timeout);
    set.start_request(volume, {RequestType::kRead, 16 * kBlockSize, 64 * kBlockSize});
    set.run_for(stall_duration - 2 * options.engine.absence_timeout - 5ms);
    executor->set_paused(false);
    set.run_for(options.engine.absence_timeout);
    EXPECT_EQ(*result, Status());
  }
  EXPECT_EQ(get_counter(set, "disconnects"), 0);
  set.verify_set();
}

TEST(SilenceTest, DiskThatServesADeepQueueInOrderKeepsItsSession) {
  TestSet set(4, 1);
  VolumeModel& volume = set.create_full_volume();
  // Every read then needs member 1, which also cannot be left out.
  set.remove_member(0);
  const uint64_t disconnect_count = get_counter(set, "disconnects");
  const Duration absence_timeout = set.get_cluster().get_options().engine.absence_timeout;
  TimePoint idle_time;
  Duration max_delay{};
  set.get_disk(1).set_delay_function([&](const OperationInfo& operation) {
    const TimePoint now = set.get_scheduler().get_time();
    idle_time = std::max(idle_time, now) + (set.is_in_stripe_area(operation) ? 10ms : 0ms) + 20us;
    max_delay = std::max(max_delay, idle_time - now);
    return idle_time - now;
  });
  set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time() + 3s);
  std::vector<std::shared_ptr<std::optional<Status>>> results(256);
  for (uint64_t block = 0; block < results.size(); ++block)
    results[block] = set.start_request(volume, {RequestType::kRead, block * kBlockSize, kBlockSize});
  set.run_for(3s);
  for (const auto& result : results) ASSERT_EQ(*result, Status());
  ASSERT_GT(max_delay, 5 * absence_timeout);
  EXPECT_EQ(get_counter(set, "disconnects"), disconnect_count);
  set.set_delay_function(nullptr);
  set.verify_volumes();
}

TEST(SilenceTest, RequestThatADiskPassesOverEndsTheSession) {
  for (const bool is_connection_busy : {false, true}) {
    TestSet set(4, 2);
    VolumeModel& volume = set.create_full_volume();
    const Home home = set.find_home(volume, 0);
    set.restart_controller();
    set.wait_for_state(SetState::kHealthy);
    bool is_delayed = false;
    set.get_disk(home.member_index).set_delay_function([&](const OperationInfo& operation) {
      return operation.is_write() && set.is_in_stripe_area(operation) && !std::exchange(is_delayed, true)
                 ? Duration(10s)
                 : Duration();
    });
    ASSERT_EQ(set.write_blocks(volume, 0), Status());
    set.start_load(is_connection_busy ? 4 : 0);
    set.run_for(5 * set.get_cluster().get_options().engine.absence_timeout);
    EXPECT_EQ(set.get_status().members[home.member_index].disconnect_count, 1);
    EXPECT_EQ(set.stop_load().error_count, 0);
    set.set_delay_function(nullptr);
    set.verify_set();
  }
}

// An error does not show a backlog, so only the order of the answers tells this queue from a stuck request.
TEST(SilenceTest, DiskThatServesADeepQueueOfMediaErrorsKeepsItsSession) {
  TestSet set(4, 1);
  VolumeModel& volume = set.create_full_volume();
  std::vector<uint64_t> blocks;
  for (uint64_t block = 0; block < 256; ++block) {
    const Home home = set.find_home(volume, block);
    if (home.member_index != 1) continue;
    blocks.push_back(block);
    set.get_disk(1).add_read_fault(home.disk_block, 1, {});
  }
  set.remove_member(0);
  TimePoint idle_time;
  Duration max_delay{};
  set.get_disk(1).set_delay_function([&](const OperationInfo& operation) -> Duration {
    if (operation.traffic_class != TrafficClass::kForeground || operation.operation != DiskOperation::kRead) return {};
    const TimePoint now = set.get_scheduler().get_time();
    idle_time = std::max(idle_time, now) + (set.is_in_volume_area(operation) ? 15ms : 0ms) + 20us;
    max_delay = std::max(max_delay, idle_time - now);
    return idle_time - now;
  });
  set.get_cluster().suspend_reply_bound_until(set.get_scheduler().get_time() + 3s);
  for (const uint64_t block : blocks) set.start_request(volume, {RequestType::kRead, block * kBlockSize, kBlockSize});
  set.run_for(3s);
  ASSERT_GT(max_delay, 5 * set.get_cluster().get_options().engine.absence_timeout);
  EXPECT_EQ(set.get_status().members[1].disconnect_count, 0);
  set.set_delay_function(nullptr);
}

// No other rule ends the session of a member that the set cannot do without.
TEST(SilenceTest, RequestThatARequiredDiskPassesOverEndsTheSession) {
  TestSet set(4, 1);
  VolumeModel& volume = set.create_full_volume();
  const Home home = set.find_home(volume, 0);
  set.remove_member((home.member_index + 1) % 5);
  bool is_delayed = false;
  set.get_disk(home.member_index).set_delay_function([&](const OperationInfo& operation) {
    const bool is_home_write = operation.is_write() && operation.first_block == home.disk_block;
    return is_home_write && !std::exchange(is_delayed, true) ? Duration(10s) : Duration();
  });
  ASSERT_EQ(set.write_blocks(volume, 0), Status());
  set.run_for(5 * set.get_cluster().get_options().engine.absence_timeout);
  EXPECT_EQ(set.get_status().members[home.member_index].disconnect_count, 1);
  set.set_delay_function(nullptr);
  set.verify_volumes();
}

// The parameter is the inverse of the probability with which the drive holds a request.
class HeldRequestTest : public testing::TestWithParam<uint64_t> {
 protected:
  HeldRequestTest() {
    set_.start_load();
    set_.run_for(20ms);
    hung_disk_.hold_requests(GetParam());
    set_.wait_for_member_state(1, MemberState::kAbsent);
  }

  TestSet set_{4, 2, GetParam()};
  VolumeModel& volume_ = set_.create_full_volume();
  SimulatedDisk& hung_disk_ = set_.get_disk(1);
};

TEST_P(HeldRequestTest, DelaysNeitherTheTrimNorAReplacementNorAStop) {
  set_.run_for(2s);
  EXPECT_EQ(set_.get_status().tolerated_failure_count, 1);
  EXPECT_FALSE(set_.get_status().members[1].is_reachable);
  set_.replace_member(1);
  set_.wait_for_state(SetState::kHealthy);
  EXPECT_EQ(set_.stop_load().error_count, 0);
  const TimePoint start_time = set_.get_scheduler().get_time();
  EXPECT_EQ(set_.get_scheduler().run_task(set_.get_cluster().stop_controller(set_.get_node(), StopMode::kDrain)),
            Status());
  EXPECT_LT(set_.get_scheduler().get_time() - start_time, set_.get_cluster().get_reply_bound());
  set_.restart_controller();
  hung_disk_.release_held_requests();
  set_.verify_set();
}

TEST_P(HeldRequestTest, LateWritesHarmNothing) {
  EXPECT_EQ(set_.stop_load().error_count, 0);
  set_.fill_volume(volume_);
  set_.wait_until_destaged();
  if (GetParam() % 2 == 0) set_.restart_controller();
  hung_disk_.release_held_requests();
  set_.verify_set();
}

INSTANTIATE_TEST_SUITE_P(, HeldRequestTest, testing::Values(1, 2, 9, 50, 301));

uint32_t count_slow_members(const SetStatus& status) {
  return std::ranges::count(status.members, true, &MemberStatus::is_slow);
}

TEST(LatencyTest, SlowMemberIsNamedUntilItRecovers) {
  for (const uint32_t client_count : {0, 4}) {
    TestSet set(4, 2);
    set.create_full_volume();
    set.start_load(client_count);
    set.get_disk(3).set_delay_function([](const OperationInfo&) { return Duration(15ms); });
    set.run_for(200ms);
    EXPECT_EQ(count_slow_members(set.get_status()), 0);
    set.run_for(800ms);
    EXPECT_EQ(count_slow_members(set.get_status()), 1);
    EXPECT_TRUE(set.get_status().members[3].is_slow);
    EXPECT_NEAR(set.get_status().members[3].latency_seconds, 0.015, 0.003);
    EXPECT_EQ(set.get_scheduler().get_counters()["event.member_latency_high"], 1);
    set.set_delay_function(nullptr);
    set.run_for(1s);
    EXPECT_EQ(count_slow_members(set.get_status()), 0);
    set.stop_load();
  }
}

TEST(LatencyTest, NoMemberIsNamedWhileAllAreSlow) {
  TestSet set(4, 2);
  set.set_delay_function([](const OperationInfo&) { return Duration(15ms); });
  set.run_for(2s);
  EXPECT_GT(set.get_status().members[0].latency_seconds, 0.014);
  EXPECT_EQ(count_slow_members(set.get_status()), 0);
}

}  // namespace
}  // namespace ecvol::simulator
