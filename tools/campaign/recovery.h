// Returns the set to health after faults, and verifies it.
#pragma once

#include "tools/campaign/testbed.h"

namespace ecvol::campaign {

// Until a controller has taken the set over.
inline constexpr Duration kActivationTimeout = 30s;

// `disk replace` with a blank disk. A refusal is logged and is not an error.
Status replace_member(Testbed& testbed, const ActiveController& controller, size_t member_index);

// Waits until every member is in sync and no scrub runs. Every node must work. The only operator actions are `disk
// online` for an offline member and `disk replace` for a member whose disk was emptied or rolled back, or lost its
// superblocks.
Result<SetStatus> wait_for_healthy_set(Testbed& testbed);

// Waits for a healthy set, scrubs all of it, and returns the status after the scrub.
Result<SetStatus> scrub_set(Testbed& testbed);

// Stops the controllers cleanly, and runs `ecvol check`.
Status check_parity(Testbed& testbed);
Status start_controllers(Testbed& testbed);

}  // namespace ecvol::campaign
