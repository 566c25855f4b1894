// The controller process: the engine, its servers and their life cycle.
#pragma once

#include "daemon/configuration.h"

namespace ecvol {

// Runs until SIGTERM or SIGINT, and returns an error if it could not start or could not stop cleanly. Call it before
// the process has another thread.
Status run_daemon(ConfigurationSource source, Configuration configuration);

}  // namespace ecvol
