// Command-line options that several subcommands share.
#pragma once

#include <map>

#include "tools/bench/command.h"
#include "tools/bench/setup.h"

namespace ecvol {

// Adds the options that shape a new set.
void add_set_options(CLI::App& command, BenchmarkSetup& setup);
// Must follow add_set_options().
void add_local_drive_options(CLI::App& command, BenchmarkSetup& setup);
// Adds the options of the load generator's threads.
void add_generator_options(CLI::App& command, BenchmarkSetup& setup);
// Adds the main load's rate and distributions, and --skip-read-back.
void add_main_load_options(CLI::App& command, BenchmarkSetup& setup, std::vector<std::string>& distributions);
// Adds the directories of a temporary set and of its results, and --fail-on-miss.
void add_output_options(CLI::App& command, BenchmarkSetup& setup, std::filesystem::path& output_directory,
                        bool& fails_on_miss);
Status create_output_directory(const std::filesystem::path& output_directory);

// Fits `setup` to this machine, confines this thread and its future children to the set's CPUs, sends the log to
// standard error, and handles SIGINT and SIGTERM.
BenchmarkSetup prepare_process(const BenchmarkSetup& setup);

inline const std::map<std::string, AccessPattern> kPatternsByName = {{"uniform", AccessPattern::kUniform},
                                                                     {"skewed", AccessPattern::kSkewed},
                                                                     {"sequential", AccessPattern::kSequential}};

}  // namespace ecvol
