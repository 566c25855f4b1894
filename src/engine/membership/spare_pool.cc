#include "engine/membership/spare_pool.h"

#include <algorithm>
#include <set>

#include "engine/checkpoint/previous_path.h"
#include "engine/membership/disk_claim.h"
#include "engine/membership/member_connector.h"
#include "engine/membership/server_limit.h"
#include "engine/membership/shared_drive.h"

namespace ecvol {

void SparePool::start() {
  for (const std::string& address : table_.state.spare_addresses) watch_spare(address);
  context_.scope.get_tasks().spawn(activate_spares());
}

bool SparePool::is_listed(const std::string& address) const {
  return std::ranges::count(table_.state.spare_addresses, address) != 0;
}

std::map<std::string, std::string> SparePool::get_problems() const {
  std::map<std::string, std::string> problems;
  for (const auto& [address, spare] : spares_) {
    if (!spare.problem.ok()) problems[address] = get_message(spare.problem);
  }
  return problems;
}

void SparePool::watch_spare(const std::string& address) {
  if (spares_.emplace(address, Spare{}).second) context_.scope.get_tasks().spawn(keep_reserved(address));
}

void SparePool::record_drive(const std::string& address, const DriveIdentity& drive, const Uuid& disk_uuid) {
  std::erase_if(table_.state.spare_drives, [&](const DriveRecord& record) { return record.address == address; });
  table_.state.spare_drives.push_back({address, drive.model, drive.serial_number, drive.slot, get_spare_id(disk_uuid)});
}

Task<Status> SparePool::check_spare(std::string address) {
  Result<DiskHandle> disk =
      co_await DiskHandle::open_read_only(table_.connector, address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  co_return co_await check_new_disk(table_, *disk, {});
}

Task<Result<SparePool::ReservedSpare>> SparePool::reserve_spare(std::string address) {
  Result<DiskHandle> disk = co_await DiskHandle::reserve(table_.connector, address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  ECVOL_CO_RETURN_IF_ERROR(co_await check_new_disk(table_, *disk, {}));
  ECVOL_CO_RETURN_IF_ERROR(
      co_await check_path_before_overwrite(table_.connector, *disk, context_.options.absence_timeout));
  // A disk that is claimed already keeps its UUID, which a later controller may have recorded as a member's.
  Result<Superblock> superblock = co_await disk->read_superblock();
  if (absl::IsNotFound(superblock.status())) superblock = co_await disk->claim_disk(table_.set_uuid, table_.layout);
  if (!superblock.ok()) co_return superblock.status();
  // Tells other sets for how long to watch the disk.
  superblock->checkpoint.lease_nanoseconds = context_.options.lease_duration.count();
  superblock->device_path = disk->is_local() ? table_.connector.resolve_path(address) : "";
  ECVOL_CO_RETURN_IF_ERROR(co_await disk->write_superblock(*superblock));
  co_return ReservedSpare{*std::move(disk), *std::move(superblock)};
}

Task<bool> SparePool::sleep_while_listed(const std::string& address, Duration duration) {
  co_await context_.scope.wait_until(
      table_.sessions.changed, [&] { return !is_listed(address); }, get_time() + duration);
  co_return is_listed(address) && !context_.scope.is_stopped();
}

Task<bool> SparePool::follow_spare(std::string address) {
  const auto get_recorded_id = [&] {
    const auto drive = std::ranges::find(table_.state.spare_drives, address, &DriveRecord::address);
    return drive != table_.state.spare_drives.end() && is_listed(address) ? drive->member : 0;
  };
  const uint32_t spare_id = get_recorded_id();
  const auto is_spare = [&](const DiskProbe& probe) {
    return probe.superblock.ok() && table_.is_of_this_set(*probe.superblock) && !probe.superblock->has_checkpoint() &&
           get_spare_id(probe.superblock->disk_uuid) == spare_id;
  };
  if (spare_id == 0) co_return false;
  if (is_spare(co_await probe_disk(table_, address))) co_return false;

  std::set<std::string> candidates(known_addresses_.begin(), known_addresses_.end());
  candidates.insert(table_.state.spare_addresses.begin(), table_.state.spare_addresses.end());
  // A member that has moved vacates its address once it is found.
  const auto is_taken = [&](const std::string& candidate) {
    return candidate == address || table_.reserved_spares.contains(candidate) ||
           std::ranges::any_of(table_.state.slots, [&](const MemberRecord& record) {
             return record.has_active_role() && record.address == candidate;
           });
  };
  std::vector<Task<DiskProbe>> tasks;
  for (const std::string& candidate : candidates) {
    if (!is_taken(candidate)) tasks.push_back(probe_disk(table_, candidate));
  }
  const std::vector<DiskProbe> probes = co_await run_all(std::move(tasks));
  const auto found = std::ranges::find_if(probes, is_spare);
  if (found == probes.end()) co_return false;
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  if (!lock.ok() || get_recorded_id() != spare_id || is_taken(found->address)) co_return true;
  context_.emit_event(EventSeverity::kInfo, "spare_moved", "a spare moved from {} to {}", address, found->address);
  table_.state.exchange_spare_addresses(address, found->address);
  table_.checkpointer.request_checkpoint(Urgency::kNow);
  watch_spare(found->address);
  co_return true;
}

Task<> SparePool::keep_reserved(std::string address) {
  Spare& spare = spares_.at(address);
  Duration delay{};
  while (co_await sleep_while_listed(address, delay)) {
    // A spare that hangs fails this check, and so never delays a change.
    Result<ReservedSpare> reserved = make_error(ErrorCode::kUnknown, "spare {} is not reserved", address);
    delay = context_.timeouts.spare_probe_interval;
    if (const Status status = co_await check_spare(address); !status.ok()) {
      reserved = status;
    } else {
      if (co_await follow_spare(address)) continue;
      const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
      // Without the lease, the disk may be a successor's member by now.
      if (!lock.ok() || !table_.checkpointer.has_lease() || !is_listed(address)) continue;
      reserved = co_await reserve_spare(address);
    }
    if (!is_listed(address) || context_.scope.is_stopped()) break;
    if (!reserved.ok() && spare.problem.ok()) {
      context_.emit_event(EventSeverity::kWarning, "spare_failed", "spare {} is unusable: {}", address,
                          get_message(reserved.status()));
    }
    spare.problem = reserved.status();
    if (!reserved.ok()) {
      if (!co_await follow_spare(address)) delay = context_.timeouts.spare_retry_delay;
      continue;
    }
    // A claim of the disk also ends these writes, so only the next reservation tells whether the spare has failed.
    spare.server = reserved->disk.get_drive_identity().server;
    table_.reserved_spares[address] = reserved->superblock.disk_uuid;
    record_drive(address, reserved->disk.get_drive_identity(), reserved->superblock.disk_uuid);
    table_.sessions.changed.notify_all();
    while (co_await sleep_while_listed(address, delay)) {
      const TimePoint start_time = get_time();
      if (!(co_await reserved->disk.write_superblock(reserved->superblock)).ok()) break;
      spare.write_latency = std::min(spare.write_latency.value_or(Duration::max()), get_time() - start_time);
    }
    spare.write_latency.reset();
    table_.reserved_spares.erase(address);
  }
  spares_.erase(address);
}

Task<Status> SparePool::add_spare(std::string address, bool force, std::optional<uint32_t> member) {
  ClaimOptions claim_options{.force = force};
  if (force) ECVOL_CO_RETURN_IF_ERROR(co_await watch_forced_disk(table_, address, claim_options));
  const DiskProbe probe = co_await probe_disk(table_, address);
  {
    const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
    ECVOL_CO_RETURN_IF_ERROR(lock.status());
    const auto is_same_disk = [&](const auto& entry) {
      return probe.superblock.ok() && entry.second == probe.superblock->disk_uuid;
    };
    if (is_listed(address) || std::ranges::any_of(table_.reserved_spares, is_same_disk))
      co_return make_error(ErrorCode::kAlreadyExists, "disk {} is already a spare", address);
    if (table_.state.spare_addresses.size() >= kMaxSpareCount) {
      co_return make_error(ErrorCode::kFailedPrecondition, "the set already has {} spares, which is the limit",
                           kMaxSpareCount);
    }
    // The claim has a more exact message for a disk that is a member itself.
    if (!force && !(probe.superblock.ok() && table_.find_slot(*probe.superblock))) {
      ECVOL_CO_RETURN_IF_ERROR(check_drive_unshared(table_, address, probe.identity, std::nullopt));
      for (const DriveRecord& other : table_.state.spare_drives) {
        ECVOL_CO_RETURN_IF_ERROR(check_other_drive(address, probe.identity, "spare " + other.address,
                                                   {other.model, other.serial_number, other.drive_slot}));
      }
    }
    const Result<Uuid> disk_uuid = co_await claim_new_disk(table_, address, claim_options);
    ECVOL_CO_RETURN_IF_ERROR(disk_uuid.status());
    record_drive(address, probe.identity, *disk_uuid);
    table_.state.spare_addresses.push_back(address);
    watch_spare(address);
    if (const auto spare = spares_.find(address); spare != spares_.end()) spare->second.member = member;
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await table_.checkpointer.commit_checkpoint(context_.get_io_deadline()));
  // So that the disk is reserved when the command returns.
  const auto is_probed = [&] {
    const auto spare = spares_.find(address);
    return spare == spares_.end() || table_.reserved_spares.contains(address) || !spare->second.problem.ok();
  };
  co_await context_.scope.wait_until(table_.sessions.changed, is_probed, get_time() + context_.options.absence_timeout);
  co_return Status{};
}

Task<Status> SparePool::remove_spare(std::string address) {
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  ECVOL_CO_RETURN_IF_ERROR(lock.status());
  if (std::erase(table_.state.spare_addresses, address) == 0)
    co_return make_error(ErrorCode::kNotFound, "disk {} is not a spare", address);
  table_.sessions.changed.notify_all();
  ECVOL_CO_RETURN_IF_ERROR(co_await table_.checkpointer.commit_checkpoint(context_.get_io_deadline()));
  if (!(co_await check_spare(address)).ok()) co_return Status{};
  Result<ReservedSpare> reserved = co_await reserve_spare(address);
  if (reserved.ok()) (co_await reserved->disk.erase_signatures()).IgnoreError();
  co_return Status{};
}

// The target of a copy takes the member over with its progress, whereas a spare would start from zero.
bool SparePool::needs_spare(uint32_t member) const {
  return !table_.state.find_copy_target(member) && table_.is_given_up(member) && table_.check_retention(member).ok();
}

Result<std::string> SparePool::choose_spare(uint32_t member) const {
  Result<std::string> choice = make_error(ErrorCode::kNotFound, "no spare is usable");
  uint32_t min_member_count = UINT32_MAX;
  for (const std::string& address : table_.state.spare_addresses) {
    const auto spare = spares_.find(address);
    if (spare == spares_.end() || !spare->second.problem.ok() || !is_improvement(member, spare->second)) continue;
    if (const std::optional<uint32_t> other = spare->second.member;
        other && *other != member && needs_spare(*other) &&
        check_new_server(table_, address, spare->second.server, *other).ok()) {
      continue;
    }
    const uint32_t member_count = count_other_members(table_, spare->second.server, member);
    if (const Status status = check_new_server(table_, address, spare->second.server, member); !status.ok()) {
      if (!choice.ok()) choice = status;
    } else if (member_count < min_member_count) {
      choice = address;
      min_member_count = member_count;
    }
  }
  return choice;
}

void SparePool::report_refused_spare(uint32_t member) {
  const bool was_refused = refused_members_.contains(member);
  refused_members_.erase(member);
  if (table_.state.spare_addresses.empty() || !table_.is_given_up(member)) return;
  Status status = table_.check_retention(member);
  if (status.ok() && needs_spare(member)) status = choose_spare(member).status();
  if (status.ok() || absl::IsNotFound(status)) return;
  refused_members_.insert(member);
  if (!was_refused)
    context_.emit_event(EventSeverity::kCritical, "spare_refused", "no spare replaces member {}: {}", member,
                        get_message(status));
}

bool SparePool::needs_copy(uint32_t member) const {
  const MemberRecord& record = table_.state.slots[member];
  const MemberTable::SlotEntry& slot = table_.slots[member];
  if (!slot.failure_detector.get_diagnosis(record.disk_uuid) || record.is_copy_declined || table_.has_copy() ||
      !table_.has_mirror_slot(member) ||
      (record.is_out_of_sync && !table_.validity.get_mirror_slots(member).is_empty()) || record.is_rebuilding ||
      !table_.has_session(member) || table_.sessions.has_excess_loss()) {
    return false;
  }
  // One spare is kept for each disconnected member, which may be given up soon.
  const BitMask disconnected = table_.layout.get_all_members() - table_.sessions.get_connected_members();
  return table_.state.spare_addresses.size() > get_problems().size() + disconnected.get_count();
}

bool SparePool::is_improvement(uint32_t member, const Spare& spare) const {
  if (needs_spare(member)) return true;
  const Uuid& disk_uuid = table_.state.slots[member].disk_uuid;
  const std::optional<FailureDiagnosis> diagnosis = table_.slots[member].failure_detector.get_diagnosis(disk_uuid);
  if (!diagnosis || !diagnosis->is_only_slow) return true;
  // Spares of a slower model may answer fast while they are idle.
  if (diagnosis->was_slow_from_start && used_spares_.contains(disk_uuid)) return false;
  return spare.write_latency && 2 * *spare.write_latency < table_.slots[member].latency.mean;
}

Task<> SparePool::activate_spares() {
  std::vector<std::string>& addresses = table_.state.spare_addresses;
  while (co_await context_.scope.sleep_for(context_.timeouts.spare_poll_interval)) {
    // A spare gets another address when a member is found at its own.
    for (const std::string& address : addresses) watch_spare(address);
    for (const uint32_t member : table_.layout.get_all_members()) {
      report_refused_spare(member);
      if (!needs_spare(member) && !needs_copy(member)) continue;
      const Result<std::string> choice = choose_spare(member);
      if (!choice.ok()) continue;
      // The rotation gives the next attempt another spare.
      std::ranges::rotate(addresses, std::ranges::find(addresses, *choice) + 1);
      const std::string& address = *choice;
      Task<Status> change = needs_spare(member) ? activate_spare(member, address) : copy_to_spare(member, address);
      const Status status = co_await change;
      if (status.ok() || context_.scope.is_stopped()) continue;
      context_.emit_event(EventSeverity::kWarning, "spare_failed", "spare {} cannot replace member {}: {}", address,
                          member, get_message(status));
      co_await context_.scope.sleep_for(context_.timeouts.spare_retry_delay);
    }
  }
}

// Does nothing if the member's disk returns, or the operator replaces it or removes the spare, in the meantime. A spare
// that was claimed and not used holds no checkpoint, and stays a spare.
Task<Status> SparePool::activate_spare(uint32_t member, std::string address) {
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  ECVOL_CO_RETURN_IF_ERROR(lock.status());
  if (!needs_spare(member) || !is_listed(address)) co_return Status{};
  const Result<Uuid> disk_uuid = co_await claim_new_disk(table_, address, {.member = member});
  if (!disk_uuid.ok() || !needs_spare(member)) co_return disk_uuid.status();
  table_.assign_disk(member, *disk_uuid, address);
  used_spares_.insert(*disk_uuid);
  context_.counters.spare_activations.add();
  context_.emit_event(EventSeverity::kInfo, "rebuild_started", "member {} is rebuilt onto {}", member, address);
  co_return Status{};
}

Task<Status> SparePool::copy_to_spare(uint32_t member, std::string address) {
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  ECVOL_CO_RETURN_IF_ERROR(lock.status());
  if (!needs_copy(member) || !is_listed(address)) co_return Status{};
  const Result<Uuid> disk_uuid = co_await claim_new_disk(table_, address, {.member = member});
  if (!disk_uuid.ok() || !needs_copy(member)) co_return disk_uuid.status();
  table_.start_copy(member, *disk_uuid, address);
  used_spares_.insert(*disk_uuid);
  context_.emit_event(EventSeverity::kInfo, "rebuild_started", "member {} is failing, and is copied to {}", member,
                      address);
  co_return Status{};
}

}  // namespace ecvol
