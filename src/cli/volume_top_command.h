// ecvol volume top
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_volume_top_command(CLI::App& volume_group, CommandContext& context);

}  // namespace ecvol
