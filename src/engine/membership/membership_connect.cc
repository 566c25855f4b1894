// Finds each member's disk by UUID, decides whether to believe it (M2), and runs its sessions (M4).
#include <algorithm>

#include "engine/membership/membership.h"

namespace ecvol {
namespace {

// The number of consecutive failed sessions that still restart the spare timeout: a returning disk may fail briefly.
constexpr uint32_t kToleratedFailedSessionCount = 2;

}  // namespace

bool Membership::should_connect(uint32_t slot) const {
  // A member that is neither complete nor recorded as out of sync was given up while p others were recorded.
  return has_slot(slot) && !state_.slots[slot].is_offline && slots_[slot].identity_sequence == 0 &&
         (state_.slots[slot].is_out_of_sync || validity_.get_cursor(slot) == layout_.get_row_count());
}

Task<> Membership::keep_connected(uint32_t slot) {
  const EngineOptions& options = context_.options;
  Slot& state = slots_[slot];
  Duration retry_delay{};
  while (co_await context_.scope.wait_until(sessions_.changed, [&] { return should_connect(slot); })) {
    const Uuid disk_uuid = state_.slots[slot].disk_uuid;
    const auto is_reassigned = [&] { return !should_connect(slot) || state_.slots[slot].disk_uuid != disk_uuid; };
    const TimePoint start_time = get_time();
    const Status status = co_await connect_slot(slot);
    if (is_reassigned()) {
      retry_delay = {};
      continue;
    }
    if (!status.ok()) state.reason = get_message(status);
    // One reservation conflict shows another controller's takeover, and no defect of the disk.
    const bool is_preempted = absl::IsPermissionDenied(status) && retry_delay == Duration{};
    state.is_failed = !status.ok() && !absl::IsUnavailable(status) && !is_preempted;
    state.is_switching = false;
    state.failure_time = get_time();
    // A disk that fails right after each reconnect must stay away for longer than the grace, so that it is recorded.
    if (status.ok() && get_time() - start_time > 4 * options.absence_timeout) {
      retry_delay = {};
    } else {
      const Duration limit =
          status.ok() ? options.absence_timeout + 2 * options.reconnect_grace : options.lease_duration / 4;
      // A session that lasted an absence timeout may have held the journal tails for that long, whatever ended it. If
      // it follows another failure, it is treated like an eviction.
      const bool is_repeated_slow_failure =
          status.ok() && retry_delay != Duration{} && get_time() - start_time >= options.absence_timeout;
      const Duration minimum = is_repeated_slow_failure ? options.absence_timeout : options.lease_duration / 64;
      retry_delay = std::min(std::max(2 * retry_delay, minimum), limit);
    }
    const TimePoint retry_time = std::max(get_time() + retry_delay, state.next_connect_time);
    co_await context_.scope.wait_until(sessions_.changed, is_reassigned,
                                       std::min(retry_time, get_time() + options.lease_duration / 4));
    // While more than p members are lost, a longer delay would prolong the outage until a standby takes over.
    co_await context_.scope.wait_until(
        sessions_.changed, [&] { return is_reassigned() || has_excess_loss(); }, retry_time);
  }
}

Task<Membership::Probe> Membership::probe_address(std::string address) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector_, address, context_.options.absence_timeout);
  if (!disk.ok()) co_return Probe{address, absl::UnavailableError(disk.status().message())};
  co_return Probe{address, co_await disk->read_superblock()};
}

Task<> Membership::store_probe(std::string address, std::shared_ptr<std::optional<Probe>> probe) {
  *probe = co_await probe_address(std::move(address));
  slots_changed_.notify_all();
}

