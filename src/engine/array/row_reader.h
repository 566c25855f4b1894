// Reads and verifies blocks of rows, around members that are invalid, disconnected, slow or wrong.
#pragma once

#include <vector>

#include "engine/array/row_read.h"

namespace ecvol {

struct RowReadOptions {
  RequestDeadline deadline;
  // A tenant waits for disks to return. A destage gives up at once, because it holds rows that a repair may need.
  bool waits_for_members = false;
  bool skips_lost_blocks = false;
  bool skips_damaged_rows = false;  // Does not wait for those.
  bool is_blocked = false;  // The request waits for a damaged row already, so slow members do not delay its expiry.
  // If set, the read does not wait beyond `absence_timeout` for deferrable rows with more than p lost, failed or hung
  // blocks. It appends a task that finishes their disk reads on the same executor, so that their errors are recorded.
  std::vector<Task<>>* deferred_reads = nullptr;
};

// All run on the executor of `channels`.

// The reads of one member are sent as one scattered request. The blocks of a successful row are one state of that row,
// and its data blocks are verified (K2).
Task<std::vector<RowRead>> read_rows(Array& array, Channels& channels, std::vector<RowRead> rows,
                                     RowReadOptions options);

// Adds the blocks to `blocks`, a damaged one as null. Returns false if another one could not be read.
Task<bool> read_table_blocks(Array& array, Channels& channels, std::vector<TableBlockId> ids, RowReadOptions options,
                             TableBlocks& blocks);

// The checksums of all data positions of `rows`, which the caller holds. Nothing is returned for a row whose table
// block needs a member that is unreachable.
Task<std::vector<std::optional<RowChecksums>>> read_checksums(Array& array, Channels& channels,
                                                              std::span<const uint64_t> rows);

}  // namespace ecvol
