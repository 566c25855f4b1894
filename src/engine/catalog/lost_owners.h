// Tells the undo logs from the volumes among the owners of extents whose entry is lost.
#pragma once

#include <map>

#include "engine/array/array.h"

namespace ecvol {

// The array's extent for each extent index of one owner.
using OwnedExtents = std::map<uint32_t, uint32_t>;

// A log has a key block with its id, or has only zeros in its single extent. A volume of that kind has no data to lose
// either. What is unreadable counts as a volume, and so do zeros unless `are_rows_current`.
Task<bool> is_undo_log(Array& array, Channels& channels, uint32_t owner_id, const OwnedExtents& extents,
                       bool are_rows_current);

}  // namespace ecvol
