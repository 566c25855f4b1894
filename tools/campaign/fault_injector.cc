#include "tools/campaign/fault_injector.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "tools/campaign/recovery.h"

namespace ecvol::campaign {
namespace {

constexpr Duration kSpareActivationTimeout = 10s;  // In addition to the spare timeout.

}  // namespace

FaultInjector::FaultInjector(Testbed& testbed, history::Recorder& recorder, HostAgent* agent,
                             const CampaignOptions& options)
    : testbed_(testbed), recorder_(recorder), agent_(agent), random_(options.seed), options_(options) {}

// Log-uniform over a factor of 100, so that both races and timeouts are reached.
void FaultInjector::sleep_randomly(Duration max_duration) {
  std::this_thread::sleep_for(max_duration * std::pow(0.01, random_.draw_fraction()));
}

// Prefers suspects, which include the members that are rebuilding or catching up.
size_t FaultInjector::draw_member() {
  const std::vector<Member>& members = testbed_.get_members();
  const size_t suspect_count = testbed_.count_suspects();
  const bool needs_suspect = (!may_exceed_parity_ && suspect_count >= testbed_.get_parity_count()) ||
                             (suspect_count > 0 && random_.draw_chance(35));
  while (true) {
    const size_t index = random_.draw_between(0, members.size() - 1);
    if (members[index].is_suspect || !needs_suspect) return index;
  }
}

const ClusterNode& FaultInjector::get_newest_disk(size_t member_index) {
  return testbed_.get_disk(testbed_.get_members()[member_index].disk_indexes.back());
}

const ClusterNode& FaultInjector::draw_disk(size_t member_index) {
  const std::vector<size_t>& indexes = testbed_.get_members()[member_index].disk_indexes;
  return testbed_.get_disk(random_.draw_chance(50) ? indexes.back()
                                                   : indexes[random_.draw_between(0, indexes.size() - 1)]);
}

const ClusterNode& FaultInjector::draw_controller() {
  const std::vector<ClusterNode>& controllers = testbed_.get_cluster().get_controllers();
  return controllers[random_.draw_between(0, controllers.size() - 1)];
}

bool FaultInjector::can_destroy_member(size_t member_index) {
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (controller.ok()) testbed_.add_suspects(controller->status);
  // A controller that resumed may have recorded working disks as absent.
  return (controller.ok() || !has_paused_controller_) && testbed_.can_lose_member(member_index);
}

Status FaultInjector::run_episode() {
  const bool has_overlap = options_.media_error_overlap > Duration::zero();
  may_exceed_parity_ = random_.draw_chance(30) || has_overlap;
  has_paused_controller_ = false;
  has_scrub_ = false;
  has_media_errors_ = false;
  has_corruption_ = false;
  testbed_.log_message(may_exceed_parity_ ? "episode with any number of lost members" : "episode within p");
  if (!options_.has_loop_devices && random_.draw_chance(40)) ECVOL_RETURN_IF_ERROR(add_base_latency());
  sleep_randomly(1s);
  if (options_.spare_timeout > Duration::zero()) ECVOL_RETURN_IF_ERROR(add_spare());
  if (has_overlap) ECVOL_RETURN_IF_ERROR(add_transient_media_errors());
  for (uint64_t count = random_.draw_between(4, 16); count > 0; --count) {
    detect_spare_activation();
    ECVOL_RETURN_IF_ERROR(run_step());
    sleep_randomly(2s);
  }
  return finish_episode();
}

// With slower disks, a crash interrupts more requests, destages and recoveries. No member counts as lost.
Status FaultInjector::add_base_latency() {
  const uint64_t max_microseconds = random_.draw_between(500, 10'000);
  testbed_.log_message(fmt::format("every disk takes up to {} us", max_microseconds));
  for (const ClusterNode& disk : testbed_.get_cluster().get_disks()) {
    const std::string command = fmt::format("latency {}us", random_.draw_between(0, max_microseconds));
    ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, command).status());
  }
  return Status{};
}

// The first episode, and half of the others, start with a rebuild onto the spare. In the rest, any fault may cause one.
Status FaultInjector::add_spare() {
  const Result<ActiveController> controller = testbed_.wait_for_active_controller(kTakeoverTimeout);
  if (!controller.ok()) return controller.status();
  ECVOL_RETURN_IF_ERROR(testbed_.add_spare(*controller));
  if (testbed_.get_fault_counts().contains("spare_activation") && random_.draw_chance(50)) return Status{};
  ECVOL_RETURN_IF_ERROR(disconnect_random_disk());
  return wait_for_spare_activation();
}

Status FaultInjector::wait_for_spare_activation() {
  const Duration timeout = options_.spare_timeout + kSpareActivationTimeout;
  const history::Timestamp deadline = testbed_.get_writer().get_time() + timeout;
  while (testbed_.has_spare()) {
    if (testbed_.get_writer().get_time() > deadline) {
      return make_error(ErrorCode::kDeadlineExceeded, "the spare has not replaced the unreachable member after {} s",
                        to_seconds(timeout));
    }
    std::this_thread::sleep_for(20ms);
    detect_spare_activation();
  }
  return Status{};
}

void FaultInjector::detect_spare_activation() {
  if (!testbed_.has_spare()) return;
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (controller.ok()) testbed_.detect_spare_activation(controller->status);
}

// Otherwise the spare would replace a disk that the final read-back removes.
Status FaultInjector::remove_spare() {
  if (!testbed_.has_spare()) return Status{};
  const Result<ActiveController> controller = testbed_.wait_for_active_controller(kTakeoverTimeout);
  return controller.ok() ? testbed_.remove_spare(*controller) : controller.status();
}

