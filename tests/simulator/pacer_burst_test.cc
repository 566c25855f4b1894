// The pacer by itself, on virtual time, under request rates that a simulated set is too small for.
#include <gtest/gtest.h>

#include "engine/rebuild/pacer.h"
#include "simulator/scheduler.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kWindowSize = 512 * kKiB;
constexpr double kFloor = 800e6;
constexpr double kCap = 3000e6;

class PacerBurstTest : public testing::Test {
 protected:
  PacerBurstTest() {
    scheduler_.run_task(start_tasks());
    run_load(100'000, 1s);
  }
  ~PacerBurstTest() override { scheduler_.run_task(stop_tasks()); }

  // Returns the bytes per second of the windows that start while requests complete at `requests_per_second`.
  double run_load(double requests_per_second, Duration duration) {
    constexpr Duration kStep = 100us;
    const uint64_t initial_window_count = window_count_;
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      const auto count = static_cast<uint64_t>(requests_per_second * to_seconds(kStep));
      inputs_.request_count += count;
      for (uint64_t index = 0; index < count; ++index) inputs_.write_latencies.record_latency(write_latency_);
      scheduler_.run_for(kStep);
    }
    return static_cast<double>((window_count_ - initial_window_count) * kWindowSize) / to_seconds(duration);
  }

  Task<> start_windows() {
    while (co_await pacer_.start_window(kWindowSize, [] { return false; })) {
      ++window_count_;
      pacer_.finish_window();
    }
  }
  Task<> start_tasks() {
    context_.scope.get_tasks().spawn(pacer_.run());
    context_.scope.get_tasks().spawn(start_windows());
    co_return;
  }
  Task<> stop_tasks() {
    context_.scope.stop();
    co_await context_.scope.get_tasks().join();
  }

  Scheduler scheduler_{1};
  ecvol::Counters counters_;
  Context context_{*compute_layout({}, kGiB), {}, 1, counters_, [](const Event&) {}};
  PacerSettings settings_{
      {.min_bytes_per_second = static_cast<uint64_t>(kFloor), .max_bytes_per_second = static_cast<uint64_t>(kCap)}};
  PacerInputs inputs_;
  Duration write_latency_ = 100us;
  uint64_t window_count_ = 0;
  Pacer pacer_{context_, settings_, 4, [this] { return inputs_; }, [this] { return inputs_.request_count; }};
};

TEST_F(PacerBurstTest, ModerateRiseKeepsTheRate) {
  EXPECT_GT(run_load(170'000, 100ms), 0.9 * kCap);
}

TEST_F(PacerBurstTest, WindowsWaitForAShortBurstAndResumeAtTheirRate) {
  run_load(400'000, 3ms);
  EXPECT_EQ(run_load(400'000, 200ms), 0);
  EXPECT_STREQ(pacer_.get_limit(), "latency");
  run_load(100'000, 10ms);
  EXPECT_GT(run_load(100'000, 20ms), 0.9 * kCap);
}

TEST_F(PacerBurstTest, LastingOverloadKeepsTheFloorAfterAQuarterOfASecond) {
  write_latency_ = 20ms;
  run_load(400'000, 260ms);
  EXPECT_NEAR(run_load(400'000, 100ms), kFloor, 0.05 * kFloor);
}

TEST_F(PacerBurstTest, FrequentBurstsKeepTheFloorOnAverage) {
  constexpr int kBurstCount = 20;
  double byte_count = 0;
  for (int index = 0; index < kBurstCount; ++index) {
    write_latency_ = 20ms;
    byte_count += run_load(900'000, 150ms) * 0.15;
    write_latency_ = 100us;
    byte_count += run_load(0, 50ms) * 0.05;
  }
  // The first burst uses the lead from before.
  EXPECT_GT(byte_count, 0.98 * kFloor * (kBurstCount * 0.2 - 0.25));
}

TEST_F(PacerBurstTest, WindowsDoNotWaitWithoutRedundancy) {
  inputs_.has_redundancy = false;
  run_load(100'000, 20ms);
  EXPECT_GT(run_load(400'000, 100ms), 0.9 * kCap);
}

TEST_F(PacerBurstTest, ForegroundThreadsGetNoWindowsBetweenBursts) {
  run_load(400'000, 100ms);
  run_load(0, 500ms);
  EXPECT_FALSE(pacer_.has_spare_time(ThreadRole::kForeground));
  run_load(0, 600ms);
  EXPECT_TRUE(pacer_.has_spare_time(ThreadRole::kForeground));
}

}  // namespace
}  // namespace ecvol::simulator
