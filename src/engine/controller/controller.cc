#include "engine/controller/controller.h"

#include <algorithm>
#include <mutex>

#include "base/time_slicer.h"
#include "engine/controller/active_set.h"
#include "engine/controller/status_report.h"

namespace ecvol {
namespace {

constexpr uint32_t kMaxDisplacementFactor = 64;

OutageCause get_outage_cause(Standby::Condition condition) {
  switch (condition) {
    case Standby::Condition::kNoSetFound:
      return OutageCause::kNoSetFound;
    case Standby::Condition::kTooFewMembers:
      return OutageCause::kMembersLost;
    case Standby::Condition::kOtherSet:
      return OutageCause::kOtherSet;
    case Standby::Condition::kCopiedSet:
      return OutageCause::kCopiedSet;
    case Standby::Condition::kTakeoverFailed:
      return OutageCause::kTakeoverFailed;
    default:
      return OutageCause::kNone;
  }
}

}  // namespace

class Controller::Implementation {
 public:
  Implementation(const EngineOptions& options, ControllerExecutors executors, DiskConnector& connector,
                 std::vector<std::string> addresses, EventHandler event_handler)
      : resources(options, std::move(executors), connector),
        standby_options_{.addresses = std::move(addresses)},
        event_handler_(std::move(event_handler)) {
    standby_status_.reason = "looking for the disks";
  }

  void start(KnownSet known_set) {
    standby_options_.known_set = known_set_ = std::move(known_set);
    tasks_.spawn_on(*resources.executors.control, run());
  }

  Task<Status> stop(StopMode mode) {
    is_stopping_ = true;
    changed_.notify_all();
    Status status;
    if (const std::shared_ptr<ActiveSet> active = active_) {
      if (is_handing_over_ && mode == StopMode::kDrain) {
        co_await active->get_context().scope.wait_until_stopped();
      } else if (mode == StopMode::kDrain) {
        status = co_await active->drain();
      }
      active->get_context().scope.stop();
    }
    if (const std::shared_ptr<Standby> standby = standby_) co_await standby->stop();
    co_await tasks_.join();
    co_return status;
  }

  SetStatus get_status() const {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<ActiveSet> active = active_;
    SetStatus status = active ? SetStatus{} : standby_status_;
    std::vector<DuplicateDisk> duplicate_disks = duplicate_disks_;
    lock.unlock();
    if (active) {
      status = active->get_status();
      status.unreadable_block_count = active->get_walker().get_unreadable_block_count();
      status.checksums.has_unverifiable_rows =
          status.checksums.state == ChecksumState::kRecomputing && active->get_walker().has_unverifiable_rows();
    }
    status.duplicate_disks = std::move(duplicate_disks);
    if (active && active->get_context().scope.is_stopped()) {
      status.state = SetState::kStandby;
      status.reason = "the controller's term has ended";
      status.is_active = false;
      status.outage_cause = OutageCause::kNone;
    }
    status.rank = resources.options.rank;
    status.has_handed_over = has_handed_over_;
    status.pacer = resources.pacer_settings.get_options();
    status.counters = resources.counters.get_values();
    return status;
  }

  KnownSet get_known_set() const {
    const std::lock_guard lock(mutex_);
    return known_set_;
  }

  enum class Requirement : uint8_t { kMembership, kService, kLease };

  // Runs `operation`, which returns a task, on the control thread while the set is active.
  template <typename Operation>
  auto run_operation(Requirement requirement, Operation operation, bool is_full_list = false) {
    return run_on(*resources.executors.control, run_when_ready(requirement, std::move(operation), is_full_list));
  }

  Task<Status> accept_loss() {
    const TimePoint deadline = get_time() + Timeouts(resources.options).consent_timeout;
    const bool is_accepted_by_standby = standby_ && standby_->try_accept_loss();
    co_return co_await run_when_ready(Requirement::kMembership, [=](const std::shared_ptr<ActiveSet>& active) {
      return accept_term_losses(active, is_accepted_by_standby, deadline);
    });
  }

