// `ecvol demo`: the main job on a temporary local set.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_demo_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
