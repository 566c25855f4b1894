#include "tools/campaign/testbed.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <thread>

#include "tools/checker/availability_checker.h"

namespace ecvol::campaign {

using history::Condition;

Result<Superblock> read_superblock(const LocalCluster& cluster) {
  const std::filesystem::path& path = cluster.get_disks().front().file_path;
  std::vector<uint8_t> slots(kStateLogOffset);
  std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(slots.data()), std::ssize(slots));
  Result<Superblock> superblock = decode_superblock_slots(slots);
  if (!superblock.ok())
    return make_error(ErrorCode::kDataLoss, "{}: {}", path.string(), get_message(superblock.status()));
  return superblock;
}

Testbed::Testbed(LocalCluster cluster, Superblock superblock, history::HistoryWriter& writer)
    : cluster_(std::move(cluster)), first_superblock_(std::move(superblock)), writer_(writer) {
  for (size_t index = 0; index < cluster_.get_options().data_count + get_parity_count(); ++index) {
    members_.push_back({.disk_indexes = {index}});
  }
  writer_.append_event(history::ConditionEvent{Condition::kExcessLoss, false});
  writer_.append_event(history::ConditionEvent{Condition::kPathFault, false});
}

void Testbed::record_path_fault() {
  if (has_controller_fault_) return;
  for (const bool is_present : {true, false})
    writer_.append_event(history::ConditionEvent{Condition::kPathFault, is_present});
}

void Testbed::log_message(const std::string& text) const {
  writer_.append_event(history::NoteEvent{text});
  fmt::print(stderr, "[{:9.3f}] {}\n", to_seconds(writer_.get_time()), text);
}

void Testbed::log_fault(const std::string& name, const std::string& details) {
  ++fault_counts_[name];
  log_message(fmt::format("{} {}", name, details));
}

NodeFault Testbed::get_node_fault(const ClusterNode& node) const {
  const auto position = node_faults_.find(node.name);
  return position == node_faults_.end() ? NodeFault::kNone : position->second;
}

std::vector<ClusterNode> Testbed::list_faulty_nodes() const {
  std::vector<ClusterNode> nodes = list_nodes();
  std::erase_if(nodes, [&](const ClusterNode& node) { return get_node_fault(node) == NodeFault::kNone; });
  return nodes;
}

Status Testbed::set_node_fault(const ClusterNode& node, NodeFault fault, Duration latency) {
  ECVOL_RETURN_IF_ERROR(check_processes());
  const NodeFault previous_fault = std::exchange(node_faults_[node.name], fault);
  record_conditions(true);
  if (fault == NodeFault::kPaused) record_pause(node, true);
  // A controller that was paused before it had to detect the unreachable disks gets that time again when it resumes.
  const bool restarts_detection =
      node.kind == NodeKind::kController && previous_fault == NodeFault::kPaused && fault == NodeFault::kNone &&
      excess_unreachable_time_ &&
      pause_times_[node.name] < *excess_unreachable_time_ + history::AvailabilityLimits{}.refusal_delay;
  if (restarts_detection) {
    detection_restart_time_ = writer_.get_time();
    record_conditions(true);
  }
  ECVOL_RETURN_IF_ERROR(apply_node_fault(node, previous_fault, fault, latency));
  if (previous_fault == NodeFault::kPaused) record_pause(node, false);
  record_conditions(false);
  return Status{};
}

Status Testbed::apply_node_fault(const ClusterNode& node, NodeFault previous_fault, NodeFault fault,
                                 Duration latency) const {
  const bool is_restoring = fault == NodeFault::kNone;
  switch (is_restoring ? previous_fault : fault) {
    case NodeFault::kNone:
      break;
    case NodeFault::kKilled:
      return is_restoring ? cluster_.start_node(node) : cluster_.kill_node(node);
    case NodeFault::kPaused:
      return is_restoring ? cluster_.resume_node(node) : cluster_.pause_node(node);
    case NodeFault::kCut:
      return is_restoring ? cluster_.heal_node(node) : cluster_.cut_node(node);
    case NodeFault::kSlow:
      return cluster_.send_disk_command(node, fmt::format("latency {}us", latency / 1us)).status();
    case NodeFault::kUnreadable:
      return is_restoring ? cluster_.send_disk_command(node, "clear").status() : Status{};
    case NodeFault::kFull:
      if (LoopDisk* const disk = cluster_.find_loop_disk(node)) return disk->set_failing(!is_restoring);
      return cluster_.send_disk_command(node, is_restoring ? "no-space off" : "no-space on").status();
  }
  return Status{};
}

