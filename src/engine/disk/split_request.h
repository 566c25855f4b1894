// Runs a scattered request on a connection that cannot scatter.
#pragma once

#include "engine/disk/disk.h"

namespace ecvol {

// Submits one request for each of `request.ranges`, and completes `request` after the last, with the first error.
void submit_ranges(DiskConnection& connection, DiskRequest& request);

}  // namespace ecvol
