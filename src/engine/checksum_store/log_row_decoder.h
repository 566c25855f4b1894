// Decodes a row of the checksum log that the members alone cannot supply.
#pragma once

#include "engine/array/other_disks.h"
#include "engine/array/row_read.h"

namespace ecvol {

// Adds the blocks of the members' other disks (M13). On success, stores all data blocks in `row`. They have the highest
// write version that any disk holds in that row.
Task<bool> try_decode_with_other_disks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                       RowRead& row);

}  // namespace ecvol
