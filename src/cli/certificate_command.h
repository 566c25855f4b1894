// `ecvol certificate`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_certificate_commands(CLI::App& app, CommandContext& context);

}  // namespace ecvol
