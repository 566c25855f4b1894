// The faults that FaultInjector applies to a whole server of a spread set, and the hand-over between its controllers.
#include <fmt/format.h>

#include "tools/campaign/fault_injector.h"

namespace ecvol::campaign {

// Targets the server of the active controller or of a random one, with the member whose newest disk is there.
Status FaultInjector::disturb_server() {
  const LocalCluster& cluster = testbed_.get_cluster();
  const Result<ActiveController> active = testbed_.find_active_controller();
  if (active.ok()) testbed_.add_suspects(active->status);
  const ClusterNode controller = active.ok() && random_.draw_chance(60) ? active->node : draw_controller();
  std::vector<ClusterNode> nodes = {controller};
  std::optional<size_t> member_index;
  for (size_t index = 0; index < testbed_.get_members().size(); ++index) {
    if (get_newest_disk(index).server == controller.server) member_index = index;
  }
  if (member_index) nodes.push_back(get_newest_disk(*member_index));
  const auto is_faulty = [&](const ClusterNode& node) { return testbed_.get_node_fault(node) != NodeFault::kNone; };
  if (std::ranges::any_of(nodes, is_faulty) ||
      (member_index && !may_exceed_parity_ && !testbed_.can_lose_member(*member_index))) {
    return Status{};
  }
  // Direct clients would still reach a controller that is cut off, and get its errors.
  constexpr std::array kFaults = {NodeFault::kKilled, NodeFault::kKilled, NodeFault::kPaused, NodeFault::kCut};
  const NodeFault fault = kFaults[random_.draw_between(0, kFaults.size() - (agent_ != nullptr ? 1 : 2))];
  const bool is_erased =
      fault == NodeFault::kKilled && member_index && random_.draw_chance(50) && can_destroy_member(*member_index);
  has_paused_controller_ = has_paused_controller_ || fault != NodeFault::kKilled;
  if (member_index) testbed_.mark_member_faulty(*member_index);
  testbed_.log_fault(fmt::format("server_{}", is_erased ? "erase" : get_fault_name(fault)), controller.server);
  for (const ClusterNode& node : nodes) ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(node, fault));
  if (is_erased) {
    ECVOL_RETURN_IF_ERROR(cluster.erase_node(controller));
    ECVOL_RETURN_IF_ERROR(reset_disk(*member_index));
  }
  return wait_for_takeover_sometimes();
}

// The command may be refused, or another fault may interrupt it. Neither excuses an error of a client.
Status FaultInjector::hand_over_set() {
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok()) return Status{};
  testbed_.record_path_fault();
  const Status status = controller->client.send_request("controller/hand-over").status();
  testbed_.log_fault(status.ok() ? "hand_over" : "failed_hand_over",
                     fmt::format("{}: {}", controller->node.name, status.ToString()));
  return Status{};
}

}  // namespace ecvol::campaign
