// Moves one lane's cached blocks home, and trims the lane's journals behind them.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "engine/array/array.h"
#include "engine/lane/write_queue.h"

namespace ecvol {

using RowPredicate = std::function<bool(uint64_t row)>;

// Belongs to the lane's executor; reads and parity run on the intent's executor or a helper's. A batch locks its rows,
// computes their parity, commits an intent, publishes the rows and unlocks them. It is trimmed when its home writes are
// settled.
class Destager {
 public:
  Destager(Array& array, JournalSpace& space, Journal& intent_journal, BlockCache& cache, CacheBudget& budget,
           WriteQueue& write_queue, std::vector<Channels*> helper_channels, Executor& executor, SegmentFloors floors,
           uint32_t lane, uint64_t intent_tail);
  Task<> run();

  // Publishes the combined effect of the recovered intents before `end_sequence`.
  void publish_recovered_rows(std::vector<RowUpdate> updates, uint64_t end_sequence);
  void notify_commit();
  // Returns when the tails have passed every data record that is committed now, and their rows have left the overlay,
  // where the next owner of a freed extent would find them (V2). False at `deadline`. A block that cannot be destaged
  // moves to newer records, and is awaited only if `is_row_awaited` is null or holds for its row.
  Task<bool> wait_until_trimmed(TimePoint deadline, RowPredicate is_row_awaited);

 private:
  struct Batch {
    std::vector<RowUpdate> updates;
    std::vector<uint64_t> pins;
    uint64_t id = 0;
    uint64_t end_sequence = 0;  // Of its intents.
    uint64_t data_bytes = 0;
    uint64_t parity_bytes = 0;
    std::atomic<bool> is_settled = false;
  };

  bool is_urgent() const;
  bool needs_help() const;
  bool are_home_writers_behind() const;
  TimePoint get_due_time() const;
  void start_batch(TimePoint now);
  Task<> run_batch(std::shared_ptr<Batch> batch, std::unique_ptr<RowLocks::BatchLock> lock, std::vector<uint64_t> rows);
  Task<> carry_rows(std::vector<uint64_t> rows);
  void publish_batch(const std::shared_ptr<Batch>& batch, bool is_replayed);
  void trim_journals();
  Task<> finish_trim(uint64_t previous_data_tail, std::vector<std::shared_ptr<Batch>> batches);
  Task<> release_batches(std::vector<std::shared_ptr<Batch>> batches);

  Array& array_;
  Context& context_;
  JournalSpace& space_;
  Journal& intent_journal_;
  BlockCache& cache_;
  CacheBudget& budget_;
  WriteQueue& write_queue_;
  const std::vector<Channels*> helper_channels_;
  Executor& executor_;
  const SegmentFloors floors_;
  const uint32_t lane_;
  const size_t max_row_count_;
  const uint64_t reserved_block_count_;  // For one intent.

  std::map<uint64_t, std::shared_ptr<Batch>> published_;  // By the sequence of their first intent.
  uint64_t intent_tail_;
  std::multiset<uint64_t> releasing_tails_;     // The data tail before each trim whose rows are still in the overlay.
  std::map<uint64_t, TimePoint> carried_rows_;  // When each was last carried, until it is published.
  bool is_carrying_ = false;
  size_t running_count_ = 0;
  size_t own_count_ = 0;  // Of those, on the intent's thread.
  size_t helped_count_ = 0;
  size_t trim_waiter_count_ = 0;
  bool is_idle_ = false;
  Notifier wake_;
  Notifier trimmed_;
};

}  // namespace ecvol
