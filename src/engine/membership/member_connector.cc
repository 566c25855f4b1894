#include "engine/membership/member_connector.h"

#include <algorithm>

#include "base/units.h"
#include "engine/checkpoint/previous_path.h"
#include "engine/membership/disk_claim.h"

namespace ecvol {
namespace {

Status make_void_attempt_error(uint32_t slot) {
  return make_error(ErrorCode::kUnavailable, "slot {} got another disk or was taken offline", slot);
}

}  // namespace

Task<DiskProbe> probe_disk(MemberTable& table, std::string address) {
  if (address.empty()) {
    co_return DiskProbe{address, absl::UnavailableError("no disk is known; name one with disk online or disk replace")};
  }
  Result<DiskHandle> disk =
      co_await DiskHandle::open_read_only(table.connector, address, table.context.options.absence_timeout);
  if (!disk.ok()) co_return DiskProbe{address, absl::UnavailableError(disk.status().message())};
  Result<Superblock> superblock = co_await disk->read_superblock();
  DriveIdentity identity = disk->get_drive_identity();
  if (superblock.ok()) {
    if (const Status status = table.check_lineage(*superblock, {address, identity.serial_number}); !status.ok())
      superblock = status;
  }
  if (superblock.ok()) co_await table.examine_promise(*superblock);
  co_return DiskProbe{address, std::move(superblock), std::move(identity), /*was_opened=*/true};
}

Task<Result<DiskHandle>> open_recorded_disk(MemberTable& table, MemberRecord record) {
  // The probe checks the disk's lineage, and the address may get another disk afterwards.
  ECVOL_CO_RETURN_IF_ERROR((co_await probe_disk(table, record.address)).superblock.status());
  Result<DiskHandle> disk =
      co_await DiskHandle::open_read_only(table.connector, record.address, table.context.options.absence_timeout);
  if (!disk.ok()) co_return disk;
  const Result<Superblock> superblock = co_await disk->read_superblock();
  if (!superblock.ok()) co_return superblock.status();
  const std::string serial_number = disk->get_drive_identity().serial_number;
  const bool is_copy = !record.serial_number.empty() && !serial_number.empty() && serial_number != record.serial_number;
  if (!is_copy && table.is_current_disk(record, *superblock)) co_return disk;
  co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is not the recorded disk {}", record.address,
                       record.disk_uuid.to_string());
}

Task<Result<ReservedDisk>> reserve_recorded_disk(MemberTable& table, MemberRecord record,
                                                 std::function<bool()> is_cancelled) {
  const auto check_disk = [&](const Result<Superblock>& superblock) -> Status {
    ECVOL_RETURN_IF_ERROR(superblock.status());
    ECVOL_RETURN_IF_ERROR(table.check_term(*superblock));
    if (table.is_current_disk(record, *superblock)) return {};
    return make_error(ErrorCode::kUnavailable, "disk {} is not a disk of the switch", record.address);
  };
  // The first check comes before the reservation, which would disturb the disk's owner.
  const DiskProbe probe = co_await probe_disk(table, record.address);
  ECVOL_CO_RETURN_IF_ERROR(check_disk(probe.superblock));
  if (is_cancelled && is_cancelled())
    co_return make_error(ErrorCode::kCancelled, "the reservation of disk {} is no longer needed", record.address);
  Result<ReservedDisk> reserved =
      co_await reserve_checked_disk(table.connector, record.address, table.context.options.absence_timeout, check_disk);
  if (!reserved.ok()) co_return reserved.status();
  ECVOL_CO_RETURN_IF_ERROR(co_await reserved->disk.write_promise(reserved->superblock, table.context.term));
  co_return reserved;
}

MemberConnector::MemberConnector(MemberTable& table, std::vector<std::string> addresses)
    : table_(table),
      context_(table.context),
      sessions_(table.sessions),
      known_addresses_(std::move(addresses)),
      eviction_end_times_(table.slots.size()) {}

