// Commands: fleet.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_fleet_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