Status Testbed::kill_all_nodes() {
  Status status = check_processes();
  for (size_t index = 0; index < members_.size(); ++index) mark_member_faulty(index);
  for (const ClusterNode& node : list_nodes()) node_faults_[node.name] = NodeFault::kKilled;
  record_conditions(true);
  std::vector<std::future<Status>> kills;
  for (const ClusterNode& node : list_nodes()) {
    kills.push_back(std::async(std::launch::async, &LocalCluster::kill_node, &cluster_, node));
  }
  for (std::future<Status>& kill : kills) status.Update(kill.get());
  for (const ClusterNode& node : cluster_.get_controllers()) record_pause(node, false);
  record_conditions(false);
  return status;
}

Status Testbed::stop_controllers() {
  ECVOL_RETURN_IF_ERROR(check_processes());
  for (const ClusterNode& node : cluster_.get_controllers()) node_faults_[node.name] = NodeFault::kKilled;
  record_conditions(true);
  return cluster_.stop_controllers();
}

Status Testbed::check_processes() const {
  for (const ClusterNode& node : list_nodes()) {
    if (get_node_fault(node) != NodeFault::kKilled && cluster_.get_node_status(node).state == NodeState::kStopped) {
      return make_error(ErrorCode::kInternal, "{} ended by itself; see {}", node.name, node.log_path.string());
    }
  }
  return Status{};
}

Result<ActiveController> Testbed::wait_for_active_controller(Duration timeout) const {
  const history::Timestamp deadline = writer_.get_time() + timeout;
  while (true) {
    ECVOL_RETURN_IF_ERROR(check_processes());
    Result<ActiveController> controller = find_active_controller();
    if (controller.ok() || writer_.get_time() > deadline) return controller;
    std::this_thread::sleep_for(20ms);
  }
}

bool Testbed::has_working_controller() const {
  return std::any_of(cluster_.get_controllers().begin(), cluster_.get_controllers().end(),
                     [&](const ClusterNode& node) { return get_node_fault(node) == NodeFault::kNone; });
}

size_t Testbed::count_suspects() const {
  return std::count_if(members_.begin(), members_.end(), [](const Member& member) { return member.is_suspect; });
}

void Testbed::add_suspects(const SetStatus& status) {
  for (const MemberStatus& member : status.members) {
    if (members_[member.index].is_suspect || (member.state == MemberState::kInSync && member.is_reachable)) continue;
    log_message(
        fmt::format("member {} is {} without a fault: {}", member.index, get_name(member.state), member.reason));
    members_[member.index].is_suspect = true;
  }
}

bool Testbed::can_lose_member(size_t member_index) const {
  return count_suspects() + (members_[member_index].is_suspect ? 0 : 1) <= get_parity_count();
}

void Testbed::mark_member_faulty(size_t member_index) {
  members_[member_index].has_fault = true;
  members_[member_index].is_suspect = true;
  record_conditions(true);
}

void Testbed::mark_member_reset(size_t member_index) {
  mark_member_faulty(member_index);
  members_[member_index].is_reset = true;
  writer_.append_event(history::DiskResetEvent{static_cast<uint32_t>(member_index)});
}

Status Testbed::adopt_healthy_status(const SetStatus& status) {
  const std::vector<ClusterNode>& disks = cluster_.get_disks();
  for (const MemberStatus& member : status.members) {
    const auto disk = std::find_if(disks.begin(), disks.end(),
                                   [&](const ClusterNode& node) { return node.get_uri() == member.address; });
    if (disk == disks.end()) {
      return make_error(ErrorCode::kInternal, "member {} has the unknown address {}", member.index, member.address);
    }
    members_[member.index] = {.disk_indexes = {static_cast<size_t>(disk - disks.begin())}};
  }
  if (const std::scoped_lock lock(excess_loss_mutex_); excess_loss_source_.stop_requested()) excess_loss_source_ = {};
  record_conditions(false);
  return Status{};
}

Result<size_t> Testbed::prepare_blank_disk() {
  for (size_t disk_index = 0; disk_index < cluster_.get_disks().size(); ++disk_index) {
    const auto holds_member = [&](const Member& member) {
      return std::find(member.disk_indexes.begin(), member.disk_indexes.end(), disk_index) != member.disk_indexes.end();
    };
    if (disk_index == spare_disk_index_ || std::any_of(members_.begin(), members_.end(), holds_member)) continue;
    ECVOL_RETURN_IF_ERROR(set_node_fault(get_disk(disk_index), NodeFault::kKilled));
    ECVOL_RETURN_IF_ERROR(cluster_.erase_disk(get_disk(disk_index)));
    ECVOL_RETURN_IF_ERROR(set_node_fault(get_disk(disk_index), NodeFault::kNone));
    return disk_index;
  }
  return make_error(ErrorCode::kResourceExhausted, "every disk may hold a member");
}

Status Testbed::add_spare(const ActiveController& controller) {
  const Result<size_t> disk_index = prepare_blank_disk();
  if (!disk_index.ok()) return disk_index.status();
  spare_disk_index_ = *disk_index;
  log_message("add spare " + get_disk(*disk_index).name);
  return controller.client.send_request("disk/add-spare", {{"address", get_disk(*disk_index).get_uri()}}).status();
}