  // One command gives one consent, so after the standby's it accepts nothing that the new term reports.
  static Task<Status> accept_term_losses(std::shared_ptr<ActiveSet> active, bool is_accepted_by_standby,
                                         TimePoint deadline) {
    if (!is_accepted_by_standby && !active->try_accept_losses())
      co_return absl::FailedPreconditionError("no recovery is waiting for a lost journal record");
    co_return co_await active->commit_accepted_losses(deadline);
  }

  Task<Status> hand_over(HandOverCause cause, std::optional<uint32_t> successor_rank) {
    const auto task_entry = tasks_.enter();
    const auto end_term = [this, cause, successor_rank](const std::shared_ptr<ActiveSet>& active) {
      return drain_term(active, cause, successor_rank);
    };
    const Result<uint64_t> term = co_await run_when_ready(Requirement::kService, end_term);
    ECVOL_CO_RETURN_IF_ERROR(term.status());
    const Duration timeout = Timeouts(resources.options).hand_over_timeout;
    const auto has_successor = [&] {
      return is_stopping_ || (active_ ? active_->get_context().term != *term : is_other_controller_active_);
    };
    co_await changed_.wait_until(has_successor, get_time() + timeout + resources.options.io_timeout);
    if (is_other_controller_active_) co_return Status{};
    co_return make_error(ErrorCode::kUnavailable, "no standby took over within {} s, and this controller is {}",
                         to_seconds(timeout),
                         is_stopping_ ? "stopping"
                         : active_    ? "active again"
                                      : "a standby: " + get_status().reason);
  }

  ControllerResources resources;
  ClientContact client_contact{resources.options.client_silence_timeout};

 private:
  template <typename Operation>
  std::invoke_result_t<Operation, std::shared_ptr<ActiveSet>> run_when_ready(Requirement requirement,
                                                                             Operation operation,
                                                                             bool is_full_list = false) {
    const auto task_entry = tasks_.enter();
    const TimePoint deadline = get_time() + resources.options.io_timeout;
    const auto is_ready = [&] {
      return active_ && !active_->get_context().scope.is_stopped() &&
             (requirement == Requirement::kMembership || active_->is_serving());
    };
    const auto has_result = [&] { return is_ready() || is_stopping_ || (!active_ && is_other_controller_active_); };
    // A step that ends late counts with its planned duration, so a pause in any term postpones the timeout.
    const Duration step = Timeouts(resources.options).supervision_interval;
    for (Duration remaining = resources.options.io_timeout; remaining > Duration::zero(); remaining -= step) {
      if (co_await changed_.wait_until(has_result, get_time() + std::min(step, remaining))) break;
    }
    if (!is_ready() || is_stopping_) {
      const SetStatus status = get_status();
      co_return make_error(status.is_active && !is_stopping_ ? ErrorCode::kUnavailable : ErrorCode::kAborted,
                           "the controller is {}: {}", is_stopping_ ? "stopping" : get_state_name(status.state),
                           status.reason);
    }
    const std::shared_ptr<ActiveSet> active = active_;
    const auto scope_entry = active->get_context().scope.get_tasks().enter();
    if (requirement == Requirement::kLease) ECVOL_CO_RETURN_IF_ERROR(co_await active->wait_for_lease(deadline));
    // This follows the waits above, at whose end all waiting operations resume together.
    co_await (is_full_list ? list_time_slicer_ : time_slicer_).wait_for_turn();
    if (active->get_context().scope.is_stopped()) co_return absl::AbortedError("the controller is no longer active");
    auto result = co_await operation(active);
    if (!Catalog::is_survey_refusal(result) || !co_await active->get_catalog().wait_for_surveys()) co_return result;
    co_return co_await operation(active);
  }

