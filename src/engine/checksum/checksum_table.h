// The checksum table as the controller knows it: each region's write version and changes, and a cache of its blocks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "base/huge_page_allocator.h"
#include "base/small_mutex.h"
#include "engine/checksum/checksum_block.h"
#include "engine/checksum/region_changes.h"
#include "engine/metadata/validity.h"

namespace ecvol {

// A block of a region's current copy.
struct TableBlockId {
  uint64_t index = 0;  // Counted over all regions.
  WriteVersion write_version;
  BlockLocation location;
};

// The table blocks that one reader has read, by index. A null block is unreadable.
struct TableBlock {
  WriteVersion write_version;
  Block block;
};
using TableBlocks = absl::flat_hash_map<uint64_t, TableBlock>;

// Thread-safe. It does no I/O. A method that changes entries appends the change to `records`, which the caller logs.
class ChecksumTable {
 public:
  ChecksumTable(const Layout& layout, const KeyedHash& hash, Validity& validity, uint64_t cache_size,
                PoolReserve* cache_reserve = nullptr)
      : layout_(layout), hash_(hash), validity_(validity), cache_size_(cache_size), cache_reserve_(cache_reserve) {}
  // Precedes every other method but exists(), find_checksums() and the prefetches. The table is loading until
  // finish_load().
  void create(const ChecksumRecord& record);
  bool exists() const { return exists_.load(); }
  // A reference stays valid, but lacks replica extents that are added later.
  const ChecksumGeometry& get_geometry() const { return has_added_replicas_.load() ? extended_geometry_ : geometry_; }
  // At most once. `geometry` differs only in its replica extents, which are durable in the checkpoint.
  void add_replica_extents(ChecksumGeometry geometry);
  std::span<const HeaderMask> get_header_masks() const { return header_masks_; }
  uint64_t get_cached_bytes() const { return cached_block_count_.load() * kBlockSize; }

  // Fills `checksums` for `positions`, or returns the block that must first be added to `blocks`.
  std::optional<TableBlockId> find_checksums(uint64_t row, BitMask positions, const TableBlocks& blocks,
                                             RowChecksums& checksums);
  // The same for each of `rows` whose result is empty. Consecutive rows of one table block share one lock acquisition.
  std::vector<TableBlockId> find_missing_checksums(std::span<const uint64_t> rows, const TableBlocks& blocks,
                                                   std::span<std::optional<RowChecksums>> results);
  uint32_t compute_entry(BlockLocation location, const uint8_t* block) const {
    return ecvol::compute_entry(hash_, layout_.get_address(location), block);
  }
  // A lookup has two dependent cache misses. So a batch calls the first for all its rows, and then the second. They
  // take no lock.
  void prefetch_region(uint64_t row, PrefetchList& prefetches) const;
  void prefetch_entry(BlockLocation location, bool is_for_change, PrefetchList& prefetches) const;
  // Whether another thread holds the lock that a lookup of the row's entries takes.
  bool is_row_locked(uint64_t row) const { return exists() && get_shard(row / region_span_).mutex.is_locked(); }
  // The caller holds the rows.
  void set_entry(BlockLocation location, uint32_t entry, std::vector<LogRecord>& records);
  void clear_rows(RowRange rows, std::vector<LogRecord>& records);

  // Loading. The log is applied from its head to its tail, and by one thread for each region.
  bool is_loading() const { return is_loading_.load(); }
  bool is_record_valid(const LogRecord& record) const;
  // Whether the load needs the valid `record` of the log row `sequence`. About half of a long log is merged already.
  bool is_record_needed(const LogRecord& record, uint64_t sequence) const {
    return sequence >= get_loaded_section(record.get_region(region_span_)).tail;
  }
  void load_records(std::span<const LogRecord> records);
  // Without `is_complete` any entry may be outdated.
  void finish_load(bool is_complete);

  // The log. A row without a write version is unused, and so are its replica rows from `replica_count` on.
  void set_log_write_version(uint64_t sequence, std::optional<WriteVersion> write_version, uint32_t replica_count = 0);
  // The log relies on a discarded row until a pass that started later has ended. A restart before that has to
  // recompute the row's checksums again.
  uint64_t get_discard_count() const { return discard_count_.load(); }
  bool has_pending_discards() const { return replaced_discard_count_.load() != discard_count_.load(); }
  // `discard_count` is from the start of the pass that has ended.
  void finish_discards(uint64_t discard_count) { replaced_discard_count_ = discard_count; }

