// Gives a row one codeword again after the operator has given up a record that was being destaged into it (J16).
#pragma once

#include <span>

#include "engine/array/array.h"

namespace ecvol {

// Rewrites the row's parities if its stored blocks cannot decode a missing block, but can with the help of one of
// `journaled_states`. Each of those has the surviving blocks of one destage of the row. It writes no data block, and
// nothing unless every data block outside `uncertain_positions` matches its keyed entry.
//
// Runs on the executor of `channels`. The checksums are loaded, and nothing else writes to the row.
Task<> repair_half_written_row(Array& array, Channels& channels, uint64_t row, BitMask uncertain_positions,
                               std::span<const RowUpdate> journaled_states);

}  // namespace ecvol
