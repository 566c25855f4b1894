// Reads the catalog's rows from every member, so that parity can arbitrate between the two copies.
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// One state of a row. `present` has the positions that a disk or the overlay supplied; nothing is decoded.
struct CatalogRow : RowSnapshot {
  BitMask lost;         // Positions with RowMark::kLost.
  BitMask unreachable;  // Positions that are missing, and that may be readable later.
  BitMask pending;      // Those of them whose member has not answered yet.
  BitMask doubtful;     // Positions outside `present` whose block was read although it is marked as wrong.
  RowChecksums checksums;
};

// Runs on the executor of `channels`, and waits for connected members up to `deadline`. Once every row has k blocks,
// the others get only a fraction of the absence timeout, unless `reads_every_block`. That also reads the blocks that
// are marked for a repair. Fails if the checksums need an unreachable member. The checksum log is loaded.
Task<Result<std::vector<CatalogRow>>> read_catalog_rows(Array& array, Channels& channels, std::vector<uint64_t> rows,
                                                        bool reads_every_block, TimePoint deadline);

}  // namespace ecvol
