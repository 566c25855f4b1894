// Concurrent tasks with a common end.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <memory>
#include <vector>

#include "base/notifier.h"
#include "base/status.h"

namespace ecvol {

// Thread-safe. The owner must await join() before it destroys what the tasks use.
class TaskGroup {
 public:
  // Runs `task` on the current executor, up to its first suspension, before returning.
  void spawn(Task<> task) { run_task(state_, nullptr, std::move(task)); }
  void spawn_on(Executor& executor, Task<> task) { run_task(state_, &executor, std::move(task)); }
  size_t get_task_count() const { return state_->task_count.load(); }
  Task<> join();

  // Makes join() wait for the caller, as for a spawned task, until the result is destroyed. The result shares the
  // state, because join() may return and the group may be destroyed before leave() has notified.
  [[nodiscard]] auto enter() {
    state_->task_count.fetch_add(1);
    return absl::Cleanup([state = state_] { state->leave(); });
  }

 private:
  struct State {
    void leave() {
      if (task_count.fetch_sub(1) == 1) finished.notify_all();
    }
    std::atomic<size_t> task_count = 0;
    Notifier finished;
  };
  static DetachedTask run_task(std::shared_ptr<State> state, Executor* executor, Task<> task);

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Holds one entry of a group for any number of short operations of one thread, which saves them the shared counter.
class SharedEntry {
 public:
  explicit SharedEntry(TaskGroup& group) : group_(group) {}
  size_t get_user_count() const { return user_count_; }
  void add_user() {
    if (user_count_++ == 0) entry_.emplace(group_.enter());
  }
  void remove_user() {
    if (--user_count_ != 0) return;
    // Leaving the group may let another thread destroy this object, so that comes last.
    const auto entry = *std::move(entry_);
    entry_.reset();
  }

 private:
  TaskGroup& group_;
  size_t user_count_ = 0;
  std::optional<decltype(std::declval<TaskGroup>().enter())> entry_;
};

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> run_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskGroup group;
  for (size_t index = 0; index < tasks.size(); ++index) {
    group.spawn([](Task<T> task, std::optional<T>* slot) -> Task<> { slot->emplace(co_await task); }(
                                                             std::move(tasks[index]), &slots[index]));
  }
  co_await group.join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Runs `tasks` concurrently and returns the first one's error.
Task<Status> run_all_checked(std::vector<Task<Status>> tasks);

}  // namespace ecvol
