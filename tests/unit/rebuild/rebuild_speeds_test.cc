#include "engine/rebuild/rebuild_speeds.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

class RebuildSpeedsTest : public testing::Test {
 protected:
  static constexpr Duration kSampleDuration = 500ms;
  static constexpr Duration kReadTime = 1ms;

  // Runs `window_count` windows of one row at once. Slot 0 writes for `write_time`, and slot 1 at once.
  void run_round(Duration write_time, int window_count = 1) {
    const TimePoint start_time = std::exchange(now_, now_ + kReadTime + write_time);
    for (int index = 0; index < window_count; ++index) {
      speeds_.add_window(0, {start_time, now_, 1, write_time, write_time});
      speeds_.add_window(1, {start_time, now_, 1, {}, write_time});
    }
  }
  void run_for(Duration duration, Duration write_time) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) run_round(write_time);
  }
  bool is_slow() const { return speeds_.get_seconds_per_row(0, now_) > speeds_.get_seconds_per_row(1, now_); }

  RebuildSpeeds speeds_{2, kSampleDuration};
  TimePoint now_;
};

TEST_F(RebuildSpeedsTest, OneStallAtAnyTimeMakesNoSlotSlow) {
  for (Duration offset = 0ms; offset < kSampleDuration; offset += 37ms) {
    for (const Duration stall_duration : {200ms, 490ms, 700ms, 5000ms}) {
      run_for(kSampleDuration + offset, 1ms);
      run_round(stall_duration, 32);
      for (const TimePoint end_time = now_ + 2 * kSampleDuration; now_ < end_time; run_round(1ms))
        ASSERT_FALSE(is_slow()) << "offset=" << offset.count() << " stall_duration=" << stall_duration.count();
    }
  }
}

TEST_F(RebuildSpeedsTest, SlowSlotHasItsOwnSpeedUntilOneSampleIsFast) {
  run_for(2 * kSampleDuration, 1ms);
  run_for(2 * kSampleDuration, 19ms);
  EXPECT_DOUBLE_EQ(speeds_.get_seconds_per_row(0, now_), 0.02);
  EXPECT_DOUBLE_EQ(speeds_.get_seconds_per_row(1, now_), 0.002);
  run_for(kSampleDuration, 1ms);
  EXPECT_FALSE(is_slow());
}

TEST_F(RebuildSpeedsTest, SlotThatIsMostlyIdleUnderACapIsNotSlow) {
  for (int index = 0; index < 40; ++index, now_ += 80ms) {
    run_round(19ms);
    ASSERT_FALSE(is_slow()) << "index=" << index;
  }
}

TEST_F(RebuildSpeedsTest, RepeatedStallsCountWithTheirWallTime) {
  for (int index = 0; index < 4; ++index) {
    run_for(200ms, 1ms);
    run_round(599ms);
  }
  EXPECT_DOUBLE_EQ(speeds_.get_seconds_per_row(0, now_), 0.8 / 101);
  EXPECT_LT(speeds_.get_seconds_per_row(1, now_), 0.0025);
}

TEST_F(RebuildSpeedsTest, EstimateLastsLongerAfterEachConfirmationUpToALimit) {
  run_for(kSampleDuration, 19ms);
  for (const Duration lifetime : {8s, 64s, 64s}) {
    speeds_.discard_sample(0);
    run_for(kSampleDuration, 19ms);
    now_ += lifetime - 1ms;
    EXPECT_DOUBLE_EQ(speeds_.get_seconds_per_row(0, now_), 0.02);
    now_ += 1ms;
    EXPECT_LT(speeds_.get_seconds_per_row(0, now_), 0.003);
  }
}

TEST_F(RebuildSpeedsTest, OnlyAFastDeferredWindowShortensTheEstimate) {
  run_for(2 * kSampleDuration, 19ms);
  now_ += 2 * kSampleDuration;
  for (const Duration write_time : {15ms, 1ms}) {
    EXPECT_TRUE(is_slow());
    speeds_.add_window(0, {now_ - write_time, now_, 1, write_time, write_time, /*is_deferred=*/true});
  }
  EXPECT_FALSE(is_slow());
}

TEST_F(RebuildSpeedsTest, WindowsOfZerosTakeNoTime) {
  for (int index = 0; index < 500; ++index) {
    run_round(1ms);
    for (const uint32_t slot : {0, 1}) speeds_.add_window(slot, {now_, now_ + 10ms});
    now_ += 10ms;
  }
  EXPECT_DOUBLE_EQ(speeds_.get_seconds_per_row(0, now_), 0.002);
}

}  // namespace
}  // namespace ecvol
