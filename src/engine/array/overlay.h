// The new content of every home block that an untrimmed intent covers.
//
// A destage publishes a row's new data and parity here in one step, and the home writes follow in the background.
// Readers take these blocks instead of the disks', so nobody sees a row half destaged (A2), and a stalled home write
// holds up neither reads nor the rebuild (R2). A version per block tells a reader that a block changed under its read.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/huge_page_allocator.h"
#include "base/prefetch_list.h"
#include "base/small_mutex.h"
#include "engine/metadata/validity.h"

namespace ecvol {

struct PositionBlock {
  uint32_t position = 0;
  Block block;  // In a RowUpdate, null for a parity that was omitted.
};

struct RowUpdate {
  uint64_t row = 0;
  absl::InlinedVector<PositionBlock, 3> blocks;
  // The positions of which the intent has only witnesses. If there are any, the row's data is held: it is not written
  // before they are flushed (W1).
  BitMask witnessed_parities{};
  // The blocks are the overlay's own, in the order of their positions. The intent holds them all, and publishing them
  // again changes no mark and no checksum.
  bool is_rejournaled = false;
  bool is_parity_distrusted = false;  // Its destage may not use a read-modify-write (J18).
  bool is_undestageable = false;      // An earlier destage has found the row damaged, or has deferred it.
};

// How far the home writes of one batch are. A write that is omitted or superseded counts as flushed.
struct WriteProgress {
  std::atomic<bool> is_data_released = false;  // No data is held any longer.
  std::atomic<bool> is_flushed = false;
};

// What a reader has of one row.
struct RowSnapshot {
  void prefetch_blocks(BitMask positions) const {
    for (const uint32_t position : present& positions) blocks[position].prefetch_start();
  }

  // The slot from which the block at `position` is read.
  uint32_t get_slot(const Layout& layout, uint32_t position) const {
    return mirrored.contains(position) ? mirror_slots[position] : layout.get_member(row, position);
  }
  void set_slot(const Layout& layout, uint32_t position, uint32_t slot) {
    mirrored.erase(position);
    if (slot >= layout.get_member_count()) mirrored.insert(position);
    mirror_slots[position] = slot;
  }

  uint64_t row = 0;
  BitMask present;    // Positions.
  BitMask published;  // Those of them that the last refresh took from the overlay.
  BitMask mirrored;   // The positions that are read from a mirror.
  std::array<uint8_t, kMaxMemberCount> mirror_slots;
  std::array<Block, kMaxMemberCount> blocks;
  std::array<uint32_t, kMaxMemberCount> versions;
};

// Thread-safe.
class Overlay {
 public:
  Overlay(const Layout& layout, Validity& validity);

  // `batch_id` identifies the entries for the two following methods. The new blocks lose their damage marks, except
  // the parity of a replayed intent, which may have been found wrong since.
  // `progress` is needed for the rows of an intent.
  void publish_row(const RowUpdate& update, uint64_t batch_id, bool is_replayed = false,
                   std::shared_ptr<const WriteProgress> progress = nullptr);
  bool is_current(uint64_t row, uint32_t position, uint64_t batch_id) const;
  void remove_rows(std::span<const RowUpdate> updates, uint64_t batch_id);

  // Whether the row's block must not be written yet (W1).
  bool is_block_held(uint64_t row, uint32_t position) const;
  // Whether all of the row's published blocks are flushed (W2).
  bool is_row_flushed(uint64_t row) const;

  // Drops the blocks that changed since they were read, and adds the overlay's. The result is one state of the row.
  // Also stores the current versions, under which missing blocks may be read from the disks.
  void refresh_snapshot(RowSnapshot& snapshot) const;
  uint32_t get_version(uint64_t row, uint32_t position) const { return get_bucket(row).get_version(position).load(); }
  // Leaves the cache line shared, because the writers of a row's members run on several threads.
  void prefetch_versions(uint64_t row) const { __builtin_prefetch(&get_bucket(row)); }
  // A cache miss costs as much as a system call, so a batch loads its rows' buckets in parallel before it uses them.
  void prefetch_row(uint64_t row) const { prefetch_for_write(&get_bucket(row)); }
  void prefetch_row(uint64_t row, PrefetchList& prefetches) const { prefetches.add_written_address(&get_bucket(row)); }
  void prefetch_update(const RowUpdate& update) const;
  absl::InlinedVector<PositionBlock, 3> get_blocks(uint64_t row) const;
  // The rows that have a block of a batch up to `last_batch_id`. It visits every bucket.
  std::vector<uint64_t> list_rows(uint64_t last_batch_id) const;

  // Marks the stored block unless it has changed since `version`, or is about to be overwritten. A caller that holds
  // the row passes no version, because another row of the bucket may change it at any time.
  // With `marks_published`, the overlay's block is the wrong one, and is marked too. `slot` is the primary's by
  // default.
  bool try_mark_invalid(uint64_t row, uint32_t position, std::optional<uint32_t> version, RowMark mark,
                        bool marks_published = false, std::optional<uint32_t> slot = std::nullopt);
  // Makes readers of the row start again.
  void invalidate_reads(uint64_t row);

 private:
  struct Entry {
    PositionBlock content;
    uint64_t batch_id = 0;
  };
  struct Node {
    bool is_flushed() const;

    std::unique_ptr<Node> next;
    uint64_t row = 0;
    // These describe the row's last batch. If it has no witnesses, replay needs no stored block of the earlier ones.
    std::shared_ptr<const WriteProgress> progress;
    BitMask held_positions;
    bool follows_unflushed_batch = false;
    absl::InlinedVector<Entry, 3> entries;
  };
  // All that a reader needs of a row without entries is in one cache line. The rows of a bucket share their versions,
  // and so do positions of a wider set; a collision only repeats a read.
  struct alignas(64) Bucket {
    std::atomic<uint32_t>& get_version(uint32_t position) { return versions[position % versions.size()]; }
    Node* find_node(uint64_t row) const;
    Node& add_node(uint64_t row);
    void remove_node(const Node& node);

    std::unique_ptr<Node> first;
    SmallMutex mutex;
    // Has a bit for the row of each node since the list was last empty, so most lookups of other rows touch no node.
    uint32_t row_filter = 0;
    std::array<std::atomic<uint32_t>, 12> versions{};
  };

  static constexpr uint64_t kMaxBucketCount = uint64_t{1} << 17;

  static uint32_t get_filter_bit(uint64_t row) { return uint32_t{1} << (row / kMaxBucketCount % 32); }
  // The high bits spread the rows of writes that are aligned to a power of two.
  Bucket& get_bucket(uint64_t row) const { return buckets_[(row + row / kMaxBucketCount) & (buckets_.size() - 1)]; }

  const Layout& layout_;
  Validity& validity_;
  mutable std::vector<Bucket, HugePageAllocator<Bucket>> buckets_;
};

}  // namespace ecvol
