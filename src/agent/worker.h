// The process that serves the connections of one client process. It does not depend on the listener that started it.
#pragma once

#include "agent/configuration.h"

namespace ecvol::agent {

// Runs on an EventLoop. `handover_socket` delivers the client's connections, each in a message of one byte. Exits the
// process when the client has ended and its connections have closed, and returns only with an error.
Task<Status> run_worker(ConfigurationSource source, Configuration configuration, std::string client_key,
                        FileDescriptor handover_socket);

// Holds the workers' handover sockets and their records, which are named by the keys of their clients.
inline std::string get_worker_directory(const std::string& socket_path) {
  return socket_path + ".workers";
}

}  // namespace ecvol::agent
