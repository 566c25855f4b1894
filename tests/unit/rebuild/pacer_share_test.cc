#include <gtest/gtest.h>

#include "engine/rebuild/pacer.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

// Each window takes 10 ms after its wait in a queue that drains at kDiskRate, and the tenants transfer kTenantRate.
class PacerShareTest : public testing::Test {
 protected:
  static constexpr double kDiskRate = 100e6;
  static constexpr double kTenantRate = 220e6;

  PacerShareTest() { tasks_.spawn(pacer_.run()); }
  ~PacerShareTest() override {
    context_.scope.stop();
    executor_.advance_time(1s);
  }

  PacerInputs read_inputs() {
    return {.tenant_disk_bytes = static_cast<uint64_t>(kTenantRate * to_seconds(get_time().time_since_epoch())),
            .slot_bytes = std::vector<uint64_t>(context_.layout.get_slot_count()),
            .is_checksum_log_nearly_full = is_checksum_log_nearly_full_,
            .is_destage_behind = is_destage_behind_};
  }
  Task<> run_window(Pacer::Permit permit) {
    queue_end_time_ = std::max(queue_end_time_, get_time()) +
                      std::chrono::duration_cast<Duration>(1s * (static_cast<double>(permit.byte_count) / kDiskRate));
    co_await sleep_until(queue_end_time_ + 10ms);
    byte_count_ += permit.byte_count;
    pacer_.finish_window(permit, {.has_transferred = true});
  }
  Task<> run_windows() {
    while (const std::optional<Pacer::Permit> permit =
               co_await pacer_.start_window(client_, pacer_.get_window_row_count() * kBlockSize, [] { return false; }))
      tasks_.spawn(run_window(*permit));
  }
  double get_share_rate() const { return kTenantRate / 2 / (context_.layout.data_count + 1); }
  double measure_rate(Duration duration) {
    byte_count_ = 0;
    executor_.advance_time(duration);
    return static_cast<double>(byte_count_) / to_seconds(duration);
  }

  VirtualTimeExecutor executor_;
  const EngineOptions options_;
  Counters counters_;
  Context context_{*compute_layout({}, 4 * kGiB), options_, 1, counters_, nullptr, {}};
  PacerSettings settings_{{}};
  Pacer pacer_{context_, settings_, 4, [this] { return read_inputs(); }, [] { return 0; }};
  Pacer::Client client_;
  TimePoint queue_end_time_;
  uint64_t byte_count_ = 0;
  bool is_checksum_log_nearly_full_ = false;
  bool is_destage_behind_ = false;
  TaskGroup tasks_;
};

TEST_F(PacerShareTest, ChecksumLogThatStaysNearlyFullNeverSuspendsTheShare) {
  is_checksum_log_nearly_full_ = true;
  tasks_.spawn(run_windows());
  executor_.advance_time(2s);
  for (int second = 0; second < 100; ++second)
    ASSERT_GT(measure_rate(1s), 2.25 * get_share_rate()) << "second=" << second;
}

TEST_F(PacerShareTest, NearlyFullChecksumLogKeepsTheFloor) {
  constexpr uint64_t kFloor = 60'000'000;
  settings_.set_options({.min_bytes_per_second = kFloor});
  is_checksum_log_nearly_full_ = true;
  tasks_.spawn(run_windows());
  executor_.advance_time(2s);
  EXPECT_GT(measure_rate(2s), 0.9 * kFloor);
}

TEST_F(PacerShareTest, BacklogFromBeforeTheFirstWindowBeginsWithTheSaturatedShare) {
  is_destage_behind_ = true;
  executor_.advance_time(2s);
  tasks_.spawn(run_windows());
  executor_.advance_time(300ms);
  EXPECT_GT(measure_rate(500ms), 2.25 * get_share_rate());
}

TEST_F(PacerShareTest, ShortBacklogLowersTheRate) {
  tasks_.spawn(run_windows());
  executor_.advance_time(1s);
  ASSERT_GT(measure_rate(1s), 0.9 * kDiskRate);
  is_destage_behind_ = true;
  executor_.advance_time(SaturationDetector::kMinDuration - 200ms);
  EXPECT_LT(measure_rate(150ms), 0.5 * kDiskRate);
  EXPECT_STREQ(pacer_.get_limit(), "backlog");
  is_destage_behind_ = false;
  executor_.advance_time(500ms);
  EXPECT_GT(measure_rate(1s), 0.9 * kDiskRate);
}

TEST(SaturationDetectorTest, FollowsWhatHoldsForMostOfTheTime) {
  SaturationDetector detector;
  const auto run_periods = [&](Duration queued_duration, bool is_saturation_expected) {
    for (int period = 0; period < 20; ++period) {
      detector.add_interval(queued_duration, /*are_tenants_queued=*/true);
      if (period >= 10) EXPECT_EQ(detector.is_saturated(), is_saturation_expected) << "period=" << period;
      detector.add_interval(1s - queued_duration, /*are_tenants_queued=*/false);
      if (period >= 10) EXPECT_EQ(detector.is_saturated(), is_saturation_expected) << "period=" << period;
    }
  };
  run_periods(400ms, false);
  run_periods(600ms, true);
  run_periods(400ms, false);
}

}  // namespace
}  // namespace ecvol
