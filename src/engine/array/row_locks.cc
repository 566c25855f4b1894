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

void RowLocks::erase_rows(std::vector<uint64_t>& sorted_rows,
                          absl::FunctionRef<bool(FenceEntry&, uint64_t row)> excludes_row) const {
  // The fences of a rebuild are adjacent, so most rows need no search.
  const RowRange bounds = fences_.get_bounds();
  std::erase_if(sorted_rows, [&](uint64_t row) {
    bool is_excluded = false;
    if (!bounds.overlaps({row, row + 1})) return false;
    fences_.visit_overlaps(
        {row, row + 1}, [&](FenceEntry* fence) { is_excluded |= fence->contains(row) && excludes_row(*fence, row); });
    return is_excluded;
  });
}

void RowLocks::erase_fenced_rows(std::vector<uint64_t>& sorted_rows, TimePoint now) {
  const std::lock_guard lock(mutex_);
  erase_rows(sorted_rows, [](FenceEntry&, uint64_t) { return true; });
  std::erase_if(sorted_rows, [&](uint64_t row) {
    const auto turn = turn_end_times_.find(row);
    if (turn == turn_end_times_.end()) return false;
    turn->second = std::min(turn->second, now + kDestageTurnDuration);
    if (now < turn->second) return true;
    turn_end_times_.erase(turn);
    return false;
  });
}

RowLocks::BatchLock::BatchLock(RowLocks& locks, std::vector<uint64_t>& sorted_rows) : locks_(locks) {
  ECVOL_CHECK(std::ranges::is_sorted(sorted_rows), sorted_rows.size());
  const std::lock_guard lock(locks_.mutex_);
  locks_.erase_rows(sorted_rows, [this](FenceEntry& fence, uint64_t row) {
    if (fence.admits_destages) return false;
    fence.has_delayed_destage = true;
    if (!fence.rows.empty()) locks_.turn_end_times_[row] = kNoDeadline;
    return true;
  });
  if (!locks_.turn_end_times_.empty()) {
    for (const uint64_t row : sorted_rows) locks_.turn_end_times_.erase(row);
  }
  entry_ = locks_.batches_.insert(locks_.batches_.end(), {.rows = sorted_rows});
}

RowLocks::BatchLock::~BatchLock() {
  const std::lock_guard lock(locks_.mutex_);
  for (FenceEntry* fence : entry_->blocked_fences) remove_blocker(*fence);
  locks_.batches_.erase(entry_);
}

RowLocks::Fence::Fence(RowLocks& locks, RowRange range, std::vector<uint64_t> sorted_rows)
    : locks_(locks), entry_(std::make_unique<FenceEntry>()) {
  entry_->range = range;
  entry_->rows = std::move(sorted_rows);
  const std::lock_guard lock(locks_.mutex_);
  entry_->serial = ++locks_.last_serial_;
  entry_->blocker_count = count_earlier_fences(/*counts_only_admitting=*/false);
  locks_.fences_.insert_entry(range, entry_->serial, entry_.get());
  add_batch_blockers();
}

uint32_t RowLocks::Fence::count_earlier_fences(bool counts_only_admitting) const {
  uint32_t count = 0;
  locks_.fences_.visit_overlaps(entry_->range, [&](const FenceEntry* fence) {
    if (fence->serial < entry_->serial && (fence->admits_destages || !counts_only_admitting) &&
        fence->overlaps(*entry_))
      ++count;
  });
  return count;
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
  locks_.fences_.erase_entry(entry_->range, entry_->serial);
  locks_.fences_.visit_overlaps(entry_->range, [this](FenceEntry* fence) {
    if (fence->serial > entry_->serial && fence->overlaps(*entry_)) remove_blocker(*fence);
  });
  for (BatchEntry& batch : locks_.batches_) std::erase(batch.blocked_fences, &*entry_);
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
  const uint32_t admitting_count = count_earlier_fences(/*counts_only_admitting=*/true);
  if (admitting_count != entry_->blocker_count) return false;
  action();
  return true;
}

bool RowLocks::Fence::is_behind_fence() const {
  const std::lock_guard lock(locks_.mutex_);
  return count_earlier_fences(/*counts_only_admitting=*/false) != 0;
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
