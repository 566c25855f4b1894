// Commands: volume and bad-block.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_volume_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
