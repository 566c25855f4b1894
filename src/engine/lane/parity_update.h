// Computes the parity that goes with new data blocks.
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// Sets the parity blocks of an update that has every position.
void compute_full_row_parity(const Context& context, RowUpdate& update);

// Both are in row order.
struct UnreadRows {
  std::vector<uint64_t> rows;
  std::vector<uint64_t> damaged_rows;  // Those that an outage does not explain.
};

// Runs on the executor of `channels`, while the caller holds the rows. Appends every parity position to each update, by
// read-modify-write or reconstruct-write, whichever reads less. Rows that cannot be read now are removed and returned.
Task<UnreadRows> add_parity(Array& array, Channels& channels, std::vector<RowUpdate>& updates);

}  // namespace ecvol