// Returns early if the slot gets another disk: the previous one may hang for longer than a standby waits.
Task<Membership::Probe> Membership::probe_slot(uint32_t slot) {
  const MemberRecord record = state_.slots[slot];
  const auto probe = std::make_shared<std::optional<Probe>>();
  context_.scope.get_tasks().spawn(store_probe(record.address, probe));
  co_await slots_changed_.wait_until([&] { return probe->has_value() || !has_disk(slot, record.disk_uuid); });
  co_return std::move(*probe).value_or(Probe{record.address, absl::UnavailableError("the disk was replaced")});
}

Task<std::optional<Membership::Probe>> Membership::search_disk(uint32_t slot) {
  std::vector<std::string> addresses = known_addresses_;
  for (const MemberRecord& record : state_.slots) addresses.push_back(record.address);
  std::ranges::sort(addresses);
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  known_addresses_ = addresses;
  std::erase(addresses, state_.slots[slot].address);
  for (uint32_t other = 0; other < slots_.size(); ++other) std::erase(addresses, sessions_.get_session(other).address);

  const Uuid disk_uuid = state_.slots[slot].disk_uuid;
  std::vector<Task<Probe>> probes;
  probes.reserve(addresses.size());
  for (const std::string& address : addresses) probes.push_back(probe_address(address));
  std::optional<Probe> newest;
  for (Probe& probe : co_await run_all(std::move(probes))) {
    if (!probe.superblock.ok() || probe.superblock->disk_uuid != disk_uuid) continue;
    if (!newest || probe.superblock->write_count > newest->superblock->write_count) newest = std::move(probe);
  }
  co_return newest;
}

// A former member that hangs delays a search by the absence timeout, which must not delay the next attempt to connect.
Task<> Membership::search_in_background(uint32_t slot) {
  slots_[slot].next_search_time = kNoDeadline;
  const std::optional<Probe> found = co_await search_disk(slot);
  if (found && sessions_.get_session_id(slot) == kNoSession) slots_[slot].found_address = found->address;
  slots_[slot].next_search_time = get_time() + context_.options.absence_timeout;
}

bool Membership::is_slot_disk(uint32_t slot, const Probe& probe) const {
  return probe.superblock.ok() && has_disk(slot, probe.superblock->disk_uuid);
}

bool Membership::is_current_slot_disk(uint32_t slot, const Probe& probe) const {
  return is_slot_disk(slot, probe) && probe.superblock->checkpoint.id >= state_.slots[slot].confirmed;
}

// Returns after the session, if there was one.
Task<Status> Membership::connect_slot(uint32_t slot) {
  const Uuid disk_uuid = state_.slots[slot].disk_uuid;
  Probe probe;
  if (!slots_[slot].found_address.empty())
    probe = co_await probe_address(std::exchange(slots_[slot].found_address, {}));
  if (!has_disk(slot, disk_uuid)) co_return Status{};
  // An older copy at another address may be a backup. It must not displace a disk that is only unreachable.
  if (!is_current_slot_disk(slot, probe)) probe = co_await probe_slot(slot);
  if (!has_disk(slot, disk_uuid)) co_return Status{};
  if (is_current_slot_disk(slot, probe)) co_return co_await run_session(slot, std::move(probe));

  slots_[slot].failure_time = get_time();
  if (!absl::IsUnavailable(probe.superblock.status()))
    co_return co_await connect_displaced_slot(slot, std::move(probe));
  slots_[slot].displacement_time.reset();
  if (get_time() >= slots_[slot].next_search_time) context_.scope.get_tasks().spawn(search_in_background(slot));
  co_return probe.superblock.status();
}

