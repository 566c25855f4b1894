#include "engine/rebuild/decode_queue.h"

#include <gtest/gtest.h>

#include "base/task_group.h"
#include "unit/admission/virtual_time_executor.h"

namespace ecvol {
namespace {

class DecodeQueueTest : public testing::Test {
 protected:
  static constexpr Duration kStripDuration = 50us;
  static constexpr int kStripCount = 4;
  static constexpr int kWindowCount = 50;

  Task<> decode_window(int index) {
    co_await queue_.start_window();
    for (int strip = 0; strip < kStripCount; ++strip) {
      if (strip != 0) co_await queue_.yield_if_due();
      EXPECT_EQ(strip_count_++, index * kStripCount + strip);
      executor_.consume_time(kStripDuration);
    }
    queue_.finish_window();
  }

  Task<> run_steps(Duration step_duration) {
    for (; strip_count_ < kWindowCount * kStripCount; ++step_count_) {
      co_await yield_execution();
      executor_.consume_time(step_duration);
    }
  }

  // Returns the number of strips that were decoded for each step of the other work.
  double run_beside_other_work(Duration step_duration) {
    TaskGroup tasks;
    tasks.spawn(run_steps(step_duration));
    for (int index = 0; index < kWindowCount; ++index) tasks.spawn(decode_window(index));
    executor_.advance_time(10s);
    EXPECT_EQ(tasks.get_task_count(), 0);
    return static_cast<double>(strip_count_) / step_count_;
  }

  VirtualTimeExecutor executor_;
  DecodeQueue queue_;
  int strip_count_ = 0;
  int step_count_ = 0;
};

TEST_F(DecodeQueueTest, ShortStepsWaitForOneStripHoweverManyWindowsAreQueued) {
  EXPECT_NEAR(run_beside_other_work(20us), 1, 0.05);
}

TEST_F(DecodeQueueTest, LongStepsLeaveAThirdOfTheTime) {
  EXPECT_NEAR(run_beside_other_work(8 * kStripDuration), 4, 0.3);
}

}  // namespace
}  // namespace ecvol