  // Merging, by one task.
  WriteVersion get_region_write_version(uint64_t region) const;
  // By row of the region. A row that a merge has skipped has its own write version, and so its own current copy.
  std::vector<WriteVersion> list_row_write_versions(uint64_t region) const;
  // Returns the locations of the region's changes if there are at most `max_count` and they can be logged again.
  // Otherwise, or with `is_merge_required`, it sets the changes aside for a merge.
  std::optional<std::vector<BlockLocation>> list_or_freeze_changes(uint64_t region, size_t max_count,
                                                                   bool is_merge_required = false);
  std::optional<uint32_t> find_unfrozen_entry(BlockLocation location) const;
  BitMask get_frozen_positions(uint64_t row) const;
  // Cancels the merge and returns the locations of the frozen changes, if there are at most `max_count`.
  std::optional<std::vector<BlockLocation>> try_unfreeze_changes(uint64_t region, size_t max_count);
  // The same for the changes of some rows of the region, which the merge then skips.
  std::optional<std::vector<BlockLocation>> try_unfreeze_rows(uint64_t region, std::span<const uint32_t> row_indexes,
                                                              size_t max_count);
  // With all changes. Null if the block is not cached.
  Block copy_cached_block(uint64_t block_index);
  // `blocks` are all those of the region, and are not shared.
  void apply_frozen_changes(uint64_t region, std::span<const Block> blocks) const;
  void finish_merge(uint64_t region, WriteVersion write_version, std::span<const WriteVersion> row_write_versions);
  TableBlockId get_block_id(uint64_t block_index, WriteVersion write_version) const;
  // The index of the table block at `location`, if that is in a region's current copy.
  std::optional<uint64_t> find_block_index(BlockLocation location) const;

  // Rows without entries.
  struct Coverage {
    RowRange uncovered_rows;  // The first range. It is empty if there is none.
    std::vector<RowRange> later_uncovered_rows;
    bool was_damaged = false;
    uint64_t damage_count = 0;
    // The rows from here on have never had entries, so damage takes nothing from them (K7).
    uint64_t first_uncomputed_row = 0;

    // The part of the uncovered `rows` that has lost its entries.
    RowRange get_damaged_part(RowRange rows) const {
      return {rows.begin, std::clamp(first_uncomputed_row, rows.begin, rows.end)};
    }
  };
  Coverage get_coverage() const;
  // `rows` start the uncovered rows, and have got their entries. Fails if there was damage since `coverage`.
  bool try_cover_rows(RowRange rows, const Coverage& coverage);
  void uncover_rows(RowRange rows);
  // An unused row of the table may no longer be zero, or a row of the log no longer valid.
  void record_damage() { was_damaged_ = true; }
  // Gives up a row of the table or the log that cannot be decoded, which makes it unused. The blocks of a region that
  // still have its write version stay in use, until the next merge has copied their entries.
  void discard_table_row(uint64_t row);
  bool is_row_discarded(uint64_t row) const;
  bool has_discarded_rows(uint64_t region) const;
  // Starts a pass that replaces the region of an unreadable table row, if it can do so without giving up an entry.
  void request_recomputation(uint64_t row);
  bool take_recomputation_request(uint64_t region);
  // The undecodable table rows without which the merge cannot free the log.
  void set_blocking_rows(std::vector<uint64_t> rows);
  std::vector<uint64_t> get_blocking_rows() const;

  // Rows that may have CRC entries. The range ends with the array.
  RowRange get_unconverted_rows() const {
    return {layout_.get_row_count() - unconverted_row_count_.load(), layout_.get_row_count()};
  }
  // `rows` have got their entries, which are in the log. It has no effect if an earlier row is unconverted. One thread.
  void mark_rows_converted(RowRange rows);

  // Counts a wrong block towards the distrust of its member, unless an earlier term may have discarded its row.
  void suspect_member(uint32_t member, uint64_t row);
  // A term that lacked rows of the log may have zeroed or merged into a region's current copy, for which no member is
  // to blame. A parity has no stamp that could tell.
  bool may_be_from_earlier_merge(BlockLocation location, const uint8_t* block) const;
  // The operator's consent to believe the rows that are uncovered now without a spare block. Further damage ends it.
  void accept_unchecked_rows();
  bool are_unverified_reads_allowed(uint64_t row) const;

 private:
  struct alignas(64) Region {
    WriteVersion get_row_write_version(uint64_t row_index) const;

    WriteVersion write_version;
    std::vector<std::pair<uint8_t, WriteVersion>> row_write_versions;  // Of the rows that have another one.
    // The log's entries as (index, entry), the newest first, until the region is first used. Appending costs the load a
    // tenth of an insertion. Only the region's loading thread uses them during the load, and without the lock.
    std::vector<std::pair<uint32_t, uint32_t>> loaded_entries;
    std::unique_ptr<RegionChanges> frozen_changes;  // Older. They are being merged.
    std::vector<uint8_t> discarded_rows;            // Indexes in the current copy.
    bool is_write_version_loaded = false;
    bool has_recomputation_request = false;
    RegionChanges changes;  // Its cleared ranges complete the second cache line.
  };
  struct LoadedSection {
    uint64_t tail = 0;
    uint64_t entry_capacity = 0;  // With which a region's `loaded_entries` start.
  };
  struct LogRow {
    WriteVersion write_version;
    BitMask used_rows;  // Bit 0 is the row itself, and the following ones are its replica rows.
  };
  struct alignas(32) CacheSlot {
    // Whether the block `index` is needed repeatedly. Replacing a block costs more than a lookup and gains nothing
    // under a uniform load, so it takes several misses without any other use of the slot between them.
    bool record_miss(uint64_t index);
    std::span<uint32_t> get_entries() const { return get_table_entries(block); }

