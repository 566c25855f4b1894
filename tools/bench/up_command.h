// `ecvol-bench up` starts and prefills a benchmark set, and leaves it running.
#pragma once

#include "tools/bench/command.h"

namespace ecvol {

void add_up_command(CLI::App& app);

}  // namespace ecvol
