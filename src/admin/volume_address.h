// The NBD export name of a volume: NAME[@IDENTITY][+LABEL[+start]].
#pragma once

#include <string>

#include "base/status.h"

namespace ecvol {

inline constexpr std::string_view kStartSuffix = "+start";
// A label with this prefix declares a program that ends when it loses its connection.
inline constexpr std::string_view kTemporaryLabelPrefix = "tmp-";

struct VolumeAddress {
  std::string name;
  // If set, it selects the volume: the address follows a rename, and never reaches a later volume of the same name.
  std::string identity;
  std::string client_label;  // Tells the clients on one host apart.
  // The connection only reports that the client is a virtual machine whose process has just started.
  bool is_start_notification = false;
};

Status check_client_label(std::string_view label);
Result<VolumeAddress> parse_volume_address(std::string_view export_name);
std::string format_volume_address(const VolumeAddress& address);

}  // namespace ecvol
