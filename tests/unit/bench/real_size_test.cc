#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/bench/interval_recorder.h"
#include "tools/bench/phase_plan.h"

namespace ecvol {
namespace {

void add_seconds(WorstMinute& worst_minute, int second_count, int writes_per_second, Duration latency) {
  OperationStatistics writes;
  for (int count = 0; count < writes_per_second; ++count) writes.record_request(latency, kBlockSize);
  for (int count = 0; count < second_count; ++count) worst_minute.add_sample(1s, writes);
}

TEST(WorstMinuteTest, FindsASlowPeriodThatSpansTwoClockMinutes) {
  WorstMinute worst_minute;
  add_seconds(worst_minute, 30, 100, 1ms);
  EXPECT_DOUBLE_EQ(worst_minute.get_figures().writes_per_second, 100);
  add_seconds(worst_minute, 75, 100, 1ms);
  add_seconds(worst_minute, 30, 10, 2s);
  add_seconds(worst_minute, 600, 100, 1ms);
  EXPECT_DOUBLE_EQ(worst_minute.get_figures().writes_per_second, 55);
  EXPECT_DOUBLE_EQ(worst_minute.get_figures().write_p99_ms, 2000);
}

TEST(PhasePlanTest, ParsesDurationsAndPercentages) {
  const auto phases = parse_phase_plan({"healthy:1m", "rebuilding:25%", "replacement_restart", "scrubbing"}).value();
  ASSERT_EQ(phases.size(), 4);
  EXPECT_EQ(phases[0].max_duration, 1min);
  EXPECT_EQ(phases[1].max_cursor_fraction, 0.25);
  EXPECT_EQ(phases[2].kind, PhaseKind::kReplacementRestart);
}

TEST(PhasePlanTest, NamesThePhaseThatCannotRun) {
  const std::vector<std::vector<std::string>> plans = {{"helthy:1m"},
                                                       {"healthy"},
                                                       {"healthy:soon"},
                                                       {"takeover:5%"},
                                                       {"rebuilding:nan%"},
                                                       {"catching_up"},
                                                       {"degraded:1m", "healthy:1m"},
                                                       {"rebuilding", "replacement_restart"}};
  for (const std::vector<std::string>& plan : plans)
    EXPECT_THAT(get_message(parse_phase_plan(plan).status()), testing::HasSubstr("'" + plan.back() + "'"));
}

}  // namespace
}  // namespace ecvol