  // Returns the term that has ended.
  Task<Result<uint64_t>> drain_term(std::shared_ptr<ActiveSet> active, HandOverCause cause,
                                    std::optional<uint32_t> successor_rank) {
    if (std::exchange(is_handing_over_, true)) co_return absl::FailedPreconditionError("a hand-over is in progress");
    has_handed_over_ = cause == HandOverCause::kOperator;
    event_handler_({EventSeverity::kInfo, "hand_over_started",
                    has_handed_over_ ? "handing the set over at the operator's request"
                                     : "handing the set over, because a controller of a lower rank is ready"});
    if (successor_rank) active->get_membership().set_successor(*successor_rank);
    // After an incomplete drain the successor replays the journal.
    (co_await active->drain()).IgnoreError();
    standby_options_.hand_over_deadline = get_time() + Timeouts(resources.options).hand_over_timeout;
    active->get_context().scope.stop();
    co_return active->get_context().term;
  }

  // Tells the standbys, through the checkpoints, while no client reaches this controller.
  Task<> report_client_silence(std::shared_ptr<ActiveSet> active) {
    Context& context = active->get_context();
    TimePoint start_time = get_time();
    while (co_await context.scope.sleep_for(context.timeouts.heartbeat_interval)) {
      if (!active->is_serving()) start_time = get_time();
      client_contact.take_sample(get_time());
      active->get_membership().set_client_silence(client_contact.is_silent(start_time, get_time()));
    }
  }

  Task<> run() {
    while (!is_stopping_) {
      standby_options_.has_handed_over = has_handed_over_;
      standby_ = std::make_shared<Standby>(resources.options, resources.connector, standby_options_, client_contact,
                                           std::bind_front(&Implementation::set_standby_status, this));
      std::optional<TakeoverResult> takeover = co_await standby_->wait_for_takeover();
      tasks_.spawn(stop_standby(std::exchange(standby_, nullptr)));
      if (!takeover || is_stopping_) break;
      standby_options_.addresses = takeover->addresses;
      co_await run_term(*std::move(takeover));
    }
  }

  static Task<> stop_standby(std::shared_ptr<Standby> standby) { co_await standby->stop(); }

  Task<> run_term(TakeoverResult takeover) {
    const auto active = std::make_shared<ActiveSet>(resources, takeover, event_handler_, [this] { report_state(); });
    co_await active->load_state_log(takeover);
    if (is_stopping_) co_return;
    has_handed_over_ = false;
    set_active(active);
    resources.counters.takeovers.add();
    event_handler_({EventSeverity::kInfo, "controller_active",
                    fmt::format("this controller owns the set in term {}", takeover.term)});
    active->get_context().scope.get_tasks().spawn(report_deposition(active));
    if (resources.options.client_silence_timeout > Duration::zero())
      active->get_context().scope.get_tasks().spawn(report_client_silence(active));
    for (const DuplicateDisk& duplicate : takeover.duplicates) {
      const Uuid disk_uuid = takeover.newest.checkpoint.slots[duplicate.member_index].disk_uuid;
      active->get_context().scope.get_tasks().spawn(report_duplicate(active, duplicate, disk_uuid));
    }
    const bool has_displaced_controller = takeover.has_displaced_controller;
    standby_options_.preemption_count = takeover.preemption_count + 1;
    has_served_ = false;
    co_await active->run(std::move(takeover));
    if (std::exchange(is_handing_over_, false)) {
      standby_options_.preemption_count = 0;
    } else {
      has_handed_over_ = active->get_membership().hears_no_client();
    }
    // Two controllers that cannot serve would otherwise displace each other before either has finished its recovery.
    uint32_t& factor = standby_options_.displacement_factor;
    factor = has_served_ ? 1 : std::min(factor * (has_displaced_controller ? 2 : 1), kMaxDisplacementFactor);
    for (const MemberStatus& member : active->get_status().members)
      standby_options_.addresses.push_back(member.address);
    standby_options_.known_set = get_known_set();
    set_active(nullptr);
  }

