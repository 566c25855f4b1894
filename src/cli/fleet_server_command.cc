#include "cli/fleet_server_command.h"

#include <absl/strings/str_join.h>

#include <thread>

#include "cli/fleet_policy.h"

namespace ecvol {
namespace {

struct ServerOptions {
  std::string name;
  bool is_ending = false;
  bool may_lose_redundancy = false;
};

class ServerMaintenance {
 public:
  ServerMaintenance(const FleetClient& client, const FleetServer& server) : client_(client), server_(server) {}

  // Returns the reports on which the answer rests.
  Result<std::vector<SetReport>> check_stop(bool may_lose_redundancy) const {
    std::vector<SetReport> reports = query_sets();
    const std::set<std::string> maintenance_servers = list_servers_in_maintenance(client_.get_fleet().servers, reports);
    std::vector<std::string> reasons;
    for (const SetReport& report : reports) {
      const Status status = check_server_stop(report, server_, may_lose_redundancy, maintenance_servers);
      if (!status.ok()) reasons.push_back(get_message(status));
    }
    if (reasons.empty()) return reports;
    return make_error(ErrorCode::kFailedPrecondition, "server {} must not stop: {}", server_.name,
                      absl::StrJoin(reasons, "; "));
  }

  // The check is only a preview. Each controller refuses by itself to give up its last redundancy.
  Status begin_maintenance(bool may_lose_redundancy) {
    const Result<std::vector<SetReport>> reports = check_stop(may_lose_redundancy);
    ECVOL_RETURN_IF_ERROR(reports.status());
    const Status status = leave_server(*reports, may_lose_redundancy);
    if (status.ok()) return {};
    Status undo_status;
    for (const auto& [set, index] : offline_members_)
      undo_status.Update(client_.send_change(*set, "disk/online", {{"index", index}}).status());
    return make_error(status.code(), "server {} must not stop: {}{}", server_.name, get_message(status),
                      undo_status.ok() ? "" : "; members may still be offline, so repeat the command with --end");
  }

  Status end_maintenance(Duration timeout) const {
    const TimePoint start_time = std::chrono::steady_clock::now();
    for (Status printed_status;;) {
      Status pending;
      for (const SetReport& report : query_sets()) {
        if (absl::IsUnauthenticated(report.status.status()) || absl::IsPermissionDenied(report.status.status()))
          return {report.status.status().code(), describe_set_error(report, report.status.status())};
        for (const MemberStatus& member : report.status.ok() ? report.status->members : std::vector<MemberStatus>()) {
          if (member.is_offline && is_on_server(member, server_))
            ECVOL_RETURN_IF_ERROR(client_.send_change(*report.set, "disk/online", {{"index", member.index}}).status());
        }
        pending.Update(check_server_return(report, server_));
      }
      if (pending.ok()) return {};
      const Duration elapsed = std::chrono::steady_clock::now() - start_time;
      if (elapsed >= timeout)
        return make_error(ErrorCode::kDeadlineExceeded, "timeout after {} s: {}", to_seconds(timeout),
                          get_message(pending));
      if (elapsed > 2s && std::exchange(printed_status, pending) != pending)
        fmt::print(stderr, "waiting: {}\n", escape_control_characters(get_message(pending)));
      std::this_thread::sleep_for(std::clamp<Duration>(elapsed / 10, 50ms, 2s));
    }
  }

 private:
  std::vector<SetReport> query_sets() const {
    return client_.query_sets(
        {.awaits_standbys = true, .is_selected = [this](const FleetSet& set) { return may_use_server(set, server_); }});
  }

  Status leave_server(const std::vector<SetReport>& reports, bool may_lose_redundancy) {
    for (const SetReport& report : reports) {
      for (const MemberStatus& member : report.status->members) {
        if (member.is_offline || !is_on_server(member, server_)) continue;
        const Json arguments = {{"index", member.index}, {"is_confirmed", may_lose_redundancy}};
        const Status status = client_.send_change(*report.set, "disk/offline", arguments).status();
        if (!absl::IsFailedPrecondition(status) && !absl::IsPermissionDenied(status))
          offline_members_.emplace_back(report.set, member.index);
        ECVOL_RETURN_IF_ERROR(status);
      }
    }
    // Of two concurrent commands, the later one to get here sees the other's offline members.
    const std::vector<SetReport> new_reports = query_sets();
    const std::set<std::string> maintenance_servers =
        list_servers_in_maintenance(client_.get_fleet().servers, new_reports);
    for (const SetReport& report : new_reports) {
      if (!report.status.ok()) return {ErrorCode::kUnavailable, describe_set_error(report, report.status.status())};
      if (!find_remaining_controller(report, server_, maintenance_servers))
        return make_error(ErrorCode::kUnavailable, "set {} has no ready controller left", report.set->name);
    }
    for (const SetReport& report : reports)
      ECVOL_RETURN_IF_ERROR(move_active_controller(*report.set, maintenance_servers));
    return {};
  }

