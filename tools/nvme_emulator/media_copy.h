// The copies that stand for a drive's DMA.
#pragma once

#include "base/buffer.h"

namespace ecvol {

// Leaves `destination` in no cache, as DMA does on a processor without direct cache access. Another thread may read
// it only after finish_copies().
void copy_like_dma(uint8_t* destination, Bytes source);
void finish_copies();
// Starts to load the source of the next copy.
void prefetch_for_copy(const uint8_t* source);

}  // namespace ecvol
