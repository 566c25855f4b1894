#include "tools/campaign/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "tools/campaign/corruption.h"
#include "tools/campaign/recovery.h"

namespace ecvol::campaign {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTakeoverTimeout = 10s;
constexpr Duration kSpareActivationTimeout = 10s;  // In addition to the spare timeout.

const char* get_fault_name(NodeFault fault) {
  return fault == NodeFault::kKilled ? "kill" : fault == NodeFault::kPaused ? "pause" : "cut";
}

Status check_file_error(const std::error_code& error, const fs::path& path) {
  return error ? make_error(ErrorCode::kUnavailable, "{}: {}", path.string(), error.message()) : Status{};
}

Status rename_file(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  fs::rename(source, destination, error);
  return check_file_error(error, source);
}

// Either file may be missing.
Status exchange_files(const fs::path& first, const fs::path& second) {
  const fs::path temporary = first.string() + ".swap";
  for (const auto& [source, destination] : {std::pair{first, temporary}, {second, first}, {temporary, second}}) {
    if (fs::exists(source)) ECVOL_RETURN_IF_ERROR(rename_file(source, destination));
  }
  return Status{};
}

}  // namespace

FaultInjector::FaultInjector(Testbed& testbed, history::Recorder& recorder, const CampaignOptions& options)
    : testbed_(testbed), recorder_(recorder), random_(options.seed), options_(options) {}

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

bool FaultInjector::can_destroy_member(size_t member_index) {
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (controller.ok()) testbed_.add_suspects(controller->status);
  // A controller that resumed may have recorded working disks as absent.
  return (controller.ok() || !has_paused_controller_) && testbed_.can_lose_member(member_index);
}

fs::path FaultInjector::get_copy_path(size_t member_index) const {
  return testbed_.get_cluster().get_directory() / fmt::format("member{}.copy", member_index);
}

Status FaultInjector::run_episode() {
  may_exceed_parity_ = random_.draw_chance(30);
  has_paused_controller_ = false;
  has_scrub_ = false;
  has_media_errors_ = false;
  has_corruption_ = false;
  testbed_.log_message(may_exceed_parity_ ? "episode with any number of lost members" : "episode within p");
  if (!options_.has_loop_devices && random_.draw_chance(40)) ECVOL_RETURN_IF_ERROR(add_base_latency());
  sleep_randomly(1s);
  if (options_.spare_timeout > Duration::zero()) ECVOL_RETURN_IF_ERROR(add_spare());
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
      {22, 24, &FaultInjector::restore_random_node},
      {16, 20, &FaultInjector::disconnect_random_disk},
      {0, 8, &FaultInjector::disconnect_excess_disks},
      {0, 4, &FaultInjector::disconnect_disks_in_turn},
      {4, 3, &FaultInjector::slow_disk, true},
      {2, 2, &FaultInjector::fill_disk},
      {5, 0, &FaultInjector::add_media_errors, true},
      {20, 0, &FaultInjector::corrupt_disk, true},
      {8, 6, &FaultInjector::reset_random_disk},
      {2, 5, &FaultInjector::start_older_clone, true},
      {3, 3, &FaultInjector::swap_disks, true},
      {8, 8, &FaultInjector::replace_dead_disk},
      {4, 3, &FaultInjector::replace_working_disk},
      {3, 2, &FaultInjector::set_disk_offline},
      {2, 2, &FaultInjector::start_scrub},
      {20, 14, &FaultInjector::kill_controller},
      {5, 4, &FaultInjector::pause_controller, true},
      {5, 5, &FaultInjector::crash_during_recovery},
      {0, 10, &FaultInjector::cut_power},
  });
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
  const Result<SetStatus> status = has_corruption_ ? scrub_set(testbed_) : wait_for_healthy_set(testbed_);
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
  // A later rebuild or scrub would overwrite the evidence of wrong parity.
  if (!has_corruption_ && !random_.draw_chance(25)) return Status{};
  ECVOL_RETURN_IF_ERROR(check_parity(testbed_));
  ECVOL_RETURN_IF_ERROR(start_controllers(testbed_));
  return wait_for_healthy_set(testbed_).status();
}

