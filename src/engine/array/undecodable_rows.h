// The rows in which a window has had k blocks, and could not determine a data block from them. Their marks do not show
// that, because no check tells which parity is wrong. Only reports use the list, and a read or a scrub fills it again.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "base/bit_mask.h"
#include "engine/format/layout.h"

namespace ecvol {

// Thread-safe. All masks hold positions.
class UndecodableRows {
 public:
  bool is_empty() const { return row_count_.load() == 0; }
  // The data blocks of `row` that `usable` cannot determine. None if it has a block that the window has lacked.
  BitMask get_unknown_positions(uint64_t row, BitMask usable) const {
    if (is_empty()) return {};
    const std::lock_guard lock(mutex_);
    const auto entry = rows_.find(row);
    return entry != rows_.end() && entry->second.available.contains_all(usable) ? entry->second.unknown : BitMask{};
  }
  // The first ones from `first_row` on, in ascending order.
  std::vector<uint64_t> list_rows(uint64_t first_row, size_t max_count) const {
    const std::lock_guard lock(mutex_);
    std::vector<uint64_t> rows;
    for (auto entry = rows_.lower_bound(first_row); entry != rows_.end() && rows.size() < max_count; ++entry)
      rows.push_back(entry->first);
    return rows;
  }

  // The caller holds the rows for these. An empty `unknown` removes the row.
  void record_verdict(uint64_t row, BitMask available, BitMask unknown) {
    if (unknown.is_empty()) return erase_rows({row, row + 1});
    const std::lock_guard lock(mutex_);
    if (rows_.size() < kMaxRowCount || rows_.contains(row)) rows_[row] = {available, unknown};
    row_count_ = rows_.size();
  }
  void record_write(uint64_t row, uint32_t position) {
    const std::lock_guard lock(mutex_);
    const auto entry = rows_.find(row);
    if (entry == rows_.end()) return;
    entry->second.unknown.erase(position);
    if (entry->second.unknown.is_empty()) rows_.erase(entry);
    row_count_ = rows_.size();
  }
  void erase_rows(RowRange range) {
    if (is_empty()) return;
    const std::lock_guard lock(mutex_);
    rows_.erase(rows_.lower_bound(range.begin), rows_.lower_bound(range.end));
    row_count_ = rows_.size();
  }

 private:
  static constexpr size_t kMaxRowCount = 65536;

  struct Verdict {
    BitMask available;
    BitMask unknown;
  };

  mutable std::mutex mutex_;
  std::map<uint64_t, Verdict> rows_;
  std::atomic<size_t> row_count_ = 0;
};

}  // namespace ecvol
