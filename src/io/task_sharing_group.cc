#include "io/task_sharing_group.h"

#include <thread>

#include "base/status.h"

namespace ecvol {

size_t TaskSharingGroup::add_member() {
  const size_t member_index = member_count_++;
  ECVOL_CHECK(member_index < batches_.size(), member_index);
  return member_index;
}

void TaskSharingGroup::offer_tasks(size_t member_index, std::span<SharedTask* const> tasks) {
  Batch& batch = batches_[member_index];
  batch.tasks = tasks;
  batch.unfinished_count.store(tasks.size(), std::memory_order_relaxed);
  batch.unclaimed_count.store(tasks.size(), std::memory_order_release);
}

void TaskSharingGroup::join_tasks(size_t member_index) {
  Batch& batch = batches_[member_index];
  while (try_run_task(batch)) continue;
  while (batch.unfinished_count.load(std::memory_order_acquire) != 0) std::this_thread::yield();
}

bool TaskSharingGroup::try_steal_task(size_t member_index) {
  for (size_t step = 1; step < batches_.size(); ++step) {
    if (try_run_task(batches_[(member_index + step) % batches_.size()])) return true;
  }
  return false;
}

bool TaskSharingGroup::try_run_task(Batch& batch) {
  size_t count = batch.unclaimed_count.load(std::memory_order_relaxed);
  while (count != 0 && !batch.unclaimed_count.compare_exchange_weak(count, count - 1, std::memory_order_acquire))
    continue;
  if (count == 0) return false;
  batch.tasks[batch.tasks.size() - count]->run_on_any_thread();
  batch.unfinished_count.fetch_sub(1, std::memory_order_release);
  return true;
}

}  // namespace ecvol
