#include "engine/takeover/takeover.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "engine/takeover/takeover_order.h"

namespace ecvol {
namespace {

// Copying a disk of a running set changes the copy's superblock at most once for each of its slots.
constexpr uint32_t kMinAliasChangeCount = 5;
// After this many heartbeats that are less than a lease apart, earlier preemptions no longer delay a takeover.
constexpr uint32_t kBackoffResetChangeCount = 16;

// The part of a reason that names the members whose disks are older than the checkpoints that they have confirmed.
std::string describe_older_copies(const std::vector<FoundDisk>& disks, const Assembly& assembly) {
  std::vector<uint32_t> older_members;
  std::vector<std::string> current_addresses;
  for (const uint32_t member : assembly.newest->layout.get_all_members()) {
    const MemberRecord& record = assembly.newest->checkpoint.slots[member];
    const auto is_older_copy = [&](const FoundDisk& disk) {
      return disk.superblock != nullptr && disk.superblock->disk_uuid == record.disk_uuid &&
             disk.superblock->checkpoint.id < record.confirmed;
    };
    if (const auto chosen = assembly.disk_by_member.find(member); chosen != assembly.disk_by_member.end()) {
      current_addresses.push_back(disks[chosen->second].address);
    } else if (std::ranges::any_of(disks, is_older_copy)) {
      older_members.push_back(member);
    }
  }
  if (older_members.empty()) return "";
  std::string text = fmt::format("; members {} answer, but are older copies", fmt::join(older_members, ", "));
  if (current_addresses.empty()) return text;
  return fmt::format("{}. To go back to a backup of the whole set, restore or detach {}", text,
                     fmt::join(current_addresses, ", "));
}

bool holds_same_disk(const Observation& first, const Observation& second) {
  return first.superblock && second.superblock && first.superblock->set_uuid == second.superblock->set_uuid &&
         first.superblock->disk_uuid == second.superblock->disk_uuid;
}

// Whether the last change of the superblock came from a controller that can serve, or from a takeover. One that hears
// no client cannot serve those that wait for this standby.
bool is_heartbeat(const Superblock& superblock, bool is_repeated, bool has_waiting_clients) {
  const Checkpoint& checkpoint = superblock.checkpoint;
  const bool can_serve = checkpoint.can_serve && !(checkpoint.hears_no_client && has_waiting_clients);
  return superblock.promised_term > checkpoint.id.term || (checkpoint.is_stopped ? is_repeated : can_serve);
}

// Gives the disk a new nonce, which the disk's other addresses then show too, and returns it.
Task<std::optional<uint64_t>> renew_nonce(DiskConnector& connector, std::string address, Superblock observed,
                                          Duration timeout) {
  const auto check_unchanged = [&](const Superblock& superblock) {
    const bool is_unchanged =
        superblock.disk_uuid == observed.disk_uuid && superblock.write_count == observed.write_count;
    return is_unchanged ? Status{} : make_error(ErrorCode::kUnavailable, "disk {} has changed", address);
  };
  Result<ReservedDisk> reserved = co_await reserve_checked_disk(connector, address, timeout, check_unchanged);
  // After a failure the two addresses are still indistinguishable, and the caller tries again.
  if (!reserved.ok()) co_return std::nullopt;
  if (!(co_await reserved->disk.write_promise(reserved->superblock, reserved->superblock.promised_term)).ok())
    co_return std::nullopt;
  co_return reserved->superblock.promise_nonce;
}

}  // namespace

Standby::Standby(const EngineOptions& options, DiskConnector& connector, StandbyOptions standby_options,
                 ClientContact& client_contact, StatusHandler status_handler)
    : options_(options),
      connector_(connector),
      standby_options_(std::move(standby_options)),
      client_contact_(client_contact),
      status_handler_(std::move(status_handler)),
      observer_(options, connector, scope_),
      trusted_addresses_(standby_options_.addresses.begin(), standby_options_.addresses.end()) {}

Task<std::optional<TakeoverResult>> Standby::wait_for_takeover() {
  while (!scope_.is_stopped()) {
    const uint64_t ticket = observer_.probed.get_ticket();
    client_contact_.take_sample(get_time());
    if (std::optional<TakeoverResult> takeover = co_await try_take_over()) co_return takeover;
    co_await observer_.probed.wait(ticket, get_time() + timeouts_.standby_poll_interval);
  }
  co_return std::nullopt;
}

Task<> Standby::stop() {
  scope_.stop();
  return scope_.get_tasks().join();
}

bool Standby::try_accept_loss() {
  // The status names a loss only after an attempt with every member.
  return absl::IsFailedPrecondition(blocking_error_) &&
         (loss_consent_.accept_requested_losses() || loss_consent_.has_accepted_loss(LossKind::kCheckpoint));
}

FoundDisk Standby::find_disk(const std::string& address) {
  const Observation& observation = observer_.observe_address(address);
  return {address, observation.superblock ? &*observation.superblock : nullptr, observation.serial_number,
          observation.device_path};
}

Result<std::string> Standby::select_set() {
  if (!standby_options_.known_set.set_uuid.empty()) return standby_options_.known_set.set_uuid;
  std::vector<FoundDisk> disks;
  disks.reserve(standby_options_.addresses.size());
  for (const std::string& address : standby_options_.addresses) disks.push_back(find_disk(address));
  const bool are_all_probed = std::ranges::all_of(standby_options_.addresses, [&](const std::string& address) {
    return observer_.observe_address(address).is_probed;
  });
  if (options_.shares_drives) return are_all_probed ? find_majority_set(disks) : "";
  set_conflict_.Update(check_single_set(disks));
  ECVOL_RETURN_IF_ERROR(set_conflict_);
  const auto disk = std::ranges::find_if(
      disks, [](const FoundDisk& found) { return found.superblock != nullptr && found.superblock->has_checkpoint(); });
  if (disk == disks.end() || !are_all_probed) return "";
  ECVOL_RETURN_IF_ERROR(check_listed_majority(*disk));
  return disk->superblock->set_uuid.to_string();
}

// A listed disk may have been reused in another set, while the intended set's disks do not answer yet.
Status Standby::check_listed_majority(const FoundDisk& disk) {
  const std::vector<MemberRecord>& records = disk.superblock->checkpoint.slots;
  size_t member_count = 0;
  std::vector<std::string> unknown_addresses;
  for (const std::string& address : standby_options_.addresses) {
    const Observation& observation = observer_.observe_address(address);
    if (observation.superblock ? observation.superblock->set_uuid == disk.superblock->set_uuid
                               : std::ranges::count(records, address, &MemberRecord::address) != 0) {
      ++member_count;
    } else if (!absl::IsNotFound(observation.error)) {
      unknown_addresses.push_back(address);
    }
  }
  if (member_count > unknown_addresses.size()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "disk {} belongs to set {}, but at least half of the listed disks are unknown to that set, such as "
                    "{}; bring the unreadable ones back, or remove them from the list",
                    disk.address, disk.superblock->set_uuid.to_string(), unknown_addresses.front());
}

void Standby::report_missing_set(const std::string& set_uuid) {
  const std::string error_suffix = describe_first_error(standby_options_.addresses);
  for (const std::string& address : standby_options_.addresses) {
    const Superblock* const superblock = find_disk(address).superblock;
    if (superblock == nullptr || set_uuid.empty() || superblock->set_uuid.to_string() == set_uuid) continue;
    status_handler_(nullptr, {}, Condition::kOtherSet,
                    fmt::format("no disk holds this controller's set {}; disk {} belongs to set {}{}", set_uuid,
                                address, superblock->set_uuid.to_string(), error_suffix));
    return;
  }
  status_handler_(nullptr, {}, Condition::kNoSetFound, "no disk has a readable superblock" + error_suffix);
}

// A copy that is being made changes too, but not as steadily as a disk of a running set, and never by a write to its
// original.
bool Standby::is_alias(const Observation& given, const Observation& recorded) const {
  return holds_same_disk(given, recorded) && given.superblock->promise_nonce == recorded.superblock->promise_nonce &&
         (given.superblock->promise_nonce == renewed_nonce_ ||
          std::min(given.steady_change_count, recorded.steady_change_count) >= kMinAliasChangeCount);
}

Standby::DiskScan Standby::scan_disks(const std::string& set_uuid) {
  DiskScan scan;
  do {
    scan = {};
    for (const std::string& address : trusted_addresses_) {
      FoundDisk& disk = scan.disks.emplace_back(find_disk(address));
      if (disk.superblock != nullptr && disk.superblock->set_uuid.to_string() != set_uuid) disk.superblock = nullptr;
    }
    scan.assembly = assemble_set(scan.disks);
  } while (extend_trust(scan));
  return scan;
}

// If no disk of the set is where `newest` records one, the set was moved or copied. The recorded addresses may then
// hold the originals.
bool Standby::is_at_recorded_address(const Superblock& newest) {
  return std::ranges::any_of(newest.checkpoint.slots, [&](const MemberRecord& record) {
    if (!record.has_active_role()) return false;
    const std::optional<Superblock>& superblock = observer_.observe_address(record.address).superblock;
    return trusted_addresses_.contains(record.address) && superblock && superblock->set_uuid == newest.set_uuid &&
           !superblock->checkpoint.lineage.has_diverged_from(newest.checkpoint.lineage);
  });
}

// Returns whether an address was added.
bool Standby::extend_trust(const DiskScan& scan) {
  const size_t initial_count = trusted_addresses_.size();
  const Superblock* const newest = scan.assembly.newest;
  const KnownSet& known_set = standby_options_.known_set;
  trusted_addresses_.insert(known_set.addresses.begin(), known_set.addresses.end());
  if (newest != nullptr) {
    const bool is_original = is_at_recorded_address(*newest);
    for (const MemberRecord& record : newest->checkpoint.slots) {
      const auto is_alias_of_record = [&](const FoundDisk& disk) {
        return is_alias(observer_.observe_address(disk.address), observer_.observe_address(record.address));
      };
      if (!record.has_active_role()) continue;
      if (!record.address.empty() && (is_original || std::ranges::any_of(scan.disks, is_alias_of_record)))
        trusted_addresses_.insert(record.address);
    }
    // The members may have exchanged addresses with other disks of the set. Those delay no takeover that can do
    // without.
    if (is_original && !scan.assembly.has_quorum() && observer_.has_probed_all()) {
      const Checkpoint& checkpoint = newest->checkpoint;
      trusted_addresses_.insert(checkpoint.spare_addresses.begin(), checkpoint.spare_addresses.end());
      for (const uint32_t slot : checkpoint.list_slots(SlotRole::kFormer))
        trusted_addresses_.insert(checkpoint.slots[slot].address);
      for (const SwitchRecord& entry : checkpoint.pending_switches)
        trusted_addresses_.insert(entry.outgoing_disk.address);
    }
  }
  return trusted_addresses_.size() != initial_count;
}

Task<bool> Standby::check_for_originals(const DiskScan& scan) {
  const Superblock& newest = *scan.assembly.newest;
  if (is_at_recorded_address(newest)) co_return false;
  std::vector<DuplicateDisk> disks;
  disks.reserve(scan.disks.size());
  for (const auto& [member, index] : scan.assembly.disk_by_member) disks.push_back({member, scan.disks[index].address});
  disks.insert(disks.end(), scan.assembly.duplicates.begin(), scan.assembly.duplicates.end());
  if (!disks.empty()) std::ranges::rotate(disks, disks.begin() + failed_renewal_count_ % disks.size());
  for (const auto& [member, address] : disks) {
    const std::string& recorded_address = newest.checkpoint.slots[member].address;
    const Observation& given = observer_.observe_address(address);
    const Observation& recorded = observer_.observe_address(recorded_address);
    if (!holds_same_disk(given, recorded)) continue;
    const Superblock& superblock = *given.superblock;
    const bool is_identical = superblock.write_count == recorded.superblock->write_count &&
                              superblock.promise_nonce == recorded.superblock->promise_nonce;
    const bool is_idle = given.get_silence() >= options_.lease_duration;
    if (is_idle && !is_identical) {
      status_handler_(
          &newest, {}, Condition::kCopiedSet,
          fmt::format("disk {} is a copy of member {}, whose original is at {}", address, member, recorded_address));
      co_return true;
    }
    status_handler_(&newest, {}, Condition::kWaiting,
                    fmt::format("checking whether {} and {} are the same disk", address, recorded_address));
    if (is_idle) {
      renewed_nonce_ = co_await renew_nonce(connector_, address, superblock, options_.absence_timeout);
      if (!renewed_nonce_) ++failed_renewal_count_;
      co_await scope_.sleep_for(timeouts_.slow_probe_duration);
    }
    co_return true;
  }
  co_return false;
}

bool Standby::check_for_mixed_copies(const DiskScan& scan) {
  const Assembly& assembly = scan.assembly;
  const uint32_t parity_count = assembly.newest->layout.parity_count;
  const auto is_listed_member = [&](const auto& entry) {
    return std::ranges::count(standby_options_.addresses, scan.disks[entry.second].address) != 0;
  };
  if (assembly.foreign_indexes.size() <= parity_count ||
      std::ranges::count_if(assembly.disk_by_member, is_listed_member) > parity_count) {
    return false;
  }
  status_handler_(
      assembly.newest, {}, Condition::kCopiedSet,
      fmt::format("disk {} and {} more belong to another copy of the set; list the disks of one copy only",
                  scan.disks[*assembly.foreign_indexes.begin()].address, assembly.foreign_indexes.size() - 1));
  return true;
}

bool Standby::check_for_older_copy(const DiskScan& scan) {
  const Superblock& newest = *scan.assembly.newest;
  const KnownSet& known_set = standby_options_.known_set;
  if (known_set.is_ancestor_of(newest.checkpoint)) return false;
  // The takeover then asks for the operator's consent (M7).
  const auto may_hide_checkpoint = [&](size_t index) {
    return observer_.observe_address(scan.disks[index].address).may_hide_newer_superblock;
  };
  if (scan.assembly.may_lack_committed_checkpoint(may_hide_checkpoint) && known_set.may_be_successor_of(newest))
    return false;
  const std::map<uint32_t, size_t>& members = scan.assembly.disk_by_member;
  status_handler_(
      &newest, {}, Condition::kCopiedSet,
      fmt::format("disk {} and {} more belong to another copy of the set, which lacks checkpoint {} of term {}",
                  scan.disks[members.begin()->second].address, members.size() - 1, known_set.committed_id.sequence,
                  known_set.committed_id.term));
  return true;
}

bool Standby::needs_later_read(const std::string& address, CheckpointId confirmed_id) {
  const Observation& observation = observer_.observe_address(address);
  const CheckpointId read_id = observation.superblock.value().checkpoint.id;
  if (read_id >= confirmed_id) return false;
  auto& [expected_id, expected_time] = expected_checkpoints_[address];
  if (read_id >= expected_id) {
    expected_id = confirmed_id;
    expected_time = get_time();
  }
  return observation.read_time - observation.read_duration <= expected_time;
}

Standby::Activity Standby::assess_activity(const DiskScan& scan) {
  const Superblock& newest = *scan.assembly.newest;
  const Duration lease_duration = std::max(options_.lease_duration, Duration(newest.checkpoint.lease_nanoseconds));
  const Duration recent_duration = timeouts_.recent_heartbeat_duration;
  Activity activity{.is_settled = observer_.has_probed_all()};
  // A slow disk may still be receiving a checkpoint that another one has held for a lease duration.
  CheckpointId old_id;
  for (const auto& [member, index] : scan.assembly.disk_by_member) {
    if (observer_.observe_address(scan.disks[index].address).get_silence() >= lease_duration)
      old_id = std::max(old_id, scan.disks[index].superblock->checkpoint.id);
  }
  for (size_t index = 0; index < scan.disks.size(); ++index) {
    const Superblock* const superblock = scan.disks[index].superblock;
    if (superblock == nullptr || scan.assembly.foreign_indexes.contains(index)) continue;
    const std::optional<uint32_t> member = newest.checkpoint.find_slot(superblock->disk_uuid);
    if (!member || *member >= newest.layout.get_member_count()) continue;
    const Observation& observation = observer_.observe_address(scan.disks[index].address);
    const bool is_stopped = superblock->checkpoint.is_stopped &&
                            superblock->promised_term == newest.checkpoint.id.term &&
                            superblock->checkpoint.id.term == newest.checkpoint.id.term;
    // A deposed controller may still write to the disks that its successor does not reach.
    if (observation.has_changed() && observation.get_silence() < lease_duration &&
        superblock->promised_term >= newest.checkpoint.id.term &&
        (observation.is_repeated || superblock->checkpoint.id > old_id)) {
      activity.is_controller_running |= !is_stopped;
      activity.has_heartbeat |=
          is_heartbeat(*superblock, observation.is_repeated, client_contact_.has_waiting_clients(get_time()));
    }
    const auto chosen = scan.assembly.disk_by_member.find(*member);
    if (chosen != scan.assembly.disk_by_member.end() && chosen->second == index) {
      activity.reachable.insert(*member);
      // The read that is in flight may be the first slow one.
      if (observation.is_slow || get_time() - observation.read_time > timeouts_.stale_probe_duration)
        activity.slow.insert(*member);
      // The controller of a slow disk may be writing the state log and then the superblock.
      const Duration write_allowance =
          observation.is_slow ? 2 * std::min(observation.read_duration, options_.absence_timeout) : Duration{};
      if (is_stopped || observation.get_silence() >= lease_duration + write_allowance + get_preemption_backoff())
        activity.silent.insert(*member);
      activity.is_steady |=
          observation.steady_change_count >= kBackoffResetChangeCount && observation.get_silence() < recent_duration;
    } else if (observation.has_changed() && observation.get_silence() < recent_duration) {
      activity.live.insert(*member);
    } else if (observation.read_time - observation.first_read_time < recent_duration ||
               needs_later_read(scan.disks[index].address, newest.checkpoint.slots[*member].confirmed)) {
      activity.is_settled = false;
    }
  }
  activity.live = activity.live | activity.reachable;
  return activity;
}

// A controller whose writes outlast a lease looks silent, and takes its disks back from each takeover. One preemption
// is usual among several standbys.
Duration Standby::get_preemption_backoff() const {
  const int64_t repeat_count = std::clamp<int64_t>(standby_options_.preemption_count - 1, 0, 1000);
  return std::min(repeat_count * repeat_count * options_.lease_duration, 4 * options_.absence_timeout);
}

// The standby never judges for itself whether a running controller can serve: its view of the disks is older, and its
// network may be worse.
bool Standby::should_take_over(const Superblock& newest, const Activity& activity) {
  // A takeover that cannot write those disks would only depose the controller, and leave its clients without replies.
  const BitMask unusable = activity.slow | BitMask{newest.checkpoint.failing_members};
  const Layout& layout = newest.layout;
  BitMask usable = activity.live - unusable - list_outdated_members(layout, newest.checkpoint);
  const bool is_able =
      usable.get_count() >= layout.data_count || (activity.silent - unusable).get_count() > layout.parity_count;
  able_time_ = is_able ? able_time_.value_or(get_time()) : std::optional<TimePoint>();
  if (activity.has_heartbeat || activity.reachable.get_count() < layout.data_count) return false;
  // With more than p silent members, no checkpoint is reaching k.
  if (!activity.is_controller_running) return activity.silent.get_count() > layout.parity_count;
  return able_time_ && get_time() - *able_time_ >= standby_options_.displacement_factor * options_.lease_duration;
}

bool Standby::is_own_turn(const Superblock& newest) {
  if (!vacancy_time_) vacancy_time_ = get_time();
  const uint32_t standby_count =
      count_preceding_standbys(options_, newest.checkpoint.controller_rank, standby_options_.has_handed_over,
                               newest.checkpoint.successor_number);
  return get_time() >=
         std::max(*vacancy_time_ + standby_count * timeouts_.takeover_step, standby_options_.hand_over_deadline);
}

std::string Standby::describe_first_error(const std::vector<std::string>& addresses) {
  Status first_error;
  for (const std::string& address : addresses) {
    const Status& error = observer_.observe_address(address).error;
    if (absl::IsUnimplemented(error)) return "; " + get_message(error);
    first_error.Update(error);
  }
  return first_error.ok() ? "" : "; " + get_message(first_error);
}

void Standby::report_missing_members(const DiskScan& scan, const Activity& activity) {
  const Superblock& newest = *scan.assembly.newest;
  std::vector<std::string> missing_addresses;
  for (const uint32_t member : newest.layout.get_all_members() - activity.reachable)
    missing_addresses.push_back(newest.checkpoint.slots[member].address);
  std::string reason =
      fmt::format("{} of {} members are reachable and current, and {} are needed{}", activity.reachable.get_count(),
                  newest.layout.get_member_count(), newest.layout.data_count, describe_first_error(missing_addresses));
  for (const DuplicateDisk& duplicate : scan.assembly.duplicates) {
    if (!activity.reachable.contains(duplicate.member_index))
      reason += fmt::format("; {} may be a copy of member {}", duplicate.address, duplicate.member_index);
  }
  for (const size_t index : scan.assembly.foreign_indexes)
    reason += fmt::format("; {} belongs to another copy of the set", scan.disks[index].address);
  reason += describe_older_copies(scan.disks, scan.assembly);
  if (!is_at_recorded_address(newest)) reason += "; the set has moved, so only the listed disks are used";
  status_handler_(&newest, activity.reachable, Condition::kTooFewMembers, std::move(reason));
}

Task<std::optional<TakeoverResult>> Standby::try_take_over() {
  const Result<std::string> set_uuid = select_set();
  if (!set_uuid.ok()) {
    status_handler_(nullptr, {}, Condition::kOtherSet, get_message(set_uuid.status()));
    co_return std::nullopt;
  }
  const DiskScan scan = scan_disks(*set_uuid);
  if (scan.assembly.newest == nullptr) {
    if (observer_.has_probed_all()) report_missing_set(*set_uuid);
    co_return std::nullopt;
  }
  if (check_for_mixed_copies(scan) || co_await check_for_originals(scan)) co_return std::nullopt;
  const Superblock& newest = *scan.assembly.newest;
  const Activity activity = assess_activity(scan);
  const uint64_t term = newest.checkpoint.id.term;
  if (activity.is_steady) standby_options_.preemption_count = 0;
  observer_.set_steady(activity.is_steady && activity.has_heartbeat);
  if (activity.is_controller_running) standby_options_.hand_over_deadline = {};
  if (blocked_id_ != newest.checkpoint.id) {
    blocked_id_.reset();
    blocking_error_ = {};
  }
  if (failed_attempt_ && failed_attempt_->checkpoint_id != newest.checkpoint.id) failed_attempt_.reset();
  if (!should_take_over(newest, activity)) {
    vacancy_time_.reset();
    if (activity.live.get_count() < newest.layout.data_count) {
      if (activity.is_settled) report_missing_members(scan, activity);
    } else if (!blocking_error_.ok() || failed_attempt_) {
      // The superblocks change with the heartbeats of the failed attempts.
      status_handler_(
          &newest, activity.live, Condition::kTakeoverFailed,
          "takeover failed: " + get_message(blocking_error_.ok() ? failed_attempt_->error : blocking_error_));
    } else if (activity.is_controller_running) {
      if (KnownSet& known_set = standby_options_.known_set; known_set.is_ancestor_of(newest.checkpoint)) {
        known_set.set_uuid = *set_uuid;
        known_set.record_commit(newest.checkpoint.lineage);
      }
      status_handler_(&newest, activity.live - BitMask{newest.checkpoint.failing_members},
                      Condition::kOtherControllerActive,
                      fmt::format("the controller of term {} holds the lease", term));
    } else {
      status_handler_(&newest, activity.live, Condition::kWaiting,
                      fmt::format("waiting for the lease of term {} to expire", term));
    }
    co_return std::nullopt;
  }
  if (!is_own_turn(newest)) {
    status_handler_(&newest, activity.live, Condition::kWaiting, "waiting for another standby to take over");
    co_return std::nullopt;
  }
  // Any disk that answers may hold the newest checkpoint or be a duplicate, and each probe ends within its timeout.
  if (!observer_.has_probed_all()) {
    status_handler_(&newest, activity.live, Condition::kWaiting, "waiting for the remaining disks to answer");
    co_return std::nullopt;
  }
  if (check_for_older_copy(scan)) co_return std::nullopt;
  if (!scan.assembly.has_quorum()) {
    const SwitchRecord& entry = newest.checkpoint.pending_switches.front();
    status_handler_(
        &newest, activity.reachable, Condition::kTooFewMembers,
        fmt::format("the switch of member {} to {} was interrupted, so its previous disk {} or one more member "
                    "is needed. If neither will return, run ecvol adopt on the reachable members",
                    entry.member, newest.checkpoint.slots[entry.member].address, entry.outgoing_disk.address));
    co_return std::nullopt;
  }
  FailedAttempt attempt{.checkpoint_id = newest.checkpoint.id};
  Result<TakeoverResult> result = co_await take_over(scan, activity, attempt);
  if (result.ok()) co_return *std::move(result);
  attempt.error = result.status();
  failed_attempt_ = absl::IsPermissionDenied(attempt.error) ? std::nullopt : std::optional(attempt);
  status_handler_(nullptr, {},
                  absl::IsPermissionDenied(result.status()) ? Condition::kWaiting : Condition::kTakeoverFailed,
                  "takeover failed: " + get_message(result.status()));
  if (absl::IsPermissionDenied(result.status())) ++standby_options_.preemption_count;
  // The random delay separates standbys that preempted each other.
  co_await scope_.sleep_for(get_preemption_backoff() +
                            Duration(Executor::get_current().get_random() % options_.lease_duration.count()));
  co_return std::nullopt;
}

// Leaves out `slow_members`, for which a takeover would wait at each step, or else empties that set. It also leaves out
// offline members, on which the promise of a preempted standby would stay until they are brought online. After a
// failed attempt without those members the next one includes them, because the others may be unwritable.
std::vector<ReservedDisks::Disk> Standby::choose_disks(const DiskScan& scan, BitMask& slow_members) {
  const Superblock& newest = *scan.assembly.newest;
  std::vector<ReservedDisks::Disk> preferred_disks;
  std::vector<ReservedDisks::Disk> all_disks;
  bool has_newest = false;
  for (const auto& [member, index] : scan.assembly.disk_by_member) {
    const FoundDisk& disk = scan.disks[index];
    const Observation& observation = observer_.observe_address(disk.address);
    all_disks.push_back({.address = disk.address, .observation = observation});
    if (slow_members.contains(member) || newest.checkpoint.slots[member].is_offline) continue;
    preferred_disks.push_back({.address = disk.address, .observation = observation});
    has_newest |= disk.superblock->checkpoint.id == newest.checkpoint.id;
  }
  if (!blocked_id_ && (!failed_attempt_ || failed_attempt_->has_every_disk) && has_newest &&
      preferred_disks.size() >= newest.layout.data_count + newest.checkpoint.pending_switches.size())
    return preferred_disks;
  if (scan.assembly.outgoing_index) {
    const std::string& address = scan.disks[*scan.assembly.outgoing_index].address;
    all_disks.push_back({.address = address, .observation = observer_.observe_address(address)});
  }
  slow_members = {};
  return all_disks;
}

// A set that has moved may be a copy, so it records where the originals would be (M11).
void Standby::record_locations(Checkpoint& checkpoint, const Assembly& assembly,
                               const std::vector<ReservedDisks::Disk>& disks, bool has_moved, uint64_t term) const {
  bool has_recorded_drive = false;
  for (const auto& [member, index] : assembly.disk_by_member) {
    const FoundDisk disk{.address = disks[index].address, .serial_number = disks[index].observation.serial_number};
    checkpoint.lineage.forget_move(disk.get_location());
    has_recorded_drive |= disk.is_drive_of(checkpoint.slots[member]);
  }
  for (MemberRecord& record : checkpoint.slots) {
    if (!record.has_active_role()) continue;
    if (has_moved && !has_recorded_drive) checkpoint.lineage.add_former_location(record.address, term);
    if (assembly.is_on_other_drives)
      checkpoint.lineage.add_former_location(std::exchange(record.serial_number, ""), term);
  }
  for (const auto& [member, index] : assembly.disk_by_member) checkpoint.move_slot(member, disks[index].address);
  if (assembly.outgoing_index)
    checkpoint.pending_switches.front().outgoing_disk.address = disks[*assembly.outgoing_index].address;
  if (!has_moved) return;
  const auto is_untrusted = [&](const std::string& address) { return !trusted_addresses_.contains(address); };
  for (MemberRecord& record : checkpoint.slots) {
    if (is_untrusted(record.address)) record.address.clear();
  }
  for (SwitchRecord& entry : checkpoint.pending_switches) {
    if (is_untrusted(entry.outgoing_disk.address)) entry.outgoing_disk.address.clear();
  }
  for (PreviousDiskRecord& entry : checkpoint.previous_disks) {
    if (is_untrusted(entry.disk.address)) entry.disk.address.clear();
  }
  std::erase_if(checkpoint.spare_addresses, is_untrusted);
}

// `scan` is valid until the first suspension. Sets `attempt.has_every_disk`.
Task<Result<TakeoverResult>> Standby::take_over(const DiskScan& scan, Activity activity, FailedAttempt& attempt) {
  TakeoverResult result{.observed_members = activity.reachable,
                        .slow_members = activity.slow,
                        .has_displaced_controller = activity.is_controller_running,
                        .preemption_count = standby_options_.preemption_count,
                        .addresses = {trusted_addresses_.begin(), trusted_addresses_.end()},
                        .duplicates = scan.assembly.duplicates};
  const CheckpointId scanned_id = attempt.checkpoint_id;
  const bool has_moved = !is_at_recorded_address(*scan.assembly.newest);
  std::vector<ReservedDisks::Disk> chosen_disks = choose_disks(scan, result.slow_members);
  attempt.has_every_disk =
      chosen_disks.size() == scan.assembly.disk_by_member.size() + (scan.assembly.outgoing_index ? 1 : 0);
  result.reservations =
      std::make_unique<ReservedDisks>(options_, connector_, scope_.get_tasks(), std::move(chosen_disks));
  Result<ReservedDisks::LoadedCheckpoint> loaded = co_await result.reservations->load_checkpoint(loss_consent_);
  if (absl::IsFailedPrecondition(loaded.status()) || absl::IsDataLoss(loaded.status())) {
    blocked_id_ = scanned_id;
    // The status must not name a loss that a remaining disk may prevent, or ask for a consent that would be ignored.
    if (!attempt.has_every_disk) {
      co_return make_error(ErrorCode::kUnavailable,
                           "metadata of checkpoint {}.{} is unreadable; the next attempt includes every member",
                           scanned_id.term, scanned_id.sequence);
    }
    blocking_error_ = loaded.status();
  }
  if (!loaded.ok()) co_return loaded.status();
  if (const uint64_t term = loaded->superblock.checkpoint.id.term; term > scanned_id.term)
    co_return make_error(ErrorCode::kPermissionDenied, "another controller has just begun term {}", term);
  const KnownSet& known_set = standby_options_.known_set;
  if (!known_set.is_ancestor_of(loaded->superblock.checkpoint) &&
      !(loaded->has_discarded_successor && known_set.may_be_successor_of(loaded->superblock)))
    co_return make_error(ErrorCode::kUnavailable, "the reserved disks lack the last committed checkpoint");
  result.newest = std::move(loaded->superblock);
  result.state_log = std::move(loaded->state_log);
  result.old_lease_end_time = get_time();
  Checkpoint& checkpoint = result.newest.checkpoint;
  checkpoint.controller_rank = options_.rank;
  checkpoint.hears_no_client = false;
  checkpoint.successor_number = 0;
  const std::vector<ReservedDisks::Disk>& disks = result.reservations->get_disks();
  // With only k members, the one disk that knows the old lease may have lost its last heartbeats (P6).
  const bool has_spare_member = loaded->assembly.disk_by_member.size() > result.newest.layout.data_count;
  for (const ReservedDisks::Disk& disk : disks) {
    if (!disk.reserved) continue;
    const Superblock& superblock = disk.reserved->superblock;
    result.term = std::max({result.term, superblock.promised_term + 1, superblock.checkpoint.refuted_term + 1});
    // The old lease rests on a checkpoint that one of these disks confirmed, before it was last seen to change.
    if (!superblock.checkpoint.is_stopped) {
      const TimePoint change_time = has_spare_member ? disk.change_time : get_time();
      result.old_lease_end_time =
          std::max(result.old_lease_end_time, change_time + Duration(superblock.checkpoint.lease_nanoseconds));
    }
  }
  for (const auto& [member, index] : loaded->assembly.disk_by_member)
    result.errors_by_member[member] = disks[index].errors;
  record_locations(checkpoint, loaded->assembly, disks, has_moved, result.term);
  // A running controller that cannot serve takes back the disks that it reaches, and must not prevent every attempt.
  ECVOL_CO_RETURN_IF_ERROR(co_await result.reservations->write_promises(
      loaded->assembly, result.term, /*may_have_rival=*/!activity.is_controller_running));
  const auto promised_disk = std::ranges::find(disks, result.term, &ReservedDisks::Disk::promised_term);
  // The writes that this undoes may include keys of undo logs (N11).
  if (loaded->has_discarded_successor) checkpoint.journal_region.snapshot_epoch = result.term;
  // Other controllers may know the discarded checkpoints, and must not take this term for another copy of the set.
  const CheckpointId parent_id{checkpoint.id.term,
                               loaded->has_discarded_successor ? UINT64_MAX : checkpoint.id.sequence};
  checkpoint.lineage.begin_term(parent_id, result.term,
                                static_cast<uint32_t>(promised_disk->reserved->superblock.promise_nonce));
  co_return result;
}

}  // namespace ecvol
