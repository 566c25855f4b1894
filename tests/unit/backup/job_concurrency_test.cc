#include "backup/job_concurrency.h"

#include <gtest/gtest.h>

#include <latch>

namespace ecvol {
namespace {

TEST(JobConcurrencyTest, RunsAsManyVolumesAtOnceAsItHasThreads) {
  std::latch started(4);
  std::atomic<size_t> running_count = 0;
  process_volumes(20, 4, [&](size_t index, bool is_alone) {
    EXPECT_FALSE(is_alone);
    EXPECT_LE(++running_count, 4);
    if (index < 4) started.arrive_and_wait();
    --running_count;
    return true;
  });
}

// Each bit of `deferred_mask` is a volume that succeeds only alone.
TEST(JobConcurrencyTest, FinishesEachVolumeOnceWhicheverAreDeferred) {
  for (const size_t volume_count : {0, 1, 2, 7}) {
    for (uint32_t deferred_mask = 0; deferred_mask < 1U << volume_count; ++deferred_mask) {
      std::vector<size_t> concurrent_counts(volume_count);
      std::vector<size_t> finished_counts(volume_count);
      std::vector<size_t> sequential_indexes;
      std::atomic<size_t> running_count = 0;
      process_volumes(volume_count, 4, [&](size_t index, bool is_alone) {
        const bool is_only_call = ++running_count == 1;
        if (is_alone) {
          EXPECT_TRUE(is_only_call);
          sequential_indexes.push_back(index);
        } else {
          EXPECT_EQ(++concurrent_counts[index], 1);
        }
        const bool is_finished = is_alone || (deferred_mask >> index & 1) == 0;
        finished_counts[index] += is_finished ? 1 : 0;
        --running_count;
        return is_finished;
      });
      EXPECT_EQ(finished_counts, std::vector<size_t>(volume_count, 1)) << deferred_mask;
      EXPECT_TRUE(std::ranges::is_sorted(sequential_indexes));
    }
  }
}

TEST(JobConcurrencyTest, FullTargetCostsFewConcurrentAttempts) {
  std::atomic<size_t> attempt_count = 0;
  process_volumes(300, 8, [&](size_t, bool is_alone) {
    attempt_count += is_alone ? 0 : 1;
    return is_alone;
  });
  EXPECT_EQ(attempt_count, 8 + 4 + 2);
}

TEST(JobConcurrencyTest, ExceptionReachesTheCaller) {
  EXPECT_THROW(process_volumes(4, 4, [](size_t, bool) -> bool { throw std::runtime_error("malformed response"); }),
               std::runtime_error);
}

TEST(JobConcurrencyTest, RebuildLowersTheQueueDepthAndStopsNoSend) {
  EXPECT_EQ(choose_queue_depth(1, /*is_rebuilding=*/false), kSendQueueDepth);
  for (size_t count = 1; count <= kMaxConcurrentSendCount; ++count) {
    EXPECT_GE(choose_queue_depth(count, /*is_rebuilding=*/true), 1);
    EXPECT_LT(count * choose_queue_depth(count, /*is_rebuilding=*/true), kSendQueueDepth);
    EXPECT_LE(choose_queue_depth(count, /*is_rebuilding=*/false), kSendQueueDepth);
  }
}

}  // namespace
}  // namespace ecvol
