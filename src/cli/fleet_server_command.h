// `ecvol fleet server`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_fleet_server_commands(CLI::App& fleet_group, CommandContext& context);

}  // namespace ecvol
