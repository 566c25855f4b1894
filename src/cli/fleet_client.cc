#include "cli/fleet_client.h"

#include <absl/strings/str_join.h>

#include <condition_variable>
#include <random>
#include <thread>

#include "admin/health.h"
#include "credentials/credential_files.h"

namespace ecvol {
namespace {

constexpr Duration kFleetRetryDelay = 100ms;
constexpr Duration kMinFleetRequestTimeout = 5s;

std::string format_admin_url(const FleetController& controller) {
  return "https://" + format_host_port(controller.get_admin_address());
}

// A machine usually has the credentials of one role.
Result<std::string> find_credentials(const Fleet& fleet) {
  for (const Role role : {Role::kOperator, Role::kHost, Role::kViewer, Role::kServer}) {
    const std::filesystem::path directory = fleet.get_credentials_directory(role);
    if (access(CredentialFiles(directory).key_file.c_str(), R_OK) == 0) return directory.string();
  }
  return make_error(ErrorCode::kUnauthenticated,
                    "no key is readable in {}/ROLE; make one with `ecvol certificate issue`, or pass --credentials",
                    fleet.credentials_root.string());
}

bool is_refusal(const Status& status) {
  return absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status);
}

// A controller that is cut off from the disks may not know yet that a later term has begun.
void select_active_controller(SetReport& report) {
  std::vector<std::string> reasons;
  ErrorCode code = ErrorCode::kUnavailable;
  for (size_t rank = 0; rank < report.controllers.size(); ++rank) {
    const Result<SetStatus>& status = report.controllers[rank];
    if (status.ok() && is_serving(*status) && (!report.status.ok() || status->term > report.status->term)) {
      report.active_rank = rank;
      report.status = status;
    }
    if (is_refusal(status.status())) code = status.status().code();
    reasons.push_back(fmt::format("{}: {}", report.set->controllers[rank].server,
                                  status.ok() ? format_health(*status) : get_message(status.status())));
  }
  if (!report.status.ok()) report.status = make_error(code, "no controller serves ({})", absl::StrJoin(reasons, "; "));
}

}  // namespace

Result<Fleet> load_fleet(const CommandContext& context) {
  return load_fleet(context.fleet_path.empty() ? kDefaultFleetPath : context.fleet_path);
}

Result<FleetClient> FleetClient::create(const CommandContext& context, Duration timeout) {
  Result<Fleet> fleet = load_fleet(context);
  ECVOL_RETURN_IF_ERROR(fleet.status());
  if (fleet->sets.empty())
    return absl::FailedPreconditionError("the fleet has no set; `ecvol fleet plan` lays some out");
  const Result<std::string> directory =
      context.credentials_directory.empty() ? find_credentials(*fleet) : context.credentials_directory;
  ECVOL_RETURN_IF_ERROR(directory.status());
  raise_descriptor_limit();
  return FleetClient(*std::move(fleet), *directory, timeout);
}

AdminClient FleetClient::make_client(const FleetController& controller, Duration timeout) const {
  return AdminClient(format_admin_url(controller), timeout, credentials_directory_);
}

