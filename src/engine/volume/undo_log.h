// The old content of the blocks that a volume has written between one snapshot and the next.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <functional>
#include <memory>

#include "engine/lane/lane.h"
#include "engine/volume/index_window.h"

namespace ecvol {

// Stands for an extent of a log that the extent map lacks. Extent 0 is the catalog's.
inline constexpr uint32_t kMissingLogExtent = 0;

// The functions are not called after the log has been dropped.
struct UndoLogServices {
  Context& context;
  Sessions& sessions;
  Lane& lane;
  std::shared_ptr<IndexAccount> index_account;  // Of the volume.
  // Queues a request in the volume's stream, so that it commits before the volume's later writes (N1).
  std::function<void(std::shared_ptr<WriteRequest>)> enqueue_request;
  // Commits the log's next 1 to `count` extents (V1). With `may_expire`, snapshots may expire for their space.
  std::function<Task<Result<std::vector<uint32_t>>>(size_t count, bool may_expire)> allocate_extents;
};

struct OldBlock {
  UndoKey key;
  Block content;  // For kCopy.
};

// Belongs to the executor of the volume's lane. Only the volume's newest log gets the keys of writes, and the others
// are sealed.
class UndoLog : public std::enable_shared_from_this<UndoLog> {
 public:
  using KeyConsumer = absl::FunctionRef<void(uint64_t block, UndoEntry entry)>;

  // The extents are zero, unless seal_log() or start_loading() follows at once.
  UndoLog(UndoLogServices services, uint32_t id, std::vector<uint32_t> extents);
  uint32_t get_id() const { return id_; }
  // Finds the end of the keys that earlier terms have stored.
  void start_loading();
  bool is_loaded() const { return is_loaded_; }
  Task<Status> wait_until_loaded(RequestDeadline deadline);
  // Until permit_waste(), a loaded log takes no key, and its load waits for an unreadable end that may return.
  bool may_waste_space() const { return may_waste_space_; }
  void permit_waste();
  // Waits for the load and for permit_waste(). Unreadable keys fail no write, so it permits their waste itself.
  Task<Status> wait_until_writable(RequestDeadline deadline);
  // Returns whether the log is loaded, and false once unreadable keys delay that.
  Task<bool> wait_for_load_attempt();
  // Says that only unreadable keys delay permit_waste().
  void set_keys_blocked();
  // A later log gets the further keys. `is_stored` says that an earlier term has written this one.
  void seal_log(bool is_stored = false);
  // No further operation starts.
  void drop_log();
  bool is_dropped() const { return is_dropped_; }
  bool accepts_keys() const { return !is_sealed_; }
  // The extents of this log and of later ones are not freed while the result exists.
  [[nodiscard]] auto pin_extents() {
    ++pin_count_;
    return absl::Cleanup([this] {
      if (--pin_count_ == 0) changed_.notify_all();
    });
  }
  Task<> wait_until_unpinned();

  // Includes the keys that are queued.
  const SavedBlocks& get_saved_blocks() const { return saved_blocks_; }
  // Queues the keys and copies of the leading `blocks` that have space, and returns their number.
  size_t append_blocks(std::span<OldBlock> blocks);
  // Returns after one attempt to get the extents that append_blocks() has lacked for `blocks`. That may have dropped
  // the log.
  Task<Status> wait_for_extents(std::span<const OldBlock> blocks, RequestDeadline deadline,
                                std::function<bool()> is_blocked);
  // Queues all of `blocks` in a sealed log, and lets no snapshot expire for their space.
  Task<Status> append_merged_blocks(std::span<OldBlock> blocks, std::function<bool()> is_cancelled);
  size_t get_extent_count() const { return extents_.size(); }
  UndoPosition get_head() const { return head_; }
  bool has_uncommitted_keys();

  // Calls `visitor` with a window that has all keys of `blocks` that are committed now. After an error it gets a prefix
  // of them, or is not called. Without `needs_entries`, the window has one bit for each block.
  Task<Status> visit_keys(VolumeBlockRange blocks, bool needs_entries,
                          absl::FunctionRef<void(const IndexWindow&)> visitor, RequestDeadline deadline);
  // Passes some committed keys from `cursor` on to `consumer`, in their order, and advances `cursor` over them. Returns
  // whether no committed key follows. After an error, `cursor` is at the unreadable key.
  Task<Result<bool>> read_keys(UndoPosition& cursor, KeyConsumer consumer, RequestDeadline deadline);
  // Whether the key block at `cursor`, for which read_keys() has returned kDataLoss, can never return.
  Task<bool> is_key_block_lost(UndoPosition cursor, RequestDeadline deadline);
  // `block` needs no further key. The saved blocks are incomplete for a while after a takeover.
  void restore_saved_block(uint64_t block) {
    if (!is_sealed_) saved_blocks_.insert_block(block);
  }

