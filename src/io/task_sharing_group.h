// Lets the idle threads of a group run the tasks of a busy one.
#pragma once

#include <atomic>
#include <span>
#include <vector>

namespace ecvol {

class SharedTask {
 public:
  virtual ~SharedTask() = default;
  // Runs concurrently with the owner's other shared tasks and its io_uring submission, and with no other code of the
  // owner's thread. It must not block, or use an executor.
  virtual void run_on_any_thread() = 0;
  // Runs after the owner's shared tasks have all returned.
  virtual void finish_on_owner_thread() = 0;
};

// Fork and join with work stealing. A task leaves its owner only if a thread is idle at that moment, so the group needs
// no estimate of any thread's load, and a stalled thread takes no task (journal/task-sharing.md).
class TaskSharingGroup {
 public:
  explicit TaskSharingGroup(size_t member_count) : batches_(member_count) {}

  // Returns the index of a new member. Call it at most `member_count` times.
  size_t add_member();
  // Lets the other members call run_on_any_thread() of `tasks`, which stay unchanged until join_tasks() returns.
  void offer_tasks(size_t member_index, std::span<SharedTask* const> tasks);
  // Runs the offered tasks that no other member has taken, and waits for the others.
  void join_tasks(size_t member_index);
  // Runs one task of another member. Returns false if there is none.
  bool try_steal_task(size_t member_index);

 private:
  struct alignas(64) Batch {
    // A successful decrement claims a task, and keeps `tasks` valid until `unfinished_count` is decremented too.
    std::atomic<size_t> unclaimed_count = 0;
    std::atomic<size_t> unfinished_count = 0;
    std::span<SharedTask* const> tasks;
  };

  static bool try_run_task(Batch& batch);

  std::vector<Batch> batches_;  // By member index.
  std::atomic<size_t> member_count_ = 0;
};

}  // namespace ecvol
