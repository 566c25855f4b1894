#include "engine/rebuild/read_spacer.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

class ReadSpacerTest : public testing::Test {
 protected:
  static constexpr uint64_t kWindowSize = 100'000;

  // The time between the starts of two windows that are ready at once, after a long pause.
  Duration measure_gap() {
    now_ += 1s;
    EXPECT_EQ(spacer_.reserve_start_time(kWindowSize, now_), now_);
    return spacer_.reserve_start_time(kWindowSize, now_) - now_;
  }

  ReadSpacer spacer_;
  TimePoint now_;
};

TEST_F(ReadSpacerTest, NothingIsSpacedWithoutARate) {
  EXPECT_EQ(measure_gap(), 0ns);
  spacer_.add_interval(100 * kWindowSize, 10ms);
  spacer_.reset_rate();
  EXPECT_EQ(measure_gap(), 0ns);
}

TEST_F(ReadSpacerTest, GroupIsSpacedALittleFasterThanTheRecentRate) {
  spacer_.add_interval(100 * kWindowSize, 10ms);
  const Duration gap = measure_gap();
  EXPECT_GT(gap, 65us);
  EXPECT_LT(gap, 95us);
  // A whole limit of windows is ready at once after a measurement of the baselines.
  TimePoint previous_time = now_ + gap;
  for (int index = 0; index < 60; ++index) {
    const TimePoint start_time = spacer_.reserve_start_time(kWindowSize, now_);
    EXPECT_GT(start_time - std::exchange(previous_time, start_time), gap / 2) << "index=" << index;
  }
}

TEST_F(ReadSpacerTest, RateSurvivesAStallAndFollowsALastingChange) {
  spacer_.add_interval(100 * kWindowSize, 10ms);
  const Duration gap = measure_gap();
  spacer_.add_interval(0, 50ms);
  EXPECT_LT(measure_gap(), gap * 11 / 10);
  for (int count = 0; count < 20; ++count) spacer_.add_interval(50 * kWindowSize, 10ms);
  EXPECT_GT(measure_gap(), gap * 19 / 10);
  spacer_.add_interval(100 * kWindowSize, 10ms);
  EXPECT_EQ(measure_gap(), gap);
}

TEST_F(ReadSpacerTest, DelayIsBoundedAfterALongStall) {
  spacer_.add_interval(100 * kWindowSize, 10ms);
  for (int count = 0; count < 2000; ++count) spacer_.add_interval(0, 10ms);
  EXPECT_EQ(measure_gap(), 8ms);
  EXPECT_EQ(spacer_.reserve_start_time(kWindowSize, now_), now_ + 8ms);
}

}  // namespace
}  // namespace ecvol
