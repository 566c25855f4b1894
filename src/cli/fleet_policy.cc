#include "cli/fleet_policy.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "admin/health.h"
#include "base/buffer.h"
#include "base/units.h"

namespace ecvol {
namespace {

// Lower rates count as almost idle, however idle the other sets are.
constexpr double kMinBusyWritesPerSecond = 1000;

bool is_ready(const SetReport& report, size_t rank) {
  const Result<SetStatus>& status = report.controllers[rank];
  return rank == report.active_rank ||
         (status.ok() && status->state == SetState::kStandby && status->set_uuid == report.status->set_uuid);
}

// Whether the standby of `rank` reaches every member that the active controller reaches, except on `stopped_server`.
bool reaches_members(const SetReport& report, size_t rank, const FleetServer* stopped_server = nullptr) {
  const auto is_covered = [&](const MemberStatus& member, const MemberStatus& standby_member) {
    return !member.is_reachable || standby_member.is_reachable ||
           (stopped_server != nullptr && is_on_server(member, *stopped_server));
  };
  return std::ranges::equal(report.status->members, report.controllers[rank]->members, is_covered);
}

}  // namespace

Result<const FleetSet*> choose_set(const std::vector<SetReport>& reports, uint64_t size_bytes) {
  double max_writes_per_second = kMinBusyWritesPerSecond;
  uint64_t max_free_bytes = 0;
  std::vector<const SetReport*> candidates;
  for (const SetReport& report : reports) {
    if (!report.response.ok() || report.status->state == SetState::kUnavailable || report.status->is_catalog_damaged)
      continue;
    max_writes_per_second = std::max(max_writes_per_second, report.status->recent_writes_per_second);
    max_free_bytes = std::max(max_free_bytes, report.status->free_bytes);
    if (report.status->free_bytes >= size_bytes) candidates.push_back(&report);
  }
  if (candidates.empty()) {
    return make_error(ErrorCode::kResourceExhausted, "no available set has room for {}; the most is {}",
                      format_size(size_bytes), format_size(max_free_bytes));
  }
  const auto get_cost = [&](const SetReport* report) {
    const SetStatus& status = *report->status;
    const double used_share =
        1 - static_cast<double>(status.free_bytes - size_bytes) / static_cast<double>(status.capacity_bytes);
    return std::pair(status.parity_count - status.tolerated_failure_count,
                     used_share + status.recent_writes_per_second / max_writes_per_second);
  };
  return std::ranges::min(candidates, {}, get_cost)->set;
}

bool is_on_server(const MemberStatus& member, const FleetServer& server) {
  return server.has_disk(member.address) || absl::EqualsIgnoreCase(member.server, server.name);
}

bool may_use_server(const FleetSet& set, const FleetServer& server) {
  return set.disks.empty() || set.pod == server.pod ||
         std::ranges::count(set.controllers, server.name, &FleetController::server) != 0;
}

std::set<std::string> list_servers_in_maintenance(const std::vector<FleetServer>& servers,
                                                  const std::vector<SetReport>& reports) {
  std::set<std::string> names;
  for (const FleetServer& server : servers) {
    bool has_offline_member = false;
    bool has_online_member = false;
    for (const SetReport& report : reports) {
      if (!report.status.ok()) continue;
      for (const MemberStatus& member : report.status->members) {
        if (is_on_server(member, server)) (member.is_offline ? has_offline_member : has_online_member) = true;
      }
    }
    if (has_offline_member && !has_online_member) names.insert(server.name);
  }
  return names;
}

std::optional<uint32_t> find_remaining_controller(const SetReport& report, const FleetServer& server,
                                                  const std::set<std::string>& maintenance_servers) {
  const auto can_serve = [&](uint32_t rank) {
    const std::string& name = report.set->controllers[rank].server;
    if (name == server.name || maintenance_servers.contains(name) || !is_ready(report, rank)) return false;
    return rank == report.active_rank || reaches_members(report, rank, &server);
  };
  if (can_serve(report.active_rank)) return report.active_rank;
  for (uint32_t rank = 0; rank < report.set->controllers.size(); ++rank) {
    if (can_serve(rank)) return rank;
  }
  return std::nullopt;
}

Status check_server_stop(const SetReport& report, const FleetServer& server, bool may_lose_redundancy,
                         const std::set<std::string>& maintenance_servers) {
  const FleetSet& set = *report.set;
  const auto make_refusal = [&](const std::string& reason) {
    return make_error(ErrorCode::kFailedPrecondition, "set {} {}", set.name, reason);
  };
  if (!report.status.ok()) return {ErrorCode::kFailedPrecondition, describe_set_error(report, report.status.status())};
  if (!find_remaining_controller(report, server, maintenance_servers)) {
    return make_refusal(
        "has no ready controller on another server that is in service and reaches its members, so its volumes could "
        "stop");
  }
  bool has_reachable_member = false;
  uint32_t lost_count = 0;
  uint32_t remaining_count = 0;  // With the unreliable members, which `tolerated_failure_count` omits.
  for (const MemberStatus& member : report.status->members) {
    if (server.has_disk(member.incoming_address))
      return make_refusal(fmt::format("is copying member {} to the server", member.index));
    if (!is_on_server(member, server)) {
      remaining_count += member.state == MemberState::kInSync ? 1 : 0;
      continue;
    }
    has_reachable_member |= member.is_reachable;
    lost_count += member.state == MemberState::kInSync && !member.is_unreliable ? 1 : 0;
  }
  const uint32_t tolerated_count = report.status->tolerated_failure_count;
  if (!has_reachable_member || tolerated_count > lost_count) return {};
  if (tolerated_count < lost_count || remaining_count < report.status->data_count ||
      report.status->state == SetState::kUnavailable) {
    return make_refusal("would stop; it is " + format_health(*report.status));
  }
  if (may_lose_redundancy) return {};
  return make_refusal("would have no redundancy left, which needs --yes; it is " + format_health(*report.status));
}

Status check_server_return(const SetReport& report, const FleetServer& server) {
  const FleetSet& set = *report.set;
  if (!report.status.ok()) return {ErrorCode::kUnavailable, describe_set_error(report, report.status.status())};
  for (const MemberStatus& member : report.status->members) {
    if (!is_on_server(member, server) || member.state == MemberState::kInSync) continue;
    return make_error(ErrorCode::kUnavailable, "member {} of set {} is {}", member.index, set.name,
                      get_name(member.state));
  }
  bool has_standby = false;
  bool has_successor = false;
  for (size_t rank = 0; rank < set.controllers.size(); ++rank) {
    if (set.controllers[rank].server == server.name && !is_ready(report, rank))
      return make_error(ErrorCode::kUnavailable, "the controller of set {} is not ready", set.name);
    if (rank == report.active_rank || !is_ready(report, rank)) continue;
    has_standby = true;
    has_successor |= reaches_members(report, rank);
  }
  // A standby reconnects later than the active controller, and the stop of the next server may need it.
  if (has_standby && !has_successor)
    return make_error(ErrorCode::kUnavailable, "no standby of set {} reaches all its members", set.name);
  return {};
}

}  // namespace ecvol
