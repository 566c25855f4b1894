// The configuration file of a server's ecvol-diskd processes.
#pragma once

#include <CLI/CLI.hpp>

#include "base/status.h"

namespace ecvol {

// Gives the options of `app` that the command line has not set their values from the TOML file at `path`. A key is an
// option's name with '_' for '-'. The table [disks.`disk_name`] overrides the keys before the first table.
// An error names the file, the line and the key.
Status apply_configuration_file(const std::string& path, const std::string& disk_name, CLI::App& app);

}  // namespace ecvol
