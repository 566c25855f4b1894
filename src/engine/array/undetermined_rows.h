// The rows that a crash left half written, and whose replay waits for a member or an unreadable block (W4).
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "base/bit_mask.h"

namespace ecvol {

// Thread-safe. Nothing writes to these rows, and nothing reads the positions whose stored content is unknown.
class UndeterminedRows {
 public:
  // Empty for every other row.
  BitMask get_unknown_positions(uint64_t row) const {
    if (row_count_.load() == 0) return {};
    const std::lock_guard lock(mutex_);
    const auto entry = rows_.find(row);
    return entry != rows_.end() ? entry->second.unknown_positions : BitMask{};
  }
  bool is_empty() const { return row_count_.load() == 0; }
  bool contains(uint64_t row) const { return !get_unknown_positions(row).is_empty(); }
  // In ascending order.
  std::vector<uint64_t> list_rows() const {
    const std::lock_guard lock(mutex_);
    std::vector<uint64_t> rows;
    rows.reserve(rows_.size());
    for (const auto& [row, state] : rows_) rows.push_back(row);
    return rows;
  }

  // The operator's consent: the row's replay no longer waits for unreadable blocks. It has no effect on other rows.
  void accept_loss(uint64_t row) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = rows_.find(row); entry != rows_.end()) entry->second.is_loss_accepted = true;
  }
  bool is_loss_accepted(uint64_t row) const {
    const std::lock_guard lock(mutex_);
    const auto entry = rows_.find(row);
    return entry != rows_.end() && entry->second.is_loss_accepted;
  }

  // Precedes all reads of the row.
  void add_row(uint64_t row, BitMask unknown_positions) {
    const std::lock_guard lock(mutex_);
    rows_[row] = {.unknown_positions = unknown_positions};
    row_count_ = rows_.size();
  }
  // The caller holds the row, and has published it.
  void remove_row(uint64_t row) {
    const std::lock_guard lock(mutex_);
    rows_.erase(row);
    row_count_ = rows_.size();
  }

  // A replay has invalidated a parity of the row, and relies on the cache for `positions`. Their stored content is
  // *superseded* until the row's next destage. The caller holds the row.
  void set_superseded_positions(uint64_t row, BitMask positions) {
    if (positions.is_empty() && superseded_row_count_.load() == 0) return;
    const std::lock_guard lock(mutex_);
    if (positions.is_empty()) {
      superseded_positions_.erase(row);
    } else {
      superseded_positions_[row] = positions;
    }
    superseded_row_count_ = superseded_positions_.size();
  }
  BitMask get_superseded_positions(uint64_t row) const {
    const std::lock_guard lock(mutex_);
    const auto entry = superseded_positions_.find(row);
    return entry != superseded_positions_.end() ? entry->second : BitMask{};
  }

 private:
  struct RowState {
    BitMask unknown_positions;
    bool is_loss_accepted = false;
  };

  mutable std::mutex mutex_;
  std::map<uint64_t, RowState> rows_;
  std::atomic<size_t> row_count_ = 0;
  std::map<uint64_t, BitMask> superseded_positions_;  // By row.
  std::atomic<size_t> superseded_row_count_ = 0;
};

}  // namespace ecvol