  // Keeps `duplicate` in the status while it holds the superblock of `disk_uuid` and is not that member.
  Task<> report_duplicate(std::shared_ptr<ActiveSet> active, DuplicateDisk duplicate, Uuid disk_uuid) {
    Context& context = active->get_context();
    while (co_await context.scope.sleep_for(context.timeouts.duplicate_probe_interval)) {
      const Result<Superblock> superblock =
          co_await probe_superblock(resources.connector, duplicate.address, context.options.absence_timeout);
      // Another address of the member's own disk shows this term's promise.
      const bool is_duplicate = superblock.ok() && superblock->disk_uuid == disk_uuid &&
                                superblock->promised_term < context.term &&
                                superblock->set_uuid.to_string() == active->get_status().set_uuid;
      bool was_duplicate = false;
      {
        const std::lock_guard lock(mutex_);
        was_duplicate = std::erase(duplicate_disks_, duplicate) != 0;
        if (is_duplicate) duplicate_disks_.insert(std::ranges::lower_bound(duplicate_disks_, duplicate), duplicate);
      }
      if (is_duplicate && !was_duplicate) {
        context.emit_event(EventSeverity::kWarning, "duplicate_disk", "disk {} is a copy of member {} and is not used",
                           duplicate.address, duplicate.member_index);
      }
      if (!is_duplicate && !absl::IsUnavailable(superblock.status())) co_return;
    }
  }

  Task<> report_deposition(std::shared_ptr<ActiveSet> active) {
    co_await active->get_context().scope.wait_until_stopped();
    if (is_stopping_) co_return;
    if (!is_handing_over_) resources.counters.depositions.add();
    event_handler_({is_handing_over_ ? EventSeverity::kInfo : EventSeverity::kWarning, "controller_deposed",
                    fmt::format("term {} has ended, and this controller is a standby", active->get_context().term),
                    EventEffect::kDeposition});
  }

  void set_active(std::shared_ptr<ActiveSet> active) {
    {
      const std::lock_guard lock(mutex_);
      active_.swap(active);
      duplicate_disks_.clear();
      standby_status_.outage_cause = OutageCause::kNone;
      standby_status_.state = SetState::kStandby;
      standby_status_.reason = "looking for the disks";
    }
    is_other_controller_active_ = false;
    report_state();
  }

  void set_standby_status(const Superblock* newest, BitMask reachable, Standby::Condition condition,
                          std::string reason) {
    {
      const std::lock_guard lock(mutex_);
      if (newest != nullptr) {
        // An agent holds the active controller's errors only if this status has k members in sync.
        Checkpoint checkpoint = newest->checkpoint;
        for (const uint32_t member : newest->layout.get_all_members() & BitMask{checkpoint.uncommitted_absences})
          checkpoint.slots[member].is_out_of_sync = false;
        standby_status_ = describe_checkpoint(newest->set_uuid, newest->layout, checkpoint, reachable);
        // Only the state log names the damaged members, and a standby does not read it.
        if (newest->checkpoint.has_bad_blocks) {
          standby_status_.tolerated_failure_count = standby_status_.tolerated_server_failure_count =
              standby_status_.tolerated_rack_failure_count = 0;
        }
      }
      standby_status_.outage_cause = get_outage_cause(condition);
      standby_status_.state =
          standby_status_.outage_cause == OutageCause::kNone ? SetState::kStandby : SetState::kUnavailable;
      standby_status_.reason = std::move(reason);
    }
    is_other_controller_active_ = condition == Standby::Condition::kOtherControllerActive;
    report_state();
  }

  void update_known_set(const SetStatus& status) {
    KnownSet known_set = active_ ? known_set_ : standby_->get_known_set();
    if (active_) {
      known_set.set_uuid = status.set_uuid;
      known_set.record_commit(active_->get_membership().get_view()->current.lineage);
    }
    known_set.addresses.clear();
    for (const MemberStatus& member : status.members) {
      if (active_ || standby_->is_trusted(member.address)) known_set.addresses.push_back(member.address);
    }
    const std::lock_guard lock(mutex_);
    known_set_ = std::move(known_set);
  }