// `probe` shows another disk, or an older copy, at the slot's address. Disks that exchange addresses do not start at
// the same instant, so the slot's own disk is given up only after a search that starts an absence timeout later.
Task<Status> Membership::connect_displaced_slot(uint32_t slot, Probe probe) {
  const Uuid disk_uuid = state_.slots[slot].disk_uuid;
  // Another member on this address shows a higher term too, and the search may take an absence timeout.
  if (probe.superblock.ok()) ECVOL_CO_RETURN_IF_ERROR(check_term(*probe.superblock));
  const TimePoint displacement_time = slots_[slot].displacement_time.value_or(get_time());
  slots_[slot].displacement_time = displacement_time;
  const bool is_last_search = get_time() >= displacement_time + context_.options.absence_timeout;
  std::optional<Probe> found = co_await search_disk(slot);
  if (!has_disk(slot, disk_uuid)) co_return Status{};
  if (found && is_current_slot_disk(slot, *found)) co_return co_await run_session(slot, *std::move(found));
  if (!is_last_search) {
    co_return make_error(ErrorCode::kUnavailable, "disk {} is not the member's current disk; searching other addresses",
                         probe.address);
  }
  if (found && !is_slot_disk(slot, probe)) {
    ECVOL_CO_RETURN_IF_ERROR(check_term(*found->superblock));
    probe = *std::move(found);
    state_.move_slot(slot, probe.address);
  }
  co_return co_await reclaim_disk(slot, is_slot_disk(slot, probe));
}

// Stops the controller if `superblock` has a higher term, even one that a failed takeover has left (M4).
Status Membership::check_term(const Superblock& superblock) {
  if (superblock.set_uuid == set_uuid_ && superblock.promised_term > context_.term) context_.scope.stop();
  return context_.scope.is_stopped() ? context_.make_wait_error("") : Status{};
}

Task<Status> Membership::run_session(uint32_t slot, Probe probe) {
  slots_[slot].displacement_time.reset();
  ECVOL_CO_RETURN_IF_ERROR(check_term(*probe.superblock));
  const std::string& address = probe.address;
  const Uuid disk_uuid = state_.slots[slot].disk_uuid;
  Result<DiskHandle> disk = co_await DiskHandle::reserve(connector_, address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  // The disk may have changed between the probe and the reservation.
  Result<Superblock> superblock = co_await disk->read_superblock();
  if (!superblock.ok()) co_return superblock.status();
  ECVOL_CO_RETURN_IF_ERROR(check_term(*superblock));
  const auto check_identity = [&]() -> Status {
    if (should_connect(slot) && state_.slots[slot].disk_uuid == disk_uuid && superblock->disk_uuid == disk_uuid &&
        superblock->checkpoint.id >= state_.slots[slot].confirmed) {
      return {};
    }
    return make_error(ErrorCode::kUnavailable, "disk {} changed while it was being connected", address);
  };
  ECVOL_CO_RETURN_IF_ERROR(check_identity());
  if (disk->get_size() < layout_.get_required_disk_size()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} has shrunk to {} bytes; the set needs {}", address,
                         disk->get_size(), layout_.get_required_disk_size());
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await disk->write_promise(*superblock, context_.term));
  if (context_.scope.is_stopped()) co_return context_.make_wait_error("");
  ECVOL_CO_RETURN_IF_ERROR(check_identity());

  if (state_.slots[slot].address != address) {
    context_.counters.moved_disks.add();
    context_.emit_event(EventSeverity::kInfo, "member_moved", "member {} moved from {} to {}", slot,
                        state_.slots[slot].address, address);
    state_.move_slot(slot, address);
  }
  Slot& state = slots_[slot];
  state.session_id = sessions_.start_session(
      slot, {.reservation_key = disk->get_reservation_key(), .address = address, .disk_uuid = disk_uuid});
  state.disk = &*disk;
  state.is_failed = state.is_switching = false;
  state.has_started_window = false;
  ++state.failed_sessions.count;
  const TimePoint timeout_start_time = state.disconnect_time - std::exchange(state.failed_sessions.duration, {});
  const TimePoint start_time = get_time();
  const uint64_t start_cursor = validity_.get_cursor(slot);
  co_await checkpointer_.write_checkpoints(slot, state.session_id, *disk, *std::move(superblock));
  sessions_.end_session(slot, state.session_id, "the controller stopped");
  state.disk = nullptr;
  state.session_id = kNoSession;
  state.disconnect_time = std::max(state.disconnect_time, get_time());
  const Sessions::EndReason end_reason = sessions_.get_end_reason(slot);
  state.reason = end_reason.message;
  // A disk that lost its connection while it waited for the pacer had no chance to make progress.
  if (!state.has_started_window && end_reason.is_connection_lost && state.failed_sessions.count > 0)
    --state.failed_sessions.count;
  const bool is_long = get_time() - start_time >= context_.options.spare_timeout;
  record_session_end(slot, is_long || validity_.get_cursor(slot) != start_cursor, timeout_start_time);
  sessions_.changed.notify_all();
  co_return Status{};
}

