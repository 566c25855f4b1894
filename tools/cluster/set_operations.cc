#include "tools/cluster/set_operations.h"

#include <thread>

namespace ecvol {
namespace {

constexpr Duration kSetStatusTimeout = 2s;
constexpr Duration kOperationTimeout = 15s;
constexpr Duration kSetPollInterval = 5ms;

}  // namespace

Result<ActiveController> find_active_controller(const LocalCluster& cluster, uint32_t set_index) {
  std::optional<ActiveController> active_controller;
  std::string reasons;
  for (const ClusterNode& node : cluster.get_controllers()) {
    if (node.set_index != set_index) continue;
    if (cluster.get_node_status(node).state != NodeState::kRunning) {
      reasons += fmt::format("; {} is not running", node.name);
      continue;
    }
    const Result<SetStatus> status = AdminClient(node.socket_path, kSetStatusTimeout).get_status();
    if (!status.ok() || !status->is_active || status->state == SetState::kRecovering) {
      reasons += fmt::format("; {}: {}", node.name, status.ok() ? status->reason : get_message(status.status()));
    } else if (!active_controller || status->term > active_controller->status.term) {
      active_controller = {node, AdminClient(node.socket_path, kOperationTimeout), *status};
    }
  }
  if (!active_controller) return make_error(ErrorCode::kUnavailable, "no controller is active{}", reasons);
  return *std::move(active_controller);
}

Result<SetStatus> wait_for_status(const LocalCluster& cluster, const ClusterNode& controller, const StatusWait& wait) {
  const TimePoint deadline = std::chrono::steady_clock::now() + wait.timeout;
  while (true) {
    Result<SetStatus> status = AdminClient(controller.socket_path).get_status();
    if (status.ok() && wait.predicate(*status)) return status;
    if (!status.ok() && cluster.get_node_status(controller).state == NodeState::kStopped) {
      return make_error(ErrorCode::kUnavailable, "{} exited while waiting for {}", controller.name, wait.goal);
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kDeadlineExceeded, "timed out after {}s waiting for {}; status: {}",
                        to_seconds(wait.timeout), wait.goal,
                        status.ok() ? format_json(*status) : get_message(status.status()));
    }
    ECVOL_RETURN_IF_ERROR(wait.check_cancellation());
    std::this_thread::sleep_for(kSetPollInterval);
  }
}

Status create_volumes(const AdminClient& client, const std::vector<std::string>& names, uint64_t extent_count,
                      uint64_t extent_size) {
  for (size_t index = 0; index < names.size(); ++index) {
    ECVOL_RETURN_IF_ERROR(client.create_volume(names[index], (extent_count + index) / names.size() * extent_size));
  }
  return {};
}

Status check_parity(const LocalCluster& cluster, const SetStatus& status) {
  std::vector<std::string> arguments = {"check"};
  for (const MemberStatus& member : status.members) arguments.push_back(member.address);
  return cluster.run_cli(arguments).status();
}

}  // namespace ecvol
