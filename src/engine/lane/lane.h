// A data journal, an intent journal and a cache, which serve a group of volumes on one thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "engine/lane/destager.h"
#include "engine/lane/read_balancer.h"
#include "engine/lane/replay.h"
#include "engine/lane/surplus_read_selector.h"

namespace ecvol {

struct LaneSetup {
  uint32_t index = 0;  // Lane 0 serves the catalog.
  uint32_t lane_count = 0;
  Channels* channels = nullptr;
  std::vector<Channels*> foreground_channels;  // Of all lanes.
  ReadBalancer* read_balancer = nullptr;       // Null for the catalog's lane, which has no foreground thread.
  size_t thread_index = 0;                     // In foreground_channels.
  Channels* intent_channels = nullptr;
  DestageThreadSelector* destage_thread_selector = nullptr;
  std::vector<Channels*> large_write_channels;   // Of the threads that help with a stream of large writes.
  std::vector<Channels*> surplus_read_channels;  // Of the rebuild threads.
};

// Gets each block of a read with its index, in any order and possibly on another thread.
using BlockConsumer = absl::FunctionRef<void(size_t index, const Block& block)>;

// Belongs to its executor.
class Lane {
 public:
  Lane(Array& array, JournalSpace& space, CacheBudget& budget, const LaneSetup& setup, const JournalState& data_state,
       const JournalState& intent_state);
  Executor& get_executor() const { return channels_.get_executor(); }

  // Makes the recovered records fully redundant (J5), restores the parity that they lack, and keeps them for start().
  Task<Status> recover(RecoveredJournal data, RecoveredJournal intents);
  // Replays the records and serves requests. The recovered journal states must be committed.
  void start();
  // After start(): whether the destage waits for repair_half_written_rows(). That call follows the load of the
  // checksums, and precedes all requests and windows. Any thread.
  bool has_half_written_rows() const { return !journaled_states_.empty(); }
  Task<> repair_half_written_rows();
  // Whether another recovery would still miss the records that the operator has given up. Any thread.
  bool has_lost_records() const { return has_lost_records_; }
  // Whether a damaged row needs a home write to an absent member (A12). Any thread.
  bool has_held_row() const { return destager_.has_held_row(); }

  // With `is_rewritten`, blocks without a keyed entry are compared with their parity (K9). The error is kDataLoss only
  // if every failure is a bad block.
  Task<Status> read_blocks(std::span<const uint64_t> addresses, BlockConsumer consumer, RequestDeadline deadline,
                           bool is_rewritten = false);
  // Whether a write of this account has to pass check_destage() before it is queued. That bounds the undestageable
  // blocks, and costs no read in a set without them.
  bool needs_destage_check(const DirtyAccount& account) const;
  // Reads what the destage of `writes` would read. Blocks of damaged rows pass while the lane's undestageable blocks
  // fit one compaction record (J15), and otherwise fail like a read.
  Task<Status> check_destage(std::span<const BlockWrite> writes, RequestDeadline deadline);
  // Whether a block that a read compares with its parity is verified now, even if it has no entry.
  bool can_verify_blocks() const;
  // Whether `bad-block discard` has replaced the block, whose read has just failed with kDataLoss, by poison.
  Task<bool> is_block_discarded(uint64_t address);
  // Whether the block is poison, or a placeholder of an earlier release.
  Task<bool> is_block_given_up(uint64_t address, bool counts_placeholders = true);
  // The keyed checksum entry of the block's current content, without reading the block. Nothing if it is unknown.
  Task<std::optional<uint32_t>> find_block_entry(uint64_t address);
  // Whether a cached checksum entry proves that the block is zero. False if only a read can tell.
  bool is_block_known_zero(uint64_t address) const;
  // The merge cannot free the checksum log, without which the tails do not move (K7).
  bool is_merge_blocked() const { return !array_.checksums.get_blocking_rows().empty(); }
  // Whether a read of any lane, or the catalog's destage, waits for a row that the members cannot supply.
  bool has_blocked_row() const {
    return budget_.undestageable_catalog_row_count != 0 ||
           array_.blocked_read_time.load() >= get_time() - context_.options.absence_timeout;
  }
  // A committed block that no destage has published yet, or null.
  const Block* find_cached_block(uint64_t address) const { return cache_.find_block(address); }
  bool is_block_undestageable(uint64_t address) const {
    return cache_.get_undestageable_rows().contains(context_.layout.locate_block(address).row);
  }
  Channels& get_channels() const { return channels_; }
  // The value of a bad block: as its member stores it, or as the other members decode it.
  Task<Result<Block>> read_bad_block(uint64_t address, bool is_stored, RequestDeadline deadline);
  Task<bool> rewrite_rows(std::vector<RowUpdate> updates) { return destager_.rewrite_rows(std::move(updates)); }
  // For requests that start on this executor.
  SharedEntry& get_scope_entry() { return scope_entry_; }
  WriteQueue& get_write_queue() { return write_queue_; }
  void expedite_destage() { destager_.expedite_dirty_rows(); }
  // Has a window read the selected rows at once, whose unreadable blocks may have returned since their last repair.
  void verify_undestageable_rows(const RowPredicate& is_selected);
  Task<bool> wait_until_trimmed(TimePoint deadline, RowPredicate is_row_awaited = nullptr) {
    return destager_.wait_until_trimmed(deadline, std::move(is_row_awaited));
  }

 private:
  Task<> trim_lost_records();
  void handle_commit();
  using CacheMisses = absl::InlinedVector<std::pair<BlockLocation, size_t>, 1>;  // With each block's index.
  // The blocks that the disks transfer for `misses`.
  size_t estimate_read_cost(const CacheMisses& misses) const;
  bool is_surplus_read(size_t block_count, size_t cost) const;
  Channels& choose_foreground_channels(size_t cost);
  // The addresses among `writes` that would add undestageable blocks. Fails like a read in an outage.
  Task<Result<std::vector<uint64_t>>> find_undestageable_writes(std::span<const BlockWrite> writes,
                                                                RequestDeadline deadline, bool is_blocked);
  bool try_admit_undestageable_writes(std::span<const uint64_t> addresses);
  Task<bool> copy_records(Journal& journal, const RecoveredJournal& recovered);

  Array& array_;
  Context& context_;
  Channels& channels_;
  const CacheBudget& budget_;
  const std::vector<Channels*> foreground_channels_;
  SurplusReadSelector surplus_selector_;
  ReadBalancer* const read_balancer_;
  const size_t thread_index_;
  const bool is_catalog_;
  Journal data_journal_;
  Journal intent_journal_;
  BlockCache cache_;
  WriteQueue write_queue_;
  Destager destager_;
  const uint64_t recovered_intent_end_;
  SharedEntry scope_entry_{context_.scope.get_tasks()};
  size_t foreground_read_cost_ = 0;  // Of its reads in flight on foreground threads.
  struct Admission {
    TimePoint time;
    bool was_cached = false;  // The block has been destaged if the cache no longer has it.
  };
  // The admitted blocks of damaged rows that the cache does not count as undestageable yet, by address.
  std::map<uint64_t, Admission> admitted_addresses_;
  std::atomic<bool> has_lost_records_ = false;
  LaneReplay replay_;
  std::vector<std::optional<RecoveredRow>> recovered_rows_;  // For its witnessed rows.
  std::map<uint64_t, BitMask> uncertain_positions_;          // start() takes these two from `replay_`.
  std::map<uint64_t, std::vector<RowUpdate>> journaled_states_;
  DirtyAccount recovered_account_;
};

}  // namespace ecvol
