// Reads the checksum log into the table.
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// The load's wait for a row that an absent member or an unreadable block may still supply (K7). Thread-safe.
struct LogWait {
  std::atomic<uint32_t> row_count = 0;
  std::atomic<uint64_t> row = 0;  // The last one that was awaited.
  // The last row whose read is being repeated, whether or not it is damaged. kNoRow if that read has ended.
  static constexpr uint64_t kNoRow = UINT64_MAX;
  std::atomic<uint64_t> repeated_row = kNoRow;
};

// Uses the executors of all `channels`, and waits without a deadline for the rows that may return. Returns false if a
// row of the log is discarded or the scope stops.
Task<bool> load_checksum_log(Array& array, std::vector<Channels*> channels, uint64_t tail, uint64_t head,
                             LogWait& wait);

}  // namespace ecvol
