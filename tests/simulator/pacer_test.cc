// The rebuild's rate under tenant load. The times are virtual, so the limits do not depend on the machine.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kCap = 16'000'000;
constexpr uint64_t kLargeRequestSize = 68 * kKiB;

struct PacerScenario {
  PacerOptions options{.max_bytes_per_second = kCap};
  uint32_t parity_count = 2;
  RequestType request_type = RequestType::kWrite;
  uint64_t request_size = kBlockSize;
  uint32_t burst_request_count = 4;
  Duration burst_interval = 25ms;
  Duration tenant_delay = 3ms;  // Of each disk operation in the foreground class.
  std::function<void(TestSet&, VolumeModel&)> prepare_set = [](TestSet&, VolumeModel&) {};
};

// Returns the rebuild's rate as a fraction of kCap, while a tenant sends bursts of requests.
double measure_rebuild_rate(const PacerScenario& scenario) {
  ClusterOptions options = make_cluster_options(3, scenario.parity_count);
  options.stripe_area_size = 16 * kMiB;
  options.format.extent_stripe_count = 16;
  options.engine.pacer = scenario.options;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
  scenario.prepare_set(set, volume);
  set.remove_member(0);
  set.replace_member(0);
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.traffic_class == TrafficClass::kForeground ? scenario.tenant_delay : Duration();
  });
  uint64_t offset = volume.size;
  const auto run_load = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += scenario.burst_interval) {
      for (uint32_t index = 0; index < scenario.burst_request_count; ++index) {
        offset -= scenario.request_size;
        set.start_request(volume, {scenario.request_type, offset, scenario.request_size});
      }
      set.run_for(scenario.burst_interval);
    }
    return set.get_status().members[0].rebuild.value().cursor_bytes;
  };
  const uint64_t first_cursor = run_load(500ms);
  constexpr Duration kMeasuredDuration = 400ms;
  const uint64_t byte_count = run_load(kMeasuredDuration) - first_cursor;
  set.set_delay_function(nullptr);
  set.verify_set();
  return static_cast<double>(byte_count) / to_seconds(kMeasuredDuration) / kCap;
}

// Completes enough small writes, each taking at least `delay`, for the pacer to measure their p99.
void run_delayed_writes(TestSet& set, VolumeModel& volume, Duration delay) {
  set.set_delay_function(
      [&](const OperationInfo& operation) { return set.is_data_record_write(operation) ? delay : Duration(); });
  for (uint64_t block = 0; block < 2200; ++block) {
    set.start_request(volume, {RequestType::kWrite, block * kBlockSize, kBlockSize});
    set.run_for(delay / 2);
  }
  set.run_for(500ms);
  set.set_delay_function(nullptr);
  set.wait_until_destaged();
}

TEST(PacerTest, BacksOffToAnEighthOfACapBelowTheFloor) {
  EXPECT_NEAR(measure_rebuild_rate({}), 0.125, 0.03);
}

TEST(PacerTest, KeepsHalfOfACapBelowTheFloorWithoutRedundancy) {
  EXPECT_NEAR(measure_rebuild_rate({.parity_count = 1, .tenant_delay = 10ms}), 0.5, 0.05);
}

TEST(PacerTest, LatenciesWithoutARebuildRaiseTheGoalUnlessTheyAreOverdue) {
  for (const auto& [delay, expected_rate] : {std::pair{10ms, 1.0}, {50ms, 0.125}}) {
    const auto prepare_set = [&](TestSet& set, VolumeModel& volume) { run_delayed_writes(set, volume, delay); };
    EXPECT_NEAR(measure_rebuild_rate({.prepare_set = prepare_set}), expected_rate, 0.1) << "delay=" << delay.count();
  }
}

TEST(PacerTest, LatenciesOfAnEarlierTermDoNotRaiseTheGoal) {
  const auto prepare_set = [](TestSet& set, VolumeModel& volume) {
    run_delayed_writes(set, volume, 10ms);
    const uint64_t first_term = set.get_status().term;
    const auto set_links = [&](LinkState state) {
      for (uint32_t index = 0; index < set.get_member_addresses().size(); ++index)
        set.get_disk(index).set_link_state(set.get_node().host, state);
    };
    Node& standby = set.get_cluster().start_controller();
    set_links(LinkState::kCutOff);
    set.run_for(1s);
    set.get_cluster().crash_controller(standby);
    set_links(LinkState::kOpen);
    set.wait_until(
        [&](const SetStatus& status) { return status.term > first_term && status.state == SetState::kHealthy; });
    set.run_for(500ms);
  };
  EXPECT_NEAR(measure_rebuild_rate({.prepare_set = prepare_set}), 0.125, 0.03);
}

TEST(PacerTest, ConcurrentRebuildsTakeTurns) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2), 2s));
  set.create_full_volume();
  for (const uint32_t index : {0, 1}) {
    set.remove_member(index);
    set.replace_member(index);
  }
  set.run_for(2s);
  for (const uint32_t index : {0, 1}) {
    const auto rebuild = set.get_status().members[index].rebuild.value();
    EXPECT_NEAR(static_cast<double>(rebuild.cursor_bytes) / rebuild.total_bytes, 0.5, 0.15) << "index=" << index;
  }
  set.verify_set();
}

TEST(PacerTest, FloorEqualToTheCapFixesTheRate) {
  EXPECT_NEAR(measure_rebuild_rate({.options = {.min_bytes_per_second = kCap, .max_bytes_per_second = kCap}}), 1, 0.1);
}

TEST(PacerTest, BacksOffWhenReadsOrLargeWritesTakeATenthOfTheTimeout) {
  for (const RequestType type : {RequestType::kRead, RequestType::kWrite}) {
    SCOPED_TRACE(type == RequestType::kRead ? "read" : "write");
    PacerScenario scenario{.options = {.min_bytes_per_second = kCap / 4, .max_bytes_per_second = kCap},
                           .request_type = type,
                           .request_size = kLargeRequestSize,
                           .burst_request_count = 1,
                           .burst_interval = 100ms};
    EXPECT_NEAR(measure_rebuild_rate(scenario), 1, 0.1);
    scenario.tenant_delay = 50ms;
    EXPECT_NEAR(measure_rebuild_rate(scenario), 0.25, 0.05);
  }
}

}  // namespace
}  // namespace ecvol::simulator
