#include "tools/bench/up_command.h"

#include "tools/bench/benchmark_set.h"
#include "tools/bench/setup_options.h"

namespace ecvol {
namespace {

struct UpOptions {
  BenchmarkSetup setup;
  std::filesystem::path directory;
};

Result<int> start_set(UpOptions options) {
  options.setup.parent_directory = std::filesystem::absolute(options.directory).parent_path();
  const auto set = BenchmarkSet::create_set(prepare_process(options.setup), options.directory, SetKind::kPersistent);
  if (!set.ok()) return set.status();
  ECVOL_RETURN_IF_ERROR((*set)->wait_until_idle());
  const ClusterNode& controller = (*set)->get_controller();
  fmt::print(
      "The set is running. The controller's process ID is {1}, and the first volume is {2}/{3}\n"
      "  ecvol --socket {4} status\n"
      "  ecvol-bench load --reuse {0}\n"
      "  ecvol-bench run --reuse {0} --scenarios rebuild\n"
      "  ecvol cluster down {0}\n",
      options.directory.string(), (*set)->get_cluster().get_node_status(controller).process_id, controller.get_uri(),
      make_volume_name(0), controller.socket_path.string());
  return 0;
}

}  // namespace

void add_up_command(CLI::App& app) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App& command = *app.add_subcommand("up", "Start and prefill a benchmark set, and leave it running");
  command.footer("Example: ecvol-bench up /dev/shm/set");
  command.add_option("directory", options->directory, "A missing or empty directory for the set's files")->required();
  add_set_options(command, options->setup);
  add_generator_options(command, options->setup);
  set_command_handler(command, [options] { return start_set(*options); });
}

}  // namespace ecvol
