// Restores the parity blocks that the recovered intents hold only as witnesses.
#pragma once

#include <span>

#include "array/array.h"

namespace ecvol {

// Runs on the executor of `channels`, before anything writes to the rows. Reads their members and sets the witnessed
// parity blocks of `updates`. A block that cannot be restored stays null and is marked bad. Returns an error if a row
// needs a member that is unreachable; a further call continues with the remaining rows.
Task<Status> restore_ordered_parity(Array& array, Channels& channels, std::span<RowUpdate> updates);

}  // namespace ecvol
