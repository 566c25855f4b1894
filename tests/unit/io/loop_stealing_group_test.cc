#include "io/loop_stealing_group.h"

#include <liburing.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <deque>
#include <functional>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

constexpr TimePoint kStartTime(1s);

TEST(TakeoverDelayTest, PrefersTheOwnerAndShortIterations) {
  EXPECT_EQ(get_takeover_delay(/*is_owner=*/true, 0ns), 0ns);
  for (const Duration duration : {0us, 50us, 5000us}) {
    EXPECT_GT(get_takeover_delay(/*is_owner=*/false, duration), get_takeover_delay(/*is_owner=*/true, duration));
    for (const bool is_owner : {false, true})
      EXPECT_GT(get_takeover_delay(is_owner, duration + 1us), get_takeover_delay(is_owner, duration));
  }
  EXPECT_LT(get_takeover_delay(/*is_owner=*/false, 50us), get_takeover_delay(/*is_owner=*/true, 500us));
}

// Three members without threads or loops. Member 0 has released its loop at kStartTime.
class LoopStealingGroupTest : public testing::Test {
 protected:
  LoopStealingGroupTest() {
    for (int& descriptor : wakeup_descriptors_) {
      descriptor = eventfd(0, EFD_NONBLOCK);
      group_.add_member(nullptr, FileDescriptor(descriptor));
    }
    group_.release_loop(0, kStartTime);
  }
  bool try_poll_loop(LoopRunner runner, TimePoint now) {
    const bool is_acquired = group_.try_acquire_loop(0, runner, now);
    if (is_acquired) group_.release_loop(0, now);
    return is_acquired;
  }
  bool take_wakeup(size_t member_index) const {
    eventfd_t value = 0;
    return eventfd_read(wakeup_descriptors_[member_index], &value) == 0;
  }

  const TimePoint steal_time_ = kStartTime + get_takeover_delay(/*is_owner=*/false, 0ns);
  std::array<int, 3> wakeup_descriptors_{};
  LoopStealingGroup group_{wakeup_descriptors_.size()};
};

TEST_F(LoopStealingGroupTest, LoopChangesItsRunnerOnlyAfterTheDelay) {
  EXPECT_TRUE(try_poll_loop({0, 1h}, kStartTime));
  EXPECT_FALSE(try_poll_loop({1}, steal_time_ - 1ns));
  EXPECT_FALSE(try_poll_loop({1, 1us}, steal_time_));
  EXPECT_TRUE(try_poll_loop({1}, steal_time_));
  EXPECT_FALSE(try_poll_loop({2}, steal_time_));
  EXPECT_FALSE(try_poll_loop({0, 1ms}, steal_time_ + 1ms - 1ns));
  EXPECT_TRUE(try_poll_loop({1, 1h}, steal_time_));
  EXPECT_TRUE(try_poll_loop({0, 1ms}, steal_time_ + 1ms));
  EXPECT_FALSE(try_poll_loop({1}, steal_time_ + 1ms));
}

TEST_F(LoopStealingGroupTest, AcquiredLoopIsRefusedToEveryMember) {
  EXPECT_FALSE(group_.try_acquire_loop(1, {2}, kStartTime + 1h));
  ASSERT_TRUE(group_.try_acquire_loop(0, {1}, steal_time_));
  for (const size_t member_index : {0, 1, 2}) EXPECT_FALSE(try_poll_loop({member_index}, kStartTime + 1h));
}

TEST_F(LoopStealingGroupTest, HelpRequestWakesOneSleepingMember) {
  group_.start_sleep(1);
  group_.start_sleep(2);
  group_.request_help(0, kStartTime);
  group_.request_help(0, kStartTime + 1us);
  EXPECT_TRUE(take_wakeup(1));
  EXPECT_TRUE(group_.finish_sleep(1));
  ASSERT_TRUE(try_poll_loop({1}, steal_time_));
  group_.request_help(0, kStartTime + 1h);
  EXPECT_FALSE(take_wakeup(2));
  EXPECT_FALSE(group_.finish_sleep(2));
}

