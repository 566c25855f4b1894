// `ecvol fleet plan`, `configure` and `format`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_fleet_setup_commands(CLI::App& fleet_group, CommandContext& context);

}  // namespace ecvol
