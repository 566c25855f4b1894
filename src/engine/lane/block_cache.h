// One lane's committed blocks that are not destaged yet, and the data records that hold them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <set>

#include "engine/format/options.h"
#include "engine/lane/records.h"

namespace ecvol {

// Shared by all lanes.
struct CacheBudget {
  bool is_overloaded(const EngineOptions& options) const {
    return dirty_bytes.load(std::memory_order_relaxed) > options.max_dirty_bytes / 2;
  }
  bool is_destage_behind(const EngineOptions& options) const {
    return dirty_bytes.load(std::memory_order_relaxed) > options.max_dirty_bytes / 3 ||
           journal_bytes.load(std::memory_order_relaxed) > options.max_journal_bytes / 2;
  }

  alignas(64) std::atomic<uint64_t> dirty_bytes = 0;      // Admitted, and not yet published by a destage.
  alignas(64) std::atomic<uint64_t> journal_bytes = 0;    // Held by untrimmed records.
  alignas(64) std::atomic<uint64_t> unsettled_bytes = 0;  // Data that is published and not yet trimmed.
  // Cached blocks of undestageable rows. They are not in dirty_bytes, so they hold up no other write (P7).
  alignas(64) std::atomic<uint64_t> undestageable_bytes = 0;
  // The zeroing of released extents waits for these rows (V2), and not for the undestageable rows of a volume.
  std::atomic<uint64_t> undestageable_catalog_row_count = 0;
  // Journals that refuse ordinary records, and whose undetermined rows or undestageable blocks exceed a compaction
  // record.
  std::atomic<uint32_t> blocked_lane_count = 0;
  // Lanes whose large request has waited long for journal space. Other writes leave the freed space to them.
  alignas(64) std::atomic<uint32_t> starved_lane_count = 0;
};

// One volume's share of dirty_bytes. It must outlive the volume's blocks in the cache.
struct DirtyAccount {
  uint64_t dirty_bytes = 0;
  uint64_t undestageable_block_count = 0;
};

// Belongs to the lane's executor.
class BlockCache {
 public:
  BlockCache(const Layout& layout, CacheBudget& budget, uint64_t tail)
      : layout_(layout), budget_(budget), tail_(tail) {}

  // The account pays for each block from admission until it is superseded or destaged.
  void charge_account(DirtyAccount& account, uint64_t block_count);
  // The shared budget follows the accounts only when this is called, once per record or batch.
  void update_budget();
  // Takes the next record. Its blocks become readable at once, or with the request's last part.
  void apply_record(DataRecord record, std::span<DirtyAccount* const> accounts, TimePoint now);
  // Whether this lane has over a third of the set's dirty data, so that its threads are busier than the others.
  bool is_dominant() const {
    return 3 * block_count_ * kBlockSize > budget_.dirty_bytes.load(std::memory_order_relaxed);
  }
  const Block* find_block(uint64_t address) const;
  BitMask get_positions(uint64_t row) const;
  // How many of the rows that take_rows() would return next have all their data cached, up to the first that has not.
  size_t count_leading_full_rows(size_t max_row_count) const;
  // Drops the block if `block` is still its newest version.
  void drop_block(BlockLocation location, const Block& block);

  // The rows that wait for destage, oldest first. A row that is taken is not listed again until it is returned.
  std::optional<TimePoint> get_oldest_time() const;
  std::optional<TimePoint> get_retry_time() const;
  std::vector<uint64_t> take_rows(TimePoint dirty_before, TimePoint now, size_t max_row_count, size_t max_block_count);
  // The newest version of each of the row's blocks. Adds to `pins` the records that hold them, and pins those.
  RowUpdate pick_blocks(uint64_t row, std::vector<uint64_t>& pins);

  // Starts to load what return_row() needs for these taken rows.
  void prefetch_rows(std::span<const uint64_t> rows) const;
  // Drops the picked blocks if they were published. Otherwise the row is taken again at `retry_time`.
  void return_row(uint64_t row, std::optional<TimePoint> retry_time, TimePoint now);

  // A lost intent may have changed the stored parity of any cached row, until that row is published (J18).
  void distrust_parities();

  // A taken row is undestageable if its parity needs a lost member or a repair. It stays so until it is published.
  void mark_undestageable(uint64_t row);
  const std::set<uint64_t>& get_undestageable_rows() const { return undestageable_rows_; }
  uint64_t get_undestageable_block_count() const { return undestageable_block_count_; }
  // Their addresses, in the order of their records.
  std::vector<uint64_t> list_undestageable_blocks() const;
  // Appends the newest version of each block that is still undestageable, and its account.
  void copy_undestageable_blocks(std::span<const uint64_t> addresses, std::vector<BlockWrite>& writes,
                                 std::vector<DirtyAccount*>& accounts) const;
  // The furthest tail that keeps the undestageable blocks.
  uint64_t find_undestageable_tail() const;

  uint64_t get_record_bytes() const { return record_bytes_; }
  uint64_t get_block_count() const { return block_count_; }
  uint64_t get_tail() const { return tail_; }
  uint64_t get_head() const { return tail_ + records_.size(); }
  void pin_record(uint64_t sequence) { ++records_[sequence - tail_].pin_count; }
  void unpin_record(uint64_t sequence) { --records_[sequence - tail_].pin_count; }
  // Moves the tail over the records that hold nothing needed (J3), and returns it.
  uint64_t advance_tail();

 private:
  struct CachedBlock {
    Block block;
    DirtyAccount* account = nullptr;
    uint64_t sequence = 0;  // Of the record, or of the request's first part.
    uint8_t position = 0;
    bool is_picked = false;
  };
  struct Row {
    absl::InlinedVector<CachedBlock, 1> blocks;
    bool is_listed = false;  // Or taken.
    bool is_undestageable = false;
    bool is_parity_distrusted = false;
  };
  struct RecordState {
    uint32_t pin_count = 0;
    uint32_t byte_count = 0;
    // The tail must not stop here: replay would apply older writes and miss the request that superseded them.
    bool is_inside_request = false;
  };
  struct ListedRow {
    uint64_t row = 0;
    TimePoint time;
  };

  void insert_block(BlockWrite write, DirtyAccount* account, uint64_t sequence, TimePoint now);
  void release_block(const Row& row, const CachedBlock& block);
  // Moves `block_count` blocks of the account from the dirty budget to undestageable_bytes, or back if it is negative.
  void transfer_charge(DirtyAccount& account, int64_t block_count);
  bool is_catalog_row(uint64_t row) const {
    return row < layout_.get_first_volume_extent() * layout_.get_extent_row_count();
  }
  // The most records, up to `record_count`, that the tail can pass without stopping inside a large request.
  size_t limit_to_whole_requests(size_t record_count) const;

  const Layout& layout_;
  CacheBudget& budget_;
  absl::flat_hash_map<uint64_t, Row> rows_;
  std::deque<ListedRow> dirty_rows_;
  std::deque<ListedRow> retry_rows_;
  std::deque<RecordState> records_;
  uint64_t tail_;
  uint64_t block_count_ = 0;
  uint64_t record_bytes_ = 0;  // This lane's share of journal_bytes.
  std::set<uint64_t> undestageable_rows_;
  uint64_t undestageable_block_count_ = 0;
  uint64_t dirty_byte_change_ = 0;            // Modulo 2^64.
  std::optional<uint64_t> request_sequence_;  // The first part of the request whose last part is missing.
  std::vector<BlockWrite> request_writes_;
};

}  // namespace ecvol
