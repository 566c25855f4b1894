// Replaces an unreadable block of the checksum table without giving up an entry (K7).
#pragma once

#include "engine/array/array.h"

namespace ecvol {

// Returns an unshared block with those entries of `block_index` that its region's frozen changes lack, or null if one
// is unknown. They come from the cache, from free extents, and with `may_read_rows` from rows that have a spare block.
Task<Block> recompute_table_block(Array& array, Channels& channels, uint64_t block_index, bool may_read_rows);

}  // namespace ecvol
