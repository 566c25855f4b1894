// One volume's extent map and requests.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "base/latency_histogram.h"
#include "base/range_index.h"
#include "engine/lane/lane.h"
#include "engine/volume/extent_map.h"
#include "engine/volume/lost_snapshot_blocks.h"
#include "engine/volume/overdue_writes.h"
#include "engine/volume/stored_trim.h"
#include "engine/volume/undo_log.h"
#include "engine/volume/undo_log_ids.h"
#include "engine/volume/volume.h"
#include "engine/volume/zeroed_extents.h"
#include "engine/volume/zeroing_queue.h"

namespace ecvol {

// Written by one executor.
struct LatencyRecorders {
  LatencyRecorder reads;
  LatencyRecorder small_writes;  // The pacer watches these.
  LatencyRecorder large_writes;
};

// Orders one volume's writes. The parts of a trim share its `arrival`, and precede it.
struct WriteOrder {
  auto operator<=>(const WriteOrder&) const = default;

  uint64_t arrival = 0;
  uint64_t part = 0;
};

struct SnapshotId {
  uint32_t log_id = 0;
  uint64_t size = 0;  // Of the volume at the cut.
};

struct LogSurvey {
  uint64_t wasted_weight = 0;  // As get_undo_weight() counts.
  bool may_improve = false;    // That includes unreadable keys which may return.
};

// What all volumes share.
struct VolumeServices {
  Context& context;
  Sessions& sessions;
  Checkpointer& checkpointer;
  // Commits the mapping of one of a volume's extents (V1).
  std::function<Task<Result<uint32_t>>(uint32_t volume_id, uint32_t volume_extent)> allocate_extent;
  // Commits that a volume no longer has these extents, and starts to free them (V5).
  std::function<Task<>(uint32_t volume_id, std::vector<uint32_t> extents)> release_extents;
  // Commits the volume's trim in progress (V8). Fails if the scope stops or the volume table is full.
  std::function<Task<TrimStoreResult>(uint32_t volume_id, StoredTrim trim)> store_trim;
  // As UndoLogServices::allocate_extents.
  std::function<Task<Result<std::vector<uint32_t>>>(uint32_t log_id, size_t count, bool may_expire)>
      allocate_log_extents;
  IndexTotals index_totals{};
  std::atomic<size_t> blocked_trim_count = 0;  // Stored trims that wait for damage beyond p.
  // If a part of the extent map is unreadable, an unmapped extent may hold data.
  std::atomic<bool> is_map_complete = true;
  std::atomic<bool> is_closed = false;                     // The controller answers no more requests.
  alignas(64) std::atomic<uint64_t> dirty_zero_bytes = 0;  // Of the requests that have passed a zeroing queue.
  std::atomic<TimePoint> next_scan_time{};                 // Limits the rate of all volumes' scan_extent() together.
  std::atomic<TimePoint> next_key_scan_time{};             // The same for find_lost_blocks().
  LostSnapshotBlocks lost_snapshot_blocks{};
};

// Belongs to the lane's executor, except for the methods that say otherwise.
class VolumeState : public std::enable_shared_from_this<VolumeState> {
 public:
  VolumeState(VolumeServices& services, Lane& lane, LatencyRecorders& latencies, ZeroingQueue& zeroing_queue,
              uint32_t id, uint64_t size);
  // Any thread.
  Executor& get_executor() const { return lane_.get_executor(); }
  uint32_t get_id() const { return id_; }
  const Lane& get_lane() const { return lane_; }
  uint64_t get_size() const { return size_.load(); }
  // Tenants' writes fail from now on. None is in progress.
  void refuse_writes() { is_template_ = true; }
  // For the clones of this template.
  std::shared_ptr<const ExtentMap> share_extent_map() const { return {shared_from_this(), &extent_map_}; }

