// ecvol: the operator's command line.
#include "cli/cluster_command.h"
#include "cli/command.h"

int main(int argument_count, char** arguments) {
  using namespace ecvol;
  CommandContext context;
  CLI::App app("Manages erasure-coded sets of disks and their volumes.", "ecvol");
  app.set_version_flag("--version", "ecvol " ECVOL_VERSION);
  app.require_subcommand(1);
  add_common_options(app, context);
  add_socket_option(app, context)->envname("ECVOL_SOCKET");

  // Each cli/<topic>_command.h declares one `void add_<topic>_commands(CLI::App&, CommandContext&)`.
  add_cluster_commands(app, context);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitSuccess : kExitUsage;
  }
  return context.exit_code;
}
