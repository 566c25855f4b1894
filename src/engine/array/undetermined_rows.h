// The rows that a crash left half written, and whose replay waits for a member or an unreadable block (W4).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "base/bit_mask.h"

namespace ecvol {

// Thread-safe. Nothing writes to these rows, and nothing reads the positions whose stored content is unknown.
class UndeterminedRows {
 public:
  // Empty for every other row.
  BitMask get_unknown_positions(uint64_t row) const {
    if (row_count_.load() == 0) return {};
    const std::lock_guard lock(mutex_);
    const auto entry = positions_.find(row);
    return entry != positions_.end() ? entry->second : BitMask{};
  }
  bool is_empty() const { return row_count_.load() == 0; }
  bool contains(uint64_t row) const { return !get_unknown_positions(row).is_empty(); }

  // Precedes all reads of the row.
  void add_row(uint64_t row, BitMask unknown_positions) {
    const std::lock_guard lock(mutex_);
    positions_[row] = unknown_positions;
    row_count_ = positions_.size();
  }
  // The caller holds the row, and has published it.
  void remove_row(uint64_t row) {
    const std::lock_guard lock(mutex_);
    positions_.erase(row);
    row_count_ = positions_.size();
  }

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, BitMask> positions_;
  std::atomic<size_t> row_count_ = 0;
};

}  // namespace ecvol
