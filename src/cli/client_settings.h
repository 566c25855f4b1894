// How clients reach a volume, and the settings with which they survive a controller restart.
#pragma once

#include <optional>
#include <string>

#include "admin/json.h"
#include "io/socket.h"

namespace ecvol {

inline constexpr char kDefaultNodeName[] = "disk0";
inline constexpr char kDefaultAgentSocketPath[] = "/run/ecvol-agent/default.sock";

struct ExportLocation {
  HostPort address;
  std::string agent_socket_path{};  // If set, it replaces `address` and the TLS settings.
  std::string export_name;
  std::string tls_mode;  // "none", "psk" or "x509".
  std::string identity;  // The PSK user name.
  bool is_read_only = false;
  std::string node_name = kDefaultNodeName;  // Of the disk in QEMU.
  std::optional<int> boot_index;
};

// For a direct connection to the volume in a response to volume/show. `address` replaces the controller's unless it is
// empty, and `attachment_id` may be empty.
Result<ExportLocation> locate_export(const Json& volume, const std::string& address, const std::string& attachment_id);
std::string format_export_uri(const ExportLocation& location);
// Arguments of qemu-system, one option on each line.
std::string format_qemu_arguments(const ExportLocation& location);
// The arguments of QMP's blockdev-add. A raw node is above the connection, so that a running guest can get another one.
Json describe_qemu_blockdev(const ExportLocation& location);
// A <disk> element. For a direct connection it needs libvirt 9.2, before which libvirt cannot make QEMU reconnect.
std::string format_libvirt_disk(const ExportLocation& location);

}  // namespace ecvol
