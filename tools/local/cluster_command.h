// `ecvol cluster`: a whole set on this machine.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_cluster_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
