#include "base/idle_work_queue.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

using StepRanges = std::vector<std::pair<size_t, size_t>>;

DivisibleJob::StepFunction record_ranges(StepRanges& ranges) {
  return [&ranges](size_t begin, size_t end) { ranges.emplace_back(begin, end); };
}

TEST(IdleWorkQueueTest, OwnerRunsEveryStepWithoutAQueue) {
  StepRanges ranges;
  DivisibleJob job(nullptr, 10, record_ranges(ranges));
  while (job.run_next_steps(4)) continue;
  EXPECT_EQ(ranges, (StepRanges{{0, 4}, {4, 8}, {8, 10}}));
  TestLoop().run_task(job.join());
}

TEST(IdleWorkQueueTest, IdleThreadTakesSingleStepsOfTheOldestJob) {
  IdleWorkQueue queue;
  StepRanges first_ranges;
  StepRanges second_ranges;
  DivisibleJob first_job(&queue, 5, record_ranges(first_ranges));
  DivisibleJob second_job(&queue, 1, record_ranges(second_ranges));
  EXPECT_TRUE(queue.try_run_step());
  EXPECT_TRUE(first_job.run_next_steps(4));
  EXPECT_TRUE(queue.try_run_step());
  EXPECT_TRUE(second_ranges.empty());
  EXPECT_TRUE(queue.try_run_step());
  EXPECT_FALSE(queue.try_run_step());
  EXPECT_FALSE(first_job.run_next_steps(4));
  EXPECT_EQ(first_ranges, (StepRanges{{0, 1}, {1, 4}, {4, 5}}));
  EXPECT_EQ(second_ranges, (StepRanges{{0, 1}}));
}

Task<> join_job(DivisibleJob& job, bool& is_joined) {
  co_await job.join();
  is_joined = true;
}

TEST(IdleWorkQueueTest, JoinWaitsForTheStepOfAStalledThread) {
  IdleWorkQueue queue;
  std::latch stall_start(1);
  std::latch stall_end(1);
  DivisibleJob job(&queue, 2, [&](size_t begin, size_t /*end*/) {
    if (begin != 0) return;
    stall_start.count_down();
    stall_end.wait();
  });
  const std::jthread idle_thread([&] {
    while (!queue.try_run_step()) continue;
  });
  stall_start.wait();
  EXPECT_FALSE(job.run_next_steps(1));
  TestLoop loop;
  TaskGroup tasks;
  bool is_joined = false;
  loop.run_function([&] {
    tasks.spawn(join_job(job, is_joined));
    EXPECT_FALSE(is_joined);
  });
  stall_end.count_down();
  loop.run_task(tasks.join());
  EXPECT_TRUE(is_joined);
}

// Runs jobs until other threads have run `min_count` of their steps.
Task<> run_jobs(size_t min_count) {
  const std::thread::id owner_id = std::this_thread::get_id();
  for (std::atomic<size_t> foreign_count = 0; foreign_count < min_count;) {
    std::vector<int> run_counts(64);
    DivisibleJob job(Executor::get_current().get_idle_work_queue(), run_counts.size(), [&](size_t begin, size_t end) {
      for (size_t step = begin; step < end; ++step) ++run_counts[step];
      if (std::this_thread::get_id() != owner_id) ++foreign_count;
    });
    while (job.run_next_steps(4)) std::this_thread::yield();
    co_await job.join();
    EXPECT_EQ(run_counts, std::vector(run_counts.size(), 1));
  }
}

Task<> run_timers(const std::atomic<bool>& is_finished) {
  while (!is_finished) co_await sleep_for(40us);
}

TEST(IdleWorkQueueTest, PollingLoopsRunEachStepOnce) {
  const EventLoopOptions options{.max_poll_duration = 1h, .idle_work_queue = std::make_shared<IdleWorkQueue>()};
  std::vector<std::unique_ptr<EventLoopThread>> threads(3);
  for (auto& thread : threads) thread = EventLoopThread::start({.loop = options}).value();
  // A loop always polls for a timer that is this close.
  TaskGroup timers;
  std::atomic<bool> is_finished = false;
  for (const auto& thread : threads) timers.spawn_on(thread->get_loop(), run_timers(is_finished));
  start_with_future(threads.front()->get_loop(), run_jobs(200)).get();
  is_finished = true;
  start_with_future(threads.front()->get_loop(), timers.join()).get();
  for (const auto& thread : threads) thread->stop();
}

}  // namespace
}  // namespace ecvol
