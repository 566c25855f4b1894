#include "agent/repetition_rule.h"

#include <gtest/gtest.h>

namespace ecvol::agent {
namespace {

// Times count from the cutoff, on the controller's clock. `rate` is that of the agent's clock.
RepetitionVerdict judge_write(Duration write_time, Duration age, Duration query_delay, Duration answer_delay,
                              double rate, bool is_certain) {
  const auto convert_time = [rate](Duration time) { return BootTime(1h + duration_cast<Duration>(time * rate)); };
  return judge_written_part(
      /*has_written_data=*/false, nbd::encode_overwrite_state({age, is_certain}),
      {convert_time(write_time), convert_time(age - query_delay), convert_time(age + answer_delay)});
}

TEST(RepetitionRuleTest, DataDecidesWithoutAnOverwrite) {
  EXPECT_EQ(judge_written_part(/*has_written_data=*/true, 0, {}), RepetitionVerdict::kSucceed);
  EXPECT_EQ(judge_written_part(/*has_written_data=*/false, 0, {}), RepetitionVerdict::kRepeat);
}

TEST(RepetitionRuleTest, VerdictIsRightForEveryDelayAndDriftAndDefiniteForShortOnes) {
  for (const Duration age : {Duration(260'900us), Duration(1s), Duration(4s), Duration(100s)}) {
    for (const Duration query_delay : {0ms, 20ms, 900ms}) {
      for (const Duration answer_delay : {0ms, 20ms, 900ms}) {
        for (const double rate : {0.98, 1.0, 1.02}) {
          for (Duration write_time = -3s; write_time <= std::min<Duration>(age - query_delay, 3s); write_time += 5ms) {
            for (const bool is_certain : {false, true}) {
              const RepetitionVerdict verdict =
                  judge_write(write_time, age, query_delay, answer_delay, rate, is_certain);
              if (verdict == RepetitionVerdict::kRepeat) {
                ASSERT_GT(write_time, 0s);
              } else if (verdict == RepetitionVerdict::kSucceed) {
                ASSERT_TRUE(is_certain && write_time < nbd::kMinOverwriteDelay);
              } else {
                ASSERT_TRUE(!is_certain || age > 4s || query_delay + answer_delay > 40ms);
              }
            }
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace ecvol::agent