Status FaultInjector::disconnect_disk(size_t member_index) {
  const ClusterNode& disk = draw_disk(member_index);
  const NodeFault previous_fault = testbed_.get_node_fault(disk);
  if (previous_fault == NodeFault::kKilled) return Status{};
  NodeFault fault = NodeFault::kKilled;
  if (previous_fault == NodeFault::kNone && random_.draw_chance(55))
    fault = options_.has_loop_devices || random_.draw_chance(50) ? NodeFault::kPaused : NodeFault::kCut;
  testbed_.mark_member_faulty(member_index);
  const char* const loop_fault_name = fault == NodeFault::kKilled ? "unplug" : "hang";
  testbed_.log_fault(fmt::format("disk_{}", options_.has_loop_devices ? loop_fault_name : get_fault_name(fault)),
                     fmt::format("{} (member {})", disk.name, member_index));
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, fault));
  if (options_.has_loop_devices) return Status{};
  if (fault != NodeFault::kKilled || &disk != &get_newest_disk(member_index) || !random_.draw_chance(50))
    return Status{};
  std::error_code error;
  fs::copy_file(disk.file_path, get_copy_path(member_index), fs::copy_options::overwrite_existing, error);
  copied_members_.insert(member_index);
  return check_file_error(error, disk.file_path);
}

Status FaultInjector::disconnect_excess_disks() {
  std::vector<size_t> indexes(testbed_.get_members().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  random_.shuffle_elements(indexes);
  indexes.resize(random_.draw_chance(70) ? testbed_.get_parity_count() + 1
                                         : random_.draw_between(testbed_.get_parity_count() + 1, indexes.size()));
  testbed_.log_message(fmt::format("{} members become unreachable", indexes.size()));
  for (const size_t index : indexes) {
    ECVOL_RETURN_IF_ERROR(disconnect_disk(index));
    sleep_randomly(200ms);
  }
  // Long enough for two rounds of requests to time out.
  if (random_.draw_chance(50)) std::this_thread::sleep_for(random_.draw_between(4, 10) * 1s);
  return Status{};
}

// Each disk returns just before the next one leaves, so catch-up has no time to finish.
Status FaultInjector::disconnect_disks_in_turn() {
  const size_t first_index = draw_member();
  for (size_t count = 0; count <= testbed_.get_parity_count(); ++count) {
    const size_t index = (first_index + count) % testbed_.get_members().size();
    ECVOL_RETURN_IF_ERROR(disconnect_disk(index));
    std::this_thread::sleep_for(random_.draw_between(100, 1500) * 1ms);
    ECVOL_RETURN_IF_ERROR(restore_node(get_newest_disk(index)));
  }
  return Status{};
}

Status FaultInjector::slow_disk() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = draw_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone) return Status{};
  const Duration latency =
      random_.draw_chance(60) ? random_.draw_between(1, 50) * 1ms : random_.draw_between(50, 1500) * 1ms;
  testbed_.mark_member_faulty(member_index);
  testbed_.log_fault("disk_latency", fmt::format("{} (member {}) {} ms", disk.name, member_index, latency / 1ms));
  return testbed_.set_node_fault(disk, NodeFault::kSlow, latency);
}

Status FaultInjector::fill_disk() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = draw_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone) return Status{};
  testbed_.mark_member_faulty(member_index);
  testbed_.log_fault(options_.has_loop_devices ? "disk_write_errors" : "disk_no_space",
                     fmt::format("{} (member {})", disk.name, member_index));
  return testbed_.set_node_fault(disk, NodeFault::kFull);
}

