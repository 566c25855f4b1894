// `ecvol fleet volume` and `ecvol fleet host`.
#pragma once

#include "cli/command.h"

namespace ecvol {

void add_fleet_volume_commands(CLI::App& fleet_group, CommandContext& context);
// Refuses `name` for a new volume of the set of `target` if that set is in this machine's fleet, and the fleet has the
// name or may have it.
Status check_fleet_name(const CommandContext& context, const AdminClient& target, const std::string& name,
                        bool ignores_down_sets);

}  // namespace ecvol
