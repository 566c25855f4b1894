// Reports the writes that a recovery has taken for torn ones, although they may have been acknowledged.
#pragma once

#include "engine/catalog/catalog.h"

namespace ecvol {

// Emits one event for each volume that the data records with `descriptors` would have changed.
void report_dropped_writes(Context& context, const Catalog& catalog, std::span<const std::vector<uint8_t>> descriptors);

}  // namespace ecvol
