#include <csignal>

#include "bench/campaign_command.h"
#include "bench/command.h"
#include "bench/history_command.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  CLI::App app("Benchmark, load generator and history checker for ecvol", "ecvol-bench");
  app.set_version_flag("--version", ECVOL_VERSION);
  app.require_subcommand(1);
  // One line per subcommand: ecvol::add_NAME_command(app);
  ecvol::add_history_command(app);
  ecvol::add_campaign_command(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
