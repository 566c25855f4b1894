#include "io/event_loop.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <latch>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

Task<Duration> measure_sleep(Duration duration) {
  const TimePoint start = get_time();
  co_await sleep_for(duration);
  co_return get_time() - start;
}

TEST(EventLoopTest, TimersNeverFireEarly) {
  TestLoop loop;
  for (Duration duration = 1us; duration < 2ms; duration += duration / 8) {
    EXPECT_GE(loop.run_task(measure_sleep(duration)), duration);
  }
}

TEST(EventLoopTest, CountsCallbacksAndNotWaitsAsOccupied) {
  TestLoop loop;
  const TimePoint start_time = std::chrono::steady_clock::now();
  loop.run_function([] { std::this_thread::sleep_for(20ms); });
  std::this_thread::sleep_for(200ms);
  loop.run_function([] {});
  const Duration occupied_duration = loop.get_loop().get_occupied_duration();
  EXPECT_GE(occupied_duration, 20ms);
  EXPECT_LT(occupied_duration, std::chrono::steady_clock::now() - start_time - 20ms);
}

TEST(EventLoopTest, CountsAStalledIterationAsOccupiedBeforeItEnds) {
  TestLoop loop;
  std::latch stall_start(1);
  std::latch stall_end(1);
  loop.get_loop().post([&] {
    stall_start.count_down();
    stall_end.wait();
  });
  stall_start.wait();
  const Duration first_duration = loop.get_loop().get_occupied_duration();
  std::this_thread::sleep_for(20ms);
  const Duration second_duration = loop.get_loop().get_occupied_duration();
  stall_end.count_down();
  loop.run_function([] {});
  EXPECT_GE(second_duration - first_duration, 20ms);
  EXPECT_GE(loop.get_loop().get_occupied_duration(), second_duration);
}

TEST(EventLoopTest, FiresTimersInDeadlineOrderExceptCancelledOnes) {
  TestLoop loop;
  std::vector<int> order;
  loop.run_function([&] {
    const TimePoint now = get_time();
    loop.get_loop().start_timer(now + 3ms, [&] { order.push_back(3); });
    loop.get_loop().start_timer(now + 1ms, [&] { order.push_back(1); });
    loop.get_loop().cancel_timer(loop.get_loop().start_timer(now + 2ms, [&] { order.push_back(2); }));
  });
  loop.run_task(measure_sleep(4ms));
  EXPECT_EQ(order, (std::vector{1, 3}));
}

TEST(EventLoopTest, RunsEachThreadsCallbacksInOrder) {
  constexpr int kCallbackCount = 20'000;
  TestLoop loop;
  std::array<int, 4> counts{};
  std::vector<std::jthread> threads;
  threads.reserve(counts.size());
  for (int& count : counts) {
    threads.emplace_back([&loop, &count] {
      for (int index = 0; index < kCallbackCount; ++index) {
        loop.get_loop().post([&count, index] { EXPECT_EQ(count++, index); });
      }
    });
  }
  threads.clear();
  for (const int count : loop.run_function([&] { return counts; })) EXPECT_EQ(count, kCallbackCount);
}

Task<int> alternate_between(Executor& first, Executor& second, int round_count) {
  int completed_count = 0;
  for (; completed_count < round_count; ++completed_count) {
    co_await switch_to(first);
    co_await switch_to(second);
  }
  co_return completed_count;
}

TEST(EventLoopTest, LosesNoWakeupOfASleepingLoop) {
  const auto first = EventLoopThread::start({.loop = {0ns}}).value();
  const auto second = EventLoopThread::start({.loop = {0ns}}).value();
  EXPECT_EQ(start_with_future(first->get_loop(), alternate_between(first->get_loop(), second->get_loop(), 5000)).get(),
            5000);
}

TEST(EventLoopTest, SleepsWhileIdle) {
  TestLoop loop;
  const auto count_sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  const int64_t initial_count = loop.run_function(count_sleeps);
  std::this_thread::sleep_for(300ms);
  const int64_t sleep_count = loop.run_function(count_sleeps) - initial_count;
  EXPECT_GE(sleep_count, 1);
  EXPECT_LE(sleep_count, 10);
}

struct CountingHandler final : BatchHandler {
  void process_batch() override { ++call_count; }
  int call_count = 0;
};

