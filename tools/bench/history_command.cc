#include "tools/bench/history_command.h"

#include <csignal>
#include <set>

#include "admin/json.h"
#include "tools/bench/interruption.h"
#include "tools/checker/history_checker.h"
#include "tools/checker/recorder.h"

namespace ecvol {
namespace {

struct RecordArguments {
  std::string path;
  std::vector<std::string> addresses;
  std::vector<std::string> volume_names;
  std::vector<std::string> admin_endpoints;
  Duration duration = 60s;
  bool should_overwrite = false;
  bool should_fill = false;
  bool should_read_back = false;
  history::ClientOptions client;
};

struct CheckArguments {
  std::string path;
  bool is_json = false;
  history::CheckOptions options;
};

// The first SIGINT or SIGTERM ends the wait, and the second one the process.
void wait_for_duration_or_signal(Duration duration) {
  install_interruption_handler();
  sleep_interruptibly(duration).IgnoreError();
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
}

Status record_events(history::HistoryWriter& writer, const RecordArguments& arguments) {
  history::Recorder recorder(writer, arguments.client, arguments.volume_names, arguments.admin_endpoints);
  ECVOL_RETURN_IF_ERROR(recorder.open_volumes(arguments.should_overwrite ? history::InitialContent::kOverwrite
                                                                         : history::InitialContent::kRequireZeros));
  ECVOL_RETURN_IF_ERROR(recorder.fill_volumes(arguments.should_fill ? arguments.volume_names.size() : 0));
  recorder.start_workload();
  fmt::print(stderr, "The load is running.\n");
  wait_for_duration_or_signal(arguments.duration);
  recorder.stop_workload();
  if (arguments.should_read_back) recorder.read_back_volumes();
  return Status{};
}

Result<int> record_history(RecordArguments arguments) {
  for (const std::string& text : arguments.addresses) {
    const Result<HostPort> address = history::parse_server_address(text);
    if (!address.ok()) return address.status();
    arguments.client.addresses.push_back(*address);
  }
  for (std::set<std::string> names; const std::string& name : arguments.volume_names) {
    if (!names.insert(name).second) return make_error(ErrorCode::kInvalidArgument, "volume {} is listed twice", name);
  }
  if (arguments.client.max_span < kBlockSize) {
    return make_error(ErrorCode::kInvalidArgument, "--span {} is less than 4 KiB", arguments.client.max_span);
  }
  ECVOL_RETURN_IF_ERROR(history::validate_workload(arguments.client.workload));
  const auto writer = history::HistoryWriter::create_file(arguments.path);
  if (!writer.ok()) return writer.status();
  if (Status status = record_events(**writer, arguments); !status.ok()) {
    std::error_code error;
    std::filesystem::remove(arguments.path, error);
    return status;
  }
  ECVOL_RETURN_IF_ERROR((*writer)->flush_file());
  return 0;
}

Result<int> print_check_report(const CheckArguments& arguments) {
  const Result<history::HistoryReport> report = history::check_history_file(arguments.path, arguments.options);
  if (!report.ok()) return report.status();
  fmt::print("{}", arguments.is_json ? format_json(convert_to_json(*report), 2) + "\n" : format_report(*report));
  return report->is_clean() ? 0 : 1;
}

void add_record_command(CLI::App& parent) {
  const auto arguments = std::make_shared<RecordArguments>();
  CLI::App& command = *parent.add_subcommand("record", "Load volumes and record every request and reply");
  command.footer(
      "Example: ecvol-bench history record run.history --address 127.0.0.1:10809 --volume a,b --fill --read-back");
  command.add_option("FILE", arguments->path, "History file to create")->required();
  command
      .add_option("--address", arguments->addresses,
                  "HOST:PORT of each controller, or the absolute path of an agent's socket")
      ->required()
      ->delimiter(',');
  command.add_option("--volume", arguments->volume_names, "Volumes, which no other client may write")
      ->required()
      ->delimiter(',');
  command.add_option("--admin", arguments->admin_endpoints, "Admin sockets or monitoring URLs whose status is sampled")
      ->delimiter(',');
  add_duration_option(command, "--duration", arguments->duration, "Time under load; SIGINT or SIGTERM ends it early");
  command.add_flag("--overwrite", arguments->should_overwrite, "Destroy the data of volumes that are not all zeros");
  command.add_flag("--fill", arguments->should_fill, "Write every block before the load");
  command.add_flag("--read-back", arguments->should_read_back, "Read every block after the load");
  command.add_option("--connections", arguments->client.connection_count, "Connections per volume and address")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command.add_option("--seed", arguments->client.seed, "Seed of the workload")->capture_default_str();
  add_size_option(command, "--span", arguments->client.max_span, "Bytes used at the start of each volume");
  add_duration_option(command, "--timeout", arguments->client.timeout, "For opening a volume and for each reply");
  add_history_workload_options(command, arguments->client.workload);
  set_command_handler(command, [arguments] { return record_history(*arguments); });
}

void add_check_command(CLI::App& parent) {
  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App& command = *parent.add_subcommand("check", "Check a history against the promises; exits 1 on a violation");
  command.footer("Example: ecvol-bench history check run.history");
  command.add_option("FILE", arguments->path, "History file")->required();
  command.add_flag("--json", arguments->is_json, "Print the report as JSON");
  command.add_flag("--proxy", arguments->options.has_proxy,
                   "A proxy or the network may have ended connections that the controller still served");
  command.add_flag("--agent", arguments->options.limits.has_agent,
                   "The requests passed an agent, which holds them during a failover; implies --proxy");
  command.add_flag("--within-parity", arguments->options.limits.is_within_parity,
                   "The faults never exceeded p members, so every error is a violation");
  add_duration_option(command, "--reply-timeout", arguments->options.limits.reply_timeout, "Limit for each reply");
  add_duration_option(command, "--resume-timeout", arguments->options.limits.resume_timeout,
                      "Limit for service to resume after an outage");
  set_command_handler(command, [arguments] { return print_check_report(*arguments); });
}

}  // namespace

void add_history_workload_options(CLI::App& command, history::WorkloadOptions& options) {
  command.add_option("--rate", options.requests_per_second, "Requests per second and volume")->capture_default_str();
  add_size_option(command, "--max-request-size", options.max_request_size, "Largest request");
  add_duration_option(command, "--large-write-interval", options.large_write_interval,
                      "Mean time between a volume's large writes");
  add_duration_option(command, "--stall-interval", options.stall_interval,
                      "Mean time between a volume's connections that stall with a write and are closed; 0 for never");
}

void add_history_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("history", "Record and check what clients send and receive");
  command.require_subcommand(1);
  add_record_command(command);
  add_check_command(command);
}

}  // namespace ecvol