    // These two are also read without the lock, for prefetches.
    std::atomic<uint64_t> block_index = UINT64_MAX;
    std::atomic<const uint32_t*> first_entry = nullptr;
    uint32_t missed_index = 0;  // Its low bits.
    uint32_t miss_count = 0;
    Block block;  // With all changes.
  };
  // Guards every kShardCount-th region, and caches their blocks by direct mapping.
  struct alignas(64) Shard {
    SmallMutex mutex;
    std::vector<CacheSlot> slots;
  };
  // Holds at most one shard's mutex, for the lookups of one table block.
  struct ShardLock {
    std::optional<std::lock_guard<SmallMutex>> guard;
    uint64_t block_index = 0;
  };

  std::optional<TableBlockId> find_row_checksums(uint64_t row, BitMask positions, const TableBlocks& blocks,
                                                 RowChecksums& checksums, ShardLock& lock);
  Shard& get_shard(uint64_t region) const { return shards_[region % shards_.size()]; }
  const LoadedSection& get_loaded_section(uint64_t region) const {
    return loaded_sections_[region / section_region_count_];
  }
  uint32_t get_index(BlockLocation location) const {
    return location.row % region_span_ * layout_.data_count + location.position;
  }
  // The index in its table block.
  size_t get_entry_index(BlockLocation location) const {
    return location.row % geometry_.block_row_count * layout_.data_count + location.position;
  }
  // The row of its region that holds a table block.
  uint64_t get_row_index(uint64_t block_index) const { return block_index % region_block_count_ / layout_.data_count; }
  uint64_t get_stored_region(uint64_t table_row) const {
    return (table_row - geometry_.log_row_count) / geometry_.region_row_count % regions_.size();
  }
  std::optional<std::vector<BlockLocation>> list_locations(uint64_t region, const RegionChanges& changes,
                                                           size_t max_count) const;
  void load_record(const LogRecord& record, uint64_t region_index);
  static void insert_loaded_entries(Region& region);
  size_t get_slot_index(uint64_t block_index) const;
  // Needs no lock. Null until the shard's first find_slot().
  const CacheSlot* find_existing_slot(uint64_t block_index) const;
  // Null without a cache. The shard's mutex is held for these three.
  CacheSlot* find_slot(uint64_t block_index);
  bool should_fill_slot(CacheSlot& slot, uint64_t block_index) const;
  void fill_slot(CacheSlot& slot, uint64_t block_index, const Block& stored);
  bool is_uncovered(uint64_t row) const;
  // `mutex_` is held.
  void update_uncovered_bounds();
  // The index in `log_rows_`, and the bit in LogRow::used_rows. Nothing for a row of a region.
  std::optional<std::pair<uint64_t, uint32_t>> find_log_row(uint64_t table_row) const;
  void find_write_version(uint64_t table_row, RowChecksums& checksums) const;

  const Layout& layout_;
  const KeyedHash& hash_;
  Validity& validity_;
  const uint64_t cache_size_;
  PoolReserve* const cache_reserve_;
  ChecksumGeometry geometry_;
  ChecksumGeometry extended_geometry_;
  std::atomic<bool> has_added_replicas_ = false;
  std::vector<HeaderMask> header_masks_;
  uint64_t region_span_ = 0;
  uint64_t region_block_count_ = 0;
  uint64_t shard_slot_count_ = 0;
  uint64_t section_region_count_ = 0;
  std::vector<LoadedSection> loaded_sections_;
  std::atomic<bool> exists_ = false;
  std::atomic<bool> is_loading_ = true;
  std::vector<Region, HugePageAllocator<Region>> regions_;
  mutable std::vector<Shard> shards_;
  std::vector<std::atomic<const CacheSlot*>> first_slots_;  // By shard. Unlike the shards, it stays in every cache.
  std::atomic<uint64_t> cached_block_count_ = 0;
  std::atomic<uint64_t> unconverted_row_count_ = 0;

  mutable std::mutex mutex_;  // For what follows. The atomics are read without it.
  std::vector<LogRow> log_rows_;
  std::vector<uint64_t> blocking_rows_;
  std::atomic<uint64_t> discard_count_ = 0;
  std::atomic<uint64_t> replaced_discard_count_ = 0;
  std::vector<RowRange> uncovered_ranges_;  // In ascending order, and within the next two.
  std::atomic<uint64_t> uncovered_begin_ = 0;
  std::atomic<uint64_t> uncovered_end_ = 0;
  std::atomic<uint64_t> first_uncomputed_row_ = 0;
  std::atomic<bool> was_damaged_ = false;
  bool was_damaged_earlier_ = false;  // Before this term.
  uint64_t damage_count_ = 0;
  std::optional<uint64_t> accepted_damage_count_;
};

}  // namespace ecvol
