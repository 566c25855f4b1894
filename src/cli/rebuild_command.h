// Commands: rebuild and scrub.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_rebuild_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
