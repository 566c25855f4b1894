// A data journal, an intent journal and a cache, which serve a group of volumes on one thread.
#pragma once

#include <vector>

#include "engine/lane/destager.h"
#include "engine/lane/read_balancer.h"
#include "engine/lane/replay.h"

namespace ecvol {

struct LaneSetup {
  uint32_t index = 0;  // Lane 0 serves the catalog.
  uint32_t lane_count = 0;
  Channels* channels = nullptr;
  std::vector<Channels*> foreground_channels;  // Of all lanes.
  ReadBalancer* read_balancer = nullptr;       // Null for the catalog's lane, which has no foreground thread.
  size_t thread_index = 0;                     // In foreground_channels.
  Channels* intent_channels = nullptr;
  std::vector<Channels*> destage_channels;      // Of all destage threads.
  std::vector<Channels*> helper_channels;       // For the destage, when it is behind.
  std::vector<Channels*> large_write_channels;  // Of the threads that help with a stream of large writes.
  std::vector<GroupCommitter*> committers;      // Member m belongs to committer m modulo their count. May be empty.
};

struct BlockReads {
  std::vector<Block> blocks;  // Null where the read failed.
  Status status;              // kDataLoss only if every failure is a bad block.
};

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

  // `is_rewritten` says that a partial write stores the blocks' bytes again.
  Task<BlockReads> read_blocks(std::span<const uint64_t> addresses, TimePoint deadline, bool is_rewritten = false);
  // Whether a write of this account has to pass check_destage() before it is queued. That bounds the undestageable
  // blocks, and costs no read in a set without them.
  bool needs_destage_check(const DirtyAccount& account) const;
  // Reads what the destage of `writes` would read, and fails like a read if a row cannot supply it.
  Task<Status> check_destage(std::span<const BlockWrite> writes, TimePoint deadline);
  // A committed block that no destage has published yet, or null.
  const Block* find_cached_block(uint64_t address) const { return cache_.find_block(address); }
  Channels& get_channels() const { return channels_; }
  // The value of a bad block: as its member stores it, or as the other members decode it.
  Task<Result<Block>> read_bad_block(uint64_t address, bool is_stored, TimePoint deadline);
  // For requests that start on this executor.
  SharedEntry& get_scope_entry() { return scope_entry_; }
  WriteQueue& get_write_queue() { return write_queue_; }
  Task<bool> wait_until_trimmed(TimePoint deadline, RowPredicate is_row_awaited = nullptr) {
    return destager_.wait_until_trimmed(deadline, std::move(is_row_awaited));
  }

 private:
  void handle_commit();
  // The committer whose messages should carry a read of only this block, or null.
  GroupCommitter* choose_read_committer(BlockLocation location);
  Channels& choose_read_channels(size_t block_count);
  Task<bool> copy_records(Journal& journal, const RecoveredJournal& recovered);

  Array& array_;
  Context& context_;
  Channels& channels_;
  const CacheBudget& budget_;
  const std::vector<Channels*> foreground_channels_;
  const std::vector<GroupCommitter*> committers_;
  ReadBalancer* const read_balancer_;
  const size_t thread_index_;
  Journal data_journal_;
  Journal intent_journal_;
  BlockCache cache_;
  WriteQueue write_queue_;
  Destager destager_;
  const uint64_t recovered_intent_end_;
  SharedEntry scope_entry_{context_.scope.get_tasks()};
  LaneReplay replay_;
  std::vector<std::optional<RecoveredRow>> recovered_rows_;  // For its witnessed rows.
  DirtyAccount recovered_account_;
};

}  // namespace ecvol
