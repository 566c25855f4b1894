// One local drive that hangs under load, while it is replaced and the controllers are restarted.
#pragma once

#include "admin/json.h"
#include "tools/campaign/options.h"
#include "tools/campaign/testbed.h"

namespace ecvol::campaign {

// The drive returns after `options.hang_duration`, but not before the set is healthy without it.
Status run_hung_drive(Testbed& testbed, const CampaignOptions& options, Json& measurements);

}  // namespace ecvol::campaign
