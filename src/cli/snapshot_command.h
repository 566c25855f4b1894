// The commands `ecvol snapshot ...`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_snapshot_commands(CLI::App& app, CommandContext& context);
// Adds the argument VOLUME/NAME, which sets `volumes` and `name`.
CLI::Option* add_snapshot_argument(CLI::App& command, const std::shared_ptr<Json>& arguments);

}  // namespace ecvol
