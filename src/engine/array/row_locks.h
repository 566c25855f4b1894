// Keeps destage and the window walkers off each other's rows (R2).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "base/range_index.h"
#include "base/scope.h"
#include "base/spinning_mutex.h"
#include "engine/format/layout.h"

namespace ecvol {

// Thread-safe. A destage never waits for a fence: it skips the fenced rows and takes them later. A fence waits for the
// destages and the earlier fences that it overlaps. Destages do not exclude each other, because a row has one lane.
class RowLocks {
  struct FenceEntry {
    bool contains(uint64_t row) const;
    bool contains_any(std::span<const uint64_t> sorted_rows) const;
    bool overlaps(const FenceEntry& other) const;

    uint64_t serial = 0;  // In the order of creation.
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
    RowRange get_range() const { return entry_->range; }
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
    // The mutex is held for both.
    uint32_t count_earlier_fences(bool counts_only_admitting) const;
    void add_batch_blockers();

    RowLocks& locks_;
    const std::unique_ptr<FenceEntry> entry_;
    bool is_released_ = false;
  };

  // For a walk that repeats. It also erases the rows whose destage has the next turn because a fence of listed rows has
  // delayed it. That turn ends after `kDestageTurnDuration`, since the destage may need space that only the walk frees.
  void erase_fenced_rows(std::vector<uint64_t>& sorted_rows, TimePoint now = get_time());

  static constexpr Duration kDestageTurnDuration = 25ms;  // Covers two retries of a destage.

 private:
  static void remove_blocker(FenceEntry& fence);
  // Erases each row for which `excludes_row` holds of a fence that contains it. It is called for all such fences. The
  // mutex is held.
  void erase_rows(std::vector<uint64_t>& sorted_rows,
                  absl::FunctionRef<bool(FenceEntry&, uint64_t row)> excludes_row) const;

  SpinningMutex mutex_;
  RangeIndex<RowRange, uint64_t, FenceEntry*> fences_;
  uint64_t last_serial_ = 0;
  std::list<BatchEntry> batches_;
  // By delayed row. The time is kNoDeadline until a walk finds the row without a fence.
  absl::flat_hash_map<uint64_t, TimePoint> turn_end_times_;
};

}  // namespace ecvol