Status FaultInjector::run_step() {
  struct Action {
    uint32_t weight_within_parity;
    uint32_t weight_beyond_parity;
    Status (FaultInjector::*function)();
    // It needs the control socket or the file of ecvol-disk, or a takeover from a controller that has not ended.
    bool needs_nbd_disks = false;
  };
  static constexpr auto kActions = std::to_array<Action>({
      {22, 24, &FaultInjector::restore_random_node},   {16, 20, &FaultInjector::disconnect_random_disk},
      {0, 8, &FaultInjector::disconnect_excess_disks}, {0, 4, &FaultInjector::disconnect_disks_in_turn},
      {4, 3, &FaultInjector::slow_disk, true},         {2, 2, &FaultInjector::fill_disk},
      {5, 0, &FaultInjector::add_media_errors, true},  {5, 0, &FaultInjector::add_failing_sectors, true},
      {5, 0, &FaultInjector::degrade_disk, true},      {0, 12, &FaultInjector::add_transient_media_errors, true},
      {20, 0, &FaultInjector::corrupt_disk, true},     {8, 6, &FaultInjector::reset_random_disk},
      {2, 5, &FaultInjector::start_older_clone, true}, {3, 3, &FaultInjector::swap_disks, true},
      {8, 8, &FaultInjector::replace_dead_disk},       {4, 3, &FaultInjector::replace_working_disk},
      {3, 2, &FaultInjector::set_disk_offline},        {2, 2, &FaultInjector::start_scrub},
      {20, 14, &FaultInjector::kill_controller},       {5, 4, &FaultInjector::pause_controller, true},
      {5, 5, &FaultInjector::crash_during_recovery},   {0, 10, &FaultInjector::cut_power},
  });
  static constexpr std::array kAgentFaults = {&FaultInjector::restart_listener, &FaultInjector::kill_worker,
                                              &FaultInjector::pause_worker};
  // In turn, so that a short run has each of them.
  if (agent_ != nullptr && random_.draw_chance(30))
    ECVOL_RETURN_IF_ERROR((this->*kAgentFaults[agent_fault_count_++ % kAgentFaults.size()])());
  if (options_.has_servers && random_.draw_chance(50))
    return random_.draw_chance(75) ? disturb_server() : hand_over_set();
  std::vector<uint32_t> weights;
  weights.reserve(kActions.size());
  for (const Action& action : kActions) {
    const uint32_t weight = may_exceed_parity_ ? action.weight_beyond_parity : action.weight_within_parity;
    weights.push_back(action.needs_nbd_disks && options_.has_loop_devices ? 0 : weight);
  }
  return (this->*kActions[random_.draw_weighted_index(weights)].function)();
}

Status FaultInjector::restore_node(const ClusterNode& node) {
  testbed_.log_message("restore " + node.name);
  return testbed_.set_node_fault(node, NodeFault::kNone);
}

Status FaultInjector::restore_random_node() {
  const std::vector<ClusterNode> nodes = testbed_.list_faulty_nodes();
  return nodes.empty() ? Status{} : restore_node(nodes[random_.draw_between(0, nodes.size() - 1)]);
}

Status FaultInjector::clear_disk_faults() {
  if (options_.has_loop_devices) return Status{};
  for (const ClusterNode& disk : testbed_.get_cluster().get_disks()) {
    ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, "clear").status());
  }
  return Status{};
}

Status FaultInjector::finish_episode() {
  while (!testbed_.list_faulty_nodes().empty()) {
    ECVOL_RETURN_IF_ERROR(restore_random_node());
    sleep_randomly(500ms);
  }
  // A disk that goes on losing writes may never be in sync.
  if (has_corruption_) ECVOL_RETURN_IF_ERROR(clear_disk_faults());
  Result<SetStatus> status = has_corruption_ ? scrub_set(testbed_) : wait_for_healthy_set(testbed_);
  // A scrub counts the rows that more than p members could not read at that time. The next one must find none.
  if (std::exchange(has_transient_errors_, false) && !has_corruption_ && status.ok() &&
      status->scrub.corrupt_row_count > 0) {
    status = scrub_set(testbed_);
  }
  if (!status.ok()) return status.status();
  ECVOL_RETURN_IF_ERROR(remove_spare());
  if (has_corruption_) {
    // A copy would bring the corruption back in an episode that does not count it.
    copied_members_.clear();
  } else if (has_scrub_ &&
             (status->scrub.corrupt_row_count > 0 || (status->scrub.repaired_block_count > 0 && !has_media_errors_))) {
    return make_error(ErrorCode::kDataLoss, "the scrub found inconsistent parity: {}", format_json(status->scrub));
  }
  ECVOL_RETURN_IF_ERROR(clear_disk_faults());
  // The next episode's load would overwrite some of the blocks that this one has lost.
  if (options_.media_error_overlap > Duration::zero()) {
    testbed_.log_message("read-back");
    recorder_.stop_workload();
    recorder_.read_back_volumes();
    recorder_.start_workload();
  }
  // A later rebuild or scrub would overwrite the evidence of wrong parity.
  if (!has_corruption_ && !random_.draw_chance(25)) return Status{};
  ECVOL_RETURN_IF_ERROR(check_parity(testbed_));
  ECVOL_RETURN_IF_ERROR(start_controllers(testbed_));
  return wait_for_healthy_set(testbed_).status();
}

Status FaultInjector::start_scrub() {
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok() || controller->status.state == SetState::kUnavailable) return Status{};
  const Status status = controller->client.send_request("scrub/start").status();
  testbed_.log_message("scrub: " + status.ToString());
  has_scrub_ = has_scrub_ || status.ok();
  return Status{};
}

}  // namespace ecvol::campaign
