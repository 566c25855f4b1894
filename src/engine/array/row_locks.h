// Keeps destage and the window walkers off each other's rows (R2).
#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "base/scope.h"
#include "engine/format/layout.h"

namespace ecvol {

// Thread-safe. A destage never waits for a fence: it skips the fenced rows and takes them later. A fence waits for the
// destages and the earlier fences that it overlaps. Destages do not exclude each other, because a row has one lane.
class RowLocks {
  struct FenceEntry {
    RowRange range;
    uint32_t blocker_count = 0;
    Notifier unblocked;
  };
  struct BatchEntry {
    std::vector<uint64_t> rows;
    std::vector<FenceEntry*> blocked_fences;
  };

 public:
  // Holds a batch's rows until it is destroyed.
  class BatchLock {
   public:
    // Removes the fenced rows from `sorted_rows`, and locks the others.
    BatchLock(RowLocks& locks, std::vector<uint64_t>& sorted_rows);
    BatchLock(const BatchLock&) = delete;
    BatchLock& operator=(const BatchLock&) = delete;
    ~BatchLock();

   private:
    RowLocks& locks_;
    std::list<BatchEntry>::iterator entry_;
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