void MemberConnector::start() {
  BitMask members;
  for (const uint32_t member : table_.layout.get_all_members()) {
    if (table_.get_member(member).can_connect()) members.insert(member);
  }
  sessions_.first_attempt_members = members;
  for (uint32_t slot = 0; slot < table_.slots.size(); ++slot) context_.scope.get_tasks().spawn(keep_connected(slot));
}

void MemberConnector::evict_disk(uint32_t slot, const std::string& reason) {
  eviction_end_times_[slot] = get_time() + context_.options.absence_timeout;
  evicted_slots_.insert(slot);
  table_.end_session(slot, reason);
}

bool MemberConnector::is_void(const Search& search) const {
  const Member& member = table_.get_member(search.slot);
  return member.get_epoch() != search.epoch || !member.can_connect();
}

bool MemberConnector::is_slot_disk(const Search& search, const DiskProbe& probe) const {
  return probe.superblock.ok() && table_.find_slot(*probe.superblock) == search.slot;
}

bool MemberConnector::is_current_slot_disk(const Search& search, const DiskProbe& probe) const {
  return is_slot_disk(search, probe) && table_.is_current_disk(table_.state.slots[search.slot], *probe.superblock);
}

Task<> MemberConnector::keep_connected(uint32_t slot) {
  Member& member = table_.get_member(slot);
  SearchPointer search;
  while (co_await context_.scope.wait_until(sessions_.changed, [&] { return member.can_connect(); })) {
    if (!search || is_void(*search)) {
      search = std::make_shared<Search>(Search{slot, member.get_epoch()});
      evicted_slots_.erase(slot);
    }
    const TimePoint start_time = get_time();
    const Status status = co_await connect_slot(search);
    sessions_.first_attempt_members = sessions_.first_attempt_members.load() - BitMask::make_single(slot);
    if (is_void(*search)) continue;
    if (!status.ok()) {
      // One reservation conflict shows another controller's takeover, and no defect of the disk.
      const bool is_preempted = absl::IsPermissionDenied(status) && search->retry_delay == Duration{};
      const bool is_unreachable = absl::IsUnavailable(status) || is_preempted;
      // A slow disk's queue may outlast the timeout of a request, so only a failed open shows that it is gone (A12).
      table_.validity.set_presumed_alive(slot, is_unreachable && (search->was_opened || evicted_slots_.contains(slot)));
      member.record_failure(is_unreachable ? ConnectionState::kUnreachable : ConnectionState::kFailed,
                            get_message(status), get_time(),
                            absl::IsDataLoss(status) || absl::IsResourceExhausted(status));
    }
    co_await wait_before_retry(*search, status.ok() ? std::optional(get_time() - start_time) : std::nullopt);
  }
}

// `session_duration` is empty if the attempt failed.
Task<> MemberConnector::wait_before_retry(Search& search, std::optional<Duration> session_duration) {
  const Timeouts& timeouts = context_.timeouts;
  if (session_duration > timeouts.stable_session_duration) {
    search.retry_delay = {};
  } else {
    // A session that lasted an absence timeout may have held the journal tails for that long, whatever ended it. If it
    // follows another failure, it is treated like an eviction.
    const Duration absence_timeout = context_.options.absence_timeout;
    const bool is_repeated_slow_failure = search.retry_delay != Duration{} && session_duration >= absence_timeout;
    const Duration minimum = is_repeated_slow_failure ? absence_timeout : timeouts.min_reconnect_delay;
    search.retry_delay = std::min(std::max(2 * search.retry_delay, minimum),
                                  session_duration ? timeouts.max_flapping_delay : timeouts.max_reconnect_delay);
  }
  // One attempt shortly precedes the spare timeout, so that the backoff gives up no disk that works again (S2).
  const Duration last_attempt_delay = context_.options.spare_timeout - timeouts.max_reconnect_delay -
                                      table_.slots[search.slot].absence_timer.get_absence();
  const Duration delay = last_attempt_delay > timeouts.min_reconnect_delay
                             ? std::min(search.retry_delay, last_attempt_delay)
                             : search.retry_delay;
  const TimePoint retry_time = std::max(get_time() + delay, eviction_end_times_[search.slot]);
  co_await context_.scope.wait_until(
      sessions_.changed, [&] { return is_void(search); },
      std::min(retry_time, get_time() + timeouts.max_reconnect_delay));
  // A standby may have reserved the disks to take over (M16), and a new session would preempt it.
  const auto may_reconnect = [&] { return !table_.state.hears_no_client || sessions_.has_quorum() || is_void(search); };
  if (session_duration && !may_reconnect())
    co_await context_.scope.wait_until(sessions_.changed, may_reconnect, get_time() + timeouts.takeover_step);
  // While more than p members are lost, a longer delay would prolong the outage until a standby takes over.
  co_await context_.scope.wait_until(
      sessions_.changed, [&] { return is_void(search) || sessions_.has_excess_loss(); }, retry_time);
}

