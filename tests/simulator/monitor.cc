#include "simulator/monitor.h"

#include <algorithm>

namespace ecvol::simulator {
namespace {

constexpr Duration kPollInterval = 10ms;
// A status is up to 20 ms old, and the controller needs some round trips to notice a fault.
constexpr Duration kSettleTime = 40ms;

}  // namespace

Monitor::Monitor(Cluster& cluster)
    : cluster_(cluster), scheduler_(cluster.get_scheduler()), status_(cluster.get_layout().set) {}

Task<> Monitor::run() {
  is_stopped_ = false;
  while (!is_stopped_) {
    poll_status();
    co_await sleep_for(kPollInterval);
  }
}

void Monitor::poll_status() {
  update_outage_time();
  const Node* const previous_node = std::exchange(active_node_, nullptr);
  const uint64_t previous_term = status_.term;
  claiming_nodes_.clear();
  for (Node* node : cluster_.get_running_nodes()) {
    SetStatus status = node->controller->get_status();
    if (!status.is_active) continue;
    claiming_nodes_.push_back(node);
    if (node->is_paused || node->is_cut_off || status.term < status_.term || status.members.empty()) continue;
    active_node_ = node;
    status_ = std::move(status);
  }
  if (cluster_.get_options().is_tracing && describe_status(status_) != traced_status_) {
    traced_status_ = describe_status(status_);
    scheduler_.trace("status: {}", traced_status_);
  }
  if (previous_node != nullptr && (active_node_ != previous_node || status_.term != previous_term))
    check_failover_cause(*previous_node, previous_term);
  poll_time_ = get_time();
  const bool is_status_current = active_node_ != nullptr && is_serving(status_);
  if (is_status_current) check_status();
  update_disk_states(is_status_current && controller_fault_count_ == 0);
}

// `node` was the active controller of `term` at the previous poll, and no longer is.
void Monitor::check_failover_cause(const Node& node, uint64_t term) {
  if (was_outage_since(get_time()) || is_data_loss_permitted_) return;
  if (was_outage_since(poll_time_)) return;
  scheduler_.report_violation("P4: term {} of host {} has ended without a controller fault or more than p lost members",
                              term, node.host);
}

void Monitor::check_status() {
  if (status_.bad_block_count > 0 && !are_bad_blocks_expected_ && !is_data_loss_permitted_ &&
      get_time() > bad_block_deadline_) {
    scheduler_.report_violation("A5: {} blocks are bad without a cause: {}", status_.bad_block_count,
                                describe_status(status_));
  }
  for (const MemberStatus& member : status_.members) {
    const std::string& address = member.incoming_address.empty() ? member.address : member.incoming_address;
    DiskState& state = disk_states_[member.disk_uuid + member.incoming_address];
    const DiskState& target = disk_states_[cluster_.get_disk(address).get_name()];
    // Like a member, the target of a copy gets a new UUID and cursor 0 if its superblock is stale (M2).
    const bool has_new_uuid =
        std::exchange(state.incoming_uuid, member.incoming_disk_uuid) != member.incoming_disk_uuid;
    if (has_new_uuid && target.has_superblock_fault) state.checkpoint_bytes = 0;
    const uint64_t checkpoint_bytes = member.rebuild ? member.rebuild->checkpoint_bytes : 0;
    if (member.rebuild && checkpoint_bytes < state.checkpoint_bytes && !target.has_lost_content) {
      scheduler_.fail("P5: the checkpointed cursor of member {} moved back from {} to {}", member.index,
                      state.checkpoint_bytes, checkpoint_bytes);
    }
    state.checkpoint_bytes = checkpoint_bytes;
  }
}

void Monitor::update_disk_states(bool is_status_current) {
  for (const MemberStatus& member : status_.members) {
    DiskState& state = disk_states_[cluster_.get_disk(member.address).get_name()];
    // The controller notices the reset of an idle connection only when it uses it, which may be long after the fault.
    const bool is_in_sync = member.state == MemberState::kInSync && member.is_reachable;
    state.is_reported_lost |= !is_in_sync;
    if (!is_status_current || state.fault_count > 0 || !is_in_sync) {
      state.in_sync_time = kNoDeadline;
      continue;
    }
    state.in_sync_time = std::min(state.in_sync_time, get_time());
    if (get_time() - state.in_sync_time >= kSettleTime) {
      disturbances_[cluster_.get_disk(member.address).get_name()].duration = {};
      // The scrub that ends a silent fault has repaired the superblocks.
      state.has_superblock_fault = false;
      state.is_lost = state.may_be_behind = state.is_reported_lost = state.has_lost_content = false;
    }
  }
}

Node* Monitor::get_active_node() const {
  return active_node_ != nullptr && active_node_->is_running() ? active_node_ : nullptr;
}

std::vector<Node*> Monitor::get_claiming_nodes() const {
  std::vector<Node*> nodes = claiming_nodes_;
  std::erase_if(nodes, [](const Node* node) { return !node->is_running(); });
  return nodes;
}

std::vector<SimulatedDisk*> Monitor::get_set_disks() const {
  std::vector<SimulatedDisk*> disks;
  for (const MemberStatus& member : status_.members) {
    disks.push_back(&cluster_.get_disk(member.address));
    if (!member.incoming_address.empty()) disks.push_back(&cluster_.get_disk(member.incoming_address));
  }
  return disks;
}

void Monitor::begin_fault(const SimulatedDisk& disk) {
  DiskState& state = disk_states_[disk.get_name()];
  ++state.fault_count;
  state.is_lost = state.may_be_behind = true;
  state.in_sync_time = kNoDeadline;
  update_outage_time();
}

void Monitor::end_fault(const SimulatedDisk& disk) {
  update_outage_time();
  --disk_states_[disk.get_name()].fault_count;
}

void Monitor::begin_controller_fault(bool separates_disks) {
  ++controller_fault_count_;
  for (auto& [name, state] : disk_states_) {
    state.is_lost = true;
    state.may_be_behind |= separates_disks;
    state.in_sync_time = kNoDeadline;
  }
}

void Monitor::end_controller_fault() {
  update_outage_time();
  --controller_fault_count_;
}

bool Monitor::has_fault(const SimulatedDisk& disk) const {
  const auto state = disk_states_.find(disk.get_name());
  return state != disk_states_.end() && state->second.fault_count > 0;
}

// Counts the members whose disk or incoming disk satisfies `predicate` or has not been seen yet.
uint32_t Monitor::count_members(const std::function<bool(SimulatedDisk&, const DiskState&)>& predicate) const {
  const auto is_counted = [&](const std::string& address) {
    SimulatedDisk& disk = cluster_.get_disk(address);
    const auto state = disk_states_.find(disk.get_name());
    return state == disk_states_.end() || predicate(disk, state->second);
  };
  return std::ranges::count_if(status_.members, [&](const MemberStatus& member) {
    return is_counted(member.address) || (!member.incoming_address.empty() && is_counted(member.incoming_address));
  });
}

uint32_t Monitor::count_lost_members(const std::vector<SimulatedDisk*>& additional_disks) const {
  return count_members([&](const SimulatedDisk& disk, const DiskState& state) {
    return state.is_lost || state.is_reported_lost || std::ranges::count(additional_disks, &disk) > 0;
  });
}

void Monitor::add_disturbed_time() {
  const TimePoint now = scheduler_.get_time();
  const TimePoint previous_time = std::exchange(disturbance_update_time_, now);
  for (const SimulatedDisk& disk : cluster_.get_disks()) {
    Disturbance& state = disturbances_[disk.get_name()];
    // A controller fault may cut the controller off from any disk. The final verification powers disks off itself.
    if (has_fault(disk) || controller_fault_count_ > 0 || !disk.is_powered()) {
      state.reconnect_deadline = now + cluster_.get_options().engine.absence_timeout;
    }
    state.duration += std::max(std::min(now, state.reconnect_deadline) - previous_time, Duration());
  }
}

void Monitor::check_replaced_disk(const MemberRecord& record, const std::string& action) {
  add_disturbed_time();
  // The disk may have moved to another address. If it was emptied or rolled back, it is lost for good.
  for (SimulatedDisk& disk : cluster_.get_disks()) {
    const Result<Superblock> superblock = read_superblock(disk);
    if (!superblock.ok() || superblock->disk_uuid != record.disk_uuid || superblock->checkpoint.id < record.confirmed)
      continue;
    const Duration duration = disturbances_[disk.get_name()].duration;
    if (duration >= cluster_.get_options().engine.spare_timeout) continue;
    scheduler_.fail("P5: {} although faults have disturbed {} for only {} s", action, disk.get_name(),
                    to_seconds(duration));
  }
}

void Monitor::update_outage_time() {
  add_disturbed_time();
  const bool has_disk_fault =
      std::ranges::any_of(get_set_disks(), [&](const SimulatedDisk* disk) { return has_fault(*disk); });
  const uint32_t lost_count =
      count_members([](const SimulatedDisk&, const DiskState& state) { return state.may_be_behind; });
  const uint32_t slow_count = count_members([](const SimulatedDisk&, const DiskState& state) { return state.is_slow; });
  const uint32_t unreachable_count = count_members(
      [](const SimulatedDisk&, const DiskState& state) { return state.fault_count > (state.is_slow ? 1U : 0U); });
  if (slow_count > 0 && lost_count > status_.parity_count && unreachable_count <= status_.parity_count)
    cluster_.suspend_reply_bound_until(scheduler_.get_time());
  const bool has_excess_loss = has_disk_fault && lost_count > status_.parity_count;
  if (controller_fault_count_ > 0 || has_excess_loss)
    outage_end_time_ = scheduler_.get_time() + cluster_.get_reply_bound();
  if (has_excess_loss || std::ranges::any_of(cluster_.get_running_nodes(), &Node::is_cut_off))
    disk_outage_end_time_ = scheduler_.get_time() + cluster_.get_options().engine.absence_timeout;
}

bool Monitor::were_disks_unavailable_since(TimePoint start_time) {
  update_outage_time();
  return were_rows_unreadable_since(start_time) || disk_outage_end_time_ >= start_time;
}

bool Monitor::was_outage_since(TimePoint start_time) {
  update_outage_time();
  return were_rows_unreadable_since(start_time) || outage_end_time_ >= start_time;
}

}  // namespace ecvol::simulator