// The threads of one group. They all stop before any is destroyed.
class ThreadGroup {
 public:
  ThreadGroup(size_t member_count, Duration max_poll_duration) {
    const EventLoopOptions options{.max_poll_duration = max_poll_duration,
                                   .stealing_group = std::make_shared<LoopStealingGroup>(member_count)};
    while (threads_.size() < member_count) threads_.push_back(EventLoopThread::start({.loop = options}).value());
  }
  ~ThreadGroup() { stop_threads(); }
  void stop_threads() {
    for (const std::unique_ptr<EventLoopThread>& thread : threads_) thread->stop();
  }
  EventLoop& get_owner(size_t member_index) const { return threads_[member_index]->get_loop(); }
  EventLoop& get_auxiliary_loop(size_t member_index) const { return *get_owner(member_index).get_auxiliary_loop(); }

 private:
  std::vector<std::unique_ptr<EventLoopThread>> threads_;
};

template <typename Function>
auto run_function(EventLoop& loop, Function function) {
  return start_with_future(loop, call_on(loop, std::move(function))).get();
}

struct EventCounter final : DescriptorWatcher, RingOperation {
  void handle_events(uint32_t events) override { readable_count += (events & POLLIN) != 0 ? 1 : 0; }
  void complete_operation(int /*result*/) override { ++completion_count; }

  std::atomic<size_t> readable_count = 0;
  std::atomic<size_t> completion_count = 0;
};

// Gives `loop` a callback, a timer, a completion and a readable descriptor in turn, and calls `on_wait` while it waits.
void check_each_kind_of_event(EventLoop& loop, const std::function<void()>& on_wait) {
  const auto wait_for_count = [&](const std::atomic<size_t>& count, size_t expected_count) {
    ECVOL_CHECK(wait_until([&] {
      on_wait();
      return count == expected_count;
    }));
  };
  const FileDescriptor descriptor(eventfd(0, EFD_NONBLOCK));
  EventCounter counter;
  __kernel_timespec timeout{.tv_nsec = Duration(2ms).count()};
  std::atomic<size_t> step_count = 0;
  loop.post([&] { loop.start_timer(get_time() + 2ms, [&] { ++step_count; }); });
  wait_for_count(step_count, 1);
  loop.post([&] { io_uring_prep_timeout(loop.prepare_operation(counter), &timeout, 0, 0); });
  wait_for_count(counter.completion_count, 1);
  loop.post([&] {
    EXPECT_TRUE(loop.watch_descriptor(descriptor.get(), counter).ok());
    ++step_count;
  });
  wait_for_count(step_count, 2);
  eventfd_write(descriptor.get(), 1);
  wait_for_count(counter.readable_count, 1);
  loop.post([&] {
    loop.unwatch_descriptor(descriptor.get());
    ++step_count;
  });
  wait_for_count(step_count, 3);
}

TEST(AuxiliaryLoopTest, EachKindOfEventWakesTheOwner) {
  const ThreadGroup group(1, 0ns);
  const std::thread::id owner_id = run_function(group.get_owner(0), [] { return std::this_thread::get_id(); });
  EventLoop& loop = group.get_auxiliary_loop(0);
  EXPECT_EQ(&loop.get_owner(), &group.get_owner(0));
  run_function(loop, [&] {
    EXPECT_EQ(std::this_thread::get_id(), owner_id);
    EXPECT_EQ(&EventLoop::get_current(), &loop);
    EXPECT_EQ(&Executor::get_current(), &loop);
  });
  check_each_kind_of_event(loop, [] {});
}

TEST(AuxiliaryLoopTest, AnotherThreadHandlesEachKindOfEventOfABlockedOwner) {
  const ThreadGroup group(2, 200us);
  run_function(group.get_owner(0), [&] {
    // The other thread looks for loops only while it is awake.
    check_each_kind_of_event(group.get_auxiliary_loop(0), [&] { group.get_owner(1).post([] {}); });
  });
}

