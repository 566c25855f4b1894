// Reads the rows whose last intent has witnesses, and restores their new parity so that they can be replayed.
#pragma once

#include <vector>

#include "engine/array/array.h"
#include "engine/lane/parity_solver.h"

namespace ecvol {

struct RecoveredRow {
  // Ready to be published. Its witnessed parities are those that the data still has to wait for.
  RowUpdate update;
  BitMask unsolved_parities;  // Null in `update`: the row's damage has cost them, so they have to be marked as bad.
};

// Runs on the executor of `channels`, and writes nothing. `rows` are in row order, and each has a result. It is empty
// if the row needs a disconnected member or an unreadable block (W4), or the scope has stopped. A slow member is
// awaited only if a row needs it.
Task<std::vector<std::optional<RecoveredRow>>> recover_parity(Array& array, Channels& channels,
                                                              std::vector<WitnessedRow> rows);

}  // namespace ecvol