  SharedEntry& get_scope_entry() const { return lane_.get_scope_entry(); }
  void set_size(uint64_t size);
  // Before the first request.
  void load_mapping(uint32_t volume_extent, uint32_t extent) { extent_map_.map_extent(volume_extent, extent); }
  // Before the first request, after the restoration of the catalog, or with null when a flattening is committed.
  void set_template(std::shared_ptr<const ExtentMap> map) { extent_map_.set_template(std::move(map)); }
  // After set_template() and load_mapping(), and before the first request. Finishes a trim that an earlier controller
  // has stored.
  void resume_trim(StoredTrim trim);

  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer, Duration queue_duration);
  // `block` is null, or its bytes are `data`.
  Task<Status> write_bytes(uint64_t offset, Bytes data, Duration queue_duration, const Block* block = nullptr);
  // Once `is_cancelled` is set, the request fails with kAborted if it still waits to take effect, and returns without
  // waiting for its zeros if it has committed.
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, Duration queue_duration,
                            const std::atomic<bool>* is_cancelled = nullptr);
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t length);
  Task<Status> resolve_bad_block(uint64_t offset, bool is_stored);
  // Overwrites a block of the last extent with zeros, if it lies after the volume's end.
  Task<Status> zero_padding_block(uint64_t block);
  // Starts no further release of extents. Returns when no write or change of the map is in progress, failed writes
  // included.
  Task<> retire_volume();
  // Returns when the reads and saves have ended that may hold the address of an extent that was released, or whose log
  // was dropped, before the call.
  Task<> wait_for_extent_users();
  // Returns when the array has all of the volume's blocks, and the tails have passed their records. Unless a tenant
  // writes again, the extent map stays as it is.
  Task<Status> wait_until_destaged(TimePoint deadline);
  // Copies shared blocks into the clone until `end_time`, and returns the bytes of the template that remain. With 0, no
  // read uses the template any more.
  Task<Result<uint64_t>> copy_template_blocks(TimePoint end_time);

  // Before the first request.
  void load_undo_logs(UndoLogIds ids, const std::map<uint32_t, std::vector<uint32_t>>& extents_by_log);
  // First writes after a takeover wait for this. They add duplicate keys unless a survey has read all keys.
  void permit_waste() {
    if (!undo_logs_.empty()) undo_logs_.back()->permit_waste();
  }
  // Restores the saved blocks of the loaded log `log_id`. No later key of this term adds to its wasted weight.
  Task<LogSurvey> survey_open_log(uint32_t log_id);
  // The extents that the open log has after it has saved `block_count` further blocks, at most.
  Task<Result<uint64_t>> count_log_extents(uint64_t block_count, TimePoint deadline);
  // Drops the logs that are no longer listed.
  void set_undo_logs(UndoLogIds ids);
  // A cut has three steps. The first holds trims back and waits for the one in progress, the second starts the log and
  // holds all writes back, and the third releases both. The third also follows an error of the first.
  Task<Status> prepare_cut(TimePoint deadline);
  void cut_volume(uint32_t log_id, uint32_t first_extent);
  void end_cut();
  // Returns when the writes that were queued at the last cut have committed, or can no longer commit.
  Task<> wait_for_writes_before_cut();
  Task<Status> read_snapshot(SnapshotId snapshot, uint64_t offset, MutableBytes buffer, Duration queue_duration);
  Task<Result<std::vector<AllocationRun>>> get_snapshot_allocation(SnapshotId snapshot, uint64_t offset,
                                                                   uint64_t length);
  Task<Result<std::vector<ChangeRun>>> get_snapshot_changes(SnapshotId snapshot, uint32_t earlier_log_id,
                                                            uint64_t offset, uint64_t length);
  // No tenant has the volume open during these two. The first returns the extents that the logs may need for the
  // second, which writes the snapshot's blocks until `end_time` and returns a bound on the bytes that remain.
  Task<Result<uint64_t>> prepare_rollback(uint32_t log_id, bool accepts_data_loss);
  Task<Result<uint64_t>> restore_blocks(uint32_t log_id, bool accepts_data_loss, TimePoint end_time);
  // The extents that merge_undo_log() may add to the log before the hidden log `log_id`. Nothing if it is not due.
  Task<std::optional<uint64_t>> plan_merge(uint32_t log_id);
  // Appends the keys that an older snapshot needs from a hidden log to the log before it. With true, they are
  // committed, and the volume no longer uses the hidden log.
  Task<bool> merge_undo_log(uint32_t log_id);

 private:
  // Both of the last two compare blocks without a keyed entry with their parity (K9).
  enum class ReadMode : uint8_t {
    kTenant,
    kRewrite,
    kStored,  // The volume's own blocks, with their markers and without the template's.
  };
  enum class WriteKind : uint8_t { kData, kZeros, kTrim };
  enum class TrimState : uint8_t { kSubmitted, kRefused, kPrepared, kAborted, kCommitted, kFinished };
  struct Trim {
    StoredTrim stored;
    TrimState state = TrimState::kSubmitted;
    TimePoint deadline = kNoDeadline;
    Status error{};  // Why it was aborted.
  };
  struct WriteSource {
    const uint8_t* data = nullptr;        // Null for zeros.
    const Block* block = nullptr;         // Set if `data` is all of this block, which then needs no copy.
    std::optional<bool> is_stored_value;  // Set if the block is bad and gets one of its own values.
    bool is_padding = false;
    bool is_trim_end = false;       // It completes a committed trim, which has saved the block and precedes later cuts.
    bool is_template_copy = false;  // Each shared block that reads as the template's gets that content.
    std::optional<VolumeBlockRange>
        skipped_blocks{};                    // The whole blocks of a trim, whose partial blocks this write zeroes.
    RequestDeadline deadline = kNoDeadline;  // Of the request, if it has waited before this write.
    const std::atomic<bool>* is_cancelled = nullptr;  // See write_zeroes().
  };
  struct WriteWaiters {
    Notifier changed;
    TimePoint blockage_time;  // Damage that has held the write up has held them up too.
  };
  // A write from its arrival until it has committed or can no longer commit.
  struct WriteEntry {
    Status check_cancellation() const {
      return is_cancelled != nullptr && *is_cancelled ? absl::AbortedError("the zero write is cancelled") : Status();
    }

    VolumeBlockRange blocks;  // Of the volume.
    WriteKind kind = WriteKind::kData;
    WriteOrder order;
    std::shared_ptr<WriteWaiters> waiters;          // Null until a later write waits for this one.
    std::optional<VolumeBlockRange> zeroed_blocks;  // The whole blocks of a zero write that has committed.
    bool is_overwritten = false;                    // A data write overlapped it, and may have committed later.
    bool is_indexed = false;                        // In `entry_index_`.
    bool is_queued = false;
    bool is_failed = false;
    bool precedes_cut = false;                        // It was queued at the last cut.
    const std::atomic<bool>* is_cancelled = nullptr;  // See write_zeroes().
    BlockageRecord blockage{};
  };
  using WriteEntries = std::list<WriteEntry>;
  using WriteIndex = RangeIndex<VolumeBlockRange, WriteOrder, WriteEntry*>;

  TimePoint get_deadline(TimePoint start_time, Duration queue_duration) const {
    return services_.sessions.get_request_deadline(start_time, queue_duration);
  }
  Status check_range(uint64_t offset, uint64_t length, bool has_payload) const;
  // Waits for the lease, without which another controller may have changed the volume (M4).
  Task<Status> confirm_authority(RequestDeadline deadline);
  // Returns `error`, unless it may rest on a size, a mapping or a bad block that another controller has changed.
  Task<Status> confirm_error(Status error, RequestDeadline deadline = kNoDeadline);
  Task<Status> refuse_template_write() {
    return confirm_error(absl::PermissionDeniedError("the volume is a template"));
  }
  Task<Status> wait_for_failed_writes(VolumeBlockRange blocks, RequestDeadline deadline);
  Task<Status> read_part(uint64_t offset, MutableBytes buffer, RequestDeadline deadline,
                         ReadMode mode = ReadMode::kTenant);

  // wait_for_earlier_reads() waits while the result exists.
  [[nodiscard]] auto enter_read_epoch() {
    size_t& read_count = read_counts_.back();
    ++read_count;
    return absl::Cleanup([this, &read_count] {
      --read_count;
      if (read_count == 0 && &read_count != &read_counts_.back()) changed_.notify_all();
    });
  }
  Task<> wait_for_earlier_reads();
  // `is_allocated` gets a block, and answers for its extent.
  std::vector<AllocationRun> list_allocation_runs(uint64_t offset, uint64_t length,
                                                  absl::FunctionRef<bool(uint64_t block)> is_allocated) const;

  // The write is ordered before the entry at `position`.
  Task<Status> write_range(uint64_t offset, uint64_t length, WriteSource source, WriteEntries::iterator position);
  static void notify_waiters(WriteEntry& entry);
  // The last earlier write that `entry` has to wait for, or null.
  WriteEntry* find_blocking_write(const WriteEntry& entry, bool reads_old_data);
  Task<Status> wait_for_earlier_writes(WriteEntries::iterator entry, bool reads_old_data, RequestDeadline deadline);
  // Whether a request that waits for a commit, for space or for another such request is blocked (P4).
  bool are_writes_blocked() const;
  // An undecided trim blocks the request if it overlaps `blocks`.
  template <typename Predicate>
  Task<bool> wait_for_writes(Notifier& notifier, Predicate predicate, RequestDeadline deadline,
                             VolumeBlockRange blocks = {}) {
    return services_.sessions.wait_for_request(notifier, predicate, deadline, [this, blocks] {
      return are_writes_blocked() || (is_trim_undecided_ && awaits_resumed_trim(blocks));
    });
  }
  // With `is_shared_only`, leaves the extents unmapped that have no shared block.
  Task<Status> map_extents(VolumeBlockRange blocks, RequestDeadline deadline, bool is_shared_only = false);
  Task<> allocate_extent(uint32_t volume_extent);
  bool is_allocation_blocked(RequestDeadline deadline) const;
  Task<Result<std::vector<BlockWrite>>> build_writes(uint64_t offset, uint64_t length, WriteSource source,
                                                     RequestDeadline deadline);
  Task<Result<std::vector<BlockWrite>>> build_template_copies(VolumeBlockRange blocks, RequestDeadline deadline);
  Task<> resolve_failed_write(WriteEntries::iterator entry, std::shared_ptr<WriteRequest> request);
  // Reads of the entry's blocks wait while it is set (J8).
  void set_failed(WriteEntry& entry, bool is_failed);
  // `position` is the end, or the entry of a trim.
  WriteEntries::iterator insert_entry(WriteEntries::iterator position, VolumeBlockRange blocks, WriteKind kind);
  // Few writes search `entry_index_`, so only they complete it. The entries that it lacks are the last of `entries_`.
  void complete_entry_index();
  void index_entry(WriteEntry& entry);
  void shrink_entry(WriteEntry& entry, VolumeBlockRange blocks);
  void remove_entry(WriteEntries::iterator entry);

  // The part of the extent that lies inside the volume.
  VolumeBlockRange get_extent_blocks(uint64_t volume_extent) const;
  // The part of `blocks` that consists of whole extents.
  VolumeBlockRange get_whole_extent_blocks(VolumeBlockRange blocks) const;
  bool fits_one_request(VolumeBlockRange blocks) const {
    return blocks.get_count() <= context_.layout.max_request_block_count;
  }
  Task<Status> check_trim_destage(StoredTrim trim, RequestDeadline deadline);
  // Both blocks change in one record.
  Task<Status> zero_partial_blocks(StoredTrim trim, WriteEntries::iterator position, RequestDeadline deadline);
  // Without the catalog, so at most one of its writes may have mapped blocks.
  Task<Status> journal_trim(StoredTrim trim, WriteEntries::iterator position, RequestDeadline deadline);
  // `deadline` applies to the first part, and each further part gets a full I/O timeout.
  Task<Status> journal_zeros(VolumeBlockRange blocks, WriteEntries::iterator position, RequestDeadline deadline);
  Task<Status> trim_range(StoredTrim range, TimePoint deadline_time, const std::atomic<bool>* is_cancelled);
  // Whether the bytes, which lie in one block, are as a zero write leaves them.
  Task<Result<bool>> are_bytes_zero(uint64_t offset, uint64_t length, RequestDeadline deadline);
  // Both return the XOR of the checksum entries of the partial blocks. Only the first reads those blocks.
  Task<Result<uint32_t>> compute_partial_block_entries(StoredTrim trim, RequestDeadline deadline);
  Task<std::optional<uint32_t>> find_partial_block_entries(StoredTrim trim);
  Task<TrimState> store_new_trim(Trim& trim);
  // Counts the volume's stored trim in `blocked_trim_count`.
  void set_trim_blocked(bool is_blocked);
  Task<> run_trim(std::shared_ptr<VolumeState> self, WriteEntries::iterator entry, std::shared_ptr<Trim> trim);
  // Both return what replaces the prepared trim: the first in its own term, and the second in a later one.
  Task<StoredTrim> commit_partial_blocks(WriteEntries::iterator entry, Trim& trim);
  Task<StoredTrim> decide_prepared_trim(StoredTrim trim);
  // These two return false if the controller stops, or the volume is deleted, before the catalog has `next_trim`.
  Task<bool> replace_stored_trim(StoredTrim next_trim);
  Task<bool> apply_trim(WriteEntries::iterator entry, StoredTrim next_trim);
  // Zeroes the partial blocks of a committed trim when they return.
  Task<> finish_trim_ends(StoredTrim trim);
  Task<bool> try_zero_trim_end(uint64_t offset, uint64_t length);
  Task<bool> is_block_given_up(uint64_t block);
  // Removes the entries of the blocks that are no partial blocks of `trim`.
  void release_trim_ends(const StoredTrim& trim);
  bool awaits_resumed_trim(VolumeBlockRange blocks) const;
  Task<> release_extents(std::vector<uint64_t> volume_extents);
  bool is_ending() const { return is_retired_ || services_.is_closed || context_.scope.is_stopped(); }

  Task<Status> wait_for_zeroing_turn(TurnQueue::Ticket& ticket, RequestDeadline deadline);
  // Counts the request in `dirty_zero_bytes` until it is destaged.
  Task<> charge_dirty_zeros(std::shared_ptr<VolumeState> self, std::shared_ptr<WriteRequest> request);
  // Takes each write when it ends.
  void track_zeroed_extents(const WriteEntry& entry);
  Task<> release_zeroed_extents(std::shared_ptr<VolumeState> self);
  // Lets one step of a background scan start in each interval, among all volumes that share `next_time`.
  Task<> wait_for_scan_turn(std::atomic<TimePoint>& next_time);
  // Reads the blocks that are not known to be zero, until one is not or until `end_time`.
  Task<> scan_extent(uint64_t volume_extent, TimePoint end_time);

  // volume_save.cc.
  void add_undo_log(uint32_t log_id, std::vector<uint32_t> extents);
  Task<> wait_for_last_save();
  Task<Status> wait_for_save(std::shared_ptr<WriteRequest> request, RequestDeadline deadline);
  // The first of `blocks` that a write has to save, or their end.
  uint64_t find_unsaved_block(const UndoLog& log, VolumeBlockRange blocks, VolumeBlockRange skipped_blocks) const;
  // Until the caller's next suspension, each block of the entry has a queued key in the newest log, and no cut holds
  // the volume (N1).
  Task<Status> save_old_blocks(WriteEntries::iterator entry, VolumeBlockRange skipped_blocks, RequestDeadline deadline);
  // Also waits until a checkpoint has proved the keys.
  Task<Status> save_trimmed_blocks(WriteEntries::iterator entry, RequestDeadline deadline);
  // False if only a read can tell.
  bool is_block_known_zero(uint64_t block) const;
  // `blocks` ascend.
  Task<Result<std::vector<OldBlock>>> read_old_blocks(std::vector<uint64_t> blocks, RequestDeadline deadline);
  Task<Result<OldBlock>> read_old_block(uint64_t block, RequestDeadline deadline);
  // Whether the operator has given up the stored block that makes a read of `block` fail.
  Task<bool> is_old_block_discarded(uint64_t block, RequestDeadline deadline);
  // Queues the keys of `blocks` once `previous_part` has committed.
  Task<Status> save_part(const WriteEntry& entry, UndoLog& log, std::vector<uint64_t> blocks,
                         std::shared_ptr<WriteRequest> previous_part, RequestDeadline deadline);
  void report_lost_blocks(std::span<const OldBlock> blocks);
  // Ends early if the log is sealed or dropped.
  Task<Status> append_old_blocks(UndoLog& log, std::span<OldBlock> blocks, RequestDeadline deadline);

  // volume_log_space.cc.
  Task<> restore_inherited_blocks(std::shared_ptr<VolumeState> self);

  // volume_snapshot_read.cc.
  Status check_snapshot(SnapshotId snapshot, uint64_t offset, uint64_t length) const;
  Task<Status> confirm_snapshot(SnapshotId snapshot, Status status, RequestDeadline deadline);
  Task<Status> visit_undo_indexes(SnapshotId snapshot, VolumeBlockRange blocks,
                                  absl::FunctionRef<bool(const UndoIndex&)> visitor, RequestDeadline deadline);
  // Sets those of `entries` that are empty and have a key. They stand for the blocks from `first_block` on.
  Task<Status> find_undo_entries(SnapshotId snapshot, uint64_t first_block, std::span<std::optional<UndoEntry>> entries,
                                 RequestDeadline deadline);
  // Reads blocks that a snapshot shares with the volume.
  Task<Status> read_shared_part(uint64_t offset, MutableBytes buffer, RequestDeadline deadline);
  Task<Status> read_snapshot_part(SnapshotId snapshot, uint64_t offset, MutableBytes buffer, RequestDeadline deadline);

  // volume_compaction.cc. `logs` are those of a snapshot or bookmark, the hidden ones after it, and the one to merge.
  using UndoLogs = std::vector<std::shared_ptr<UndoLog>>;
  using NeededKeys = std::vector<std::pair<uint64_t, UndoEntry>>;
  bool is_merge_cancelled(const UndoLogs& logs) const;
  // It stays an upper bound while the log of that snapshot or bookmark is the first of its logs.
  struct MergeEstimate {
    uint32_t first_log_id = 0;
    bool has_content = false;
    uint64_t extent_count = 0;
  };
  // Empty unless `log_id` is hidden and sealed.
  UndoLogs list_merge_logs(uint32_t log_id) const;
  // Passes the last log's keys that no other of `logs` has to `consumer`, some at a time.
  Task<Status> read_needed_keys(const UndoLogs& logs, absl::FunctionRef<Task<Status>(const NeededKeys&)> consumer);
  Task<Status> move_keys(const UndoLogs& logs, std::span<const NeededKeys::value_type> keys);

  // volume_lost_blocks.cc.
  void request_lost_block_scan();
  // Repeats `read_some_keys` until it returns true, the log is dropped or the result is no longer needed.
  Task<> scan_log(const UndoLog& log, absl::FunctionRef<Task<Result<bool>>()> read_some_keys);
  Task<> update_lost_blocks(std::shared_ptr<UndoLog> log, absl::btree_set<uint64_t>& blocks);
  Task<> find_lost_blocks(std::shared_ptr<VolumeState> self);

  // volume_rollback.cc.
  struct Rollback;
  Task<Status> wait_for_all_keys();
  // The log `log_id` and the later ones.
  UndoLogs list_logs_from(uint32_t log_id) const;
  // Starts `rollback` anew if its logs have changed.
  Status update_rollback(Rollback& rollback, uint32_t log_id) const;
  Task<Status> read_rollback_keys(Rollback& rollback, bool skips_lost_keys);
  // Reads the content of the first pending keys. It is null for zeros.
  Task<Result<std::vector<OldBlock>>> read_restored_blocks(const Rollback& rollback, bool accepts_data_loss);
  // `blocks` are consecutive, and either all or none of them have content.
  Task<Status> restore_range(std::span<const OldBlock> blocks);

  VolumeServices& services_;
  Context& context_;
  Lane& lane_;
  LatencyRecorders& latencies_;
  ZeroingQueue& zeroing_queue_;
  const uint32_t id_;
  std::atomic<uint64_t> size_ = 0;
  std::atomic<bool> is_template_ = false;
  ExtentMap extent_map_;
  uint64_t copied_block_count_ = 0;  // The blocks below it read the same without the template (V15).
  ZeroedExtents zeroed_extents_;
  VolumeBlockRange trimmed_blocks_;   // As committed in the catalog.
  VolumeBlockRange prepared_blocks_;  // Those that an earlier term's prepared trim touches, until it is decided.
  // By block, the entries of an earlier term's trim for its partial blocks.
  std::map<uint64_t, WriteEntries::iterator> trim_ends_;
  // The reads in progress, by epoch. Each wait_for_earlier_reads() starts an epoch.
  std::list<size_t> read_counts_{0};
  uint64_t first_read_epoch_ = 0;
  WriteStream stream_;
  std::vector<std::shared_ptr<UndoLog>> undo_logs_;     // Oldest first.
  std::vector<std::shared_ptr<UndoLog>> dropped_logs_;  // Their extents may still be in use.
  UndoLogIds log_ids_;
  std::shared_ptr<WriteRequest> last_save_;  // The last request of a log in `stream_`.
  // The newest log's saved blocks get those of the logs from the first of these on, if it is the second.
  std::pair<uint32_t, uint32_t> inherited_log_ids_;
  std::map<uint32_t, MergeEstimate> merge_estimates_;  // By hidden log.
  uint64_t cut_count_ = 0;
  std::shared_ptr<Rollback> rollback_;  // The progress of restore_blocks() in this term, or null.
  const std::shared_ptr<IndexAccount> index_account_ =
      std::make_shared<IndexAccount>(services_.index_totals, context_.options.max_snapshot_index_bytes);
  bool is_cut_prepared_ = false;
  bool is_held_ = false;        // By a cut.
  bool has_lost_keys_ = false;  // A log that a snapshot reads has had one in this term.
  bool is_lost_block_scan_requested_ = false;
  bool is_scanning_lost_blocks_ = false;
  OverdueWrites overdue_writes_;
  WriteEntries entries_;  // In arrival order.
  WriteIndex entry_index_;
  WriteIndex zero_write_index_;  // The entries of kind kZeros that are not overwritten.
  uint64_t last_write_serial_ = 0;
  uint64_t zeroing_round_ = 0;
  uint64_t saving_round_ = 0;
  size_t unqueued_count_ = 0;
  size_t failed_count_ = 0;
  size_t map_change_count_ = 0;
  bool is_trimming_ = false;
  bool is_trim_blocked_ = false;
  bool is_trim_undecided_ = false;  // An earlier term's trim waits for an unreadable partial block.
  bool is_releasing_ = false;
  bool is_retired_ = false;
  Notifier changed_;
};

}  // namespace ecvol