// Restarts the spare timeout, or lets it run on from `timeout_start_time`. Catch-up counts only after the rebuild, and
// if it outpaces the missed writes: in every session, a full disk still accepts the rows that it has allocated.
void Membership::record_session_end(uint32_t slot, bool is_successful, TimePoint timeout_start_time) {
  FailedSessions& failed_sessions = slots_[slot].failed_sessions;
  const uint64_t dirty_row_count = validity_.count_marks(slot, RowMark::kDirty);
  const bool is_rebuilt = validity_.get_cursor(slot) == layout_.get_row_count();
  if (is_successful || (is_rebuilt && dirty_row_count < failed_sessions.dirty_row_count)) failed_sessions.count = 0;
  if (failed_sessions.count <= kToleratedFailedSessionCount) {
    failed_sessions.dirty_row_count = dirty_row_count;
  } else {
    failed_sessions.duration = slots_[slot].disconnect_time - timeout_start_time;
  }
}

// If another member fails during the switch to a copy, too few others may be left to commit checkpoint `sequence`, and
// the member would count as a loss although both its disks work. Its old disk then gives the missing confirmation.
Task<> Membership::complete_switch(uint32_t member, MemberRecord old_record, uint64_t sequence) {
  const auto is_committed = [&] { return checkpointer_.is_committed(sequence); };
  const auto is_blocked = [&] { return sessions_.get_connected_members().get_count() + 1 == layout_.data_count; };
  // A member that hangs keeps its session for longer than a standby waits for a checkpoint.
  co_await context_.scope.wait_until(
      sessions_.changed, [&] { return is_committed() || is_blocked(); },
      get_time() + context_.options.lease_duration / 4);
  while (!context_.scope.is_stopped() && !is_committed() &&
         !(co_await confirm_switch(member, old_record, sequence)).ok()) {
    co_await context_.scope.sleep_for(context_.options.lease_duration / 4);
  }
}

Task<Status> Membership::confirm_switch(uint32_t member, const MemberRecord& old_record, uint64_t sequence) {
  const auto check_disk = [&](const Result<Superblock>& superblock) -> Status {
    ECVOL_RETURN_IF_ERROR(superblock.status());
    ECVOL_RETURN_IF_ERROR(check_term(*superblock));
    if (superblock->disk_uuid == old_record.disk_uuid && superblock->checkpoint.id >= old_record.confirmed) return {};
    return make_error(ErrorCode::kUnavailable, "disk {} is not the old disk of member {}", old_record.address, member);
  };
  // The first check comes before the reservation, which would disturb the disk's owner.
  const Probe probe = co_await probe_address(old_record.address);
  ECVOL_CO_RETURN_IF_ERROR(check_disk(probe.superblock));
  if (checkpointer_.is_committed(sequence)) co_return Status{};
  Result<DiskHandle> disk =
      co_await DiskHandle::reserve(connector_, old_record.address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  Result<Superblock> superblock = co_await disk->read_superblock();
  ECVOL_CO_RETURN_IF_ERROR(check_disk(superblock));
  ECVOL_CO_RETURN_IF_ERROR(co_await disk->write_promise(*superblock, context_.term));
  co_return co_await checkpointer_.write_to_old_disk(member, sequence, *disk, *std::move(superblock));
}

}  // namespace ecvol
