// Moves one lane's cached blocks home, and trims the lane's journals behind them.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>

#include "engine/array/array.h"
#include "engine/lane/destage_thread_selector.h"
#include "engine/lane/parity_recovery.h"
#include "engine/lane/rejournaler.h"
#include "engine/lane/replay.h"
#include "engine/lane/write_queue.h"

namespace ecvol {

// Belongs to the lane's executor; reads and parity run on the thread that the selector chooses. A batch locks its rows,
// computes their parity, commits an intent, publishes the rows and unlocks them. It is trimmed when its home writes are
// settled.
class Destager {
 public:
  Destager(Array& array, JournalSpace& space, Journal& intent_journal, BlockCache& cache, CacheBudget& budget,
           WriteQueue& write_queue, DestageThreadSelector& thread_selector, Executor& executor, JournalFloors floors,
           uint32_t lane, uint64_t intent_tail);
  Task<> run();

  // Publishes the combined effect of the recovered intents before `end_sequence`. The cache has the data records,
  // and `recovered_rows` are what recover_parity() has made of the witnessed rows.
  void replay_rows(LaneReplay replay, std::vector<std::optional<RecoveredRow>> recovered_rows, uint64_t end_sequence);
  // Commits and publishes rows that the caller has fenced. Each has all its data blocks, and they ascend. The cached
  // blocks of these rows are newer. Returns false if the journal has no space for the I/O timeout.
  Task<bool> rewrite_rows(std::vector<RowUpdate> updates);
  void notify_commit();
  // The rows that are dirty now do not wait for `destage_delay`, unless the home writes are behind.
  void expedite_dirty_rows();
  // Whether a home writer has just reported a held row. Any thread.
  bool has_held_row() const { return held_write_time_.load() > get_time() - context_.timeouts.supervision_interval; }
  // Returns when the tails have passed every data record that is committed now, and their rows have left the overlay,
  // where the next owner of a freed extent would find them (V2). False at `deadline`. A block that cannot be destaged
  // or written home moves to newer records, and is awaited only if `is_row_awaited` is null or holds for its row.
  Task<bool> wait_until_trimmed(TimePoint deadline, RowPredicate is_row_awaited);

 private:
  struct Batch {
    bool can_be_trimmed() const;

    std::vector<RowUpdate> updates;
    std::vector<uint64_t> pins;
    uint64_t id = 0;
    uint64_t end_sequence = 0;  // Of its intents.
    uint64_t data_bytes = 0;
    uint64_t parity_bytes = 0;
    bool is_rewritten = false;  // Its rows may have poison.
    std::atomic<bool> is_settled = false;
    // The undetermined rows of its intents that were solved and published later (W4).
    std::vector<std::shared_ptr<Batch>> solved_batches;
    std::vector<std::multiset<uint64_t>::iterator> unpinned_rows;
  };

  // Rejournals the batch's held rows.
  struct HeldIntent {
    size_t count_entries() const { return batch->updates.size() + witnessed_rows.size(); }
    size_t count_blocks() const;
    bool fits_record(const Layout& layout) const;

    std::shared_ptr<Batch> batch;
    std::vector<WitnessedRow> witnessed_rows;  // Undetermined ones, which include those of the batch.
  };

  bool is_urgent() const;
  // Rows that have been dirty since this time or longer are due.
  TimePoint get_expedited_time() const;
  size_t get_max_batch_count() const;
  TimePoint get_due_time() const;
  bool try_reserve_intent(uint64_t block_count);
  bool try_start_batch(TimePoint now);
  size_t count_urgent_full_rows() const;
  void start_batch(TimePoint now, size_t max_row_count, bool is_compaction);
  Task<> run_batch(std::shared_ptr<Batch> batch, std::unique_ptr<RowLocks::BatchLock> lock, std::vector<uint64_t> rows,
                   bool is_compaction);
  Task<> retry_deferred_rows(std::vector<uint64_t> rows, Executor& read_executor, std::vector<Task<>> reads);
  // Runs on the intent's executor. Returns nothing if the scope stops.
  Task<std::optional<uint64_t>> commit_intent(RecordContent intent, bool is_compaction);
  void publish_batch(const std::shared_ptr<Batch>& batch, bool is_replayed);
  void list_poison_blocks(const Batch& batch);
  void trim_journals();
  Task<> finish_trim(uint64_t previous_data_tail, std::vector<std::shared_ptr<Batch>> batches);
  Task<> release_batches(std::vector<std::shared_ptr<Batch>> batches);

