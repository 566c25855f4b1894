// Commands: format, check and examine, which work on disks without a controller.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_offline_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
