// Lays out new sets on the drives of a pod.
#pragma once

#include "fleet/fleet.h"

namespace ecvol {

struct PlanOptions {
  std::string pod;  // May be empty if the fleet's drives are in one pod.
  uint32_t data_count = 10;
  uint32_t parity_count = 2;
  // Zero selects as many as leave a server without an active controller, and the blank drives to rebuild any server.
  uint32_t set_count = 0;
};

// Returns the new sets. They use drives that are in the `disks` of no set.
Result<std::vector<FleetSet>> plan_sets(const Fleet& fleet, const PlanOptions& options);

}  // namespace ecvol
