// Unverified reads of a member's other disks: the target of its copy, and its alternates (M13).
#pragma once

#include <functional>
#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// Reads `rows` from the alternate of `member` in `slot`, on any executor. A block that could not be read is null.
using AlternateReader =
    std::function<Task<std::vector<Block>>(uint32_t member, uint32_t slot, std::vector<uint64_t> rows)>;

// Returns null if the block could not be read.
Task<Block> read_slot_block(Channels& channels, uint32_t slot, SessionId session_id, uint64_t offset);

// `slot` is the incoming slot or an alternate slot of `member`. All blocks are null unless that disk is current
// in all `rows`. A block that is unreadable, or becomes outdated during the read, is null too.
Task<std::vector<Block>> read_other_disk_blocks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                                uint32_t member, uint32_t slot, std::vector<uint64_t> rows);

}  // namespace ecvol
