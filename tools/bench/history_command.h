// `ecvol-bench history record` and `ecvol-bench history check`.
#pragma once

#include "tools/bench/command.h"
#include "tools/checker/request_source.h"

namespace ecvol {

void add_history_command(CLI::App& app);
void add_history_workload_options(CLI::App& command, history::WorkloadOptions& options);

}  // namespace ecvol
