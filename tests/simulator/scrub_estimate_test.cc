// The status of a running scrub tells when it will end, in the rows and in the journals.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(ScrubEstimateTest, PredictsTheEndOfTheRowsAndOfTheJournals) {
  TestSet set(limit_rebuild_rate(make_cluster_options(3, 2, 1), 8s));
  set.create_full_volume();
  set.set_delay_function([&](const OperationInfo& operation) {
    return operation.operation == DiskOperation::kRead && !set.is_in_stripe_area(operation) ? 8ms : 0ms;
  });
  set.require_ok(set.call(set.get_controller().start_scrub(1)));
  const auto expect_end_at_estimate = [&](const std::function<bool(const SetStatus&)>& has_ended) {
    set.run_for(2500ms);
    const ScrubStatus scrub = set.get_status().scrub;
    const TimePoint start_time = set.get_scheduler().get_time();
    set.wait_until(has_ended);
    const double seconds = to_seconds(set.get_scheduler().get_time() - start_time);
    ASSERT_GT(seconds, 3);
    EXPECT_GT(scrub.bytes_per_second, 0U);
    EXPECT_GT(scrub.remaining_journal_bytes, 0U);
    EXPECT_NEAR(static_cast<double>(scrub.eta_seconds), seconds, 2.5);
  };
  expect_end_at_estimate([](const SetStatus& status) { return status.scrub.cursor_bytes == status.scrub.total_bytes; });
  expect_end_at_estimate([](const SetStatus& status) { return status.scrub.state == ScrubState::kIdle; });
  EXPECT_EQ(set.get_status().scrub.bytes_per_second, 0U);
}

}  // namespace
}  // namespace ecvol::simulator
