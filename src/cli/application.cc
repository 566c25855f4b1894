#include "cli/application.h"

#include "cli/certificate_command.h"
#include "cli/controller_command.h"
#include "cli/disk_command.h"
#include "cli/fleet_command.h"
#include "cli/offline_command.h"
#include "cli/rebuild_command.h"
#include "cli/snapshot_command.h"
#include "cli/status_command.h"
#include "cli/volume_command.h"

namespace ecvol {

int run_application(int argument_count, char** arguments, const std::string& version,
                    const std::function<void(CLI::App&, CommandContext&)>& add_further_commands) {
  CommandContext context;
  CLI::App app("Manages erasure-coded sets of disks and their volumes.", "ecvol");
  app.set_version_flag("--version", "ecvol " + version);
  app.require_subcommand(1);
  add_common_options(app, context);
  add_socket_option(app, context)->envname("ECVOL_SOCKET");
  add_credentials_option(app, context)->envname("ECVOL_CREDENTIALS");
  add_fleet_option(app, context)->envname("ECVOL_FLEET");
  add_set_option(app, context);

  // Each cli/<topic>_command.h declares one `void add_<topic>_commands(CLI::App&, CommandContext&)`.
  add_status_commands(app, context);
  add_volume_commands(app, context);
  add_snapshot_commands(app, context);
  add_disk_commands(app, context);
  add_rebuild_commands(app, context);
  add_controller_commands(app, context);
  add_offline_commands(app, context);
  add_certificate_commands(app, context);
  add_fleet_commands(app, context);
  add_further_commands(app, context);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return report_parse_error(app, error, std::span(arguments, argument_count));
  }
  return context.exit_code;
}

}  // namespace ecvol
