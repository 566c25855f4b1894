// Moves one lane's cached blocks home, and trims the lane's journals behind them.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "engine/array/array.h"
#include "engine/lane/parity_recovery.h"
#include "engine/lane/replay.h"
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

  // Publishes the combined effect of the recovered intents before `end_sequence`. The cache has the data records,
  // and `recovered_rows` are what recover_parity() has made of the witnessed rows.
  void replay_rows(LaneReplay replay, std::vector<std::optional<RecoveredRow>> recovered_rows, uint64_t end_sequence);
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
    bool has_undetermined_rows = false;  // Its intents are needed until those are carried or published (W4).
  };

  bool is_urgent() const;
  bool should_offload() const;
  bool are_home_writers_behind() const;
  TimePoint get_due_time() const;
  Duration get_carry_interval() const { return context_.options.absence_timeout / 8; }
  void start_batch(TimePoint now);
  Task<> run_batch(std::shared_ptr<Batch> batch, std::unique_ptr<RowLocks::BatchLock> lock, std::vector<uint64_t> rows);
  Task<> carry_rows(std::vector<uint64_t> rows);
  void publish_batch(const std::shared_ptr<Batch>& batch, bool is_replayed);
  void trim_journals();
  Task<> finish_trim(uint64_t previous_data_tail, std::vector<std::shared_ptr<Batch>> batches);
  Task<> release_batches(std::vector<std::shared_ptr<Batch>> batches);

  // destager_replay.cc.
  void mark_unsolved_parities(const RecoveredRow& row);
  Task<> resolve_undetermined_rows();
  // Returns false if a solved row has to be tried again.
  Task<bool> try_publish_solved_rows();
  Task<bool> try_publish_solved_row(const WitnessedRow& row, RecoveredRow recovered);
  Task<> carry_undetermined_rows();
  // Returns the intent's batch, which is empty and not settled, or null if the scope stops.
  Task<std::shared_ptr<Batch>> commit_carried_intent(std::span<const WitnessedRow> rows);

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
  std::multiset<uint64_t> releasing_tails_;      // The data tail before each trim whose rows are still in the overlay.
  std::map<uint64_t, TimePoint> carried_rows_;   // When each was last carried, until it is published.
  std::vector<WitnessedRow> undetermined_rows_;  // In row order.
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
