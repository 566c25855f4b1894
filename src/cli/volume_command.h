// Commands: volume and bad-block.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_volume_commands(CLI::App& app, CommandContext& context);

// For a response to volume/list. It has a column SET if the volumes have the field "set".
std::string format_volume_list(const Json& response);
// The options of `volume create`.
void add_volume_size_option(CLI::App& command, const std::shared_ptr<Json>& arguments);
void add_setting_options(CLI::App& command, const std::shared_ptr<Json>& arguments);

}  // namespace ecvol
