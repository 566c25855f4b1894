#include "engine/array/row_locks.h"

#include <algorithm>

namespace ecvol {

bool RowLocks::FenceEntry::contains(uint64_t row) const {
  return range.overlaps({row, row + 1}) && (rows.empty() || std::ranges::binary_search(rows, row));
}

bool RowLocks::FenceEntry::contains_any(std::span<const uint64_t> sorted_rows) const {
  return std::any_of(std::ranges::lower_bound(sorted_rows, range.begin),
                     std::ranges::lower_bound(sorted_rows, range.end), [this](uint64_t row) { return contains(row); });
}

bool RowLocks::FenceEntry::overlaps(const FenceEntry& other) const {
  if (!range.overlaps(other.range)) return false;
  return other.rows.empty() ? rows.empty() || other.contains_any(rows) : contains_any(other.rows);
}

void RowLocks::remove_blocker(FenceEntry& fence) {
  ECVOL_CHECK(fence.blocker_count != 0, fence.range.begin, fence.range.end);
  if (--fence.blocker_count == 0) fence.unblocked.notify_all();
}

void RowLocks::erase_rows(const FenceEntry& fence, std::vector<uint64_t>& sorted_rows) {
  const auto end = std::ranges::lower_bound(sorted_rows, fence.range.end);
  sorted_rows.erase(std::remove_if(std::ranges::lower_bound(sorted_rows, fence.range.begin), end,
                                   [&](uint64_t row) { return fence.contains(row); }),
                    end);
}

void RowLocks::erase_fenced_rows(std::vector<uint64_t>& sorted_rows) {
  const std::lock_guard lock(mutex_);
  for (const FenceEntry& fence : fences_) erase_rows(fence, sorted_rows);
}

RowLocks::BatchLock::BatchLock(RowLocks& locks, std::vector<uint64_t>& sorted_rows) : locks_(locks) {
  ECVOL_CHECK(std::ranges::is_sorted(sorted_rows), sorted_rows.size());
  const std::lock_guard lock(locks_.mutex_);
  for (FenceEntry& fence : locks_.fences_) {
    const size_t row_count = sorted_rows.size();
    if (!fence.admits_destages) erase_rows(fence, sorted_rows);
    fence.has_delayed_destage |= sorted_rows.size() != row_count;
  }
  entry_ = locks_.batches_.insert(locks_.batches_.end(), {.rows = sorted_rows});
}

RowLocks::BatchLock::~BatchLock() {
  const std::lock_guard lock(locks_.mutex_);
  for (FenceEntry* fence : entry_->blocked_fences) remove_blocker(*fence);
  locks_.batches_.erase(entry_);
}

RowLocks::Fence::Fence(RowLocks& locks, RowRange range, std::vector<uint64_t> sorted_rows)
    : locks_(locks), range_(range) {
  const std::lock_guard lock(locks_.mutex_);
  entry_ = locks_.fences_.emplace(locks_.fences_.end());
  entry_->range = range;
  entry_->rows = std::move(sorted_rows);
  entry_->blocker_count = std::count_if(locks_.fences_.begin(), entry_,
                                        [this](const FenceEntry& fence) { return fence.overlaps(*entry_); });
  add_batch_blockers();
}

void RowLocks::Fence::add_batch_blockers() {
  for (BatchEntry& batch : locks_.batches_) {
    if (!entry_->contains_any(batch.rows)) continue;
    ++entry_->blocker_count;
    batch.blocked_fences.push_back(&*entry_);
  }
}

void RowLocks::Fence::release() {
  if (std::exchange(is_released_, true)) return;
  const std::lock_guard lock(locks_.mutex_);
  for (auto later = std::next(entry_); later != locks_.fences_.end(); ++later) {
    if (later->overlaps(*entry_)) remove_blocker(*later);
  }
  for (BatchEntry& batch : locks_.batches_) std::erase(batch.blocked_fences, &*entry_);
  locks_.fences_.erase(entry_);
}

Task<> RowLocks::Fence::wait_until_exclusive() {
  co_await wait_until_exclusive(kNoDeadline);
}

Task<bool> RowLocks::Fence::wait_until_exclusive(TimePoint deadline) {
  return entry_->unblocked.wait_until(
      [this] {
        const std::lock_guard lock(locks_.mutex_);
        return entry_->blocker_count == 0;
      },
      deadline);
}

bool RowLocks::Fence::try_run_admitted(const std::function<void()>& action) {
  const std::lock_guard lock(locks_.mutex_);
  const auto admitting_count = std::count_if(locks_.fences_.begin(), entry_, [this](const FenceEntry& fence) {
    return fence.admits_destages && fence.overlaps(*entry_);
  });
  if (admitting_count != entry_->blocker_count) return false;
  action();
  return true;
}

bool RowLocks::Fence::is_behind_fence() const {
  const std::lock_guard lock(locks_.mutex_);
  return std::any_of(locks_.fences_.begin(), entry_,
                     [this](const FenceEntry& fence) { return fence.overlaps(*entry_); });
}

bool RowLocks::Fence::has_delayed_destage() const {
  const std::lock_guard lock(locks_.mutex_);
  return entry_->has_delayed_destage;
}

void RowLocks::Fence::admit_destages() {
  const std::lock_guard lock(locks_.mutex_);
  entry_->admits_destages = true;
}

Task<> RowLocks::Fence::exclude_destages() {
  co_await wait_until_exclusive();
  {
    const std::lock_guard lock(locks_.mutex_);
    entry_->admits_destages = false;
    add_batch_blockers();
  }
  co_await wait_until_exclusive();
}

}  // namespace ecvol
