// ecvol-local: ecvol, with the commands that run a set of local processes.
#include "cli/application.h"
#include "cli/completion_command.h"
#include "tools/local/cluster_command.h"
#include "tools/local/demo_command.h"

int main(int argument_count, char** arguments) {
  using namespace ecvol;
  return run_application(argument_count, arguments, ECVOL_VERSION, [](CLI::App& app, CommandContext& context) {
    add_cluster_commands(app, context);
    add_demo_commands(app, context);
    add_completion_commands(app, context);
  });
}
