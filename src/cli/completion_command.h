// Commands: completion.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_completion_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
