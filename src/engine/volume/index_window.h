// The keys that readers have loaded from an undo log for some of a volume's blocks, and the memory that those may take.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <list>

#include "base/executor.h"
#include "engine/volume/undo_index.h"

namespace ecvol {

// It covers all blocks at first, and then only shrinks. So a covered block has all the keys that were inserted for it.
class IndexWindow {
 public:
  // `has_entries` selects whether get_index() or get_changed_blocks() gets the keys.
  explicit IndexWindow(bool has_entries) : has_entries_(has_entries) {}

  bool has_entries() const { return has_entries_; }
  bool covers_blocks(VolumeBlockRange blocks) const;
  // `blocks` are covered, and stay so while the result exists.
  [[nodiscard]] auto pin_blocks(VolumeBlockRange blocks) {
    ECVOL_CHECK(covers_blocks(blocks), blocks.begin, blocks.end);
    focus_chunk_ = blocks.begin / kIndexChunkBlockCount;
    return absl::Cleanup([this, pin = pins_.insert(pins_.end(), blocks)] { pins_.erase(pin); });
  }
  bool is_pinned() const { return !pins_.empty(); }
  // Does nothing unless `block` is covered.
  void insert_key(uint64_t block, UndoEntry entry);
  // Gives up the keys that are furthest from the last pinned block, mostly those before it. Returns false if only
  // pinned blocks remain covered.
  bool shrink_range();

  const UndoIndex& get_index() const { return index_; }
  const ChangedBlocks& get_changed_blocks() const { return changed_blocks_; }
  uint64_t get_memory_size() const { return index_.get_memory_size() + changed_blocks_.get_memory_size(); }

 private:
  bool covers_chunk(uint64_t chunk) const {
    return (chunk >= begin_chunk_ && chunk < end_chunk_) || kept_chunks_.contains(chunk);
  }
  // Visits each chunk with a key.
  void erase_chunks(ChunkPredicate is_erased);

  const bool has_entries_;
  UndoIndex index_;
  ChangedBlocks changed_blocks_;
  uint64_t begin_chunk_ = 0;
  uint64_t end_chunk_ = UINT64_MAX;
  absl::flat_hash_set<uint64_t> kept_chunks_;  // Those that were pinned at the last shrink_range().
  std::list<VolumeBlockRange> pins_;
  uint64_t focus_chunk_ = 0;
};

// Of all volumes.
struct IndexTotals {
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<uint64_t> volume_count = 0;  // Those with a window.
};

// One volume's part of the totals. Belongs to the executor of its lane.
class IndexAccount {
 public:
  IndexAccount(IndexTotals& totals, uint64_t max_total_size) : totals_(totals), max_total_size_(max_total_size) {}

  void add_window();
  void remove_window(uint64_t charged_size);
  // Updates `charged_size` to the window's size. While the total exceeds its limit, it shrinks a window that exceeds
  // its share. The volumes have equal shares, and so have the windows of a volume.
  void charge_window(IndexWindow& window, uint64_t& charged_size);
  bool is_half_unused() const { return totals_.byte_count <= max_total_size_ / 2; }

  TimePoint load_time{};  // When a long load last advanced, in any log of the volume.

 private:
  IndexTotals& totals_;
  const uint64_t max_total_size_;
  uint64_t window_count_ = 0;
};

}  // namespace ecvol
