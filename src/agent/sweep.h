// Removes the attachments that no worker will remove, such as those from before a reboot.
#pragma once

#include "agent/controllers.h"

namespace ecvol::agent {

// Detaches this host's entries that have neither a process nor a worker. Fails after that if another machine may have
// this host's identity.
Task<Status> sweep_attachments(Controllers& controllers, SearchOptions search);
// The same for all sets at once.
Task<Status> sweep_all_sets(Controllers& controllers, TimePoint deadline);

}  // namespace ecvol::agent
