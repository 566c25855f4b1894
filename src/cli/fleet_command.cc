#include "cli/fleet_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <atomic>
#include <fstream>
#include <set>
#include <thread>

#include "admin/health.h"
#include "base/units.h"
#include "cli/fleet_client.h"
#include "cli/fleet_server_command.h"
#include "cli/fleet_setup_command.h"
#include "cli/fleet_volume_command.h"
#include "cli/text.h"

namespace ecvol {
namespace {

constexpr Duration kDefaultFleetTimeout = 5s;
constexpr size_t kMaxConcurrentRequestCount = 256;

struct FleetOptions {
  std::vector<std::string> endpoints;
  std::string list_path;
};

Status read_endpoints(const std::string& path, std::vector<std::string>& endpoints) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (const size_t index = std::min(line.find(" #"), line.find("\t#")); index != std::string::npos)
      line.resize(index);
    const absl::string_view endpoint = absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xEF\xBB\xBF"));
    if (!endpoint.empty() && endpoint.front() != '#') endpoints.emplace_back(endpoint);
  }
  if (!file.eof()) return make_error(ErrorCode::kNotFound, "cannot read '{}': {}", path, std::strerror(errno));
  return {};
}

std::vector<Result<SetStatus>> query_controllers(const std::vector<std::string>& endpoints,
                                                 const CommandContext& context) {
  std::vector<Result<SetStatus>> statuses(endpoints.size());
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> workers;
  while (workers.size() < std::min(endpoints.size(), kMaxConcurrentRequestCount)) {
    workers.emplace_back([&] {
      for (size_t index = next_index++; index < endpoints.size(); index = next_index++) {
        statuses[index] =
            AdminClient(endpoints[index], context.timeout.value_or(kDefaultFleetTimeout), context.credentials_directory)
                .get_status();
      }
    });
  }
  workers.clear();
  return statuses;
}

std::vector<std::string> format_row(const std::string& endpoint, const SetStatus& status) {
  const HealthReport health = assess_health(status);
  std::string detail = health.code == "OK" ? "" : health.summary;
  for (const MemberStatus& member : status.members) {
    if (!member.rebuild || !is_serving(status)) continue;
    if (health.code == "REBUILDING" && detail == health.summary) detail.clear();
    detail += fmt::format("{}member {} at {}, {} remaining", detail.empty() ? "" : "; ", member.index,
                          format_percentage(member.rebuild->cursor_bytes, member.rebuild->total_bytes),
                          format_duration(std::chrono::seconds(member.rebuild->eta_seconds)));
  }
  const auto if_serving = [&](const std::string& cell) { return is_serving(status) ? cell : "-"; };
  return {endpoint,
          status.set_uuid.empty() ? "-" : status.set_uuid.substr(0, 8),
          describe_state(status),
          if_serving(fmt::format("{} of {}", status.tolerated_failure_count, status.parity_count)),
          if_serving(std::to_string(status.volume_count)),
          if_serving(format_size(status.free_bytes)),
          detail};
}

// A standby is in order if the active controller of its set is listed too.
bool is_fleet_healthy(const std::vector<Result<SetStatus>>& statuses) {
  std::set<std::string> healthy_set_uuids;
  for (const Result<SetStatus>& status : statuses) {
    if (status.ok() && get_health_exit_status(*status) == HealthExitStatus::kHealthy)
      healthy_set_uuids.insert(status->set_uuid);
  }
  return std::ranges::all_of(
      statuses, [&](const auto& status) { return status.ok() && healthy_set_uuids.contains(status->set_uuid); });
}

Json encode_report(const SetReport& report) {
  Json document = report.status.ok() ? encode_status(*report.status) : encode_error(report.status.status());
  document["name"] = report.set->name;
  document.emplace("state", "down");
  for (size_t rank = 0; rank < report.controllers.size(); ++rank) {
    const Result<SetStatus>& status = report.controllers[rank];
    document["controllers"].push_back({{"server", report.set->controllers[rank].server},
                                       {"is_active", report.status.ok() && rank == report.active_rank},
                                       {"state", status.ok() ? get_name(status->state) : "unknown"}});
  }
  return document;
}

bool can_take_over(const Json& controller) {
  return controller.at("state") != "unknown" && controller.at("state") != get_name(SetState::kUnavailable);
}

// The active one has an asterisk, and those that are down or unavailable are in parentheses.
std::string format_controllers(const Json& controllers) {
  return absl::StrJoin(controllers, " ", [](std::string* text, const Json& controller) {
    const std::string server = controller.at("server");
    *text += controller.at("is_active") ? server + "*" : (can_take_over(controller) ? server : "(" + server + ")");
  });
}