Task<> MemberConnector::store_probe(std::string address, std::shared_ptr<std::optional<DiskProbe>> probe) {
  *probe = co_await probe_disk(table_, std::move(address));
  probe_ended_.notify_all();
}

// Returns early if the slot gets another disk: the previous one may hang for longer than a standby waits.
Task<DiskProbe> MemberConnector::probe_slot(const Search& search) {
  const std::string address = table_.state.slots[search.slot].address;
  const auto probe = std::make_shared<std::optional<DiskProbe>>();
  context_.scope.get_tasks().spawn(store_probe(address, probe));
  co_await probe_ended_.wait_until([&] { return probe->has_value() || is_void(search); });
  co_return std::move(*probe).value_or(DiskProbe{address, make_void_attempt_error(search.slot)});
}

// Once the slot's current disk has answered, a slow probe is omitted as in a takeover: a disk that hangs at another
// address must not prolong the slot's absence.
Task<std::vector<DiskProbe>> MemberConnector::probe_addresses(const Search& search, std::set<std::string> addresses) {
  const TimePoint slow_probe_time = get_time() + context_.timeouts.slow_probe_duration;
  std::vector<std::shared_ptr<std::optional<DiskProbe>>> probes;
  for (const std::string& address : addresses) {
    probes.push_back(std::make_shared<std::optional<DiskProbe>>());
    context_.scope.get_tasks().spawn(store_probe(address, probes.back()));
  }
  const auto has_ended = [](const auto& probe) { return probe->has_value(); };
  const auto is_current = [&](const auto& probe) {
    return probe->has_value() && !is_void(search) && is_current_slot_disk(search, **probe);
  };
  co_await probe_ended_.wait_until(
      [&] { return std::ranges::all_of(probes, has_ended) || std::ranges::any_of(probes, is_current); });
  co_await probe_ended_.wait_until([&] { return std::ranges::all_of(probes, has_ended); }, slow_probe_time);
  std::vector<DiskProbe> results;
  for (const auto& probe : probes) {
    if (std::optional<DiskProbe>& result = *probe) results.push_back(*std::move(result));
  }
  co_return results;
}