TEST(AuxiliaryLoopTest, ThreadThatIsNeverIdleRunsTheLoopOfABlockedOwner) {
  const ThreadGroup group(2, 0ns);
  std::atomic<bool> is_finished = false;
  std::future<void> busy_task = start_with_future(group.get_owner(1), [](std::atomic<bool>& is_finished) -> Task<> {
    while (!is_finished) co_await yield_execution();
  }(is_finished));
  run_function(group.get_owner(0), [&] { check_each_kind_of_event(group.get_auxiliary_loop(0), [] {}); });
  is_finished = true;
  busy_task.get();
}

TEST(AuxiliaryLoopTest, OwnerThatIsBehindWakesASleepingThread) {
  const ThreadGroup group(2, 200us);
  const TimePoint deadline = std::chrono::steady_clock::now() + kTestTimeout;
  std::atomic<bool> is_stolen = false;
  const auto run_long_iterations = [](EventLoop* loop, std::atomic<bool>* is_stolen, TimePoint deadline) -> Task<> {
    const std::thread::id owner_id = std::this_thread::get_id();
    while (!*is_stolen && get_time() < deadline) {
      loop->post([=] { *is_stolen = *is_stolen || std::this_thread::get_id() != owner_id; });
      std::this_thread::sleep_for(2ms);
      co_await yield_execution();
    }
    co_await call_on(*loop, [] {});
  };
  start_with_future(group.get_owner(0), run_long_iterations(&group.get_auxiliary_loop(0), &is_stolen, deadline)).get();
  EXPECT_TRUE(is_stolen);
}

TEST(AuxiliaryLoopTest, StopRunsThePostedCallbacks) {
  ThreadGroup group(2, 200us);
  bool has_run = false;
  group.get_auxiliary_loop(0).post([&] { has_run = true; });
  group.stop_threads();
  EXPECT_TRUE(has_run);
}

// Each stage has a counter that is not atomic, so that ThreadSanitizer checks the exclusion of the threads.
struct Pipeline {
  std::vector<EventLoop*> stages;
  std::vector<size_t> next_serials;  // By stage.
  std::atomic<size_t> finished_count = 0;
};

DetachedTask pass_stages(Pipeline& pipeline, size_t serial) {
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    co_await switch_to(*pipeline.stages[index]);
    EXPECT_EQ(&Executor::get_current(), pipeline.stages[index]);
    EXPECT_EQ(pipeline.next_serials[index]++, serial);
    // Another thread takes the other stage meanwhile.
    if ((serial + index) % 53 == 0) std::this_thread::sleep_for(100us);
  }
  ++pipeline.finished_count;
}

TEST(AuxiliaryLoopTest, RequestsKeepTheirOrderWhileLoopsChangeThreads) {
  constexpr size_t kMemberCount = 3;
  constexpr size_t kRequestCount = 5000;
  std::deque<Pipeline> pipelines(kMemberCount - 1);
  const ThreadGroup group(kMemberCount, 200us);
  for (size_t index = 0; index < pipelines.size(); ++index) {
    EventLoop* const owner = &group.get_owner(index);
    pipelines[index].stages = {owner, &group.get_auxiliary_loop(index), owner};
    pipelines[index].next_serials.resize(pipelines[index].stages.size());
  }
  for (size_t serial = 0; serial < kRequestCount; ++serial) {
    for (Pipeline& pipeline : pipelines) pass_stages(pipeline, serial);
    if (serial % 20 == 0) std::this_thread::sleep_for(100us);
  }
  for (const Pipeline& pipeline : pipelines)
    EXPECT_TRUE(wait_until([&] { return pipeline.finished_count == kRequestCount; }));
}

}  // namespace
}  // namespace ecvol
