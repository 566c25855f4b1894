#include "engine/array/round_sizer.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

constexpr Duration kQueueDuration = 40ms;

RoundSizer make_round_sizer(Duration round_duration) {
  RoundSizer sizer(kQueueDuration);
  for (int index = 0; index < 1000; ++index) sizer.add_round(round_duration);
  return sizer;
}

Duration measure_drain_duration(RoundSizer sizer, size_t block_count, Duration round_duration) {
  Duration duration{};
  for (; block_count != 0; duration += round_duration) {
    block_count -= std::min(block_count, sizer.get_block_count(block_count));
    sizer.add_round(round_duration);
  }
  return duration;
}

TEST(RoundSizerTest, SteadyLoadKeepsTheQueueAtItsDuration) {
  for (const Duration round_duration : {Duration(400us), Duration(2ms), Duration(20ms)}) {
    for (const size_t arrival_count : {16, 100, 500}) {
      const RoundSizer sizer = make_round_sizer(round_duration);
      size_t queued_count = 0;
      for (int round = 0; round < 1000; ++round) {
        queued_count += arrival_count;
        queued_count -= sizer.get_block_count(queued_count);
      }
      EXPECT_NEAR(queued_count + arrival_count, arrival_count * (kQueueDuration / round_duration), arrival_count);
    }
  }
}

TEST(RoundSizerTest, StallOfFiveRoundsEnlargesTheNextByLessThanAQuarter) {
  RoundSizer sizer = make_round_sizer(400us);
  ASSERT_EQ(sizer.get_block_count(1600), 16);
  sizer.add_round(5 * 400us);
  EXPECT_LT(sizer.get_block_count(1600 + 5 * 16), 20);
}

TEST(RoundSizerTest, BurstDrainsInAFewQueueDurations) {
  for (const Duration round_duration : {Duration(100us), Duration(2ms), Duration(30ms)})
    EXPECT_LE(measure_drain_duration(make_round_sizer(round_duration), 1000, round_duration), 5 * kQueueDuration);
}

TEST(RoundSizerTest, DiskThatBecomesSlowGetsTheLargestRounds) {
  EXPECT_LE(measure_drain_duration(make_round_sizer(100us), 2 * RoundSizer::kMaxBlockCount, 50ms), 150ms);
}

TEST(RoundSizerTest, FirstRoundTakesTheWholeQueue) {
  EXPECT_EQ(RoundSizer(kQueueDuration).get_block_count(300), 300);
  EXPECT_EQ(RoundSizer(0ns).get_block_count(100'000), RoundSizer::kMaxBlockCount);
}

}  // namespace
}  // namespace ecvol