// The ranges lie anywhere on the disk, the superblocks and the journal included.
Status FaultInjector::add_media_errors() {
  const size_t member_index = draw_member();
  const ClusterNode& disk = get_newest_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone || !can_destroy_member(member_index)) return Status{};
  testbed_.mark_member_faulty(member_index);
  has_media_errors_ = true;
  std::string ranges;
  const uint64_t disk_block_count = testbed_.get_cluster().get_options().disk_size / kBlockSize;
  for (uint64_t count = random_.draw_between(1, 40); count > 0; --count) {
    const uint64_t block_count = uint64_t{1} << random_.draw_between(0, 6);
    const std::string range = fmt::format(
        " {} {}", random_.draw_between(0, disk_block_count - block_count) * kBlockSize, block_count * kBlockSize);
    ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, "media-error" + range).status());
    ranges += range;
  }
  testbed_.log_fault("media_errors", fmt::format("{} (member {}){}", disk.name, member_index, ranges));
  return random_.draw_chance(40) ? start_scrub() : Status{};
}

Status FaultInjector::corrupt_disk() {
  if (!options_.has_silent_corruption) return Status{};
  const size_t member_index = draw_member();
  const ClusterNode& disk = get_newest_disk(member_index);
  if (testbed_.get_node_fault(disk) != NodeFault::kNone || !can_destroy_member(member_index)) return Status{};
  const Corruption corruption = draw_corruption(testbed_.get_first_superblock(), random_);
  testbed_.mark_member_faulty(member_index);
  if (corruption.may_damage_superblock) testbed_.mark_member_reset(member_index);
  has_corruption_ = true;
  testbed_.log_fault(corruption.fault_name, fmt::format("{} (member {}) in {}: {}", disk.name, member_index,
                                                        corruption.region_name, fmt::join(corruption.commands, ", ")));
  for (const std::string& command : corruption.commands) {
    ECVOL_RETURN_IF_ERROR(testbed_.get_cluster().send_disk_command(disk, command).status());
  }
  return Status{};
}

// Leaves the member's disk killed, and either empty or as an older copy.
Status FaultInjector::reset_disk(size_t member_index) {
  const ClusterNode& disk = get_newest_disk(member_index);
  const bool has_copy = copied_members_.erase(member_index) > 0;
  testbed_.log_fault(has_copy ? "disk_older_copy" : "disk_empty",
                     fmt::format("{} (member {})", disk.name, member_index));
  testbed_.mark_member_reset(member_index);
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, NodeFault::kKilled));
  return has_copy ? rename_file(get_copy_path(member_index), disk.file_path) : testbed_.get_cluster().erase_disk(disk);
}

Status FaultInjector::reset_random_disk() {
  const size_t member_index =
      copied_members_.empty() || random_.draw_chance(50) ? draw_member() : *copied_members_.begin();
  if (!can_destroy_member(member_index)) return Status{};
  ECVOL_RETURN_IF_ERROR(reset_disk(member_index));
  return random_.draw_chance(70) ? restore_node(get_newest_disk(member_index)) : Status{};
}

// An older copy of a member appears at another address, and the member's own disk is then unreachable for a while.
Status FaultInjector::start_older_clone() {
  const size_t member_index = draw_member();
  if (!copied_members_.contains(member_index)) return Status{};
  const Result<size_t> disk_index = testbed_.prepare_blank_disk();
  if (!disk_index.ok()) return absl::IsResourceExhausted(disk_index.status()) ? Status{} : disk_index.status();
  const ClusterNode& disk = testbed_.get_disk(*disk_index);
  testbed_.log_fault("disk_older_clone", fmt::format("{} (member {})", disk.name, member_index));
  copied_members_.erase(member_index);
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, NodeFault::kKilled));
  ECVOL_RETURN_IF_ERROR(rename_file(get_copy_path(member_index), disk.file_path));
  // The copy may be current, so the conditions that restore_node() records must count it.
  std::vector<size_t>& disk_indexes = testbed_.get_members()[member_index].disk_indexes;
  disk_indexes.insert(disk_indexes.begin(), *disk_index);
  ECVOL_RETURN_IF_ERROR(restore_node(disk));
  return disconnect_disk(member_index);
}