Status Testbed::remove_spare(const ActiveController& controller) {
  for (const std::string& address : controller.status.spare_addresses) {
    ECVOL_RETURN_IF_ERROR(controller.client.send_request("disk/remove-spare", {{"address", address}}).status());
  }
  spare_disk_index_.reset();
  return Status{};
}

void Testbed::detect_spare_activation(const SetStatus& status) {
  if (!spare_disk_index_) return;
  const ClusterNode& spare = get_disk(*spare_disk_index_);
  const auto member = std::ranges::find(status.members, spare.get_uri(), &MemberStatus::address);
  // A new disk is connected only after its assignment is committed. Until then, a takeover may undo it.
  if (member == status.members.end() || !member->is_reachable) return;
  log_fault("spare_activation", fmt::format("{} (member {})", spare.name, member->index));
  members_[member->index].is_suspect = true;
  members_[member->index].disk_indexes.push_back(*spare_disk_index_);
  spare_disk_index_.reset();
  record_conditions(false);
}

bool Testbed::is_unreachable(const Member& member) const {
  return std::ranges::all_of(member.disk_indexes, [&](size_t disk_index) {
    const NodeFault fault = get_node_fault(get_disk(disk_index));
    return fault == NodeFault::kKilled || fault == NodeFault::kPaused || fault == NodeFault::kCut;
  });
}

bool Testbed::has_excess_loss() const {
  const auto has_faulty_disk = [&](const Member& member) {
    return std::ranges::any_of(member.disk_indexes, [&](size_t disk_index) {
      return get_node_fault(get_disk(disk_index)) != NodeFault::kNone;
    });
  };
  return std::ranges::count_if(members_, &Member::has_fault) > get_parity_count() &&
         std::ranges::any_of(members_, has_faulty_disk);
}

std::stop_token Testbed::get_excess_loss_token() const {
  const std::scoped_lock lock(excess_loss_mutex_);
  return excess_loss_source_.get_token();
}

// Since when the same p + 1 members have been unreachable. A controller needs time to detect each of them.
std::optional<history::Timestamp> Testbed::get_excess_unreachable_time() const {
  std::vector<history::Timestamp> times;
  for (const Member& member : members_) {
    if (member.unreachable_time) times.push_back(*member.unreachable_time);
  }
  // The spare may already hold one of the unreachable members.
  const size_t tolerated_count = get_parity_count() + (has_spare() ? 1 : 0);
  if (times.size() <= tolerated_count) return std::nullopt;
  std::ranges::sort(times);
  return std::max(times[tolerated_count], detection_restart_time_);
}

// The recorded period of a condition that excuses failures contains the real one. That of kExcessUnreachable, which
// forbids writes, lies within the real one.
void Testbed::record_conditions(bool is_before_change) {
  const auto record_excuse = [&](Condition condition, bool& is_recorded, bool is_present) {
    if ((is_present || !is_before_change) && std::exchange(is_recorded, is_present) != is_present)
      writer_.append_event(history::ConditionEvent{condition, is_present});
  };
  record_excuse(Condition::kExcessLoss, has_excess_loss_, has_excess_loss());
  if (has_excess_loss_) excess_loss_source_.request_stop();
  record_excuse(Condition::kControllerDown, is_controller_down_, !has_working_controller());
  const auto has_fault = [&](const ClusterNode& node) { return get_node_fault(node) != NodeFault::kNone; };
  record_excuse(Condition::kPathFault, has_controller_fault_,
                std::ranges::any_of(cluster_.get_controllers(), has_fault));

  for (Member& member : members_) {
    if (!is_unreachable(member)) {
      member.unreachable_time.reset();
    } else if (!is_before_change && !member.unreachable_time) {
      member.unreachable_time = writer_.get_time();
    }
  }
  const std::optional<history::Timestamp> time = get_excess_unreachable_time();
  if (time == excess_unreachable_time_) return;
  if (std::exchange(excess_unreachable_time_, time))
    writer_.append_event(history::ConditionEvent{Condition::kExcessUnreachable, false});
  if (time)
    writer_.append_event(history::ConditionEvent{Condition::kExcessUnreachable, true, writer_.get_time() - *time});
}

void Testbed::record_pause(const ClusterNode& node, bool is_paused) {
  if (node.kind != NodeKind::kController) return;
  const std::vector<ClusterNode>& controllers = cluster_.get_controllers();
  const auto index = std::ranges::find(controllers, node.name, &ClusterNode::name) - controllers.begin();
  writer_.append_event(history::PauseEvent{static_cast<uint32_t>(index), is_paused});
  if (is_paused) pause_times_[node.name] = writer_.get_time();
}

}  // namespace ecvol::campaign
