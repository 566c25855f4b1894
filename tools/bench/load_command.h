// `ecvol-bench load` drives existing volumes and prints one line per second.
#pragma once

#include "tools/bench/command.h"

namespace ecvol {

void add_load_command(CLI::App& app);

}  // namespace ecvol
