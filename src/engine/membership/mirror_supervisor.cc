#include "engine/membership/mirror_supervisor.h"

#include "engine/membership/member_connector.h"

namespace ecvol {
namespace {

// From the admission of a write to the commit of the checkpoint that trims its record, with a margin.
constexpr int kDrainRoundTripCount = 40;

}  // namespace

MirrorSupervisor::MirrorSupervisor(MemberTable& table)
    : table_(table),
      context_(table.context),
      sessions_(table.sessions),
      validity_(table.validity),
      checkpointer_(table.checkpointer),
      probed_generations_(table.slots.size()),
      next_search_times_(table.slots.size(), TimePoint::min()) {}

MirrorState MirrorSupervisor::get_state(uint32_t slot) const {
  const uint32_t member = table_.state.get_member(slot);
  const MemberRecord& primary = table_.state.slots[member];
  const uint64_t row_count = table_.layout.get_row_count();
  MirrorState state{.role = table_.state.slots[slot].role,
                    .is_connected = table_.has_session(slot),
                    .is_complete = validity_.count_current_rows(slot) == row_count,
                    .has_damage = validity_.count_marks(slot, RowMark::kRepairable) != 0,
                    .is_given_up = table_.has_absence_expired(slot, context_.timeouts.copy_target_timeout),
                    .is_primary_offline = primary.is_offline,
                    .is_primary_connected = table_.has_session(member),
                    .parity_count = table_.layout.parity_count,
                    .other_lost_count = (sessions_.get_lost_members() - BitMask::make_single(member)).get_count()};
  if (primary.is_out_of_sync) {
    state.primary_sync = validity_.get_cursor(member) < row_count ? PrimarySync::kRebuilding : PrimarySync::kCatchingUp;
  } else if (primary.is_rebuilding) {
    state.primary_sync = PrimarySync::kUnrecorded;
  }
  if (table_.is_given_up(member)) {
    state.primary_absence = PrimaryAbsence::kGivenUp;
  } else if (primary.address.empty() || table_.has_absence_expired(member, context_.options.absence_timeout)) {
    state.primary_absence = PrimaryAbsence::kLasting;
  }
  return state;
}

bool MirrorSupervisor::has_required_blocks(uint32_t slot) {
  if (get_time() < next_search_times_[slot]) return true;
  if (!table_.has_required_blocks(slot, BitMask::make_single(table_.state.get_member(slot)))) return false;
  next_search_times_[slot] = get_time() + context_.timeouts.spare_poll_interval;
  return true;
}

void MirrorSupervisor::update_mirrors() {
  for (const uint32_t member : table_.layout.get_all_members()) {
    if (!table_.has_session(member) && !table_.get_member(member).is_in_state(ConnectionState::kSwitching))
      sessions_.record_switch_failure(member);
  }
  std::vector<uint32_t> candidates;
  BitMask sources;  // Of the copies that have reached the last row.
  for (const uint32_t slot : table_.list_mirrors()) {
    const MirrorState state = get_state(slot);
    if (state.role == SlotRole::kCopyTarget && state.is_connected && !state.has_damage &&
        validity_.get_cursor(slot) == table_.layout.get_row_count()) {
      sources.insert(table_.state.get_member(slot));
    }
    const MirrorAction action = decide_mirror_action(state);
    if (action == MirrorAction::kSwitch) candidates.push_back(slot);
    // A pending switch may be reverted to its outgoing disk.
    if (!table_.state.pending_switches.empty()) continue;
    if (action == MirrorAction::kCancel && !has_required_blocks(slot)) cancel_copy(slot);
    if (action == MirrorAction::kRelease && !has_required_blocks(slot)) table_.release_mirror(slot);
  }
  if (sources.is_empty() && !retiring_members_.is_empty()) end_drain();
  // A record needs p + 1 members, so only one source drains at a time.
  retiring_members_ = sources.take_lowest(1);
  // A member that is out of sync goes first, and of its mirrors the one that lacks the fewest rows.
  std::ranges::sort(candidates, std::greater(), [this](uint32_t slot) {
    return std::tuple(table_.state.slots[table_.state.get_member(slot)].is_out_of_sync,
                      validity_.count_current_rows(slot), ~slot);
  });
  if (table_.is_changing() || !sessions_.has_quorum() || !table_.can_switch()) return;
  for (const uint32_t slot : candidates) {
    if (try_start_switch(slot)) return;
  }
}

void MirrorSupervisor::cancel_copy(uint32_t slot) {
  const uint32_t member = table_.state.get_member(slot);
  context_.emit_event(EventSeverity::kWarning, "copy_cancelled", "the copy of member {} to {} is cancelled: {}", member,
                      table_.state.slots[slot].address, table_.get_member(slot).get_reason());
  table_.state.slots[member].has_abandoned_copy = true;
  table_.end_copy(slot);
}

bool MirrorSupervisor::try_start_switch(uint32_t slot) {
  const uint32_t member = table_.state.get_member(slot);
  const bool is_in_sync = !table_.state.slots[member].is_out_of_sync;
  if (is_probe_pending(slot)) return false;
  // From here on no write is omitted on the mirror, so one that is complete stays so.
  const bool is_complete = validity_.try_finish_sync(slot);
  if (is_in_sync && !is_complete) return false;
  const bool is_drained = table_.journals.try_retire_member(member);
  if (is_drained || !is_in_sync) {
    switch_disks(slot, is_complete, !is_drained);
    return true;
  }
  // The target may disconnect meanwhile, and must not hold the tails then.
  const SyncState sync_state = table_.get_member(slot).get_sync_state();
  validity_.set_omittable(slot, sync_state != SyncState::kRecording);
  if (sync_state == SyncState::kInvalidatable) validity_.set_invalidatable(slot);
  if (!table_.has_session(member)) return false;
  retiring_members_ = BitMask::make_single(member);
  drain_source(member);
  return true;
}

Duration MirrorSupervisor::get_max_latency() const {
  Duration latency{};
  for (const uint32_t slot : sessions_.get_connected_slots()) {
    if (table_.state.slots[slot].has_active_role()) latency = std::max(latency, table_.slots[slot].latency.mean);
  }
  return std::min(latency, context_.options.absence_timeout);
}

uint64_t MirrorSupervisor::count_untrimmed_records() const {
  const std::vector<JournalState> states = table_.journals.get_states();
  const std::vector<uint64_t> heads = table_.journals.get_heads();
  uint64_t record_count = 0;
  for (size_t index = 0; index < heads.size(); ++index) record_count += heads[index] - states[index].tail;
  return record_count;
}

// A record has at least p + 1 fragments. Unless that many other members answer in time, the source drains only without
// new records.
void MirrorSupervisor::drain_source(uint32_t source) {
  checkpointer_.request_checkpoint(Urgency::kNextInterval);
  const BitMask other_members =
      sessions_.get_connected_members() - sessions_.slow_members.load() - BitMask::make_single(source);
  if (other_members.get_count() > table_.layout.parity_count || get_time() < next_hold_time_) return;
  // Holds follow each other while they shrink the backlog, which would grow again during a longer interval.
  const uint64_t record_count = count_untrimmed_records();
  if (record_count >= std::exchange(held_record_count_, record_count)) {
    held_record_count_ = UINT64_MAX;
    next_hold_time_ = get_time() + context_.timeouts.switch_hold_interval;
    return;
  }
  // A held write starts before the next hold.
  const Duration latency = get_max_latency();
  const TimePoint end_time =
      get_time() + std::max(context_.timeouts.switch_hold_duration, kDrainRoundTripCount * latency);
  table_.journals.hold_writes(end_time);
  next_hold_time_ = end_time + 2 * latency + context_.options.checkpoint_interval;
}

void MirrorSupervisor::end_drain() {
  table_.journals.hold_writes(TimePoint::min());
  held_record_count_ = UINT64_MAX;
  retiring_members_ = {};
}

// With k - 1 other members, the switch ends two working sessions and commits only if both disks can be opened again
// (M15). So their superblocks are read first. Starts that probe if it is due.
bool MirrorSupervisor::is_probe_pending(uint32_t slot) {
  const BitMask other_members = sessions_.get_connected_members() - BitMask::make_single(table_.state.get_member(slot));
  if (other_members.get_count() >= table_.layout.data_count ||
      probed_generations_[slot] == validity_.get_generation(slot)) {
    return false;
  }
  if (get_time() >= next_probe_time_) {
    next_probe_time_ = kNoDeadline;
    context_.scope.get_tasks().spawn(probe_disks(slot));
  }
  return true;
}

Task<> MirrorSupervisor::probe_disks(uint32_t slot) {
  const uint32_t member = table_.state.get_member(slot);
  const uint64_t generation = validity_.get_generation(slot);
  std::vector<Task<DiskProbe>> probes;
  for (const uint32_t probed_slot : {member, slot})
    probes.push_back(probe_disk(table_, table_.state.slots[probed_slot].address));
  Status status;
  for (const DiskProbe& probe : co_await run_all(std::move(probes))) status.Update(probe.superblock.status());
  next_probe_time_ = status.ok() ? get_time() : get_time() + context_.timeouts.copy_target_timeout;
  if (status.ok()) {
    probed_generations_[slot] = generation;
  } else {
    context_.emit_event(EventSeverity::kWarning, "switch_postponed",
                        "member {} cannot switch to its other disk until one more member is reachable: {}", member,
                        get_message(status));
  }
}

void MirrorSupervisor::switch_disks(uint32_t slot, bool is_complete, bool has_lost_fragments) {
  const uint32_t member = table_.state.get_member(slot);
  const SlotRole incoming_role = table_.state.slots[slot].role;
  const MemberRecord outgoing_disk = table_.state.slots[member];
  const bool has_spare_member = get_state(slot).other_lost_count < table_.layout.parity_count;
  // A replacement that makes way for the former disk continues as a copy.
  const bool continues_as_copy =
      incoming_role == SlotRole::kFormer && !outgoing_disk.address.empty() && !table_.state.find_copy_target(member);
  sessions_.record_switch(member);
  const uint64_t sequence =
      table_.begin_switch(slot, continues_as_copy ? SlotRole::kCopyTarget : SlotRole::kFormer, has_lost_fragments);
  const bool is_copy_finished = incoming_role == SlotRole::kCopyTarget && is_complete;
  const bool is_needless =
      is_copy_finished && has_spare_member && !table_.has_required_blocks(slot, BitMask::make_single(member));
  if (is_needless || (!continues_as_copy && validity_.count_current_rows(slot) == 0)) table_.release_mirror(slot);
  end_drain();
  report_switch(member, incoming_role, is_complete, outgoing_disk);
  start_confirmation(sequence, incoming_role);
  context_.scope.get_tasks().spawn(watch_target(member, table_.state.slots[member].address, sequence));
}

void MirrorSupervisor::report_switch(uint32_t member, SlotRole incoming_role, bool is_complete,
                                     const MemberRecord& outgoing_disk) {
  const std::string& address = table_.state.slots[member].address;
  if (incoming_role == SlotRole::kFormer) {
    context_.emit_event(EventSeverity::kInfo, "disk_restored", "member {} uses disk {} again, which lacks {} rows",
                        member, address, table_.layout.get_row_count() - validity_.count_current_rows(member));
  } else if (!is_complete) {
    context_.emit_event(EventSeverity::kInfo, "rebuild_started",
                        "the source of the copy is given up, and member {} is rebuilt onto {}", member, address);
  } else {
    context_.counters.completed_copies.add();
    if (!table_.state.find_slot(outgoing_disk.disk_uuid)) return;
    context_.emit_event(EventSeverity::kInfo, "copy_source_kept",
                        "member {} switches to {}; keep disk {} connected until the event copy_finished, because some "
                        "rows have no spare block",
                        member, address, outgoing_disk.address);
  }
}

// The target has no session while a slow source confirms, so nothing else would reveal its failure in time (P4).
Task<> MirrorSupervisor::watch_target(uint32_t member, std::string address, uint64_t sequence) {
  while (co_await context_.scope.sleep_for(context_.options.absence_timeout)) {
    if (checkpointer_.is_committed(sequence)) co_return;
    const DiskProbe probe = co_await probe_disk(table_, address);
    if (!probe.superblock.ok() && !checkpointer_.is_committed(sequence))
      co_return sessions_.record_switch_failure(member);
  }
}

void MirrorSupervisor::start_confirmation(uint64_t sequence, std::optional<SlotRole> incoming_role) {
  const SwitchRecord& entry = table_.state.pending_switches.front();
  context_.scope.get_tasks().spawn(complete_switch(entry, table_.state.slots[entry.member], sequence, incoming_role));
}

// The member has no session until checkpoint `sequence` is committed. If only k - 1 others are left, its two disks give
// the missing confirmation together, which makes k disks of the old and k of the new membership (M15).
Task<> MirrorSupervisor::complete_switch(SwitchRecord entry, MemberRecord new_record, uint64_t sequence,
                                         std::optional<SlotRole> incoming_role) {
  const Duration delay = context_.timeouts.switch_confirmation_delay;
  const auto is_committed = [&] { return checkpointer_.is_committed(sequence); };
  const auto is_blocked = [&] { return sessions_.get_connected_members().get_count() + 1 == table_.layout.data_count; };
  // A member that hangs keeps its session for longer than a standby waits for a checkpoint.
  co_await context_.scope.wait_until(
      sessions_.changed, [&] { return is_committed() || is_blocked(); }, get_time() + delay);
  while (!context_.scope.is_stopped() && !is_committed()) {
    std::vector<Task<Status>> confirmations;
    confirmations.push_back(attempt_confirmation(entry.member, entry.outgoing_disk, sequence));
    confirmations.push_back(attempt_confirmation(entry.member, new_record, sequence));
    const std::vector<Status> results = co_await run_all(std::move(confirmations));
    if (std::ranges::all_of(results, &Status::ok))
      co_return checkpointer_.record_switch_confirmation(entry.member, sequence);
    if (incoming_role && results.front().ok() && is_blocked() && !is_committed() && !context_.scope.is_stopped() &&
        table_.try_revert_switch(new_record.disk_uuid, *incoming_role)) {
      co_return context_.emit_event(EventSeverity::kWarning, "switch_reverted", "member {} keeps disk {}: {}",
                                    entry.member, entry.outgoing_disk.address, get_message(results.back()));
    }
    co_await context_.scope.sleep_for(delay);
  }
}

Task<Status> MirrorSupervisor::attempt_confirmation(uint32_t member, const MemberRecord& record, uint64_t sequence) {
  const Status status = co_await confirm_switch(record, sequence);
  if (!status.ok() && !checkpointer_.is_committed(sequence)) sessions_.record_switch_failure(member);
  co_return status;
}

Task<Status> MirrorSupervisor::confirm_switch(const MemberRecord& record, uint64_t sequence) {
  Result<ReservedDisk> reserved =
      co_await reserve_recorded_disk(table_, record, [&] { return checkpointer_.is_committed(sequence); });
  if (!reserved.ok()) co_return reserved.status();
  co_return co_await checkpointer_.write_switch_checkpoint(sequence, reserved->disk, std::move(reserved->superblock));
}

}  // namespace ecvol
