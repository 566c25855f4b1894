// One slow rebuild with crashes of the controller and of the replacement.
#pragma once

#include "tools/campaign/options.h"
#include "tools/campaign/testbed.h"

namespace ecvol::campaign {

// Adds the rebuild's duration and the controller's resident memory to `measurements`. No controller is killed in the
// middle half of the run, and the result is an error if its memory grows there.
Status run_long_rebuild(Testbed& testbed, const CampaignOptions& options, Json& measurements);

}  // namespace ecvol::campaign
