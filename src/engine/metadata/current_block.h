// Which blocks a member's other disks can supply to a damaged row (M13).
#pragma once

#include "engine/metadata/validity.h"

namespace ecvol {

// Whether the slot's block is valid, or would be if its media error ended.
inline bool has_current_block(const Validity& validity, uint32_t slot, uint64_t row) {
  return validity.is_block_valid(slot, row) ||
         (validity.has_mark(slot, RowMark::kUnreadable, row) && !validity.has_mark(slot, RowMark::kDirty, row) &&
          row < validity.get_cursor(slot));
}

}  // namespace ecvol