 private:
  struct QueuedRequest {
    std::shared_ptr<WriteRequest> request;
    UndoPosition end;
  };

  // The keys that readers have loaded, which are released when they are idle.
  struct LoadedKeys {
    IndexWindow window;
    UndoPosition end{};
    TimePoint use_time{};
    uint64_t charged_size = 0;  // See IndexAccount.
    size_t scan_count = 0;      // In progress.
  };

  KeyBlockId get_key_block_id(UndoPosition position) const {
    return {id_, position.extent_index, static_cast<uint32_t>(position.get_key_block_index())};
  }
  // Reads some key blocks of the cursor's extent, and advances the cursor over their keys, at most to `key_count`.
  // Returns whether the extent has no further key. `last_block` gets the last block with a key.
  Task<Result<bool>> scan_keys(UndoPosition& cursor, std::optional<uint64_t> key_count, KeyConsumer consumer,
                               RequestDeadline deadline, KeyBlock* last_block = nullptr);
  RequestDeadline get_load_deadline() { return {context_.get_io_deadline(), &load_blockage_}; }
  Task<Result<bool>> retry_during_outage(absl::FunctionRef<Task<Result<bool>>()> step);
  // Adds the keys of the cursor's extent to `saved_blocks_`, until its end or until `max_key_block_count`.
  Task<Status> load_extent(UndoPosition& cursor, KeyBlock* last_block, uint64_t max_key_block_count = UINT64_MAX);
  // Moves `cursor`, which is at the start of a key block, behind the last key of its extent in a few reads.
  Task<Result<bool>> search_extent_end(UndoPosition& cursor, KeyBlock& last_block);
  // The first index from `begin` on whose block fails `is_used`, or `end`. No used block follows an unused one.
  Task<Result<uint64_t>> find_unused_block(uint64_t begin, uint64_t end,
                                           absl::FunctionRef<uint64_t(uint64_t)> get_address,
                                           absl::FunctionRef<bool(uint64_t index, const Block&)> is_used);
  Task<Status> wait_for_keys(std::function<bool()> is_ready, RequestDeadline deadline);
  Task<> load_keys(std::shared_ptr<UndoLog> self);
  void enqueue_keys(std::vector<BlockWrite> copies);
  Task<> allocate_extents(std::shared_ptr<UndoLog> self, size_t count, bool may_expire);
  // Those that cover `blocks` and have advanced most, or new ones.
  std::shared_ptr<LoadedKeys> select_loaded_keys(VolumeBlockRange blocks, bool needs_entries);
  Task<Status> update_loaded_keys(LoadedKeys& keys, RequestDeadline deadline);
  Task<> release_idle_keys(std::shared_ptr<UndoLog> self, std::weak_ptr<LoadedKeys> weak_keys);
  void release_keys(const LoadedKeys& keys);

  const UndoLogServices services_;
  Context& context_;
  const uint32_t id_;
  std::vector<uint32_t> extents_;
  UndoPosition head_;
  KeyBlock head_block_;  // The keys before `head_` in its key block.
  std::deque<QueuedRequest> queued_requests_;
  UndoPosition committed_end_;  // As of the last has_uncommitted_keys(). Earlier extents never change.
  SavedBlocks saved_blocks_;
  BlockageRecord load_blockage_;                          // Damage that holds the load up holds its waiters up too.
  std::vector<std::shared_ptr<LoadedKeys>> loaded_keys_;  // The most recently selected are last.
  size_t prefetch_extent_count_ = 0;                      // The size of `extents_` at the last allocation ahead.
  size_t pin_count_ = 0;
  bool is_loaded_ = true;
  bool may_waste_space_ = true;
  bool are_keys_blocked_ = false;
  bool is_sealed_ = false;
  bool is_dropped_ = false;
  bool is_allocating_ = false;
  bool has_allocation_failed_ = false;
  Notifier changed_;
};

}  // namespace ecvol
