#include "base/task_group.h"

namespace ecvol {

DetachedTask TaskGroup::run_task(std::shared_ptr<State> state, Executor* executor, Task<> task) {
  state->task_count.fetch_add(1);
  if (executor != nullptr) co_await switch_to(*executor);
  {
    // The task's parameters are destroyed before join() can return.
    Task<> running = std::move(task);
    co_await running;
  }
  state->leave();
}

Task<> TaskGroup::join() {
  const std::shared_ptr<State> state = state_;
  co_await state->finished.wait_until([&] { return state->task_count.load() == 0; });
}

Task<Status> run_all_checked(std::vector<Task<Status>> tasks) {
  Status result;
  for (const Status& status : co_await run_all(std::move(tasks))) result.Update(status);
  co_return result;
}

}  // namespace ecvol
