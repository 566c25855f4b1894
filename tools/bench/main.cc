#include <csignal>

#include "tools/bench/campaign_command.h"
#include "tools/bench/history_command.h"
#include "tools/bench/load_command.h"
#include "tools/bench/real_size_command.h"
#include "tools/bench/run_command.h"
#include "tools/bench/up_command.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  CLI::App app("Benchmark, load generator and history checker for ecvol", "ecvol-bench");
  app.set_version_flag("--version", "ecvol-bench " ECVOL_VERSION);
  app.require_subcommand(1);
  ecvol::add_history_command(app);
  ecvol::add_campaign_command(app);
  ecvol::add_run_command(app);
  ecvol::add_real_size_command(app);
  ecvol::add_up_command(app);
  ecvol::add_load_command(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
