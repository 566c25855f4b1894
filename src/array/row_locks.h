// Keeps destage and the window walkers off each other's rows (R2).
#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "base/scope.h"
#include "layout/layout.h"

namespace ecvol {

// Thread-safe. A destage either skips the fenced rows and takes them later, or waits for their fences. A fence waits
// for the destages and the fences that it overlaps. Every wait is for an entry that was created earlier, so there is no
// cycle. Destages do not exclude each other, because a row has one lane.
class RowLocks {
  struct FenceEntry {
    RowRange range;
    uint32_t blocker_count = 0;
    Notifier unblocked;
  };
  struct BatchEntry {
    std::vector<uint64_t> rows;
    std::vector<FenceEntry*> blocked_fences;
    std::vector<const FenceEntry*> awaited_fences;
    Notifier unblocked;
  };

 public:
  // Holds a batch's rows until it is destroyed.
  class BatchLock {
   public:
    // Locks `sorted_rows`. The fenced ones are removed from it, unless `waits_for_fences` is set.
    BatchLock(RowLocks& locks, std::vector<uint64_t>& sorted_rows, bool waits_for_fences);
    BatchLock(const BatchLock&) = delete;
    BatchLock& operator=(const BatchLock&) = delete;
    ~BatchLock();
    // The rows that were fenced at construction, counted once for each fence.
    size_t get_fenced_row_count() const { return fenced_row_count_; }
    // Every fence is lifted when the scope stops, so this always ends.
    Task<> wait_until_unfenced();

   private:
    RowLocks& locks_;
    std::list<BatchEntry>::iterator entry_;
    size_t fenced_row_count_ = 0;
  };

  // From construction to destruction no destage starts in the range.
  class Fence {
   public:
    Fence(RowLocks& locks, RowRange range);
    Fence(const Fence&) = delete;
    Fence& operator=(const Fence&) = delete;
    ~Fence();
    RowRange get_range() const { return entry_->range; }
    // Every holder lets go when the scope stops, so this always ends.
    Task<> wait_until_exclusive();

   private:
    RowLocks& locks_;
    std::list<FenceEntry>::iterator entry_;
  };

 private:
  static void remove_blocker(FenceEntry& fence);

  std::mutex mutex_;
  std::list<FenceEntry> fences_;  // In the order of their creation.
  std::list<BatchEntry> batches_;
};

}  // namespace ecvol
