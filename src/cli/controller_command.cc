#include "cli/controller_command.h"

namespace ecvol {

void add_controller_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "controller", "Move the set between its controllers");
  add_request_command(group, context,
                      {"hand-over", "Stop serving cleanly, and let a standby take over", "ecvol controller hand-over"},
                      "controller/hand-over", make_arguments(),
                      [](const Json&) { return "Another controller has taken the set over. This one is a standby."; });
}

}  // namespace ecvol
