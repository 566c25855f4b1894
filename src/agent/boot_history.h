// The boots of this host. Clones may share a host name and a machine id, so only this list proves that an attachment
// with another boot id is from before a reboot, and not from a machine that still runs.
#pragma once

#include <string>

#include "base/status.h"

namespace ecvol::agent {

// The list is in systemd's $STATE_DIRECTORY, or else beside the socket.
Status record_boot(const std::string& socket_path, const std::string& boot_id);
bool is_recorded_boot(const std::string& socket_path, const std::string& boot_id);

}  // namespace ecvol::agent
