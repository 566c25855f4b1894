// ecvol volume top
#pragma once

#include "cli/command.h"
#include "cli/text.h"

namespace ecvol {

// Returns a response to volume/statistics.
using StatisticsReader = std::function<Result<Json>(const CommandContext&)>;

void add_volume_top_command(CLI::App& volume_group, CommandContext& context);
CLI::App& add_volume_top_command(CLI::App& volume_group, CommandContext& context, decltype(add_command) add_subcommand,
                                 const StatisticsReader& read_statistics);
// If `volumes` have the field "set", inserts it as the second column. `rows` has a heading, and then the first volumes.
void add_set_column(const Json& volumes, TableRows& rows);

}  // namespace ecvol
