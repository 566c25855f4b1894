// Commands: disk.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_disk_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
