// `ecvol fleet volume` and `ecvol fleet host`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_fleet_volume_commands(CLI::App& fleet_group, CommandContext& context);

}  // namespace ecvol