// Returns the newest disk with the slot's UUID at another address. A copy need not be complete, so the search fails if
// it cannot tell the disk from a copy.
Task<Result<std::optional<DiskProbe>>> MemberConnector::search_disk(Search& search) {
  std::set<std::string> addresses(known_addresses_.begin(), known_addresses_.end());
  for (const MemberRecord& record : table_.state.slots) addresses.insert(record.address);
  addresses.insert(table_.state.spare_addresses.begin(), table_.state.spare_addresses.end());
  known_addresses_.assign(addresses.begin(), addresses.end());
  addresses.erase("");
  addresses.erase(table_.state.slots[search.slot].address);
  for (uint32_t other = 0; other < table_.slots.size(); ++other) addresses.erase(sessions_.get_session(other).address);

  std::optional<DiskProbe> newest;
  search.has_silent_address = false;
  for (DiskProbe& probe : co_await probe_addresses(search, std::move(addresses))) {
    search.has_silent_address |= absl::IsUnavailable(probe.superblock.status()) &&
                                 std::ranges::none_of(table_.state.slots, [&](const MemberRecord& record) {
                                   return record.has_active_role() && record.address == probe.address;
                                 });
    if (!is_slot_disk(search, probe)) continue;
    if (newest && is_current_slot_disk(search, *newest) && is_current_slot_disk(search, probe)) {
      // One drive may have several paths.
      if (!probe.identity.serial_number.empty() && probe.identity == newest->identity) continue;
      if (table_.connector.resolve_path(probe.address) == table_.connector.resolve_path(newest->address)) continue;
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "disks {} and {} both hold the member's superblock; name the original with disk online",
                           newest->address, probe.address);
    }
    if (!newest || probe.superblock->write_count > newest->superblock->write_count) newest = std::move(probe);
  }
  co_return newest;
}

// A former member that hangs delays a search by the absence timeout, which must not delay the next attempt to connect.
Task<> MemberConnector::search_in_background(SearchPointer search) {
  search->next_search_time = kNoDeadline;
  const Result<std::optional<DiskProbe>> found = co_await search_disk(*search);
  search->next_search_time = get_time() + context_.options.absence_timeout;
  if (table_.has_session(search->slot)) co_return;
  if (found.ok()) {
    search->found_address = *found ? (*found)->address : "";
  } else {
    search->found_address = found.status();
  }
}

// Returns after the session, if there was one.
Task<Status> MemberConnector::connect_slot(SearchPointer search) {
  DiskProbe probe;
  if (!search->found_address.value_or("").empty())
    probe = co_await probe_disk(table_, *std::exchange(search->found_address, ""));
  if (is_void(*search)) co_return make_void_attempt_error(search->slot);
  // An older copy at another address may be a backup. It must not displace a disk that is only unreachable.
  if (!is_current_slot_disk(*search, probe)) probe = co_await probe_slot(*search);
  if (is_void(*search)) co_return make_void_attempt_error(search->slot);
  search->was_opened = probe.was_opened;
  if (is_current_slot_disk(*search, probe)) co_return co_await run_session(*search, std::move(probe));

  // Another member has moved here and left its address to this one, which a search would not probe.
  if (probe.address != table_.state.slots[search->slot].address)
    co_return make_error(ErrorCode::kUnavailable, "the member has moved from {}", probe.address);
  if (!absl::IsUnavailable(probe.superblock.status())) {
    if (table_.state.slots[search->slot].has_active_role())
      co_return co_await connect_displaced_slot(*search, std::move(probe));
    // The address of a former disk often holds its replacement, and no disk there is claimed in its stead.
    probe.superblock = make_error(ErrorCode::kUnavailable, "disk {} is not the former disk", probe.address);
  }
  search->displacement_time.reset();
  if (get_time() >= search->next_search_time) context_.scope.get_tasks().spawn(search_in_background(search));
  co_return search->found_address.ok() ? probe.superblock.status() : search->found_address.status();
}

