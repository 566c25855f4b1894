// Commands: controller.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_controller_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
