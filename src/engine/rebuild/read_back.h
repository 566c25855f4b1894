// Reads the blocks back that were written after a media error, because only that shows whether they are repaired (A12).
#pragma once

#include "engine/array/array.h"

namespace ecvol {

// Runs on the executor of `channels` until the slot's DefectList is empty. It has one read outstanding.
Task<> read_back_repaired_blocks(Array& array, Channels& channels, uint32_t slot);

}  // namespace ecvol
