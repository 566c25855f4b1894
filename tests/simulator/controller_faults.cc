// Crashes, pauses and partitions of controller processes.
#include "simulator/fault_injector.h"

namespace ecvol::simulator {

void FaultInjector::start_controller() {
  if (random_.draw_one_in(2)) {
    cluster_.start_controller();  // The addresses include former members and blank disks.
    return;
  }
  std::vector<std::string> addresses;
  for (const SimulatedDisk* disk : monitor_.get_set_disks()) addresses.push_back(cluster_.get_address(*disk));
  cluster_.start_controller(addresses);
}

// Ends a controller fault.
Task<> FaultInjector::replace_crashed_controllers() {
  co_await sleep_for(random_.draw_duration({}, random_.draw_one_in(2) ? 1ms : options_.lease_duration));
  if (cluster_.get_running_nodes().empty()) {
    start_controller();
    if (random_.draw_one_in(4)) start_controller();
  }
  monitor_.end_controller_fault();
}

Task<> FaultInjector::crash_controller() {
  Node* const node = monitor_.get_active_node();
  if (node == nullptr) co_return;
  record_fault("crash_controller");
  monitor_.begin_controller_fault();
  cluster_.crash_controller(*node);
  co_await replace_crashed_controllers();
}

Task<> FaultInjector::crash_during_recovery() {
  record_fault("crash_during_recovery");
  monitor_.begin_controller_fault();
  for (uint64_t count = random_.draw_between(1, 3); count > 0; --count) {
    cluster_.crash_all_controllers();
    // Each recovery sees other disks.
    const Disks disks = select_disks(random_.draw_below(parity_count_ + 1), /*is_destructive=*/false);
    for (SimulatedDisk* disk : disks) disk->power_off();
    start_controller();
    if (random_.draw_one_in(4)) co_await wait_for_disk_operations();
    const TimePoint deadline = get_time() + 5 * options_.lease_duration;
    while (monitor_.get_active_node() == nullptr && get_time() < deadline && !random_.draw_one_in(30)) {
      co_await wait_for_disk_operations();
    }
    cluster_.crash_all_controllers();
    for (SimulatedDisk* disk : disks) disk->power_on();
    release_disks(disks);
  }
  co_await replace_crashed_controllers();
}

Task<> FaultInjector::restart_controller_cleanly() {
  Node* const node = monitor_.get_active_node();
  if (node == nullptr) co_return;
  record_fault("restart_controller_cleanly");
  monitor_.begin_controller_fault();
  const Status status = co_await cluster_.stop_controller(*node, StopMode::kDrain);
  scheduler_.trace("host {} has stopped: {}", node->host, status.ToString());
  co_await replace_crashed_controllers();
}

Task<> FaultInjector::pause_controller() {
  Node* const node = monitor_.get_active_node();
  if (node == nullptr || node->is_paused || latent_damage_count_ > 0) co_return;
  record_fault("pause_controller");
  monitor_.begin_controller_fault(/*separates_disks=*/true);
  cluster_.set_controller_paused(*node, true);
  if (cluster_.get_running_nodes().size() < 2 && !random_.draw_one_in(4)) start_controller();
  co_await sleep_for(random_.draw_duration({}, 6 * options_.lease_duration));
  cluster_.set_controller_paused(*node, false);
  monitor_.end_controller_fault();
}

Task<> FaultInjector::cut_controller_off() {
  Node* const node = monitor_.get_active_node();
  if (node == nullptr || node->is_cut_off || latent_damage_count_ > 0) co_return;
  record_fault("cut_controller_off");
  monitor_.begin_controller_fault(/*separates_disks=*/true);
  Disks disks = monitor_.get_set_disks();
  random_.shuffle_elements(disks);
  if (random_.draw_one_in(2)) disks.resize(random_.draw_between(parity_count_ + 1, disks.size()));
  const LinkState state = random_.draw_one_in(4) ? LinkState::kRepliesBlocked : LinkState::kCutOff;
  node->is_cut_off = true;
  for (SimulatedDisk* disk : disks) disk->set_link_state(node->host, state);
  if (cluster_.get_running_nodes().size() < 2 && !random_.draw_one_in(4)) start_controller();
  co_await sleep_for(random_.draw_duration({}, 6 * options_.lease_duration));
  const auto max_delay = random_.draw_choice<Duration>({0ms, 10ms});
  for (SimulatedDisk* disk : disks) {
    disk->set_link_state(node->host, LinkState::kOpen);
    co_await sleep_for(random_.draw_duration({}, max_delay));
  }
  scheduler_.trace("host {} is no longer cut off", node->host);
  node->is_cut_off = false;
  monitor_.end_controller_fault();
}

Task<> FaultInjector::toggle_standby() {
  if (cluster_.get_running_nodes().size() < 2) {
    record_command("start_standby");
    start_controller();
    co_return;
  }
  // The node may be taking the set over.
  record_fault("crash_any_controller");
  monitor_.begin_controller_fault();
  cluster_.crash_controller(*random_.draw_element(cluster_.get_running_nodes()));
  co_await replace_crashed_controllers();
}

Task<> FaultInjector::lose_all_power() {
  const Disks disks = select_disks(monitor_.get_set_disks().size(), /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("lose_all_power");
  monitor_.begin_controller_fault();
  cluster_.crash_all_controllers();
  for (SimulatedDisk* disk : disks) disk->power_off();
  co_await replace_crashed_controllers();
  const auto max_delay = random_.draw_choice<Duration>({0ms, 10ms, options_.absence_timeout});
  for (size_t index = 0; index < disks.size(); ++index) {
    disks[index]->power_on();
    monitor_.end_fault(*disks[index]);
    const bool is_quorum = index + 1 == cluster_.get_options().format.data_count;
    co_await sleep_for(is_quorum ? draw_fault_duration() : random_.draw_duration({}, max_delay));
  }
}

}  // namespace ecvol::simulator