  void report_state() {
    changed_.notify_all();
    if (is_stopping_ && !active_) return;
    const SetStatus status = active_ ? active_->get_status() : standby_status_;
    if (active_ || is_other_controller_active_) update_known_set(status);
    if (is_stopping_) return;
    const bool counts_failures = status.state != SetState::kRecovering && status.state != SetState::kStandby;
    has_served_ |= counts_failures && status.state != SetState::kUnavailable;
    const std::pair state(status.state, counts_failures ? status.tolerated_failure_count : 0);
    if (std::exchange(reported_state_, state) == state) return;
    EventSeverity severity = EventSeverity::kInfo;
    if (counts_failures && status.state != SetState::kHealthy) {
      severity = status.tolerated_failure_count == 0 ? EventSeverity::kCritical : EventSeverity::kWarning;
    }
    event_handler_({severity, "state_changed",
                    fmt::format("the set is {}: {}", get_state_name(status.state),
                                status.reason.empty()
                                    ? fmt::format("further disk failures tolerated: {}", status.tolerated_failure_count)
                                    : status.reason),
                    EventEffect::kStateChange});
  }

  // The control thread's, except that other threads read the four fields after the mutex under it.
  StandbyOptions standby_options_;
  const EventHandler event_handler_;
  mutable std::mutex mutex_;
  std::shared_ptr<ActiveSet> active_;
  SetStatus standby_status_;
  std::vector<DuplicateDisk> duplicate_disks_;
  KnownSet known_set_;
  std::shared_ptr<Standby> standby_;
  std::optional<std::pair<SetState, uint32_t>> reported_state_;
  bool is_other_controller_active_ = false;
  bool has_served_ = false;  // In the running or the last term.
  bool is_stopping_ = false;
  bool is_handing_over_ = false;  // Until the end of the running term.
  std::atomic<bool> has_handed_over_ = false;
  Notifier changed_;
  TaskGroup tasks_;
  TimeSlicer time_slicer_{tasks_};  // Clients' and operators' operations share the thread that renews the lease.
  // A list of all volumes takes milliseconds, and an open needs several turns, so it must not queue behind those.
  TimeSlicer list_time_slicer_{tasks_};
};

namespace {

using ActivePointer = std::shared_ptr<ActiveSet>;

template <typename T>
Task<Result<T>> make_ready_task(Result<T> result) {
  co_return result;
}

Task<Status> make_ready_task(Status status) {
  co_return status;
}

Task<Result<std::vector<BadBlock>>> list_failing_blocks(ActivePointer active, size_t max_count) {
  const Layout& layout = active->get_context().layout;
  std::vector<BadBlock> blocks;
  co_await active->get_walker().visit_unreadable_blocks([&](BlockLocation block) {
    if (const std::optional<VolumeLocation> location = active->get_catalog().locate_address(layout.get_address(block)))
      blocks.push_back({location->name, location->offset, layout.get_member(block.row, block.position)});
    return blocks.size() < max_count;
  });
  // A block that has got its lost mark meanwhile is found twice, and not omitted. The marked ones come first.
  std::vector<BadBlock> marked_blocks = active->list_bad_blocks(max_count);
  blocks.resize(std::min(blocks.size(), max_count - marked_blocks.size()));
  std::ranges::move(marked_blocks, std::back_inserter(blocks));
  const auto get_key = [](const BadBlock& block) { return std::tie(block.volume_name, block.offset); };
  std::ranges::sort(blocks, {}, get_key);
  blocks.erase(std::ranges::unique(blocks, {}, get_key).begin(), blocks.end());
  co_return blocks;
}

Task<Result<DiscardProgress>> discard_volume_rows(ActivePointer active, std::string volume_name, uint64_t first_row,
                                                  DistrustedBlockChoice distrusted_choice) {
  const RowRewriter rewrite_rows = [&active, &control = Executor::get_current()](std::vector<RowUpdate> updates) {
    return run_on(control, active->get_catalog().rewrite_volume_rows(std::move(updates)));
  };
  if (volume_name.empty())
    co_return co_await active->get_walker().discard_bad_blocks(first_row, nullptr, distrusted_choice, rewrite_rows);
  const Result<VolumeInfo> volume = active->get_catalog().get_volume_info(volume_name);
  if (!volume.ok()) co_return volume.status();
  const Walker::RowPredicate is_in_volume = [&](uint64_t row) {
    const std::optional<VolumeLocation> location =
        active->get_catalog().locate_address(active->get_context().layout.get_address({row, 0}));
    return location && (location->name == volume->name || location->name.starts_with(volume->name + "/"));
  };
  co_return co_await active->get_walker().discard_bad_blocks(first_row, is_in_volume, distrusted_choice, rewrite_rows);
}

}  // namespace

Controller::Controller(EngineOptions options, ControllerExecutors executors, DiskConnector& connector,
                       std::vector<std::string> addresses, EventHandler event_handler)
    : implementation_(std::make_unique<Implementation>(
          options, std::move(executors), connector, std::move(addresses),
          event_handler ? std::move(event_handler) : [](const Event&) {})) {}

Controller::~Controller() = default;

void Controller::start(KnownSet known_set) {
  implementation_->start(std::move(known_set));
}

Task<Status> Controller::stop(StopMode mode) {
  return run_on(*implementation_->resources.executors.control, implementation_->stop(mode));
}

Task<Status> Controller::hand_over(HandOverCause cause, std::optional<uint32_t> successor_rank) {
  return run_on(*implementation_->resources.executors.control, implementation_->hand_over(cause, successor_rank));
}

void Controller::record_client_contact() {
  implementation_->client_contact.record_contact();
}

SetStatus Controller::get_status() const {
  return implementation_->get_status();
}

KnownSet Controller::get_known_set() const {
  return implementation_->get_known_set();
}

LatencyStatus Controller::get_latencies() const {
  LatencyStatus status;
  for (const LatencyRecorders& latencies : implementation_->resources.latencies) {
    latencies.reads.add_to(status.reads);
    latencies.small_writes.add_to(status.writes);
    latencies.large_writes.add_to(status.writes);
  }
  return status;
}

Task<Result<std::shared_ptr<Volume>>> Controller::open_volume(std::string name) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [name](const ActivePointer& active) {
    return make_ready_task(active->get_catalog().open_volume(name, active));
  });
}

