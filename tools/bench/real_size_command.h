// `ecvol-bench real-size`: the main load on 12 x 7.68 TB in memory, through a list of phases.
#pragma once

#include "tools/bench/command.h"

namespace ecvol {

void add_real_size_command(CLI::App& app);

}  // namespace ecvol
