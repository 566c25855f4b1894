// A set of rows that any thread may change.
#pragma once

#include <mutex>

#include "engine/metadata/row_set.h"

namespace ecvol {

class SharedRowSet {
 public:
  explicit SharedRowSet(uint64_t row_count) : rows_(row_count) {}
  bool contains(uint64_t row) const { return rows_.contains(row); }
  void set_row(uint64_t row, bool is_contained) {
    const std::lock_guard lock(mutex_);
    is_contained ? rows_.insert_range({row, row + 1}) : rows_.erase_range({row, row + 1});
  }

 private:
  std::mutex mutex_;
  RowSet rows_;
};

}  // namespace ecvol