Status report_fleet_sets(CommandContext& context) {
  const Result<FleetClient> client = FleetClient::create(context, context.timeout.value_or(kFleetQueryTimeout));
  ECVOL_RETURN_IF_ERROR(client.status());
  Json document = Json::array();
  TableRows rows = {{"SET", "CONTROLLERS", "STATE", "TOLERATES", "VOLUMES", "FREE", "WRITES/S", "DETAIL"}};
  std::map<std::string, size_t> state_counts;
  for (const SetReport& report : client->query_sets({.awaits_standbys = true})) {
    const Result<SetStatus>& status = report.status;
    document.push_back(encode_report(report));
    std::vector<std::string>& row =
        rows.emplace_back(status.ok() ? format_row(report.set->name, *status)
                                      : std::vector<std::string>{report.set->name, "", "down", "-", "-", "-",
                                                                 get_message(status.status())});
    row[1] = format_controllers(document.back().at("controllers"));
    row.insert(row.end() - 1, status.ok() ? fmt::format("{:.0f}", status->recent_writes_per_second) : "-");
    ++state_counts[row[2]];
    const bool has_all_controllers = std::ranges::all_of(document.back().at("controllers"), can_take_over);
    if (!has_all_controllers && row.back().empty()) row.back() = "a controller is down or unavailable";
    if (!has_all_controllers || !status.ok() || get_health_exit_status(*status) != HealthExitStatus::kHealthy)
      context.exit_code = kExitError;
  }
  std::string summary = format_count(document.size(), "set");
  for (const auto& [state, count] : state_counts) summary += fmt::format(", {} {}", count, state);
  context.print_result(document, format_table(rows) + "\n\n" + summary);
  return {};
}

Status run_fleet_status(CommandContext& context, FleetOptions options) {
  if (options.endpoints.empty() && options.list_path.empty() &&
      (!context.fleet_path.empty() || access(kDefaultFleetPath, F_OK) == 0))
    return report_fleet_sets(context);
  if (!options.list_path.empty()) ECVOL_RETURN_IF_ERROR(read_endpoints(options.list_path, options.endpoints));
  if (options.endpoints.empty()) {
    context.exit_code = kExitUsage;
    return make_error(ErrorCode::kInvalidArgument, "no ENDPOINT is given, directly or through --file, and no --fleet");
  }
  const auto statuses = query_controllers(options.endpoints, context);
  Json document = Json::array();
  TableRows rows = {{"CONTROLLER", "SET", "STATE", "TOLERATES", "VOLUMES", "FREE", "DETAIL"}};
  std::map<std::string, size_t> state_counts;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const std::string& endpoint = options.endpoints[index];
    const Result<SetStatus>& status = statuses[index];
    Json entry = status.ok() ? encode_status(*status) : encode_error(status.status());
    entry["endpoint"] = endpoint;
    entry.emplace("state", "unknown");
    ++state_counts[status.ok() ? describe_state(*status) : "unknown"];
    document.push_back(std::move(entry));
    rows.push_back(
        status.ok() ? format_row(endpoint, *status)
                    : std::vector<std::string>{endpoint, "-", "unknown", "-", "-", "-", get_message(status.status())});
  }
  std::string summary = format_count(statuses.size(), "controller");
  for (const auto& [state, count] : state_counts) summary += fmt::format(", {} {}", count, state);
  context.print_result(document, format_table(rows) + "\n\n" + summary);
  if (!is_fleet_healthy(statuses)) context.exit_code = kExitError;
  return {};
}

}  // namespace

void add_fleet_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "fleet", "Set up, show and operate the sets of a fleet.toml");
  const auto options = std::make_shared<FleetOptions>();
  CLI::App& command = add_fleet_command(
      group, context,
      {"status", "Show the fleet's sets, or these controllers; exit with 0 only if every set is healthy",
       "ecvol fleet status /run/ecvol/*.sock http://storage-2:9809"},
      [&context, options] { return run_fleet_status(context, *options); });
  command.add_option("ENDPOINT", options->endpoints, "An admin socket's path, or the URL of a monitoring listener");
  command.add_option("--file", options->list_path, "A file with one endpoint on each line")->type_name("PATH");
  command.get_option("--timeout")
      ->description("Report a controller as unknown after this time (default: 1.2s; 5s for an ENDPOINT)");
  add_fleet_volume_commands(group, context);
  add_fleet_server_commands(group, context);
  add_fleet_setup_commands(group, context);
}

}  // namespace ecvol
