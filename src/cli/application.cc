#include "cli/application.h"

#include <absl/strings/ascii.h>

#include <algorithm>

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
namespace {

std::string strip_leading_zeros(std::string text) {
  if (!text.empty() && std::ranges::all_of(text, absl::ascii_isdigit))
    text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  return text;
}

// CLI11 reads an integer with a leading zero as octal, so `disk offline 010` would select member 8.
void make_integers_decimal(CLI::App& command) {
  for (CLI::Option* const option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("UINT") || type_name.starts_with("INT")) option->transform(strip_leading_zeros);
  }
  for (CLI::App* const subcommand : command.get_subcommands(nullptr)) make_integers_decimal(*subcommand);
}

}  // namespace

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
  make_integers_decimal(app);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return report_parse_error(app, error, std::span(arguments, argument_count));
  }
  return context.exit_code;
}

}  // namespace ecvol
