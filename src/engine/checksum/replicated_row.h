// A replicated row of the checksum log has the same records in every data block, so any one of its n blocks gives the
// whole row (K7).
#pragma once

#include <optional>

#include "engine/checksum/row_solver.h"

namespace ecvol {

// A block for each position of a row.
using RowBlocks = std::vector<Block>;

// Takes the k `data_blocks` of a row of the table or the log, which are not shared. Writes their headers, and adds the
// parity.
RowBlocks encode_versioned_row(const Layout& layout, const ErasureCode& code, uint64_t row, WriteVersion write_version,
                               std::span<const HeaderMask> masks, RowBlocks data_blocks);

// Whether the data block of a log row is that of a replicated one.
bool has_replica_mark(const Block& block);

// The replicated row with the write version of `checksums`, if an available block of `evidence` belongs to it. If the
// term is unknown, a block may be from a crashed term, so two blocks must have the highest one.
std::optional<RowBlocks> restore_replicated_row(const Layout& layout, const ErasureCode& code,
                                                const RowChecksums& checksums, const RowEvidence& evidence);

}  // namespace ecvol
