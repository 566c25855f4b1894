// Identifies the local process at the other end of a TCP connection, for fault injection.
#pragma once

#include <vector>

#include "io/socket.h"

namespace ecvol {

// Whether one of `process_ids` holds the IPv4 socket that connects `peer` to `local`. Reads /proc, so it is slow, and
// finds only processes that the caller may inspect.
bool is_peer_in_processes(const SocketAddress& local, const SocketAddress& peer, const std::vector<int>& process_ids);

}  // namespace ecvol
