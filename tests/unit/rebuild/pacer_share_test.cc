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
  const PacerSettings settings_{{}};
  Pacer pacer_{context_, settings_, 4, [this] { return read_inputs(); }, [] { return 0; }};
  Pacer::Client client_;
  TimePoint queue_end_time_;
  uint64_t byte_count_ = 0;
  bool is_checksum_log_nearly_full_ = false;
  bool is_destage_behind_ = false;
  TaskGroup tasks_;
};

TEST_F(PacerShareTest, ChecksumLogThatStaysNearlyFullSuspendsTheShareForHalfOfTheTime) {
  is_checksum_log_nearly_full_ = true;
  tasks_.spawn(run_windows());
  const Duration suspension = 8 * options_.io_timeout;
  const double share_rate = get_share_rate();
  for (int round = 0; round < 2; ++round) {
    EXPECT_LT(measure_rate(suspension - 1s), 0.1 * share_rate) << "round=" << round;
    EXPECT_STREQ(pacer_.get_limit(), "checksum_log");
    EXPECT_GT(measure_rate(suspension + 1s), 1.6 * share_rate) << "round=" << round;
  }
}

TEST_F(PacerShareTest, BacklogFromBeforeTheFirstWindowBeginsWithTheShareInForce) {
  is_destage_behind_ = true;
  executor_.advance_time(3s);
  tasks_.spawn(run_windows());
  executor_.advance_time(2s);
  EXPECT_GT(measure_rate(2s), 1.6 * get_share_rate());
  executor_.advance_time(8 * options_.io_timeout);
  EXPECT_LT(measure_rate(8 * options_.io_timeout - 6s), 0.1 * get_share_rate());
}

TEST_F(PacerShareTest, RecentBacklogSuspendsTheShare) {
  is_destage_behind_ = true;
  executor_.advance_time(3s);
  is_destage_behind_ = false;
  executor_.advance_time(1s);
  is_destage_behind_ = true;
  executor_.advance_time(1s);
  tasks_.spawn(run_windows());
  executor_.advance_time(2s);
  EXPECT_LT(measure_rate(2s), 0.1 * get_share_rate());
}

}  // namespace
}  // namespace ecvol
