// Accepts the connections of the agent's socket, and passes each to the worker of the process that made it.
#pragma once

#include "agent/configuration.h"

namespace ecvol::agent {

struct ListenerOptions {
  ConfigurationSource source;
  std::optional<mode_t> socket_mode;      // Unless systemd has created the socket.
  std::vector<std::string> command_line;  // This program's own, which a worker gets too.
};

// Runs on an EventLoop, and returns only with an error. It keeps no state, so any signal may end the process.
Task<Status> run_listener(ListenerOptions options, Configuration configuration);

}  // namespace ecvol::agent
