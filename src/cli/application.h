// The operator's commands, as the programs ecvol and ecvol-local share them.
#pragma once

#include "cli/command.h"

namespace ecvol {

// The summaries of the commands that only ecvol-local implements.
inline constexpr const char* kClusterSummary = "Run a whole set on this machine, one process per node";
inline constexpr const char* kDemoSummary =
    "Rebuild a disk of a temporary local set under load, through a controller crash, and verify every block";
inline constexpr const char* kCompletionSummary = "Print a shell completion script";

// Runs the command in `arguments`, and returns the exit code.
int run_application(int argument_count, char** arguments, const std::string& version,
                    const std::function<void(CLI::App&, CommandContext&)>& add_further_commands);

}  // namespace ecvol
