// The blocks of the stripe area that the controller refuses to read, because their reads have hung or ended a session
// (S6). Their cause may have ended since.
#pragma once

#include <functional>
#include <map>

#include "engine/array/array.h"

namespace ecvol {

// Has windows mark those that are still valid. The read that made such a block unreadable has only lost its session.
void queue_unmarked_refused_rows(Array& array);

struct RetriedRows {
  uint64_t end_row = 0;  // The retries cover the rows from `first_row`, which is lower, to before this one.
  std::map<uint64_t, BitMask> failed_slots{};  // By row, the slots whose retry has failed.
  bool has_absent_member = false;              // A block was not read, because its member had no stable session.
};

// Reads those of the selected rows from `first_row` on, and the other marked blocks of their disks, before an operator
// gives them up. It has one read outstanding, and may end before the last row even without `deadline`.
Task<RetriedRows> retry_refused_reads(Array& array, Channels& channels, uint64_t first_row,
                                      std::function<bool(uint64_t row)> is_selected, TimePoint deadline);

}  // namespace ecvol
