// How clients reach a volume, and the settings with which they survive a controller restart.
#pragma once

#include <optional>
#include <string>

#include "admin/json.h"
#include "io/socket.h"

namespace ecvol {

inline constexpr char kDefaultNodeName[] = "disk0";

struct ExportLocation {
  HostPort address;
  std::string export_name;
  std::string tls_mode;  // "none", "psk" or "x509".
  std::string identity;  // The PSK user name.
  bool is_read_only = false;
  std::string node_name = kDefaultNodeName;  // Of the disk in QEMU.
  std::optional<int> boot_index;
};

std::string format_export_uri(const ExportLocation& location);
// Arguments of qemu-system, one option on each line.
std::string format_qemu_arguments(const ExportLocation& location);
// The arguments of QMP's blockdev-add. A raw node is above the connection, so that a running guest can get another one.
Json describe_qemu_blockdev(const ExportLocation& location);
// The QEMU arguments as an element of a libvirt domain. Before version 9.2, libvirt has no other way to reconnect.
std::string format_libvirt_command_line(const ExportLocation& location);
// A <disk> element for libvirt 9.2 and later.
std::string format_libvirt_disk(const ExportLocation& location);

}  // namespace ecvol
