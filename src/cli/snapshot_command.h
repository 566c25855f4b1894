// The commands `ecvol snapshot ...`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_snapshot_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
