// Compares and copies selected blocks of two exports. An export reads as zeros after its end.
#pragma once

#include <vector>

#include "backup/export_client.h"

namespace ecvol {

struct BlockComparison {
  BlockMask different;        // Includes the blocks that the target cannot read.
  BlockMask unreadable;       // By the source. They are not among `different`, and are not written.
  uint64_t written_size = 0;  // Without runs of zeros.
};

// A null `source` stands for zeros.
Result<BlockComparison> compare_blocks(const ExportClient* source, const ExportClient& target, ByteRange window,
                                       const BlockMask& selected, const AvailabilityCheck& check_availability);
// Writes only the `selected` blocks that differ, because the target's snapshots keep the old content of each write.
Result<BlockComparison> copy_blocks(const ExportClient& source, const ExportClient& target, ByteRange window,
                                    const BlockMask& selected, const AvailabilityCheck& check_availability);
Status zero_blocks(const ExportClient& target, ByteRange window, const BlockMask& selected);

// The runs of the blocks of `window` that are `selected`, each of at most `max_length` bytes.
std::vector<ByteRange> list_ranges(ByteRange window, uint64_t max_length, const BlockMask& selected);

}  // namespace ecvol