Status FaultInjector::swap_disks() {
  std::vector<Member>& members = testbed_.get_members();
  const size_t first_index = draw_member();
  testbed_.mark_member_faulty(first_index);
  const size_t second_index = draw_member();
  const ClusterNode& first = get_newest_disk(first_index);
  const ClusterNode& second = get_newest_disk(second_index);
  if (first_index == second_index) return Status{};
  testbed_.mark_member_faulty(second_index);
  testbed_.log_fault("disk_swap", fmt::format("{} (member {}) and {} (member {})", first.name, first_index, second.name,
                                              second_index));
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(first, NodeFault::kKilled));
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(second, NodeFault::kKilled));
  for (const char* suffix : {"", ".reservation"}) {
    ECVOL_RETURN_IF_ERROR(exchange_files(first.file_path.string() + suffix, second.file_path.string() + suffix));
  }
  std::swap(members[first_index].disk_indexes.back(), members[second_index].disk_indexes.back());
  ECVOL_RETURN_IF_ERROR(restore_node(first));
  return restore_node(second);
}

// The dead disk returns later with its old content.
Status FaultInjector::replace_dead_disk() {
  const size_t member_index = draw_member();
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok() || !can_destroy_member(member_index)) return Status{};
  testbed_.mark_member_faulty(member_index);
  ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(get_newest_disk(member_index), NodeFault::kKilled));
  sleep_randomly(500ms);
  return start_replacement("replace_dead_disk", *controller, member_index);
}

// The member does not become suspect, because the copy must never lower the redundancy.
Status FaultInjector::replace_working_disk() {
  const size_t member_index = random_.draw_between(0, testbed_.get_members().size() - 1);
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok()) return Status{};
  testbed_.add_suspects(controller->status);
  if (testbed_.get_members()[member_index].is_suspect) return Status{};
  return start_replacement("replace_working_disk", *controller, member_index);
}

Status FaultInjector::start_replacement(const char* fault_name, const ActiveController& controller,
                                        size_t member_index) {
  testbed_.log_fault(fault_name, fmt::format("{} (member {})", get_newest_disk(member_index).name, member_index));
  // Otherwise the copy is later restored over the replacement, as the disk of a former member.
  if (random_.draw_chance(80)) copied_members_.erase(member_index);
  return replace_member(testbed_, controller, member_index);
}

Status FaultInjector::set_disk_offline() {
  const size_t member_index = draw_member();
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok() || controller->status.state == SetState::kUnavailable) return Status{};
  const bool is_offline = controller->status.members[member_index].is_offline;
  testbed_.mark_member_faulty(member_index);
  Json arguments = {{"index", member_index}};
  if (!is_offline) arguments["is_confirmed"] = true;
  const Status status =
      controller->client.send_request(is_offline ? "disk/online" : "disk/offline", arguments).status();
  testbed_.log_fault(is_offline ? "disk_online" : "disk_offline",
                     fmt::format("member {}: {}", member_index, status.ToString()));
  return Status{};
}

Status FaultInjector::start_scrub() {
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (!controller.ok() || controller->status.state == SetState::kUnavailable) return Status{};
  const Status status = controller->client.send_request("scrub/start").status();
  testbed_.log_message("scrub: " + status.ToString());
  has_scrub_ = has_scrub_ || status.ok();
  return Status{};
}

// Targets the active controller, or else a random one, which may be recovering.
Status FaultInjector::disturb_controller(NodeFault fault) {
  const Result<ActiveController> controller = testbed_.find_active_controller();
  if (controller.ok()) testbed_.add_suspects(controller->status);
  const ClusterNode node =
      controller.ok() ? controller->node : testbed_.get_cluster().get_controllers()[random_.draw_between(0, 1)];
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
  const ClusterNode& node = nodes[random_.draw_between(0, 1)];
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
