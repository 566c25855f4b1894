// `ecvol-bench run` measures the benchmark's scenarios and reports them.
#pragma once

#include "tools/bench/command.h"

namespace ecvol {

void add_run_command(CLI::App& app);

}  // namespace ecvol
