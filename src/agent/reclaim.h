// Ends a migration in favor of its source, before that is resumed.
//
//   M1  After success, no destination of the source's migration has written to its volumes, or can read or write them.
//   M2  No destination is revoked if one had taken any of the volumes before the call.
#pragma once

#include "agent/configuration.h"
#include "base/task.h"

namespace ecvol::agent {

inline constexpr char kDefaultSocketDirectory[] = "/run/ecvol-agent";

struct ReclaimOptions {
  int process_id = 0;
  std::string directory = kDefaultSocketDirectory;
  std::string configuration_path = kDefaultConfigurationPath;
  bool is_checking = false;  // Revokes nothing, and also fails with kNotFound if the process uses no socket.
};

// Runs on an EventLoop, and needs neither a listener nor a worker.
// An outage delays it for up to the `request_timeout`, as it would delay the guest.
Task<Status> reclaim_volumes(ReclaimOptions options);

}  // namespace ecvol::agent