Task<Result<std::vector<VolumeInfo>>> Controller::list_volumes(VolumeFilter filter) {
  return implementation_->run_operation(
      Implementation::Requirement::kLease,
      [filter](const ActivePointer& active) {
        return make_ready_task<std::vector<VolumeInfo>>(active->get_catalog().list_volumes(filter));
      },
      /*is_full_list=*/!filter);
}

Task<Result<std::vector<std::string>>> Controller::list_volume_names(VolumeFilter filter) {
  return implementation_->run_operation(
      Implementation::Requirement::kLease,
      [filter](const ActivePointer& active) {
        return make_ready_task<std::vector<std::string>>(active->get_catalog().list_volume_names(filter));
      },
      /*is_full_list=*/true);
}

Task<Result<VolumeInfo>> Controller::get_volume_info(std::string name) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [name](const ActivePointer& active) {
    return make_ready_task(active->get_catalog().get_volume_info(name));
  });
}

Task<Result<std::vector<std::string>>> Controller::list_former_name_holders(std::string name) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [name](const ActivePointer& active) {
    return make_ready_task<std::vector<std::string>>(active->get_catalog().list_former_name_holders(name));
  });
}

Task<Status> Controller::create_volume(std::string name, uint64_t size, VolumeAttributes attributes,
                                       std::optional<uint64_t> snapshot_reserve) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().create_volume(name, size, attributes, snapshot_reserve);
  });
}

