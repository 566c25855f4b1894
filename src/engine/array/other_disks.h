// Unverified reads of a member's other disks: the target of its copy, and its alternates (M13).
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// Returns null if the block could not be read.
Task<Block> read_slot_block(Channels& channels, uint32_t slot, SessionId session_id, uint64_t offset);

// `slot` is the incoming slot or an alternate slot of `member`. A block that could not be read is null, and the others
// may be stale.
Task<std::vector<Block>> read_unchecked_blocks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                               uint32_t member, uint32_t slot, std::vector<uint64_t> rows);

// The same, but all blocks are null unless that disk is current
// in all `rows`. A block that is unreadable, or becomes outdated during the read, is null too.
Task<std::vector<Block>> read_other_disk_blocks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                                uint32_t member, uint32_t slot, std::vector<uint64_t> rows);

}  // namespace ecvol
