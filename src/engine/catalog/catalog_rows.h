// Reads the catalog's rows from every member, so that parity can arbitrate between the two copies.
#pragma once

#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// One state of a row. `present` has the positions that a disk or the overlay supplied; nothing is decoded.
struct CatalogRow : RowSnapshot {
  BitMask lost;         // Positions with RowMark::kLost.
  BitMask unreachable;  // Positions that are missing, and that may be readable later.
};

// Runs on the executor of `channels`. Once every row has k blocks, the other members get a fraction of the absence
// timeout. Until then, absent members are awaited up to `deadline`.
Task<std::vector<CatalogRow>> read_catalog_rows(Array& array, Channels& channels, std::vector<uint64_t> rows,
                                                TimePoint deadline);

}  // namespace ecvol
