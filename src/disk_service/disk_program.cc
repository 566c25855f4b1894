#include "disk_service/disk_program.h"

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/units.h"
#include "command_line/choice_option.h"
#include "command_line/parsed_option.h"
#include "drivers/nbd_disk/disk_description.h"

namespace ecvol {
namespace {

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

void add_thread_options(CLI::App& app, DiskServiceOptions& options) {
  app.option_defaults()->group("Threads");
  for (const auto& [name, count] : {std::pair{"foreground", &options.foreground_thread_count},
                                    {"destage", &options.destage_thread_count},
                                    {"bulk", &options.bulk_thread_count}}) {
    app.add_option(fmt::format("--{}-threads", name), *count, fmt::format("Threads for {} connections", name))
        ->check(CLI::Range(count == &options.foreground_thread_count ? 1 : 0, 64))
        ->capture_default_str();
  }
  bind_parsed_option(app, "--poll", parse_duration, options.foreground_poll_duration,
                     fmt::format("Longest busy wait of a foreground thread; 0 disables polling (default: {}us)",
                                 options.foreground_poll_duration / 1us))
      ->type_name("DURATION");
  add_choice_option(
      app, "--bulk-policy", options.bulk_policy,
      {{"normal", SchedulingPolicy::kNormal}, {"batch", SchedulingPolicy::kBatch}, {"idle", SchedulingPolicy::kIdle}},
      "Scheduling policy of the bulk threads (default: batch)");
  app.add_option("--foreground-cpus", options.foreground_cpus, "Comma-separated CPUs of the foreground threads")
      ->delimiter(',');
  app.add_option("--background-cpus", options.background_cpus, "Comma-separated CPUs of the destage and bulk threads")
      ->delimiter(',');
  app.option_defaults()->group("Options");
}

}  // namespace

void add_service_options(CLI::App& app, DiskServiceOptions& options) {
  app.add_option("--listen", options.listen_address, "Where to serve NBD")->type_name("HOST:PORT");
  app.add_option("--psk-file", options.psk_file, "Admit only clients that start TLS with a key of this file")
      ->type_name("FILE");
  bind_parsed_option(app, "--server", parse_domain_name, options.server_name, "The server that the disk fails with")
      ->type_name("NAME");
  bind_parsed_option(app, "--rack", parse_domain_name, options.rack_name, "That server's rack")->type_name("NAME");
  add_parsed_option(app, "--congestion-control", parse_congestion_control, set_congestion_control,
                    fmt::format("The TCP congestion control (default: {})", kDefaultCongestionControl))
      ->type_name("NAME");
  add_thread_options(app, options);
}

void prepare_disk_process(const std::string& program_name) {
  spdlog::set_default_logger(spdlog::stderr_color_mt(program_name));
  raise_descriptor_limit();
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void wait_for_stop_signal() {
  const sigset_t signals = get_stop_signals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
}

}  // namespace ecvol
