// Commands: status, health, events and reload.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_status_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
