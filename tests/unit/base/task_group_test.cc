#include "base/task_group.h"

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

// join() may return as soon as the last entry is counted out, while the leaving thread still has to notify.
TEST(TaskGroupTest, EntryStaysValidAfterTheGroupIsDestroyed) {
  auto group = std::make_unique<TaskGroup>();
  auto entry = group->enter();
  EXPECT_EQ(group->get_task_count(), 1);
  group.reset();
  std::move(entry).Invoke();
}

TEST(TaskGroupTest, OwnerMayDestroyTheGroupWhenJoinReturns) {
  TestLoop loop;
  for (int round = 0; round < 200; ++round) {
    auto group = std::make_unique<TaskGroup>();
    const std::jthread leaver([entry = group->enter()]() mutable { std::move(entry).Invoke(); });
    loop.run_task(group->join());
    ASSERT_EQ(group->get_task_count(), 0);
    group.reset();
  }
}

}  // namespace
}  // namespace ecvol