Task<Status> Controller::rename_volume(std::string name, std::string new_name) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().rename_volume(name, new_name);
  });
}

Task<Status> Controller::update_volume_attributes(std::string name, AttributeEditor editor) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().update_volume_attributes(name, editor);
  });
}

Task<Status> Controller::resize_volume(std::string name, uint64_t size) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [name, size](const ActivePointer& active) {
    return active->get_catalog().resize_volume(name, size);
  });
}

Task<Status> Controller::restore_catalog() {
  return implementation_->run_operation(Implementation::Requirement::kLease, [](const ActivePointer& active) {
    return active->get_catalog().restore_catalog();
  });
}

Task<Status> Controller::delete_volume(std::string name, bool deletes_snapshots) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().delete_volume(name, deletes_snapshots);
  });
}

Task<Status> Controller::freeze_volume(std::string name) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [name](const ActivePointer& active) {
    return active->get_catalog().freeze_volume(name);
  });
}

Task<Status> Controller::clone_volume(std::string template_name, std::vector<std::string> names,
                                      VolumeAttributes attributes, std::optional<uint64_t> snapshot_reserve) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().clone_volume(template_name, names, attributes, snapshot_reserve);
  });
}

Task<Result<uint64_t>> Controller::flatten_volume(std::string name) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [name](const ActivePointer& active) {
    return active->get_catalog().flatten_volume(name);
  });
}

Task<Status> Controller::create_snapshots(std::string name, std::vector<std::string> volume_names,
                                          uint64_t unix_seconds, uint32_t creator, std::string request_hash) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().create_snapshots(name, volume_names, unix_seconds, creator, request_hash);
  });
}

Task<Status> Controller::check_snapshot_creation(std::string name, std::vector<std::string> volume_names) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return make_ready_task(active->get_catalog().check_snapshot_creation(name, volume_names));
  });
}

Task<Status> Controller::delete_snapshots(std::string name, std::vector<std::string> volume_names, bool keeps_bookmarks,
                                          std::string request_hash) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().delete_snapshots(name, volume_names, keeps_bookmarks, request_hash);
  });
}

Task<Status> Controller::name_received_snapshot(std::string volume_name, uint64_t nonce, ReceivedSnapshot received) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().name_received_snapshot(volume_name, nonce, received);
  });
}

Task<Result<uint64_t>> Controller::roll_back_volumes(std::string name, std::vector<std::string> volume_names,
                                                     RollbackOptions options) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().roll_back_volumes(name, volume_names, options);
  });
}

Task<Result<std::shared_ptr<Volume>>> Controller::open_snapshot(std::string volume_name, std::string name,
                                                                uint64_t nonce) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return make_ready_task(active->get_catalog().open_snapshot(volume_name, name, nonce, active));
  });
}

Task<Status> Controller::set_snapshot_reserve(std::string volume_name, std::optional<uint64_t> size) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().set_snapshot_reserve(volume_name, size);
  });
}

Task<Result<uint64_t>> Controller::reserve_send_space(std::string volume_name, uint64_t saved_block_count) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().reserve_send_space(volume_name, saved_block_count);
  });
}

Task<Status> Controller::release_send_space(std::string volume_name) {
  Task<Result<uint64_t>> release = implementation_->run_operation(
      Implementation::Requirement::kLease,
      [=](const ActivePointer& active) { return active->get_catalog().reserve_send_space(volume_name, std::nullopt); });
  co_return (co_await std::move(release)).status();
}

Task<Status> Controller::replace_disk(uint32_t index, std::string address, ReplaceOptions options) {
  return implementation_->run_operation(Implementation::Requirement::kMembership, [=](const ActivePointer& active) {
    return active->get_membership().get_commands().replace_disk(index, address, options);
  });
}

