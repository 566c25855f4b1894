#include "tools/campaign/recovery.h"

#include <algorithm>
#include <thread>

namespace ecvol::campaign {
namespace {

constexpr Duration kHealthTimeout = 120s;
// The time for which a state must last before it is believed or acted on.
constexpr Duration kHealthyDuration = 200ms;
constexpr Duration kRepairInterval = 1500ms;

bool is_healthy(const SetStatus& status) {
  const auto is_in_sync = [](const MemberStatus& member) {
    return member.state == MemberState::kInSync && member.is_reachable && !member.rebuild &&
           member.incoming_address.empty();
  };
  return status.state == SetState::kHealthy && status.scrub.state == ScrubState::kIdle &&
         std::all_of(status.members.begin(), status.members.end(), is_in_sync);
}

Status repair_members(Testbed& testbed, const ActiveController& controller) {
  for (const MemberStatus& member : controller.status.members) {
    const bool is_stalled = !member.is_reachable || member.state == MemberState::kFailed;
    if (member.is_offline) {
      const Status status = controller.client.send_request("disk/online", {{"index", member.index}}).status();
      testbed.log_message(fmt::format("online member {}: {}", member.index, status.ToString()));
    } else if (is_stalled && testbed.get_members()[member.index].is_reset) {
      testbed.log_message(fmt::format("member {} is {}: {}", member.index, get_name(member.state), member.reason));
      ECVOL_RETURN_IF_ERROR(replace_member(testbed, controller, member.index));
    }
  }
  return Status{};
}

}  // namespace

Status replace_member(Testbed& testbed, const ActiveController& controller, size_t member_index) {
  const Result<size_t> disk_index = testbed.prepare_blank_disk();
  if (!disk_index.ok()) return absl::IsResourceExhausted(disk_index.status()) ? Status{} : disk_index.status();
  const ClusterNode& disk = testbed.get_disk(*disk_index);
  const Status status = controller.client.replace_disk(member_index, disk.get_uri());
  testbed.log_message(fmt::format("replace member {} with {}: {}", member_index, disk.name, status.ToString()));
  std::vector<size_t>& disk_indexes = testbed.get_members()[member_index].disk_indexes;
  // A request that was not refused may still take effect.
  if (!absl::IsFailedPrecondition(status)) {
    disk_indexes.insert(status.ok() ? disk_indexes.end() : disk_indexes.begin(), *disk_index);
  }
  return Status{};
}

Result<SetStatus> wait_for_healthy_set(Testbed& testbed) {
  const history::Timestamp start_time = testbed.get_writer().get_time();
  history::Timestamp unhealthy_time = start_time;
  history::Timestamp repair_time = start_time + kRepairInterval;
  while (true) {
    const Result<ActiveController> controller = testbed.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    const SetStatus& status = controller->status;
    testbed.detect_spare_activation(status);
    const history::Timestamp now = testbed.get_writer().get_time();
    if (!is_healthy(status) || (status.bad_block_count > 0 && now < testbed.bad_block_deadline)) unhealthy_time = now;
    if (now > unhealthy_time + kHealthyDuration) {
      if (status.bad_block_count > 0) {
        return make_error(ErrorCode::kDataLoss, "the set has {} bad blocks", status.bad_block_count);
      }
      ECVOL_RETURN_IF_ERROR(testbed.adopt_healthy_status(status));
      return status;
    }
    if (now > start_time + kHealthTimeout) {
      return make_error(ErrorCode::kDeadlineExceeded, "the set is not healthy {} s after the last fault: {}",
                        to_seconds(kHealthTimeout), format_json(status));
    }
    if (now > repair_time) {
      ECVOL_RETURN_IF_ERROR(repair_members(testbed, *controller));
      repair_time = testbed.get_writer().get_time() + kRepairInterval;
    }
    std::this_thread::sleep_for(30ms);
  }
}

Result<SetStatus> scrub_set(Testbed& testbed) {
  Result<SetStatus> status = wait_for_healthy_set(testbed);
  if (!status.ok()) return status;
  const uint64_t completed_count = status->scrub.completed_count;
  const Result<ActiveController> controller = testbed.wait_for_active_controller(kActivationTimeout);
  if (!controller.ok()) return controller.status();
  ECVOL_RETURN_IF_ERROR(controller->client.send_request("scrub/start").status());
  status = wait_for_healthy_set(testbed);
  if (!status.ok()) return status;
  testbed.log_message("scrub: " + format_json(status->scrub));
  if (status->scrub.completed_count > completed_count) return status;
  return make_error(ErrorCode::kInternal, "the scrub ended, but completed_count is still {}", completed_count);
}

Status check_parity(Testbed& testbed) {
  testbed.log_message("clean stop and ecvol check");
  const Result<ActiveController> controller = testbed.wait_for_active_controller(kActivationTimeout);
  if (!controller.ok()) return controller.status();
  ECVOL_RETURN_IF_ERROR(testbed.stop_controllers());
  return ecvol::check_parity(testbed.get_cluster(), controller->status);
}

Status start_controllers(Testbed& testbed) {
  for (const ClusterNode& node : testbed.get_cluster().get_controllers()) {
    ECVOL_RETURN_IF_ERROR(testbed.set_node_fault(node, NodeFault::kNone));
  }
  return testbed.wait_for_active_controller(kActivationTimeout).status();
}

}  // namespace ecvol::campaign
