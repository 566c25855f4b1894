// Disk faults that destroy no durable data, and operator commands that disturb the set.
#include "simulator/fault_injector.h"

namespace ecvol::simulator {

Task<> FaultInjector::interrupt_disk(SimulatedDisk& disk, Duration delay, Duration duration) {
  if (delay > 0ns) co_await sleep_for(delay);
  const uint64_t method = random_.draw_below(7);
  const std::vector<Node*> nodes = cluster_.get_running_nodes();
  if (method < 2) {
    scheduler_.trace("{} loses power", disk.get_name());
    ++scheduler_.get_counters()["disk.power_losses"];
    disk.power_off();
    co_await sleep_for(duration);
    disk.power_on();
  } else if (method == 2) {
    scheduler_.trace("{} is paused", disk.get_name());
    ++scheduler_.get_counters()["disk.pauses"];
    disk.set_paused(true);
    co_await sleep_for(duration);
    if (random_.draw_one_in(4)) disk.power_off();
    disk.power_on();
    disk.set_paused(false);
  } else if (method >= 5) {
    scheduler_.trace("{} hangs", disk.get_name());
    ++scheduler_.get_counters()["disk.hangs"];
    disk.hold_requests(method == 5 ? 1 : random_.draw_choice<uint64_t>({2, 20}));
    co_await sleep_for(duration);
    // The driver may reset the drive instead.
    if (random_.draw_one_in(4)) disk.power_off();
    disk.power_on();
    disk.release_held_requests();
  } else {
    scheduler_.trace("{} is cut off", disk.get_name());
    ++scheduler_.get_counters()[method == 3 ? "disk.cut_offs" : "disk.one_way_cut_offs"];
    for (const Node* node : nodes) {
      disk.set_link_state(node->host, method == 3 ? LinkState::kCutOff : LinkState::kRepliesBlocked);
    }
    co_await sleep_for(duration);
    for (const Node* node : nodes) disk.set_link_state(node->host, LinkState::kOpen);
  }
  scheduler_.trace("{} returns", disk.get_name());
}

Task<> FaultInjector::interrupt_one_disk() {
  const Disks disks = select_disks(1, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("interrupt_one_disk", disks);
  co_await interrupt_disk(*disks[0], {}, draw_fault_duration());
  release_disks(disks);
}

Task<> FaultInjector::interrupt_many_disks() {
  const uint64_t max_count = random_.draw_one_in(2) ? parity_count_ + 1 : cluster_.get_member_count();
  const Disks disks = select_disks(random_.draw_between(parity_count_, max_count), /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault(disks.size() > parity_count_ ? "interrupt_more_than_p_disks" : "interrupt_p_disks", disks);
  const auto max_delay = random_.draw_choice<Duration>({0ms, 5ms, 2 * options_.absence_timeout});
  TaskGroup interruptions;
  for (SimulatedDisk* disk : disks) {
    interruptions.spawn(interrupt_disk(*disk, random_.draw_duration({}, max_delay), draw_fault_duration()));
  }
  co_await interruptions.join();
  release_disks(disks);
}

Task<> FaultInjector::interrupt_disks_in_turn() {
  const Disks disks = select_disks(parity_count_ + 1, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("interrupt_disks_in_turn", disks);
  for (SimulatedDisk* disk : disks) {
    co_await interrupt_disk(*disk, {}, random_.draw_duration({}, 3 * options_.absence_timeout / 2));
  }
  release_disks(disks);
}

Task<> FaultInjector::flap_disk() {
  const Disks disks = select_disks(1, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("flap_disk", disks);
  for (uint64_t count = random_.draw_between(3, 8); count > 0; --count) {
    co_await interrupt_disk(*disks[0], random_.draw_duration({}, 40ms), random_.draw_duration({}, 20ms));
  }
  release_disks(disks);
}

Task<> FaultInjector::slow_disk_down() {
  const Disks disks = select_disks(1, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("slow_disk_down", disks);
  monitor_.set_disk_slow(*disks[0], true);
  const auto max_delay = random_.draw_choice<Duration>({5ms, 20ms, 3 * options_.absence_timeout / 2});
  const auto one_in = random_.draw_choice<uint64_t>({1, 10});
  disks[0]->set_delay_function([this, max_delay, one_in](const OperationInfo&) {
    return random_.draw_one_in(one_in) ? random_.draw_duration({}, max_delay) : Duration();
  });
  co_await sleep_for(draw_fault_duration());
  disks[0]->set_delay_function(nullptr);
  co_await sleep_for(max_delay);
  monitor_.set_disk_slow(*disks[0], false);
  release_disks(disks);
}

Task<> FaultInjector::reset_connections() {
  const uint64_t count = random_.draw_one_in(3) ? random_.draw_between(1, cluster_.get_member_count()) : 1;
  const Disks disks = select_disks(count, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("reset_connections", disks);
  for (SimulatedDisk* disk : disks) disk->reset_connections(random_.draw_between(1, 3));
  release_disks(disks);
}

Task<> FaultInjector::fill_disk() {
  const Disks disks = select_disks(1, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("fill_disk", disks);
  disks[0]->set_full(true);
  co_await sleep_for(draw_fault_duration());
  disks[0]->set_full(false);
  release_disks(disks);
}

Task<> FaultInjector::swap_addresses() {
  const Disks disks = select_disks(2, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  record_fault("swap_addresses", disks);
  for (SimulatedDisk* disk : disks) disk->power_off();
  cluster_.swap_addresses(*disks[0], *disks[1]);
  for (SimulatedDisk* disk : disks) {
    co_await sleep_for(random_.draw_duration({}, 4 * options_.reconnect_grace));
    disk->power_on();
  }
  release_disks(disks);
}

Task<> FaultInjector::set_disk_offline() {
  const Disks disks = select_disks(1, /*is_destructive=*/false);
  if (disks.empty()) co_return;
  if (const std::optional<uint32_t> index = find_member_index(*disks[0])) {
    record_fault("set_disk_offline", disks);
    const Status status = co_await call_active_node(
        fmt::format("offline {}", *index), [&](Controller& controller) { return controller.set_disk_offline(*index); });
    if (status.ok()) co_await sleep_for(draw_fault_duration());
    co_await repeat_until_accepted(fmt::format("online {}", *index),
                                   [&](Controller& controller) { return controller.set_disk_online(*index, ""); });
  }
  release_disks(disks);
}

Task<> FaultInjector::pause_rebuild() {
  record_command("pause_rebuild");
  const Status status = co_await call_active_node(
      "pause rebuild", [](Controller& controller) { return controller.set_rebuild_paused(true); });
  if (status.ok()) co_await sleep_for(draw_fault_duration());
  co_await resume_rebuild();
}

Task<> FaultInjector::resume_rebuild() {
  co_await repeat_until_accepted("resume rebuild",
                                 [](Controller& controller) { return controller.set_rebuild_paused(false); });
}

Task<> FaultInjector::start_scrub() {
  const Status status =
      co_await call_active_node("scrub", [](Controller& controller) { return controller.start_scrub(1); });
  if (status.ok()) record_command("start_scrub");
}

}  // namespace ecvol::simulator
