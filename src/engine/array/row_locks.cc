#include "engine/array/row_locks.h"

#include <algorithm>

namespace ecvol {

void RowLocks::remove_blocker(FenceEntry& fence) {
  if (--fence.blocker_count == 0) fence.unblocked.notify_all();
}

RowLocks::BatchLock::BatchLock(RowLocks& locks, std::vector<uint64_t>& sorted_rows) : locks_(locks) {
  const std::lock_guard lock(locks_.mutex_);
  for (const FenceEntry& fence : locks_.fences_) {
    sorted_rows.erase(std::ranges::lower_bound(sorted_rows, fence.range.begin),
                      std::ranges::lower_bound(sorted_rows, fence.range.end));
  }
  entry_ = locks_.batches_.insert(locks_.batches_.end(), {.rows = sorted_rows});
}

RowLocks::BatchLock::~BatchLock() {
  const std::lock_guard lock(locks_.mutex_);
  for (FenceEntry* fence : entry_->blocked_fences) remove_blocker(*fence);
  locks_.batches_.erase(entry_);
}

RowLocks::Fence::Fence(RowLocks& locks, RowRange range) : locks_(locks) {
  const std::lock_guard lock(locks_.mutex_);
  const auto earlier_count =
      std::ranges::count_if(locks_.fences_, [&](const FenceEntry& fence) { return fence.range.overlaps(range); });
  entry_ = locks_.fences_.emplace(locks_.fences_.end());
  entry_->range = range;
  entry_->blocker_count = earlier_count;
  for (BatchEntry& batch : locks_.batches_) {
    const auto row = std::ranges::lower_bound(batch.rows, range.begin);
    if (row == batch.rows.end() || *row >= range.end) continue;
    ++entry_->blocker_count;
    batch.blocked_fences.push_back(&*entry_);
  }
}

RowLocks::Fence::~Fence() {
  const std::lock_guard lock(locks_.mutex_);
  for (auto later = std::next(entry_); later != locks_.fences_.end(); ++later) {
    if (later->range.overlaps(entry_->range)) remove_blocker(*later);
  }
  for (BatchEntry& batch : locks_.batches_) std::erase(batch.blocked_fences, &*entry_);
  locks_.fences_.erase(entry_);
}

Task<> RowLocks::Fence::wait_until_exclusive() {
  co_await entry_->unblocked.wait_until([this] {
    const std::lock_guard lock(locks_.mutex_);
    return entry_->blocker_count == 0;
  });
}

}  // namespace ecvol
