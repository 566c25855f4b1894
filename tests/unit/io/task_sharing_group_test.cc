#include "io/task_sharing_group.h"

#include <deque>
#include <functional>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

// A batch handler that adds itself as a shared task. Its counters are not atomic, so that ThreadSanitizer checks the
// synchronization of the group.
class CountingTask final : public BatchHandler, public SharedTask {
 public:
  void process_batch() override { EventLoop::get_current().add_shared_task(*this); }
  void run_on_any_thread() override {
    if (on_run) on_run();
    run_thread_id = std::this_thread::get_id();
    ++run_count;
  }
  void finish_on_owner_thread() override {
    finish_thread_id = std::this_thread::get_id();
    if (on_finish) on_finish();
  }

  std::function<void()> on_run;
  std::function<void()> on_finish;
  size_t run_count = 0;
  std::thread::id run_thread_id;
  std::thread::id finish_thread_id;
};

void run_tasks(TaskSharingGroup& group, size_t member_index, std::deque<CountingTask>& tasks) {
  std::vector<SharedTask*> pointers;
  pointers.reserve(tasks.size());
  for (CountingTask& task : tasks) pointers.push_back(&task);
  group.offer_tasks(member_index, pointers);
  group.join_tasks(member_index);
}

TEST(TaskSharingGroupTest, OwnerRunsAllTasksInOrderIfNoMemberIsIdle) {
  TaskSharingGroup group(2);
  std::deque<CountingTask> tasks(3);
  std::vector<size_t> order;
  for (size_t index = 0; index < tasks.size(); ++index) tasks[index].on_run = [&, index] { order.push_back(index); };
  run_tasks(group, 0, tasks);
  EXPECT_EQ(order, (std::vector<size_t>{0, 1, 2}));
  EXPECT_FALSE(group.try_steal_task(1));
}

TEST(TaskSharingGroupTest, OwnerWaitsForAStolenTask) {
  TaskSharingGroup group(2);
  std::deque<CountingTask> tasks(2);
  std::atomic<bool> is_stolen = false;
  std::jthread idle_thread;
  tasks[0].on_run = [&] {
    idle_thread = std::jthread([&] { EXPECT_TRUE(group.try_steal_task(1)); });
    EXPECT_TRUE(wait_until([&] { return is_stolen.load(); }));
  };
  tasks[1].on_run = [&] {
    is_stolen = true;
    std::this_thread::sleep_for(50ms);
  };
  run_tasks(group, 0, tasks);
  EXPECT_EQ(tasks[1].run_count, 1);
  EXPECT_EQ(tasks[1].run_thread_id, idle_thread.get_id());
}

TEST(TaskSharingGroupTest, RunsEachTaskOnceWhileAllMembersSteal) {
  constexpr size_t kMemberCount = 4;
  TaskSharingGroup group(kMemberCount);
  std::vector<std::jthread> threads(kMemberCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const size_t member_index = group.add_member();
      for (size_t round = 0; round < 5000; ++round) {
        std::deque<CountingTask> tasks(round % 8);
        run_tasks(group, member_index, tasks);
        for (const CountingTask& task : tasks) ASSERT_EQ(task.run_count, 1);
        while (group.try_steal_task(member_index)) continue;
      }
    });
  }
}

TEST(TaskSharingGroupTest, PollingLoopRunsTheTasksOfABusyLoop) {
  const auto group = std::make_shared<TaskSharingGroup>(2);
  TestLoop busy_loop({.sharing_group = group});
  TestLoop polling_loop({.max_poll_duration = kTestTimeout, .sharing_group = group});
  std::deque<CountingTask> tasks(8);
  std::atomic<size_t> started_count = 0;
  std::atomic<size_t> finished_count = 0;
  for (CountingTask& task : tasks) {
    task.on_run = [&] {
      if (started_count++ != 0) return;
      // The first task blocks its thread. Callbacks make the other loop poll.
      EXPECT_TRUE(wait_until([&] {
        polling_loop.get_loop().post([] {});
        return started_count == tasks.size();
      }));
    };
    task.on_finish = [&] {
      for (const CountingTask& other_task : tasks) EXPECT_EQ(other_task.run_count, 1);
      ++finished_count;
    };
  }
  const std::thread::id owner_id = busy_loop.run_function([&] {
    for (CountingTask& task : tasks) busy_loop.get_loop().schedule_batch(task);
    return std::this_thread::get_id();
  });
  ASSERT_TRUE(wait_until([&] { return finished_count == tasks.size(); }));
  busy_loop.run_function([] {});
  EXPECT_NE(tasks.front().run_thread_id, tasks.back().run_thread_id);
  for (const CountingTask& task : tasks) EXPECT_EQ(task.finish_thread_id, owner_id);
}

}  // namespace
}  // namespace ecvol