// `probe` shows another disk, or an older copy, at the slot's address. Disks that exchange addresses do not start at
// the same instant, so the slot's own disk is given up only after a search that starts an absence timeout later. If it
// may still appear at a silent address, it gets as long as a spare would wait.
Task<Status> MemberConnector::connect_displaced_slot(Search& search, DiskProbe probe) {
  // Another member on this address shows a higher term too, and the search may take an absence timeout.
  if (probe.superblock.ok()) ECVOL_CO_RETURN_IF_ERROR(table_.check_term(*probe.superblock));
  const Status searching = make_error(
      ErrorCode::kUnavailable, "disk {} is not the member's current disk; searching other addresses", probe.address);
  // The member's absence is recorded during the search.
  if (Member& member = table_.get_member(search.slot); !member.is_in_state(ConnectionState::kFailed)) {
    member.record_failure(ConnectionState::kUnreachable, get_message(searching), get_time());
  } else {
    member.record_failure(ConnectionState::kFailed, member.get_reason(), get_time());
  }
  search.displacement_time = search.displacement_time.value_or(get_time());
  const Duration displacement_duration = get_time() - *search.displacement_time;
  Result<std::optional<DiskProbe>> result = co_await search_disk(search);
  if (is_void(search)) co_return make_void_attempt_error(search.slot);
  if (!result.ok()) co_return result.status();
  std::optional<DiskProbe>& found = *result;
  if (found && is_current_slot_disk(search, *found)) co_return co_await run_session(search, *std::move(found));
  const std::string& serial_number = table_.get_member(search.slot).get_drive_identity().serial_number;
  const bool is_same_drive = !serial_number.empty() && probe.identity.serial_number == serial_number;
  if (displacement_duration < context_.options.absence_timeout ||
      (search.has_silent_address && !is_same_drive && displacement_duration < context_.options.spare_timeout)) {
    co_return searching;
  }
  if (found && !is_slot_disk(search, probe)) {
    ECVOL_CO_RETURN_IF_ERROR(table_.check_term(*found->superblock));
    probe = *std::move(found);
    table_.state.move_slot(search.slot, probe.address);
  }
  co_return co_await reclaim_disk(search, is_slot_disk(search, probe));
}

// The disk at the slot's address is a stale copy of the member, or is not the member. The latter must be blank.
Task<Status> MemberConnector::reclaim_disk(const Search& search, bool is_stale) {
  const uint32_t slot = search.slot;
  const MemberRecord record = table_.state.slots[slot];
  const uint32_t member = table_.state.get_member(slot);
  const auto check_slot = [&]() -> Status {
    if (is_void(search) || !table_.state.slots[slot].has_active_role()) return make_void_attempt_error(slot);
    if (slot != member) {
      if (!table_.has_required_blocks(slot, BitMask::make_single(member))) return {};
      return make_error(ErrorCode::kFailedPrecondition,
                        "disk {} is not the copy, which has blocks that its source lacks", record.address);
    }
    if (table_.check_failure_budget(slot).ok()) return table_.check_retention(slot);
    return make_error(ErrorCode::kFailedPrecondition,
                      "disk {} is {}, and too many other members are lost to rebuild it", record.address,
                      is_stale ? "an older copy of the member" : "not the member");
  };
  ECVOL_CO_RETURN_IF_ERROR(check_slot());
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  ECVOL_CO_RETURN_IF_ERROR(lock.status());
  ECVOL_CO_RETURN_IF_ERROR(check_slot());
  const ClaimOptions options{.overwritable_uuid = is_stale ? std::optional(record.disk_uuid) : std::nullopt};
  const Result<Uuid> disk_uuid = co_await claim_new_disk(table_, record.address, options);
  if (!disk_uuid.ok()) co_return disk_uuid.status();
  ECVOL_CO_RETURN_IF_ERROR(check_slot());
  (is_stale ? context_.counters.stale_disks : context_.counters.empty_disks).add();
  context_.emit_event(EventSeverity::kWarning, "member_reset", "member {} at {} came back {} and is rebuilt in full",
                      member, record.address, is_stale ? "as an older copy of itself" : "empty");
  table_.assign_disk(slot, *disk_uuid, record.address);
  table_.slots[slot].was_claimed_automatically = true;
  co_return Status{};
}

