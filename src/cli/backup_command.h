// The commands `ecvol snapshot send` and `ecvol snapshot backup`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_backup_commands(CLI::App& group, CommandContext& context);

}  // namespace ecvol