TEST(EventLoopTest, CallsABatchHandlerOncePerIteration) {
  TestLoop loop;
  CountingHandler scheduled;
  CountingHandler cancelled;
  loop.run_function([&] {
    for (CountingHandler* handler : {&scheduled, &cancelled, &scheduled}) loop.get_loop().schedule_batch(*handler);
    loop.get_loop().cancel_batch(cancelled);
  });
  EXPECT_EQ(loop.run_function([&] { return std::pair(scheduled.call_count, cancelled.call_count); }), std::pair(1, 0));
}

struct RepeatingHandler final : BatchHandler {
  RepeatingHandler(char letter, bool is_background, std::string& log, bool sends_requests = false)
      : BatchHandler(is_background, sends_requests), name(letter), calls(log) {}
  void process_batch() override {
    calls += name;
    if (++call_count < 3) EventLoop::get_current().schedule_batch(*this);
  }
  char name;
  std::string& calls;
  int call_count = 0;
};

TEST(EventLoopTest, BackgroundHandlersTakeTurnsAfterTheOthersAndDoNotStarve) {
  TestLoop loop;
  std::string calls;
  RepeatingHandler first('a', true, calls);
  RepeatingHandler second('b', true, calls);
  RepeatingHandler cancelled('c', true, calls);
  RepeatingHandler foreground('F', false, calls);
  loop.run_function([&] {
    for (RepeatingHandler* handler : {&first, &cancelled, &second, &foreground})
      loop.get_loop().schedule_batch(*handler);
    loop.get_loop().cancel_batch(cancelled);
  });
  EXPECT_TRUE(wait_until([&] { return loop.run_function([&] { return calls; }) == "FaFbFabab"; }));
}

TEST(EventLoopTest, SendsRequestsBeforeRepliesInEachIteration) {
  TestLoop loop;
  std::string calls;
  RepeatingHandler replies('r', false, calls);
  RepeatingHandler requests('Q', false, calls, /*sends_requests=*/true);
  loop.run_function([&] {
    for (RepeatingHandler* handler : {&replies, &requests}) loop.get_loop().schedule_batch(*handler);
  });
  EXPECT_TRUE(wait_until([&] { return loop.run_function([&] { return calls; }) == "QrQrQr"; }));
}

TEST(EventLoopTest, SubmitsRingOperationsBeforeItRunsSharedTasks) {
  struct Probe final : RingOperation, BatchHandler, SharedTask {
    void complete_operation(int /*result*/) override { is_complete = true; }
    void process_batch() override { EventLoop::get_current().add_shared_task(*this); }
    // The submission itself closes the descriptor.
    void run_on_any_thread() override { was_submitted = fcntl(descriptor, F_GETFD) < 0; }
    void finish_on_owner_thread() override {}
    int descriptor = -1;
    bool was_submitted = false;
    std::atomic<bool> is_complete = false;
  } probe;
  TestLoop loop;
  loop.run_function([&] {
    probe.descriptor = eventfd(0, EFD_CLOEXEC);
    io_uring_prep_close(loop.get_loop().prepare_operation(probe), probe.descriptor);
    loop.get_loop().schedule_batch(probe);
  });
  ASSERT_TRUE(wait_until([&] { return probe.is_complete.load(); }));
  EXPECT_TRUE(probe.was_submitted);
}

TEST(EventLoopTest, CompletesMoreRingOperationsThanTheRingHolds) {
  struct CountingOperation final : RingOperation {
    void complete_operation(int result) override { success_count += result == 0 ? 1 : 0; }
    std::atomic<int> success_count = 0;
  } operation;
  TestLoop loop;
  loop.run_function([&] {
    for (int index = 0; index < 5000; ++index) io_uring_prep_nop(loop.get_loop().prepare_operation(operation));
  });
  EXPECT_TRUE(wait_until([&] { return operation.success_count == 5000; }));
}

TEST(EventLoopThreadTest, AppliesItsOptions) {
  const std::vector<int> cpus = {get_allowed_cpus().back()};
  const auto thread = EventLoopThread::start({.cpus = cpus, .scheduling_policy = SchedulingPolicy::kBatch}).value();
  const auto get_settings = [] { return std::pair(get_allowed_cpus(), sched_getscheduler(0)); };
  EXPECT_EQ(start_with_future(thread->get_loop(), call_on(thread->get_loop(), get_settings)).get(),
            std::pair(cpus, SCHED_BATCH));
  EXPECT_EQ(EventLoopThread::start({.cpus = {100'000}}).status().code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace ecvol
