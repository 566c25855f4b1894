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

Status check_server_stop(const SetReport& report, const FleetServer& server, bool may_lose_redundancy) {
  const FleetSet& set = *report.set;
  const auto make_refusal = [&](const std::string& reason) {
    return make_error(ErrorCode::kFailedPrecondition, "set {} {}", set.name, reason);
  };
  if (!report.status.ok()) return {ErrorCode::kFailedPrecondition, describe_set_error(report, report.status.status())};
  bool has_other_controller = false;
  for (size_t rank = 0; rank < set.controllers.size(); ++rank)
    has_other_controller |= set.controllers[rank].server != server.name && is_ready(report, rank);
  if (!has_other_controller)
    return make_refusal("has no ready controller on another server, so its volumes would stop");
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
  for (size_t rank = 0; rank < set.controllers.size(); ++rank) {
    if (set.controllers[rank].server == server.name && !is_ready(report, rank))
      return make_error(ErrorCode::kUnavailable, "the controller of set {} is not ready", set.name);
  }
  return {};
}

}  // namespace ecvol
