#include <gtest/gtest.h>

#include <random>

#include "engine/rebuild/pacer.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

// Each window takes 1 ms after its wait in a queue that drains at kDiskRate. Each lane completes its requests in
// kUsualLatency, except while its thread is preempted or the windows overload it.
class PacerTailTest : public testing::Test {
 protected:
  static constexpr double kDiskRate = 1e9;
  static constexpr size_t kLaneCount = 16;
  static constexpr int kRequestsPerLaneAndMillisecond = 4;
  static constexpr Duration kUsualLatency = 300us;
  static constexpr Duration kSlowLatency = 3ms;
  static constexpr Duration kPreemptionDuration = 4ms;

  PacerTailTest() {
    tasks_.spawn(pacer_.run());
    tasks_.spawn(run_tenants());
  }
  ~PacerTailTest() override {
    context_.scope.stop();
    executor_.advance_time(1s);
  }

  PacerInputs read_inputs() {
    return {.latencies = latencies_, .slot_bytes = std::vector<uint64_t>(context_.layout.get_slot_count())};
  }
  Task<> run_tenants() {
    std::seed_seq seed{1};
    std::mt19937 generator(seed);
    std::array<TimePoint, kLaneCount> preemption_end_times{};
    while (!context_.scope.is_stopped()) {
      co_await sleep_for(1ms);
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        if (generator() % 1000 < preemptions_per_lane_and_second_)
          preemption_end_times[lane] = get_time() + kPreemptionDuration;
        const bool is_slow =
            get_time() < preemption_end_times[lane] || (lane == 0 && in_flight_bytes_ > lane_overload_threshold_bytes_);
        for (int index = 0; index < kRequestsPerLaneAndMillisecond; ++index, ++request_count_)
          latencies_[1].record_latency(is_slow ? kSlowLatency : kUsualLatency);
      }
    }
  }
  Task<> run_window(Pacer::Permit permit) {
    in_flight_bytes_ += permit.byte_count;
    queue_end_time_ = std::max(queue_end_time_, get_time()) +
                      std::chrono::duration_cast<Duration>(1s * (static_cast<double>(permit.byte_count) / kDiskRate));
    co_await sleep_until(queue_end_time_ + 1ms);
    in_flight_bytes_ -= permit.byte_count;
    byte_count_ += permit.byte_count;
    pacer_.finish_window(permit, {.has_transferred = true});
  }
  Task<> run_windows() {
    while (const std::optional<Pacer::Permit> permit =
               co_await pacer_.start_window(client_, pacer_.get_window_row_count() * kBlockSize, [] { return false; }))
      tasks_.spawn(run_window(*permit));
  }
  // Returns the rate of a rebuild that starts after 3 s of the load, as a fraction of kDiskRate.
  double measure_rebuild() {
    constexpr Duration kDuration = 6s;
    executor_.advance_time(3s);
    tasks_.spawn(run_windows());
    executor_.advance_time(2s);
    byte_count_ = 0;
    executor_.advance_time(kDuration);
    return static_cast<double>(byte_count_) / to_seconds(kDuration) / kDiskRate;
  }

  VirtualTimeExecutor executor_;
  const EngineOptions options_;
  Counters counters_;
  Context context_{*compute_layout({}, 4 * kGiB), options_, 1, counters_, nullptr, {}};
  PacerSettings settings_{{}};
  Pacer pacer_{context_, settings_, 4, [this] { return read_inputs(); }, [this] { return request_count_; }};
  Pacer::Client client_;
  TenantLatencies latencies_;
  uint64_t request_count_ = 0;
  uint64_t preemptions_per_lane_and_second_ = 0;
  uint64_t lane_overload_threshold_bytes_ = std::numeric_limits<uint64_t>::max();
  uint64_t in_flight_bytes_ = 0;
  TimePoint queue_end_time_;
  uint64_t byte_count_ = 0;
  TaskGroup tasks_;
};

TEST_F(PacerTailTest, TailThatTheBaselineHasTooKeepsTheRate) {
  preemptions_per_lane_and_second_ = 12;
  EXPECT_GT(measure_rebuild(), 0.8);
}

TEST_F(PacerTailTest, LaneThatTheWindowsOverloadLowersTheRate) {
  lane_overload_threshold_bytes_ = 256 * kKiB;
  EXPECT_LT(measure_rebuild(), 0.35);
  EXPECT_STREQ(pacer_.get_limit(), "latency");
}

TEST_F(PacerTailTest, OverloadedLaneLowersTheRateBesideTheTailOfTheBaseline) {
  preemptions_per_lane_and_second_ = 12;
  lane_overload_threshold_bytes_ = 256 * kKiB;
  const double rate = measure_rebuild();
  EXPECT_LT(rate, 0.35);
  EXPECT_GT(rate, 0.1);
}

TEST_F(PacerTailTest, TailThatHasEndedHidesNoOverloadedLane) {
  preemptions_per_lane_and_second_ = 20;
  executor_.advance_time(3s);
  preemptions_per_lane_and_second_ = 0;
  lane_overload_threshold_bytes_ = 256 * kKiB;
  EXPECT_LT(measure_rebuild(), 0.35);
}

}  // namespace
}  // namespace ecvol
