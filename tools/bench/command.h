// How a subcommand of ecvol-bench is defined. Each one has a function `void add_NAME_command(CLI::App& app)` in
// NAME_command.h, which main() calls.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "base/executor.h"
#include "base/status.h"

namespace ecvol {

// Returns the exit code. An error is printed and gives exit code 2.
using CommandHandler = std::function<Result<int>()>;

// Runs `handler` when `command` is selected. The handler keeps the option values alive, usually in a shared_ptr.
void set_command_handler(CLI::App& command, CommandHandler handler);

// Options whose text is read by parse_size() and parse_duration(). The current value is shown as the default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);

}  // namespace ecvol
