// Reads the records of a log row that has more than p losses, from any one block of each replicated row.
#pragma once

#include "engine/array/array.h"

namespace ecvol {

struct ReplicaRead {
  std::optional<std::vector<LogRecord>> records;  // In the log's order, with padding.
  std::optional<uint64_t> missing_row;            // Without `records`: the first of the replica rows that has failed.
};

// On success, the table has the write versions of the row and of its replica rows.
Task<ReplicaRead> read_replicated_records(Array& array, Channels& channels, uint64_t sequence);

// No window runs during the load, so the loader itself makes the unreadable blocks of `row` valid to read them again.
void remove_media_error_marks(Validity& validity, uint64_t row);

}  // namespace ecvol
