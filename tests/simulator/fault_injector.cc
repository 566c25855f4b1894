#include "simulator/fault_injector.h"

#include <algorithm>

namespace ecvol::simulator {

FaultInjector::FaultInjector(Cluster& cluster, Monitor& monitor, Workload& workload)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      random_(scheduler_.get_random()),
      monitor_(monitor),
      workload_(workload),
      options_(cluster.get_options().engine),
      parity_count_(cluster.get_options().format.parity_count),
      // A state log of one block has room for few bad blocks.
      has_excess_faults_(random_.draw_one_in(4) && cluster.get_options().format.state_log_size > kBlockSize) {
  cluster.add_observer([this](SimulatedDisk&, const OperationInfo&) {
    if (remaining_operation_count_ == 0) return;
    if (--remaining_operation_count_ == 0) operations_executed_.notify_all();
  });
}

Task<> FaultInjector::inject_faults(uint64_t fault_count) {
  constexpr FaultType kFaultTypes[] = {
      {&FaultInjector::interrupt_one_disk, 8},
      {&FaultInjector::interrupt_many_disks, 3},
      {&FaultInjector::interrupt_disks_in_turn, 2},
      {&FaultInjector::flap_disk, 2},
      {&FaultInjector::slow_disk_down, 2},
      {&FaultInjector::reset_connections, 3},
      {&FaultInjector::fill_disk, 1},
      {&FaultInjector::swap_addresses, 1},
      {&FaultInjector::set_disk_offline, 2},
      {&FaultInjector::pause_rebuild, 1},
      {&FaultInjector::start_scrub, 2},
      {&FaultInjector::crash_controller, 5},
      {&FaultInjector::crash_during_recovery, 3},
      {&FaultInjector::restart_controller_cleanly, 1},
      {&FaultInjector::pause_controller, 2},
      {&FaultInjector::cut_controller_off, 2},
      {&FaultInjector::toggle_standby, 1},
      {&FaultInjector::lose_all_power, 3},
      {&FaultInjector::kill_disks, 10},
      {&FaultInjector::kill_disk_with_spare, 3},
      {&FaultInjector::blank_disks, 5},
      {&FaultInjector::roll_disk_back, 5},
      {&FaultInjector::replace_working_disk, 3},
      {&FaultInjector::return_replaced_disks, 4},
      {&FaultInjector::interrupt_long_copy, 2},
      {&FaultInjector::interrupt_former_disk, 4},
      {&FaultInjector::add_media_errors, 4},
      {&FaultInjector::add_failing_sectors, 4},
      {&FaultInjector::degrade_disk, 4},
      {&FaultInjector::flip_bits, 4},
      {&FaultInjector::lose_writes, 4},
      {&FaultInjector::misdirect_writes, 4},
      {&FaultInjector::upgrade_controllers, 8},
  };
  // Each run omits some fault types, so that the others meet more often.
  std::vector<FaultType> choices{kFaultTypes[0]};
  for (const FaultType& type : kFaultTypes) {
    if (!random_.draw_one_in(3)) choices.insert(choices.end(), type.weight, type);
  }
  const uint64_t max_concurrent_count = random_.draw_between(1, 4);
  const auto max_interval = random_.draw_choice<Duration>({30ms, 150ms, 300ms});
  for (const uint64_t end_count = injected_fault_count_ + fault_count; injected_fault_count_ < end_count;) {
    co_await sleep_for(random_.draw_duration({}, max_interval));
    if (faults_.get_task_count() >= max_concurrent_count) continue;
    if (has_excess_faults_) {
      add_excess_media_errors();
    } else if (!cluster_.get_options().engine.added_checksum_table && random_.draw_one_in(4)) {
      co_await faults_.join();
      co_await corrupt_block_without_checksum();
    } else if (random_.draw_one_in(24)) {
      co_await faults_.join();
      co_await add_transient_media_errors();
    } else if (random_.draw_one_in(32)) {
      co_await faults_.join();
      co_await exercise_mirrors();
    }
    co_await wait_for_disk_operations();
    monitor_.poll_status();
    faults_.spawn((this->*random_.draw_element(choices).inject)());
  }
  co_await faults_.join();
}

void FaultInjector::record_fault(const std::string& name, const Disks& disks) {
  std::string disk_names;
  for (const SimulatedDisk* disk : disks) disk_names += " " + disk->get_name();
  scheduler_.trace("FAULT {}{}", name, disk_names);
  ++scheduler_.get_counters()["fault." + name];
  ++injected_fault_count_;
}

// A command does not count toward the run's faults.
void FaultInjector::record_command(const std::string& name) {
  scheduler_.trace("COMMAND {}", name);
  ++scheduler_.get_counters()["operator." + name];
}

// Ends right after a disk operation, so that a fault meets work in progress rather than an idle set.
Task<> FaultInjector::wait_for_disk_operations() {
  remaining_operation_count_ = random_.draw_between(1, 10 * cluster_.get_member_count());
  co_await operations_executed_.wait(operations_executed_.get_ticket(), get_time() + 2 * options_.lease_duration);
}

Task<> FaultInjector::wait_until(std::function<bool()> predicate, std::string description) {
  const TimePoint deadline = get_time() + 60s;
  while (!predicate()) {
    if (get_time() > deadline) {
      scheduler_.fail("timeout while waiting for {}; status: {}", description, describe_status(monitor_.get_status()));
    }
    co_await sleep_for(5ms);
  }
}

// Returns when the journals are trimmed. The workload must be suspended.
Task<> FaultInjector::wait_until_destaged(bool skips_damaged_rows) {
  TimePoint busy_time = get_time();
  co_await wait_until(
      [&] {
        const SetStatus& status = monitor_.get_status();
        if (monitor_.get_active_node() == nullptr || !is_serving(status) || !workload_.is_idle() ||
            status.destage_backlog_bytes > (skips_damaged_rows ? status.undestageable_bytes : 0)) {
          busy_time = get_time();
        }
        return get_time() - busy_time > options_.lease_duration;
      },
      "an empty destage backlog");
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_duration(
      {}, random_.draw_choice<Duration>({2 * options_.reconnect_grace, options_.absence_timeout,
                                         2 * options_.absence_timeout, 2 * options_.absence_timeout,
                                         2 * options_.io_timeout}));
}

// Begins a fault on `count` disks that have none. Returns no disks if there are too few or too many would be lost.
FaultInjector::Disks FaultInjector::select_disks(uint64_t count, bool is_destructive) {
  Disks disks = monitor_.get_set_disks();
  std::erase_if(disks, [&](const SimulatedDisk* disk) { return monitor_.has_fault(*disk); });
  if (disks.size() < count) return {};
  random_.shuffle_elements(disks);
  if (random_.draw_one_in(3)) {
    // Prefer the disks that are rebuilding or catching up.
    const uint32_t lost_count = monitor_.count_lost_members();
    std::ranges::partition(disks,
                           [&](SimulatedDisk* disk) { return monitor_.count_lost_members({disk}) == lost_count; });
  }
  disks.resize(count);
  if ((is_destructive || latent_damage_count_ > 0) && monitor_.count_lost_members(disks) > parity_count_) return {};
  for (const SimulatedDisk* disk : disks) monitor_.begin_fault(*disk);
  return disks;
}

FaultInjector::Disks FaultInjector::select_disks_to_destroy() {
  return select_disks(random_.draw_one_in(2) ? 1 : random_.draw_between(1, parity_count_), /*is_destructive=*/true);
}

void FaultInjector::release_disks(const Disks& disks) {
  for (const SimulatedDisk* disk : disks) monitor_.end_fault(*disk);
}

std::optional<uint32_t> FaultInjector::find_member_index(const SimulatedDisk& disk) const {
  for (uint32_t index = 0; index < cluster_.get_member_count(); ++index) {
    if (&monitor_.get_member_disk(index) == &disk) return index;
  }
  return std::nullopt;
}

Task<Status> FaultInjector::call_active_node(std::string description, AdminOperation operation) {
  Node* const node = monitor_.get_active_node();
  if (node == nullptr) co_return make_error(ErrorCode::kAborted, "no controller is active");
  scheduler_.trace("host {} {} starts", node->host, description);
  const Status status = co_await cluster_.call_node(*node, operation(*node->controller));
  scheduler_.trace("host {} {} ends: {}", node->host, description, status.ToString());
  co_return status;
}

Task<> FaultInjector::repeat_until_accepted(std::string description, AdminOperation operation) {
  const TimePoint deadline = get_time() + 60s;
  while (true) {
    const Status status = co_await call_active_node(description, operation);
    if (status.ok()) co_return;
    if (get_time() > deadline) scheduler_.fail("{} keeps failing: {}", description, status.ToString());
    co_await sleep_for(20ms);
  }
}

Task<> FaultInjector::run_operator() {
  is_stopped_ = false;
  while (!is_stopped_) {
    co_await sleep_for(random_.draw_duration(20ms, 60ms));
    // Only permanent media errors beyond p may cost the checksum log.
    if (monitor_.is_data_loss_permitted() && monitor_.get_status().reason.find("checksum") != std::string::npos &&
        monitor_.get_status().state == SetState::kUnavailable) {
      const Status status = co_await call_active_node(
          "give the checksums up", [](Controller& controller) { return controller.accept_journal_loss(); });
      if (status.ok()) record_command("accept_checksum_loss");
    }
    for (uint32_t index = 0; index < cluster_.get_member_count() && monitor_.get_active_node() != nullptr; ++index) {
      const MemberStatus& member = monitor_.get_status().members[index];
      const auto is_due = [&](const std::string& address, Duration delay) {
        const auto time =
            address.empty() ? replacement_times_.end() : replacement_times_.find(&cluster_.get_disk(address));
        return time != replacement_times_.end() && time->second + delay <= get_time();
      };
      // A copy goes on without its source, but waits for it if a row has media errors too.
      if (is_due(member.incoming_address, {}) || is_due(member.address, member.incoming_address.empty() ? 0s : 2s) ||
          (member.state == MemberState::kFailed &&
           (latent_damage_count_ > 0 || !monitor_.has_fault(cluster_.get_disk(member.address))))) {
        co_await repair_member(member);
      }
    }
  }
}

Task<> FaultInjector::repair_member(MemberStatus member) {
  SimulatedDisk& disk = cluster_.get_disk(member.address);
  const bool is_reused = member.state == MemberState::kFailed && !monitor_.has_fault(disk) && random_.draw_one_in(2);
  if (is_reused) monitor_.allow_cursor_reset(disk);
  const std::string address = is_reused ? member.address : cluster_.add_disk();
  Controller::ReplaceOptions options{.force = is_reused};
  const AdminOperation replace_disk = [&](Controller& controller) {
    return controller.replace_disk(member.index, address, options);
  };
  const std::string description = fmt::format("replace {} by {}", member.index, address);
  Status status = co_await call_active_node(description, replace_disk);
  // Only the operator can give up a second former disk whose blocks permanently damaged rows need (M13).
  if (monitor_.is_data_loss_permitted() && get_message(status).find("another former disk") != std::string::npos) {
    options.accept_data_loss = true;
    status = co_await call_active_node(description + " with a loss", replace_disk);
  }
  record_command(status.ok() ? "replace_disk" : "replace_disk_failed");
  if (!status.ok()) co_await sleep_for(options_.absence_timeout);
}

}  // namespace ecvol::simulator