  // send_change() could repeat the request at the successor, which would hand the set back.
  Status move_active_controller(const FleetSet& set, const std::set<std::string>& maintenance_servers) const {
    // The controller knows neither which server stops nor which others are in maintenance. One of 5.0.0 accepts no
    // successor's rank, so that is named only if a standby is on such a server.
    const bool names_successor =
        std::ranges::count_if(set.controllers, [&](const FleetController& controller) {
          return controller.server == server_.name || maintenance_servers.contains(controller.server);
        }) > 1;
    Status status = make_error(ErrorCode::kUnavailable, "it is still active on the server");
    for (size_t attempt_count = 0;; ++attempt_count) {
      const SetReport report = client_.query_set(set, {.awaits_standbys = names_successor});
      if (!report.status.ok()) return {ErrorCode::kUnavailable, describe_set_error(report, report.status.status())};
      const FleetController& controller = set.controllers[report.active_rank];
      if (controller.server != server_.name) return {};
      if (attempt_count == set.controllers.size())
        return make_error(status.code(), "set {}: {}", set.name, get_message(status));
      Json arguments = Json::object();
      if (names_successor) {
        const std::optional<uint32_t> rank = find_remaining_controller(report, server_, maintenance_servers);
        if (!rank) return make_error(ErrorCode::kUnavailable, "set {} has no ready controller left", set.name);
        arguments["successor_rank"] = *rank;
      }
      const Result<Json> response =
          client_.make_client(controller, kForcedClaimTimeout).send_request("controller/hand-over", arguments);
      if (!response.ok()) status = response.status();
    }
  }

  const FleetClient& client_;
  const FleetServer& server_;
  std::vector<std::pair<const FleetSet*, uint32_t>> offline_members_;  // That this command may have taken offline.
};

Status run_server_command(const CommandContext& context, const ServerOptions& options, bool is_preview) {
  const Duration timeout = context.timeout.value_or(is_preview ? kFleetQueryTimeout : kFleetChangeTimeout);
  const Result<FleetClient> client =
      FleetClient::create(context, options.is_ending ? std::min(timeout, kFleetChangeTimeout) : timeout);
  ECVOL_RETURN_IF_ERROR(client.status());
  const Result<const FleetServer*> server = client->get_fleet().find_server(options.name);
  ECVOL_RETURN_IF_ERROR(server.status());
  ServerMaintenance maintenance(*client, **server);
  const std::string& name = (*server)->name;
  std::string text;
  if (is_preview) {
    ECVOL_RETURN_IF_ERROR(maintenance.check_stop(options.may_lose_redundancy).status());
    text = fmt::format("Server {} may stop.", name);
  } else if (options.is_ending) {
    ECVOL_RETURN_IF_ERROR(maintenance.end_maintenance(context.timeout.value_or(kUnlimitedTimeout)));
    text = fmt::format("Server {} is in service, and its members are in sync.", name);
  } else {
    ECVOL_RETURN_IF_ERROR(maintenance.begin_maintenance(options.may_lose_redundancy));
    text = fmt::format("Server {0} may stop. When it is back, run `ecvol fleet server maintenance {0} --end`.", name);
  }
  context.print_result({{"is_successful", true}}, text);
  return {};
}

}  // namespace

void add_fleet_server_commands(CLI::App& fleet_group, CommandContext& context) {
  CLI::App& group = add_command_group(fleet_group, "server", "Stop a server without harm to its sets");
  const auto options = std::make_shared<ServerOptions>();
  const auto add_server_command = [&](const CommandDescription& description, bool is_preview) -> CLI::App& {
    CLI::App& command = add_fleet_command(group, context, description, [&context, options, is_preview] {
      return run_server_command(context, *options, is_preview);
    });
    command.add_option("SERVER", options->name, "Its name in the fleet's file")->required();
    command.add_flag("--yes", options->may_lose_redundancy, "Accept that a set has no redundancy left meanwhile");
    return command;
  };
  add_server_command(
      {"ok-to-stop", "Exit with 0 if every set would keep a controller and redundancy without the server",
       "ecvol fleet server ok-to-stop s7"},
      /*is_preview=*/true);
  add_server_command({"maintenance", "Take the server's members offline and move its active controllers away",
                      "ecvol fleet server maintenance s7"},
                     /*is_preview=*/false)
      .add_flag("--end", options->is_ending, "Bring the members online, and wait until they are in sync");
}

}  // namespace ecvol
