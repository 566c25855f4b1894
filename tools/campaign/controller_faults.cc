// The faults that FaultInjector applies to controllers, and the power cut of every node.
#include <fmt/format.h>

#include "tools/campaign/fault_injector.h"

namespace ecvol::campaign {

// Targets the active controller, or else a random one, which may be recovering.
Status FaultInjector::disturb_controller(NodeFault fault) {
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (controller.ok()) testbed_.add_suspects(controller->status);
  const ClusterNode node = controller.ok() ? controller->node : draw_controller();
  if (testbed_.get_node_fault(node) != NodeFault::kNone) return restore_node(node);
  if (random_.draw_chance(40)) {
    recorder_.request_large_write(random_.draw_bits());
    sleep_randomly(200ms);
  }
  has_paused_controller_ = has_paused_controller_ || fault == NodeFault::kPaused;
  testbed_.log_fault(fmt::format("{}_controller_{}", controller.ok() ? "active" : "inactive", get_fault_name(fault)),
                     node.name);
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(node, fault));
  if (fault == NodeFault::kKilled && random_.draw_chance(75)) ECVOL_RETURN_IF_ERROR(restore_node(node));
  return wait_for_takeover_sometimes();
}

Status FaultInjector::wait_for_takeover_sometimes() {
  const bool can_take_over =
      testbed_.has_working_controller() && testbed_.count_suspects() <= testbed_.get_parity_count();
  if (!can_take_over || !random_.draw_chance(65)) return Status{};
  return testbed_.wait_for_active_controller(kTakeoverTimeout).status();
}

// Kills the controllers, and then kills a new one several times while it recovers, each time with other disks present.
Status FaultInjector::crash_during_recovery() {
  const std::vector<ClusterNode>& nodes = testbed_.get_cluster().get_controllers();
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok()) return Status{};
  testbed_.add_suspects(controller->status);
  recorder_.request_large_write(random_.draw_bits());
  sleep_randomly(200ms);
  testbed_.log_fault("active_controller_kill", controller->node.name + " and the standby");
  for (const ClusterNode& node : nodes) ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(node, NodeFault::kKilled));
  const ClusterNode& node = draw_controller();
  const AdminClient client(node.socket_path, 1s);
  for (uint64_t count = random_.draw_between(1, 3); count > 0; --count) {
    if (random_.draw_chance(50)) ECVOL_RETURN_IF_ERROR(disconnect_random_disk());
    ECVOL_RETURN_IF_ERROR(restore_node(node));
    const history::Timestamp deadline = testbed_.get_writer().get_time() + 3s;
    while (!client.get_status().value_or(SetStatus{}).is_active && testbed_.get_writer().get_time() < deadline) {
      std::this_thread::sleep_for(2ms);
    }
    sleep_randomly(200ms);
    const bool is_recovering = client.get_status().value_or(SetStatus{}).state == SetState::kRecovering;
    testbed_.log_fault(is_recovering ? "recovering_controller_kill" : "restarted_controller_kill", node.name);
    ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(node, NodeFault::kKilled));
    if (random_.draw_chance(50)) ECVOL_RETURN_IF_ERROR(restore_random_node());
  }
  return restore_node(node);
}

// Kills every process at once, and may lose as many disks as P1 allows.
Status FaultInjector::cut_power() {
  std::vector<size_t> lost_members;
  for (uint64_t count = random_.draw_between(0, testbed_.get_parity_count() + 1); count > 0; --count) {
    const size_t index = draw_member();
    if (!can_destroy_member(index)) continue;
    testbed_.mark_member_faulty(index);
    lost_members.push_back(index);
  }
  recorder_.request_large_write(random_.draw_bits());
  sleep_randomly(200ms);
  testbed_.log_fault("power_cut", "of every node");
  ECVOL_RETURN_IF_ERROR(testbed_.kill_all_nodes());
  for (const size_t index : lost_members) ECVOL_RETURN_IF_ERROR(reset_disk(index));
  for (const size_t remaining_count = random_.draw_between(0, 2);
       testbed_.list_faulty_nodes().size() > remaining_count;) {
    ECVOL_RETURN_IF_ERROR(restore_random_node());
    sleep_randomly(200ms);
  }
  return Status{};
}

}  // namespace ecvol::campaign
