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
};

// Returns the rebuild's rate as a fraction of kCap, while a tenant sends bursts of requests.
double measure_rebuild_rate(const PacerScenario& scenario) {
  ClusterOptions options = make_cluster_options(3, scenario.parity_count);
  options.stripe_area_size = 16 * kMiB;
  options.format.extent_stripe_count = 16;
  options.engine.pacer = scenario.options;
  TestSet set(options);
  VolumeModel& volume = set.create_full_volume();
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

TEST(PacerTest, BacksOffToAnEighthOfACapBelowTheFloor) {
  EXPECT_NEAR(measure_rebuild_rate({}), 0.125, 0.03);
}

TEST(PacerTest, KeepsHalfOfACapBelowTheFloorWithoutRedundancy) {
  EXPECT_NEAR(measure_rebuild_rate({.parity_count = 1, .tenant_delay = 10ms}), 0.5, 0.05);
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
