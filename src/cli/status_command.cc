#include "cli/status_command.h"

#include <unistd.h>

#include <thread>

#include "admin/health.h"
#include "cli/status_text.h"
#include "cli/text.h"

namespace ecvol {
namespace {

struct StatusOptions {
  bool is_watching = false;
  Duration interval = 1s;
};

struct EventOptions {
  bool is_following = false;
  size_t max_count = 100;
};

std::string format_status_document(const CommandContext& context, const Json& document) {
  const bool is_default_socket = context.socket_path == kDefaultAdminSocketPath;
  return format_status(document.get<SetStatus>(),
                       is_default_socket ? "ecvol" : "ecvol --socket " + quote_for_shell(context.socket_path));
}

// Output that repeats has one JSON document on each line.
void print_stream_entry(const CommandContext& context, const Json& document, const std::string& text) {
  CommandContext().print_result({}, context.is_json ? format_json(document) : text);
}

// Continues while the controller is unreachable, so that a restart can be watched.
[[noreturn]] void watch_status(const CommandContext& context, Duration interval) {
  const std::string clear_screen = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "";
  while (true) {
    const Result<Json> document = context.make_client().get_status_json();
    const std::string text =
        document.ok() ? format_status_document(context, *document) : get_message(document.status());
    print_stream_entry(context, document.value_or(encode_error(document.status())), clear_screen + text + "\n");
    std::this_thread::sleep_for(interval);
  }
}

Status run_status(const CommandContext& context, const StatusOptions& options) {
  if (options.is_watching) watch_status(context, options.interval);
  const Result<Json> document = context.make_client().get_status_json();
  ECVOL_RETURN_IF_ERROR(document.status());
  context.print_result(*document, format_status_document(context, *document));
  return {};
}

Status run_health(CommandContext& context) {
  const Result<SetStatus> status = context.make_client().get_status();
  context.exit_code = static_cast<int>(status.ok() ? get_health_exit_status(*status) : HealthExitStatus::kUnknown);
  ECVOL_RETURN_IF_ERROR(status.status());
  Json document = assess_health(*status);
  document.update({{"state", status->state}, {"tolerated_failure_count", status->tolerated_failure_count}});
  context.print_result(document, format_health(*status));
  return {};
}

std::string format_event(const EventRecord& event) {
  return fmt::format("{}  {:<8}  {}: {}", event.time, get_name(event.severity), event.type,
                     escape_control_characters(event.message));
}

Status follow_events(const CommandContext& context, Json arguments) {
  while (true) {
    const auto events =
        decode_json<std::vector<EventRecord>>(context.make_client().send_request("event/list", arguments));
    ECVOL_RETURN_IF_ERROR(events.status());
    for (const EventRecord& event : *events) {
      print_stream_entry(context, event, format_event(event));
      arguments = {{"after_sequence", event.sequence}};
    }
    std::this_thread::sleep_for(100ms);
  }
}

Status run_events(const CommandContext& context, const EventOptions& options) {
  const Json arguments = {{"max_count", options.max_count}};
  if (options.is_following) return follow_events(context, arguments);
  const auto events =
      decode_json<std::vector<EventRecord>>(context.make_client().send_request("event/list", arguments));
  ECVOL_RETURN_IF_ERROR(events.status());
  TableRows rows;
  for (const EventRecord& event : *events) rows.push_back({format_event(event)});
  context.print_result(*events, format_table(rows));
  return {};
}

}  // namespace

void add_status_commands(CLI::App& app, CommandContext& context) {
  const auto status_options = std::make_shared<StatusOptions>();
  CLI::App& status =
      add_admin_command(app, context, {"status", "Show the set, its members and any rebuild", "ecvol status --watch"},
                        [&context, status_options] { return run_status(context, *status_options); });
  status.add_flag("--watch", status_options->is_watching, "Repeat until interrupted");
  add_duration_option(
      status, "--interval", [=](Duration interval) { status_options->interval = std::max<Duration>(interval, 10ms); },
      "Time between updates of --watch (default: 1s)");

  add_admin_command(app, context,
                    {"health", "Exit with 0 if healthy, 1 if degraded or at risk, 2 if requests fail, 3 if unknown",
                     "ecvol health || echo 'the set needs attention'"},
                    [&context] { return run_health(context); });

  const auto event_options = std::make_shared<EventOptions>();
  CLI::App& events =
      add_admin_command(app, context, {"events", "Show the controller's recent events", "ecvol events --follow"},
                        [&context, event_options] { return run_events(context, *event_options); });
  events.add_flag("-f,--follow", event_options->is_following, "Print new events until the controller stops");
  events.add_option("-n,--count", event_options->max_count, "Number of past events (default: 100)")
      ->check(CLI::Range(1, 1'000'000));

  add_request_command(app, context,
                      {"reload", "Reload the configuration as SIGHUP does, and report the outcome", "ecvol reload"},
                      "config/reload", make_arguments(),
                      [](const Json& response) { return response.at("message").get<std::string>(); });
}

}  // namespace ecvol