Task<Status> MemberConnector::run_session(Search& search, DiskProbe probe) {
  const uint32_t slot = search.slot;
  const std::string& address = probe.address;
  search.displacement_time.reset();
  search.found_address = "";
  ECVOL_CO_RETURN_IF_ERROR(table_.check_term(*probe.superblock));
  // A copy need not be complete.
  const std::string& serial_number = table_.get_member(slot).get_drive_identity().serial_number;
  if (!serial_number.empty() && !probe.identity.serial_number.empty() &&
      probe.identity.serial_number != serial_number) {
    search.found_address = make_error(
        ErrorCode::kFailedPrecondition,
        "disk {} with serial number {} holds a copy of drive {}; if the copy is complete, name it with disk online",
        address, probe.identity.serial_number, serial_number);
    co_return search.found_address.status();
  }
  const auto check_identity = [&](const Superblock& current) -> Status {
    ECVOL_RETURN_IF_ERROR(table_.check_term(current));
    if (!is_void(search) && table_.is_current_disk(table_.state.slots[slot], current)) return {};
    return make_error(ErrorCode::kUnavailable, "disk {} changed while it was being connected", address);
  };
  Result<ReservedDisk> reserved =
      co_await reserve_checked_disk(table_.connector, address, context_.options.absence_timeout, check_identity);
  if (!reserved.ok()) co_return reserved.status();
  auto& [disk, superblock] = *reserved;
  // The checkpoint with the address of the last session may not have reached the disk.
  std::string path = table_.connector.resolve_path(address);
  ECVOL_CO_RETURN_IF_ERROR(co_await check_previous_path(table_.connector, *reserved, last_paths_[superblock.disk_uuid],
                                                        context_.options.absence_timeout));
  last_paths_[superblock.disk_uuid] = std::move(path);
  if (disk.get_size() < table_.layout.get_required_disk_size()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} has shrunk to {}; the set needs {}", address,
                         format_size_with_bytes(disk.get_size()),
                         format_size_with_bytes(table_.layout.get_required_disk_size()));
  }
  // Reads would otherwise verify blocks that an earlier session has left in the disk's volatile cache (A6).
  std::vector<Task<Status>> writes;
  writes.push_back(disk.write_promise(superblock, context_.term));
  writes.push_back(disk.flush_writes());
  ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(writes)));
  ECVOL_CO_RETURN_IF_ERROR(check_identity(superblock));

  if (table_.state.slots[slot].address != address) {
    context_.counters.moved_disks.add();
    context_.emit_event(EventSeverity::kInfo, "member_moved", "member {} moved from {} to {}",
                        table_.state.get_member(slot), table_.state.slots[slot].address, address);
    table_.state.move_slot(slot, address);
  }
  table_.slots[slot].absence_timer.update_absence(/*is_absent=*/false, get_time(), sessions_.pause_detector);
  evicted_slots_.erase(slot);
  table_.get_member(slot).start_session(disk.get_drive_identity());
  const BitMask other_local_slots = sessions_.local_slots.load() - BitMask::make_single(slot);
  sessions_.local_slots = disk.is_local() ? other_local_slots | BitMask::make_single(slot) : other_local_slots;
  const SessionId session_id = sessions_.start_session(
      slot, {.reservation_key = disk.get_reservation_key(), .address = address, .disk_uuid = superblock.disk_uuid});
  disk.share_activity(sessions_.get_activity(slot), context_.timeouts.stuck_request_timeout);
  TaskGroup closing;
  closing.spawn(close_after_session(search, session_id, disk));
  co_await table_.checkpointer.write_checkpoints(slot, session_id, disk, std::move(superblock));
  sessions_.end_session(slot, session_id, "the controller stopped");
  co_await closing.join();
  co_return Status{};
}

// The member is unreachable from the end of its session, whether or not the drive still holds requests. Their late
// execution harms nothing: the next session needs a new reservation, and repeats every unsettled write (A3).
Task<> MemberConnector::close_after_session(const Search& search, SessionId session_id, DiskHandle& disk) {
  co_await context_.scope.wait_until(sessions_.session_changed,
                                     [&] { return sessions_.get_session_id(search.slot) != session_id; });
  disk.close();
  table_.checkpointer.wake_writers();
  if (!is_void(search)) {
    table_.get_member(search.slot)
        .record_failure(ConnectionState::kUnreachable, sessions_.get_end_reason(search.slot), get_time());
  }
  sessions_.changed.notify_all();
}

}  // namespace ecvol
