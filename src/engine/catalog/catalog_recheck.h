// Recovers from a catalog that was unreadable at the takeover because of media errors or absent members (V9).
#pragma once

#include <functional>

#include "engine/catalog/catalog_store.h"

namespace ecvol {

// While `is_damaged`, loads the catalog again whenever a member may supply more of it. If it is intact then, the
// term ends, and the next one serves every volume. `lane` is the catalog's, and the task runs on its executor.
Task<> end_term_if_catalog_recovers(Array& array, Lane& lane, std::function<bool()> is_damaged);

// Loads the catalog again before an operator gives up what `damaged_store` lacks. Fails if an unreachable member may
// supply some of that. Fails and ends the term if some of it is readable again.
Task<Status> confirm_catalog_loss(Array& array, Lane& lane, const CatalogStore& damaged_store);

}  // namespace ecvol