Task<Status> Controller::cancel_replacement(uint32_t index, bool needs_confirmation) {
  return implementation_->run_operation(Implementation::Requirement::kService, [=](const ActivePointer& active) {
    return active->get_membership().get_commands().cancel_replacement(index, needs_confirmation);
  });
}

Task<Status> Controller::set_disk_offline(uint32_t index, bool needs_confirmation) {
  return implementation_->run_operation(Implementation::Requirement::kService, [=](const ActivePointer& active) {
    return active->get_membership().get_commands().set_offline(index, needs_confirmation);
  });
}

Task<Status> Controller::set_disk_online(uint32_t index, std::string address) {
  return implementation_->run_operation(Implementation::Requirement::kMembership, [=](const ActivePointer& active) {
    return active->get_membership().get_commands().set_online(index, address);
  });
}

Task<Status> Controller::clear_disk_errors(uint32_t index) {
  return implementation_->run_operation(Implementation::Requirement::kService, [index](const ActivePointer& active) {
    return active->get_membership().get_commands().clear_errors(index);
  });
}

Task<Status> Controller::add_spare(std::string address, bool force, std::optional<uint32_t> member) {
  return implementation_->run_operation(Implementation::Requirement::kService, [=](const ActivePointer& active) {
    return active->get_membership().get_spares().add_spare(address, force, member);
  });
}

Task<Status> Controller::remove_spare(std::string address) {
  return implementation_->run_operation(Implementation::Requirement::kService, [address](const ActivePointer& active) {
    return active->get_membership().get_spares().remove_spare(address);
  });
}

Task<Status> Controller::accept_journal_loss() {
  return run_on(*implementation_->resources.executors.control, implementation_->accept_loss());
}

Task<Status> Controller::set_rebuild_paused(bool is_paused) {
  return implementation_->run_operation(
      Implementation::Requirement::kMembership,
      [is_paused](const ActivePointer& active) { return active->get_membership().set_rebuild_paused(is_paused); });
}

Status Controller::set_pacer_options(PacerOptions options) {
  if (options.latency_goal <= Duration{}) {
    return make_error(ErrorCode::kInvalidArgument, "latency goal {} s is not positive",
                      to_seconds(options.latency_goal));
  }
  implementation_->resources.pacer_settings.set_options(options);
  return {};
}

Task<Status> Controller::start_scrub(uint64_t unix_seconds) {
  return implementation_->run_operation(
      Implementation::Requirement::kService,
      [unix_seconds](const ActivePointer& active) { return active->get_walker().start_scrub(unix_seconds); });
}

Task<Status> Controller::cancel_scrub() {
  return implementation_->run_operation(Implementation::Requirement::kService, [](const ActivePointer& active) {
    return active->get_walker().cancel_scrub();
  });
}

Task<Status> Controller::set_scrub_paused(bool is_paused) {
  return implementation_->run_operation(
      Implementation::Requirement::kService,
      [is_paused](const ActivePointer& active) { return active->get_walker().set_scrub_paused(is_paused); });
}

Task<Result<std::vector<BadBlock>>> Controller::list_bad_blocks(size_t max_count) {
  return implementation_->run_operation(
      Implementation::Requirement::kService,
      [max_count](const ActivePointer& active) { return list_failing_blocks(active, max_count); });
}

Task<Status> Controller::resolve_bad_block(std::string volume_name, uint64_t offset, BadBlockChoice choice) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return active->get_catalog().resolve_bad_block(volume_name, offset, choice == BadBlockChoice::kStored);
  });
}

Task<Result<DiscardProgress>> Controller::discard_bad_blocks(std::string volume_name, uint64_t first_row,
                                                             DistrustedBlockChoice distrusted_choice) {
  return implementation_->run_operation(Implementation::Requirement::kLease, [=](const ActivePointer& active) {
    return discard_volume_rows(active, volume_name, first_row, distrusted_choice);
  });
}

}  // namespace ecvol
