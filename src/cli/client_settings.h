// How clients reach a volume, and the settings with which they survive a controller restart.
#pragma once

#include <string>

#include "io/socket.h"

namespace ecvol {

struct ExportLocation {
  HostPort address;
  std::string export_name;
  std::string tls_mode;  // "none", "psk" or "x509".
  std::string identity;  // The PSK user name.
  bool is_read_only = false;
};

std::string format_export_uri(const ExportLocation& location);
// Arguments of qemu-system, one option on each line.
std::string format_qemu_arguments(const ExportLocation& location);
// A <disk> element of a libvirt domain.
std::string format_libvirt_disk(const ExportLocation& location);

}  // namespace ecvol