  // destager_replay.cc.
  void mark_unsolved_parities(const RecoveredRow& row);
  Task<> resolve_undetermined_rows();
  // Returns false if a solved row has to be tried again.
  bool try_publish_solved_rows(std::vector<std::optional<RecoveredRow>> recovered_rows);
  bool try_publish_solved_row(const WitnessedRow& row, RecoveredRow recovered);
  Task<> rejournal_undetermined_rows();
  // The oldest intent that an undetermined row needs, or the maximum.
  uint64_t find_needed_intent() const;
  // Whether a compaction record is permitted now (J14). It holds every undetermined row.
  bool can_compact_intents() const;
  // How many rows of a batch fit one intent beside the undetermined rows. Nothing if those alone exceed it.
  std::optional<size_t> count_additional_rows() const;

  // destager_rewrite.cc. Returns the number of leading rows that it has published.
  Task<size_t> try_rewrite_rows(std::span<RowUpdate> updates);

  // destager_held_rows.cc. A held row has a home write to an absent member that may not be omitted (A12).
  void collect_held_rows(const Batch& batch, std::set<uint64_t>& rows) const;
  Task<> run_held_row_pass();
  Task<> rejournal_held_rows();
  WitnessedRow* find_undetermined_row(uint64_t row);
  std::vector<HeldIntent> pack_held_rows(std::span<const uint64_t> rows);
  void add_unpinned_rows(Batch& batch);

  Array& array_;
  Context& context_;
  JournalSpace& space_;
  Journal& intent_journal_;
  BlockCache& cache_;
  CacheBudget& budget_;
  WriteQueue& write_queue_;
  DestageThreadSelector& thread_selector_;
  Executor& executor_;
  const JournalFloors floors_;
  const uint32_t lane_;
  const size_t max_row_count_;
  const uint64_t reserved_block_count_;  // For one intent.

  std::map<uint64_t, std::shared_ptr<Batch>> published_;  // By the sequence of their first intent.
  uint64_t intent_tail_;
  std::multiset<uint64_t> releasing_tails_;  // The data tail before each trim whose rows are still in the overlay.
  std::multiset<uint64_t> unpinned_rows_;    // Those in the overlay whose batch pins no data record.
  // Batch locks do not exclude each other, so these two keep a held row out of a batch while it is rejournaled.
  std::set<uint64_t> held_rows_;
  std::list<std::span<const uint64_t>> running_batch_rows_;
  Rejournaler rejournaler_{context_, cache_, write_queue_};
  std::vector<WitnessedRow> undetermined_rows_;  // In row order.
  // The writers of intents with undetermined rows exclude each other, so a solved row is never journaled again.
  bool is_compacting_ = false;    // A batch or a pass over the held rows does so.
  bool is_resolving_ = false;     // resolve_undetermined_rows() does so, or waits for that batch.
  bool is_blocked_ = false;       // The lane counts in blocked_lane_count.
  bool is_rejournaling_ = false;  // run_held_row_pass() is running.
  std::atomic<bool> has_held_write_ = false;
  std::atomic<TimePoint> held_write_time_ = TimePoint::min();
  std::atomic<TimePoint> intent_trim_time_ = TimePoint::min();  // When `intent_tail_` last advanced.
  TimePoint rewrite_time_;                                      // When a rewrite last started or made progress.
  TimePoint expedited_time_ = TimePoint::min();
  size_t running_count_ = 0;
  size_t trim_waiter_count_ = 0;
  bool is_idle_ = false;
  Notifier wake_;
  Notifier trimmed_;
};

}  // namespace ecvol
