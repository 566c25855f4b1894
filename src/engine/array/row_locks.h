// Keeps destage and the window walkers off each other's rows (R2).
#pragma once

#include <functional>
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
    bool contains(uint64_t row) const;
    bool contains_any(std::span<const uint64_t> sorted_rows) const;
    bool overlaps(const FenceEntry& other) const;

    RowRange range;
    std::vector<uint64_t> rows;  // Empty if all of `range` is fenced.
    bool admits_destages = false;
    bool has_delayed_destage = false;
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

  // From construction to release() no destage starts in its rows, unless it admits them.
  class Fence {
   public:
    // If `sorted_rows` is not empty, only these rows of `range` are fenced.
    Fence(RowLocks& locks, RowRange range, std::vector<uint64_t> sorted_rows = {});
    Fence(const Fence&) = delete;
    Fence& operator=(const Fence&) = delete;
    ~Fence() { release(); }
    // Only get_range() may be called afterwards.
    void release();
    RowRange get_range() const { return range_; }
    // Every holder lets go when the scope stops, so this always ends.
    Task<> wait_until_exclusive();
    // Returns false if the fence is not exclusive at `deadline`.
    Task<bool> wait_until_exclusive(TimePoint deadline);
    // Calls `action` if only fences that admit destages block this one. None of them becomes exclusive during the call.
    bool try_run_admitted(const std::function<void()>& action);
    bool is_behind_fence() const;
    bool has_delayed_destage() const;
    // Lets destages change the rows during a long wait. Later fences still wait.
    void admit_destages();
    // Follows admit_destages(), and returns when the fence is exclusive.
    Task<> exclude_destages();

   private:
    // The mutex is held.
    void add_batch_blockers();

    RowLocks& locks_;
    const RowRange range_;
    std::list<FenceEntry>::iterator entry_;
    bool is_released_ = false;
  };

  void erase_fenced_rows(std::vector<uint64_t>& sorted_rows);

 private:
  static void remove_blocker(FenceEntry& fence);
  static void erase_rows(const FenceEntry& fence, std::vector<uint64_t>& sorted_rows);

  std::mutex mutex_;
  std::list<FenceEntry> fences_;  // In the order of their creation.
  std::list<BatchEntry> batches_;
};

}  // namespace ecvol
