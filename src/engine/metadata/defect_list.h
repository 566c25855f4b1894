// The blocks of one disk that have had a media error, and that no read has returned since. A successful write does not
// prove that a sector is readable again.
#pragma once

#include "engine/metadata/row_set.h"

namespace ecvol {

// One thread at a time changes it, and any thread reads it. A checkpoint stores only the first defective rows.
struct DefectList {
  explicit DefectList(uint64_t row_count) : unconfirmed_rows(row_count), defective_rows(row_count) {}

  bool is_empty() const { return unconfirmed_rows.is_empty() && defective_rows.is_empty(); }
  bool contains(uint64_t row) const { return unconfirmed_rows.contains(row) || defective_rows.contains(row); }
  void add_media_error(uint64_t row) { unconfirmed_rows.insert_range({row, row + 1}); }
  void add_failed_read_back(uint64_t row) {
    defective_rows.insert_range({row, row + 1});
    unconfirmed_rows.erase_range({row, row + 1});
  }
  void erase_rows(RowRange range) {
    unconfirmed_rows.erase_range(range);
    defective_rows.erase_range(range);
  }

  RowSet unconfirmed_rows;  // Not read back since their last media error.
  RowSet defective_rows;    // Unreadable although they were written after a media error.
};

}  // namespace ecvol
