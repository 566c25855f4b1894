#include "tools/bench/setup_options.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <random>

#include "io/event_loop.h"
#include "tools/bench/interruption.h"

namespace ecvol {

void add_set_options(CLI::App& command, BenchmarkSetup& setup) {
  add_size_option(command, "--disk-size", setup.disk_size, "Size of each disk [4 GiB, or less if memory is short]");
  command.add_option("--profile", setup.disk_profile, "Timing model of the disks")
      ->check(CLI::IsMember({"nvme", "sata", "none"}))
      ->capture_default_str();
  command.add_option("--volumes", setup.volume_count, "Number of volumes, which cover 90% of the capacity")
      ->check(CLI::Range(2, 4000))
      ->capture_default_str();
  command.add_option("--set", setup.controller_settings, "A setting for ecvold; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--disk-option", setup.disk_options, "An option for ecvol-disk, without its dashes; may be repeated")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
}

void add_local_drive_options(CLI::App& command, BenchmarkSetup& setup) {
  command
      .add_flag_callback(
          "--local-drives", [&setup] { setup.disk_backend = DiskBackend::kEmulatedNvme; },
          "Use emulated NVMe drives under the block device driver; needs root")
      ->excludes("--profile", "--disk-option");
  command.add_option("--emulator-threads", setup.emulator_thread_count, "Each takes one of the set's CPUs [8 of 26]")
      ->check(CLI::Range(1, 64))
      ->needs("--local-drives");
}

void add_generator_options(CLI::App& command, BenchmarkSetup& setup) {
  command.add_option("--threads", setup.load_thread_count, "Load generator threads, each on its own CPU [6 of 32]")
      ->check(CLI::Range(1, 64));
  setup.seed = std::random_device()();
  command.add_option("--seed", setup.seed, "Seed of the arrivals and addresses; each further run adds one [random]");
}

void add_main_load_options(CLI::App& command, BenchmarkSetup& setup, std::vector<std::string>& distributions) {
  command.add_option("--distributions", distributions, "Of the main load")
      ->delimiter(',')
      ->check(CLI::IsMember({"skewed", "uniform"}))
      ->capture_default_str();
  command
      .add_option("--writes-per-second", setup.writes_per_second, "Of the main load [150000, or less on fewer CPUs]")
      ->check(CLI::Range(1.0, 1e7));
  command.add_flag("--skip-read-back", setup.skips_read_back, "Omit the read-back, which invalidates the headline");
}

void add_output_options(CLI::App& command, BenchmarkSetup& setup, std::filesystem::path& output_directory,
                        bool& fails_on_miss) {
  command.add_option("--parent-directory", setup.parent_directory, "Holds the temporary set's directory")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_option("--output-directory", output_directory, "Receives result.json, charts and logs")
      ->capture_default_str();
  command.add_flag("--fail-on-miss", fails_on_miss, "Exit with 1 if a target is missed");
}

Status create_output_directory(const std::filesystem::path& output_directory) {
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (!error) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot create output_directory={}: {}", output_directory.string(),
                    error.message());
}

BenchmarkSetup prepare_process(const BenchmarkSetup& setup) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("ecvol-bench"));
  spdlog::set_pattern("%T %v");
  spdlog::info("seed={}", setup.seed);
  install_interruption_handler();
  BenchmarkSetup fitted = fit_to_machine(setup, measure_resources(setup.parent_directory));
  ECVOL_CHECK(set_allowed_cpus(fitted.set_cpus).ok());
  return fitted;
}

}  // namespace ecvol
