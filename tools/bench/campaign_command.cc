#include "tools/bench/campaign_command.h"

#include "tools/bench/history_command.h"
#include "tools/campaign/campaign.h"

namespace ecvol {
namespace {

struct CampaignArguments {
  campaign::CampaignOptions options;
  bool is_json = false;
};

void print_json_report(const campaign::CampaignOptions& options, const campaign::CampaignReport& report) {
  const Json document = {{"seed", options.seed},
                         {"is_clean", report.is_clean()},
                         {"failure", get_message(report.failure)},
                         {"fault_count", campaign::count_faults(report.fault_counts)},
                         {"fault_counts", report.fault_counts},
                         {"measurements", report.measurements},
                         {"history", convert_to_json(report.history)}};
  fmt::print("{}\n", format_json(document, 2));
}

void print_text_report(const campaign::CampaignOptions& options, const campaign::CampaignReport& report) {
  for (const auto& [name, count] : report.fault_counts) fmt::print("{:<36}{:>16}\n", name, count);
  for (const auto& item : report.measurements.items()) fmt::print("{:<36}{:>16}\n", item.key(), item.value().dump());
  fmt::print("{}", format_report(report.history));
  if (!report.failure.ok()) fmt::print("The campaign stopped: {}\n", get_message(report.failure));
  if (report.is_clean()) {
    fmt::print("PASSED: {} faults with seed {}\n", campaign::count_faults(report.fault_counts), options.seed);
  } else {
    fmt::print("FAILED with seed {}; the disks, logs and history are in {}\n", options.seed,
               options.directory.string());
  }
}

Result<int> run_campaign_command(const CampaignArguments& arguments) {
  const Result<campaign::CampaignReport> report = campaign::run_campaign(arguments.options);
  if (!report.ok()) return report.status();
  (arguments.is_json ? print_json_report : print_text_report)(arguments.options, *report);
  return report->is_clean() ? 0 : 1;
}

}  // namespace

void add_campaign_command(CLI::App& app) {
  const auto arguments = std::make_shared<CampaignArguments>();
  campaign::CampaignOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("campaign", "Inject random faults into a local set under load; exits 1 on a violation");
  command.footer("Example: ecvol-bench campaign /dev/shm/campaign --faults 1000 --seed 7");
  command.add_option("DIRECTORY", options.directory, "Missing or empty directory for the disks, logs and history")
      ->required();
  command.add_option("--seed", options.seed, "Seed of the faults and the workload")->capture_default_str();
  CLI::Option* fault_option =
      command.add_option("--faults", options.fault_count, "Minimum number of faults")->capture_default_str();
  CLI::Option* rebuild_option = add_duration_option(command, "--rebuild-duration", options.rebuild_duration,
                                                    "Run one rate-capped rebuild with crashes for this time instead");
  rebuild_option->excludes(fault_option);
  add_duration_option(command, "--spare-timeout", options.spare_timeout,
                      "Register a hot spare in each episode, with this engine.spare_timeout")
      ->excludes(rebuild_option);
  CLI::Option* loop_option = command.add_flag("--loop-devices", options.has_loop_devices,
                                              "Use loop devices that hang, fail and disappear; needs root");
  add_duration_option(command, "--hang-duration", options.hang_duration,
                      "Let one drive hang for this time instead, while it is replaced and the controllers restart")
      ->needs(loop_option)
      ->excludes(fault_option, rebuild_option);
  add_duration_option(command, "--media-error-overlap", options.media_error_overlap,
                      "Overlap media errors on p + 1 members with absences, copies and crashes for this time")
      ->excludes(loop_option, rebuild_option);
  command.add_flag("--agent", options.has_agent, "Use ecvol-agent with TLS, and kill and pause its processes too");
  command
      .add_flag("--servers", options.has_servers, "Spread the set, and kill, pause, cut off and erase whole servers")
      ->excludes(loop_option, rebuild_option);
  command.add_flag("--corruption,!--no-corruption", options.has_silent_corruption,
                   "Inject bit rot, lost writes and misdirected writes (the default)");
  command.add_option("--data", options.data_count, "Data disks")->capture_default_str();
  command.add_option("--parity", options.parity_count, "Parity disks")->capture_default_str();
  add_size_option(command, "--disk-size", options.disk_size, "Size of each disk");
  command.add_option("--volumes", options.volume_count, "Volumes, which share three quarters of the capacity")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_history_workload_options(command, options.workload);
  command.add_option("--programs", options.program_directory, "Directory of ecvol, ecvold, ecvol-agent and ecvol-disk")
      ->check(CLI::ExistingDirectory);
  command.add_option("--controller-argument", options.controller_arguments, "Added to ecvold's command line")
      ->allow_extra_args(false);
  command.add_flag("--keep", options.should_keep_files, "Keep the directory after a clean run too");
  command.add_flag("--json", arguments->is_json, "Print the report as JSON");
  set_command_handler(command, [arguments] { return run_campaign_command(*arguments); });
}

}  // namespace ecvol
