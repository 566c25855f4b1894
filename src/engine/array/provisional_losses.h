// The rows whose blocks are lost only while others are unreadable.
#pragma once

#include <mutex>

#include "engine/metadata/row_set.h"

namespace ecvol {

// Thread-safe. No placeholder has entered the codeword of these rows, so parity can undo their lost marks even if their
// checksum entries are lost meanwhile (A7). The set is not durable.
class ProvisionalLosses {
 public:
  explicit ProvisionalLosses(uint64_t row_count) : rows_(row_count) {}
  bool contains(uint64_t row) const { return rows_.contains(row); }
  void set_row(uint64_t row, bool is_provisional) {
    const std::lock_guard lock(mutex_);
    is_provisional ? rows_.insert_range({row, row + 1}) : rows_.erase_range({row, row + 1});
  }

 private:
  std::mutex mutex_;
  RowSet rows_;
};

}  // namespace ecvol