SetReport FleetClient::query_set(const FleetSet& set, const FleetQuery& query) const {
  SetReport report{.set = &set, .controllers = std::vector<Result<SetStatus>>(set.controllers.size())};
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout_;
  std::stop_source search;  // Stops when the active controller has answered.
  const auto poll_controller = [&](size_t rank) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    Result<SetStatus>& status = report.controllers[rank];
    for (Duration timeout = timeout_; timeout >= std::min(timeout_, kFleetRetryDelay);
         timeout = deadline - std::chrono::steady_clock::now()) {
      AdminClient client = make_client(set.controllers[rank], timeout);
      if (!query.awaits_standbys) client.set_stop_token(search.get_token());
      Result<SetStatus> answer = client.get_status();
      // The last attempt has little time, and its expiry says less than the previous answer.
      if (timeout == timeout_ || !absl::IsDeadlineExceeded(answer.status())) status = std::move(answer);
      if (status.ok() && is_owner(*status)) search.request_stop();
      if (is_refusal(status.status())) return;
      std::condition_variable_any().wait_for(lock, search.get_token(), kFleetRetryDelay, [] { return false; });
      if (search.stop_requested()) return;
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(set.controllers.size());
  for (size_t rank = 0; rank < set.controllers.size(); ++rank) threads.emplace_back(poll_controller, rank);
  threads.clear();
  select_active_controller(report);
  report.response = report.status.ok() ? Result<Json>(Json()) : report.status.status();
  if (report.status.ok() && !query.operation.empty()) {
    report.response = make_client(set.controllers[report.active_rank], std::max(timeout_, kMinFleetRequestTimeout))
                          .send_request(query.operation);
  }
  return report;
}

std::vector<SetReport> FleetClient::query_sets(const FleetQuery& query) const {
  std::vector<SetReport> reports;
  for (const FleetSet& set : fleet_.sets) {
    if (query.is_selected(set)) reports.push_back({.set = &set});
  }
  std::vector<std::jthread> threads;
  threads.reserve(reports.size());
  for (SetReport& report : reports) threads.emplace_back([&] { report = query_set(*report.set, query); });
  threads.clear();
  return reports;
}

Result<Json> FleetClient::send_change(const FleetSet& set, const std::string& operation, Json arguments) const {
  std::random_device random;
  arguments["request_id"] = fmt::format("{:08x}{:08x}", random(), random());
  const Duration timeout = std::max(timeout_, kDefaultAdminTimeout);
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (bool is_sent = false;; is_sent = true) {
    const SetReport report = query_set(set);
    if (!report.status.ok()) {
      return make_error(report.status.status().code(), "{}{}", describe_set_error(report, report.status.status()),
                        is_sent ? "; the request may have taken effect" : "");
    }
    Result<Json> response =
        make_client(set.controllers[report.active_rank], timeout).send_request(operation, arguments);
    const Status& error = response.status();
    if (error.ok()) return response;
    if ((!absl::IsUnavailable(error) && !absl::IsAborted(error)) || std::chrono::steady_clock::now() >= deadline)
      return make_error(error.code(), "set {}: {}", set.name, get_message(error));
    std::this_thread::sleep_for(kFleetRetryDelay);
  }
}

Status select_set_controller(CommandContext& context) {
  const Result<FleetClient> client =
      FleetClient::create(context, std::min(context.timeout.value_or(kFleetChangeTimeout), kDefaultAdminTimeout));
  ECVOL_RETURN_IF_ERROR(client.status());
  const Result<const FleetSet*> set = client->get_fleet().find_set(context.set_name);
  ECVOL_RETURN_IF_ERROR(set.status());
  const SetReport report = client->query_set(**set);
  // A controller whose takeover or recovery is blocked takes commands too.
  const auto answering = std::ranges::max_element(report.controllers, {}, [](const Result<SetStatus>& status) {
    return status.ok() ? 1 + int{status->is_active} + int{status->state != SetState::kStandby} : 0;
  });
  if (!answering->ok()) return {report.status.status().code(), describe_set_error(report, report.status.status())};
  const size_t rank = report.status.ok() ? report.active_rank : answering - report.controllers.begin();
  context.socket_path = format_admin_url((*set)->controllers[rank]);
  context.credentials_directory = client->get_credentials_directory();
  return {};
}

CLI::App& add_fleet_command(CLI::App& parent, CommandContext& context, const CommandDescription& description,
                            CommandAction action) {
  CLI::App& command = add_command(parent, context, description, std::move(action));
  add_fleet_option(command, context);
  add_credentials_option(command, context);
  return command;
}

std::string describe_set_error(const SetReport& report, const Status& error) {
  return fmt::format("set {} {}: {}", report.set->name, is_refusal(error) ? "refuses access" : "is down",
                     get_message(error));
}

}  // namespace ecvol
