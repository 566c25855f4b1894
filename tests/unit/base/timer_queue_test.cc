#include <map>

#include "base/executor.h"
#include "unit/base/generators.h"

namespace ecvol {
namespace {

RC_GTEST_PROP(TimerQueueTest, MatchesAMapByDeadlineAndStartOrder, ()) {
  TimerQueue queue;
  std::map<std::pair<TimePoint, size_t>, size_t> expected_timers;
  std::vector<std::pair<TimePoint, TimerId>> started_timers;
  size_t fired_index = 0;
  const uint64_t deadline_count = generate_between(1, 100);
  for (int step = 0; step < 500; ++step) {
    if (const uint64_t action = generate_below(4); action < 2) {
      const TimePoint deadline{Duration(generate_below(deadline_count))};
      const size_t index = started_timers.size();
      started_timers.emplace_back(deadline, queue.add_timer(deadline, [&, index] { fired_index = index; }));
      expected_timers[{deadline, index}] = index;
    } else if (action == 2 && !started_timers.empty()) {
      // The timer may have ended, and another one may have its slot.
      const size_t index = generate_below(started_timers.size());
      queue.remove_timer(started_timers[index].second);
      expected_timers.erase({started_timers[index].first, index});
    } else if (!expected_timers.empty()) {
      queue.pop_timer()();
      RC_ASSERT(fired_index == expected_timers.extract(expected_timers.begin()).mapped());
    }
    queue.remove_timer({});
    RC_ASSERT(queue.get_next_deadline() ==
              (expected_timers.empty() ? kNoDeadline : expected_timers.begin()->first.first));
  }
}

TEST(TimerQueueTest, ARemovedCallbackIsDestroyedAtOnceAndMayUseTheQueue) {
  TimerQueue queue;
  const TimerId inner_timer = queue.add_timer(TimePoint(2s), [] {});
  std::shared_ptr<void> owner(nullptr, [&](void*) {
    queue.remove_timer(inner_timer);
    for (int count = 0; count < 100; ++count) queue.add_timer(TimePoint(3s), [] {});
  });
  queue.remove_timer(queue.add_timer(TimePoint(1s), [owner = std::move(owner)] {}));
  EXPECT_EQ(queue.get_next_deadline(), TimePoint(3s));
}

}  // namespace
}  // namespace ecvol
