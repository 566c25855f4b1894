#include "engine/volume/index_window.h"

#include <algorithm>

namespace ecvol {
namespace {

// Most readers ascend, so a window reaches this many times as far after its focus as before it.
constexpr uint64_t kForwardReachFactor = 8;

// The first chunk of `blocks`, and the one after their last.
std::pair<uint64_t, uint64_t> get_chunk_bounds(VolumeBlockRange blocks) {
  return {blocks.begin / kIndexChunkBlockCount, divide_rounding_up(blocks.end, kIndexChunkBlockCount)};
}

}  // namespace

bool IndexWindow::covers_blocks(VolumeBlockRange blocks) const {
  for (auto [chunk, end] = get_chunk_bounds(blocks); chunk < end; ++chunk) {
    if (!covers_chunk(chunk)) return false;
  }
  return true;
}

void IndexWindow::insert_key(uint64_t block, UndoEntry entry) {
  if (!covers_chunk(block / kIndexChunkBlockCount)) return;
  if (has_entries_) return index_.insert_entry(block, entry);
  changed_blocks_.insert_block(block);
}

void IndexWindow::erase_chunks(ChunkPredicate is_erased) {
  has_entries_ ? index_.erase_chunks(is_erased) : changed_blocks_.erase_chunks(is_erased);
}

bool IndexWindow::shrink_range() {
  kept_chunks_.clear();
  for (const VolumeBlockRange blocks : pins_) {
    for (auto [chunk, end] = get_chunk_bounds(blocks); chunk < end; ++chunk) kept_chunks_.insert(chunk);
  }
  uint64_t reach = 0;
  erase_chunks([&](uint64_t chunk) {
    if (chunk >= begin_chunk_ && chunk < end_chunk_)
      reach =
          std::max(reach, chunk < focus_chunk_ ? (focus_chunk_ - chunk) * kForwardReachFactor : chunk - focus_chunk_);
    return false;
  });
  reach = reach * 3 / 4;
  begin_chunk_ = std::max(begin_chunk_, focus_chunk_ - std::min(focus_chunk_, reach / kForwardReachFactor));
  end_chunk_ = std::min(end_chunk_, focus_chunk_ + reach);
  erase_chunks([this](uint64_t chunk) { return !covers_chunk(chunk); });
  return begin_chunk_ < end_chunk_;
}

void IndexAccount::add_window() {
  if (window_count_++ == 0) ++totals_.volume_count;
}

void IndexAccount::remove_window(uint64_t charged_size) {
  totals_.byte_count -= charged_size;
  if (--window_count_ == 0) --totals_.volume_count;
}

void IndexAccount::charge_window(IndexWindow& window, uint64_t& charged_size) {
  for (bool can_shrink = true;; can_shrink = window.shrink_range()) {
    const uint64_t size = window.get_memory_size();
    const uint64_t total_size = totals_.byte_count += size - std::exchange(charged_size, size);
    if (!can_shrink || total_size <= max_total_size_ || size <= max_total_size_ / totals_.volume_count / window_count_)
      return;
  }
}

}  // namespace ecvol
