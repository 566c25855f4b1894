#include "base/idle_work_queue.h"

#include <algorithm>

namespace ecvol {

bool IdleWorkQueue::try_run_step() {
  if (!has_jobs_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || jobs_.empty()) return false;
  jobs_.front()->claim_and_run_steps(1, std::move(lock));
  return true;
}

DivisibleJob::DivisibleJob(IdleWorkQueue* queue, size_t step_count, StepFunction function)
    : queue_(queue), step_count_(step_count), function_(std::move(function)), entry_(tasks_.enter()) {
  ECVOL_CHECK(step_count != 0);
  if (queue == nullptr) return;
  const std::lock_guard lock(queue->mutex_);
  queue->jobs_.push_back(this);
  if (queue->jobs_.size() == 1) queue->has_jobs_.store(true, std::memory_order_relaxed);
}

bool DivisibleJob::run_next_steps(size_t alignment) {
  return claim_and_run_steps(alignment,
                             queue_ != nullptr ? std::unique_lock(queue_->mutex_) : std::unique_lock<SpinningMutex>());
}

bool DivisibleJob::claim_and_run_steps(size_t alignment, std::unique_lock<SpinningMutex> lock) {
  const size_t step_count = step_count_;
  const size_t begin = claimed_count_;
  if (begin == step_count) return false;
  const size_t end = claimed_count_ = std::min(step_count, (begin / alignment + 1) * alignment);
  if (queue_ != nullptr && end == step_count) {
    std::erase(queue_->jobs_, this);
    if (queue_->jobs_.empty()) queue_->has_jobs_.store(false, std::memory_order_relaxed);
  }
  lock = {};
  function_(begin, end);
  if (finished_count_.fetch_add(end - begin) + (end - begin) == step_count) {
    // Leaving the group lets the owner destroy this job, so that comes last.
    const auto entry = *std::move(entry_);
    entry_.reset();
  }
  return end != step_count;
}

}  // namespace ecvol
