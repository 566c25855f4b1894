// The blocks of the stripe area that the controller refuses to read, because their reads have hung or ended a session
// (S6). Their cause may have ended since.
#pragma once

#include <functional>

#include "engine/array/array.h"

namespace ecvol {

// Has windows mark those that are still valid. The read that made such a block unreadable has only lost its session.
void queue_unmarked_refused_rows(Array& array);

// Reads those of the selected rows from `first_row` on from their disks, one at a time, before an operator gives them
// up. Returns the row before which all were read. That is after `first_row`, and the row count unless `deadline` has
// passed.
Task<uint64_t> retry_refused_reads(Array& array, Channels& channels, uint64_t first_row,
                                   std::function<bool(uint64_t row)> is_selected, TimePoint deadline);

}  // namespace ecvol
