#include "base/notifier.h"

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

Task<> wait_with_old_ticket(Notifier& notifier) {
  const uint64_t ticket = notifier.get_ticket();
  notifier.notify_all();
  co_await notifier.wait(ticket);
}

Task<> wait_and_count(Notifier& notifier, int& resume_count, Duration timeout) {
  co_await notifier.wait(notifier.get_ticket(), get_time() + timeout);
  ++resume_count;
}

// Increments `counter` whenever its parity is `parity`. Short timeouts race with the notifications.
Task<> take_turns(Notifier& notifier, std::atomic<int>& counter, int parity, int turn_count, bool has_timeout) {
  const Executor* const executor = &Executor::get_current();
  for (int turn = 0; turn < turn_count; ++turn) {
    while (!co_await notifier.wait_until([&] { return counter % 2 == parity; },
                                         has_timeout ? get_time() + 20us : kNoDeadline)) {
    }
    EXPECT_EQ(&Executor::get_current(), executor);
    ++counter;
    notifier.notify_all();
  }
}

class NotifierTest : public testing::Test {
 protected:
  Notifier notifier;
  TestLoop loop;
};

TEST_F(NotifierTest, ReturnsAtOnceAfterANotificationSinceTheTicket) {
  EXPECT_EQ(loop.start_task(wait_with_old_ticket(notifier)).wait_for(kTestTimeout), std::future_status::ready);
}

TEST_F(NotifierTest, ResumesEveryWaiterOnceAndNotInsideNotifyAll) {
  int resume_count = 0;
  std::array waiters = {loop.start_task(wait_and_count(notifier, resume_count, 1h)),
                        loop.start_task(wait_and_count(notifier, resume_count, 1h)),
                        loop.start_task(wait_and_count(notifier, resume_count, 1h))};
  loop.run_function([&] {
    notifier.notify_all();
    notifier.notify_all();
    EXPECT_EQ(resume_count, 0);
  });
  for (std::future<void>& waiter : waiters) waiter.get();
  EXPECT_EQ(resume_count, 3);
}

TEST_F(NotifierTest, ForgetsAWaiterAtItsDeadline) {
  int resume_count = 0;
  loop.run_task(wait_and_count(notifier, resume_count, 1ms));
  notifier.notify_all();
  EXPECT_EQ(loop.run_function([&] { return resume_count; }), 1);
  const TimePoint deadline = loop.run_function([] { return get_time() + 2ms; });
  EXPECT_FALSE(loop.run_task(notifier.wait_until([] { return false; }, deadline)));
  EXPECT_GE(loop.run_function([] { return get_time(); }), deadline);
  EXPECT_TRUE(loop.run_task(notifier.wait_until([] { return true; }, deadline)));
}

TEST_F(NotifierTest, LosesNoNotificationBetweenThreads) {
  constexpr int kTurnCount = 2000;
  TestLoop other_loop;
  for (const bool has_timeout : {false, true}) {
    std::atomic<int> counter = 0;
    std::future<void> other = other_loop.start_task(take_turns(notifier, counter, 1, kTurnCount, has_timeout));
    loop.run_task(take_turns(notifier, counter, 0, kTurnCount, has_timeout));
    other.get();
    EXPECT_EQ(counter, 2 * kTurnCount);
  }
}

}  // namespace
}  // namespace ecvol
