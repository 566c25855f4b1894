// The configuration of a server's processes, which follows from the fleet.
#pragma once

#include "fleet/fleet.h"

namespace ecvol {

// The first line of each generated file.
inline constexpr std::string_view kGeneratedFileHeader =
    "# Written by `ecvol fleet configure`. Change fleet.toml instead, and run that command again.\n";

struct ServerConfiguration {
  std::map<std::string, std::string> files;  // The contents, by file name.
  std::vector<std::string> units;            // Of systemd.
};

ControllerSettings list_controller_settings(const Fleet& fleet, const FleetSet& set, size_t rank);
ServerConfiguration configure_server(const Fleet& fleet, const FleetServer& server);

}  // namespace ecvol
