// The rows of the set: their current content, their locks, and the writers that store them.
#pragma once

#include <memory>
#include <vector>

#include "engine/array/checksum_queue.h"
#include "engine/array/home_writer.h"
#include "engine/array/row_locks.h"
#include "engine/array/undecodable_rows.h"
#include "engine/array/undetermined_rows.h"
#include "engine/array/verification_queue.h"
#include "engine/checksum/checksum_table.h"

namespace ecvol {

enum class ExtentState : uint8_t {
  kAllocated,
  kFree,     // Zero on every member.
  kFreeing,  // Its content does not matter and its parity may be wrong.
  kUnknown,  // Any of these, because the catalog is not loaded or is damaged (V11).
};

// Reads one block without any check. Returns null if that fails.
Task<Block> read_slot_block(Channels& channels, uint32_t slot, SessionId session_id, uint64_t offset);

// Thread-safe.
class Array {
 public:
  // The home writers are spread over `writer_channels`.
  Array(Context& shared_context, Sessions& shared_sessions, Validity& shared_validity,
        Checkpointer& shared_checkpointer, const std::vector<Channels*>& writer_channels);
  void start();

  // An extent of unknown state may hold data, so it counts as allocated.
  ExtentState get_extent_state(uint64_t extent) const {
    const ExtentState state = extent_states_[extent].load();
    return state == ExtentState::kUnknown ? ExtentState::kAllocated : state;
  }
  // Unless it is known, a wrong block of `row` may result from an interrupted zeroing, and is no fault or loss (V11).
  bool is_extent_state_known(uint64_t row) const {
    return extent_states_[row / context.layout.get_extent_row_count()].load() != ExtentState::kUnknown;
  }
  void set_extent_state(uint64_t extent, ExtentState state) { extent_states_[extent] = state; }

  // Starts to load what a read of `row` looks up. Each of these misses the processor's cache in a large set.
  void prefetch_row(uint64_t row, PrefetchList& prefetches) const {
    overlay.prefetch_row(row, prefetches);
    checksums.prefetch_region(row, prefetches);
    prefetches.add_address(&extent_states_[row / context.layout.get_extent_row_count()]);
  }

  // Publishes rows whose intent is durable (J2), in row order, and queues their home writes. The caller holds the rows.
  // `on_settled` keeps `updates` alive, and is called on any executor. The rows stay in the overlay until its
  // remove_rows() gets the returned id. They are settled only when their checksum entries are in the log, too (K1).
  // `on_held` is called repeatedly, on any executor, while a damaged row needs a write to an absent member (A12).
  // It returns whether the tails still move.
  uint64_t publish_rows(const std::vector<RowUpdate>& updates, bool is_replayed, Callback on_settled,
                        std::function<bool()> on_held = nullptr);
  // The same for whole rows of the checksum table, which have neither an intent nor entries.
  uint64_t publish_table_rows(const std::vector<RowUpdate>& updates, Callback on_settled);
  uint64_t get_last_batch_id() const { return last_batch_id_; }
  // Zeroes rows of freeing extents on every member, and returns when that is settled or the scope stops.
  Task<> zero_rows(std::vector<RowRange> ranges);
  // Has the block repaired, unless it has changed since `version` or its session has ended.
  void report_media_error(uint64_t row, uint32_t slot, uint32_t version, SessionId session_id);
  // The same for a block that was read and is wrong. `is_published` says that it came from the overlay: a
  // read-modify-write carries an error of the old parity into the new one.
  bool report_corruption(const RowSnapshot& source, uint32_t position, std::optional<uint32_t> version,
                         bool is_published, const uint8_t* stored_block = nullptr);
  // The positions among `positions` that have `mark`.
  BitMask get_marked_positions(uint64_t row, BitMask positions, RowMark mark) const;

  Context& context;
  Sessions& sessions;
  Validity& validity;
  Checkpointer& checkpointer;
  Overlay overlay;
  RowLocks locks;
  UndeterminedRows undetermined_rows;
  UndecodableRows undecodable_rows;
  ChecksumTable checksums;
  ChecksumQueue checksum_queue;
  Notifier damage_marked;  // A block needs a repair.
  VerificationQueue verification_queue{damage_marked};
  // When a reader last waited for a row that the connected members cannot supply.
  std::atomic<TimePoint> blocked_read_time = TimePoint::min();
  Notifier checksums_loaded;

 private:
  struct WriteBatch;
  struct MirroredWrites;
  using BatchPointer = std::shared_ptr<WriteBatch>;

  void publish_blocks(const std::vector<RowUpdate>& updates, bool is_replayed, WriteBatch& batch);
  void start_batch(const BatchPointer& batch, std::vector<LogRecord> records);
  void distribute_writes(const BatchPointer& batch, std::vector<HomeWrites> parts);
  void finish_flush(WriteBatch& batch);
  Task<> release_after_checkpoint(BatchPointer batch);
  void release_data(const BatchPointer& batch);
  void post_to_disks(HomeWrites writes);
  void post_writes(DiskReference disk, HomeWrites writes);

  std::vector<std::atomic<ExtentState>> extent_states_;
  std::vector<std::unique_ptr<HomeWriter>> writers_;
  std::atomic<uint64_t> last_batch_id_ = 0;
  Notifier zeroed_;
};

}  // namespace ecvol
