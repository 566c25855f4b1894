// Reads blocks of rows, around members that are invalid, disconnected or slow.
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

struct RowRead : RowSnapshot {
  // The read succeeds with all positions of either choice. The first may be decoded; the second is optional.
  BitMask first_choice;
  std::optional<BitMask> second_choice;
  bool is_successful = false;
  BitMask lost;     // Positions that `skips_lost_blocks` removed from the first choice.
  BitMask pending;  // Internal: positions with an outstanding disk read.
};

struct RowReadOptions {
  TimePoint deadline;
  // A tenant waits for disks to return. A destage gives up at once, because it holds rows that a repair may need.
  bool waits_for_members = false;
  bool skips_lost_blocks = false;
};

// Runs on the executor of `channels`. The reads of one member are sent as one scattered request. The blocks of a
// successful row are one state of that row.
Task<std::vector<RowRead>> read_rows(Array& array, Channels& channels, std::vector<RowRead> rows,
                                     RowReadOptions options);

}  // namespace ecvol
