#include "engine/membership/member_copier.h"

#include "engine/membership/member_connector.h"

namespace ecvol {
namespace {

// From the admission of a write to the commit of the checkpoint that trims its record, with a margin.
constexpr int kDrainRoundTripCount = 40;

}  // namespace

MemberCopier::MemberCopier(MemberTable& table)
    : table_(table),
      context_(table.context),
      sessions_(table.sessions),
      validity_(table.validity),
      checkpointer_(table.checkpointer),
      incoming_slot_(table.layout.get_incoming_slot()) {
  if (table_.has_copy()) sessions_.incoming_copy = IncomingCopy{++copy_serial_, table_.state.copied_member};
}

void MemberCopier::start_copy(uint32_t member, Uuid disk_uuid, std::string address) {
  ECVOL_CHECK(!table_.has_copy(), member, table_.state.copied_member);
  for (AlternateRecord& alternate : table_.state.alternates) alternate.is_replacement &= alternate.member != member;
  table_.release_former_disk(member);
  table_.state.slots[member].has_abandoned_copy = false;
  table_.state.slots.emplace_back();
  table_.state.copied_member = member;
  sessions_.incoming_copy = IncomingCopy{++copy_serial_, member};
  table_.assign_disk(incoming_slot_, disk_uuid, std::move(address));
}

// Writes that started earlier go to the member alone. Until they are settled, the target stays disconnected and goes on
// collecting dirty rows (M13).
void MemberCopier::resume_copy() {
  std::vector<AlternateRecord>& alternates = table_.state.alternates;
  const auto alternate = std::ranges::find_if(alternates, [this](const AlternateRecord& entry) {
    return entry.is_replacement && (table_.has_session(entry.member) || table_.state.slots[entry.member].is_offline) &&
           sessions_.get_pending_writes(entry.member).is_previous_epoch_settled();
  });
  if (alternate == alternates.end()) return;
  const uint32_t member = table_.state.copied_member = alternate->member;
  MemberRecord& record = table_.state.slots.emplace_back(alternate->disk);
  const uint32_t alternate_slot = alternate->get_slot(table_.layout);
  alternates.erase(alternate);
  record.is_rebuilding = true;
  record.is_out_of_sync = record.is_offline = record.has_lost_fragments = false;
  sessions_.incoming_copy = IncomingCopy{++copy_serial_, member};
  sessions_.get_pending_writes(member).start_epoch();
  validity_.exchange_disks(alternate_slot, incoming_slot_);
  table_.adopt_record(incoming_slot_, UINT64_MAX);
  table_.record_out_of_sync(incoming_slot_);
  is_resuming_ = true;
}

void MemberCopier::cancel_copy() {
  if (std::exchange(is_resuming_, false)) validity_.remove_tracking_slot(table_.state.copied_member, incoming_slot_);
  table_.end_session(incoming_slot_, "the copy has ended");
  sessions_.incoming_copy = IncomingCopy{};
  table_.journals.hold_writes(TimePoint::min());
  held_record_count_ = UINT64_MAX;
  validity_.set_omittable(incoming_slot_, false);
  validity_.reset_slot(incoming_slot_, 0);
  checkpointer_.forget_confirmations(incoming_slot_);
  table_.get_member(incoming_slot_).vacate_slot();
  table_.state.slots.resize(table_.layout.get_member_count());
  checkpointer_.request_checkpoint(Urgency::kNow);
  sessions_.changed.notify_all();
}

BitMask MemberCopier::get_retiring_members() const {
  const bool is_at_end = table_.has_session(incoming_slot_) &&
                         validity_.get_cursor(incoming_slot_) == table_.layout.get_row_count() &&
                         validity_.count_marks(incoming_slot_, RowMark::kRepairable) == 0;
  return is_at_end ? BitMask::make_single(table_.state.copied_member) : BitMask{};
}

Duration MemberCopier::get_max_latency() const {
  Duration latency = table_.slots[incoming_slot_].latency.mean;
  for (const uint32_t member : sessions_.get_connected_members())
    latency = std::max(latency, table_.slots[member].latency.mean);
  return std::min(latency, context_.options.absence_timeout);
}

uint64_t MemberCopier::count_untrimmed_records() const {
  const std::vector<JournalState> states = table_.journals.get_states();
  const std::vector<uint64_t> heads = table_.journals.get_heads();
  uint64_t record_count = 0;
  for (size_t index = 0; index < heads.size(); ++index) record_count += heads[index] - states[index].tail;
  return record_count;
}

// A record has at least p + 1 fragments. Unless that many other members answer in time, the source drains only without
// new records.
void MemberCopier::drain_source() {
  checkpointer_.request_checkpoint(Urgency::kNextInterval);
  const uint32_t source = table_.state.copied_member;
  const BitMask other_members =
      sessions_.get_connected_members() - sessions_.slow_members.load() - BitMask::make_single(source);
  if (other_members.get_count() > table_.layout.parity_count || !table_.has_session(source) ||
      get_time() < next_hold_time_) {
    return;
  }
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

// In an outage the remaining rows cannot be decoded, so the disk that lacks fewer of them serves. Members that only
// reconnect are no outage. The source has the other rows, and must find a vacant alternate slot (M13).
bool MemberCopier::should_switch_in_outage() const {
  const uint32_t member = table_.state.copied_member;
  return outage_start_time_ <= get_time() - context_.options.absence_timeout &&
         table_.state.slots[member].is_out_of_sync && table_.has_vacant_alternate_slot() &&
         validity_.get_cursor(incoming_slot_) == table_.layout.get_row_count() &&
         validity_.count_current_rows(incoming_slot_) > validity_.count_current_rows(member);
}

// With k - 1 other members, the switch ends two working sessions and commits only if both disks can be opened again
// (M15). So their superblocks are read first. Starts that probe if it is due.
bool MemberCopier::is_probe_pending() {
  const BitMask other_members = sessions_.get_connected_members() - BitMask::make_single(table_.state.copied_member);
  if (other_members.get_count() >= table_.layout.data_count || probed_serial_ == copy_serial_ ||
      validity_.get_cursor(incoming_slot_) < table_.layout.get_row_count()) {
    return false;
  }
  if (get_time() >= next_probe_time_) {
    next_probe_time_ = kNoDeadline;
    context_.scope.get_tasks().spawn(probe_disks(copy_serial_));
  }
  return true;
}

Task<> MemberCopier::probe_disks(uint32_t copy_serial) {
  const uint32_t member = table_.state.copied_member;
  std::vector<Task<DiskProbe>> probes;
  for (const uint32_t slot : {member, incoming_slot_})
    probes.push_back(probe_disk(table_, table_.state.slots[slot].address));
  Status status;
  for (const DiskProbe& probe : co_await run_all(std::move(probes))) status.Update(probe.superblock.status());
  next_probe_time_ = status.ok() ? get_time() : get_time() + context_.timeouts.copy_target_timeout;
  if (status.ok()) {
    probed_serial_ = copy_serial;
  } else {
    context_.emit_event(EventSeverity::kWarning, "switch_postponed",
                        "member {} cannot switch to its copy until one more member is reachable: {}", member,
                        get_message(status));
  }
}

void MemberCopier::update_copy(bool may_switch) {
  outage_start_time_ =
      may_switch && sessions_.has_excess_loss() ? std::min(outage_start_time_, get_time()) : kNoDeadline;
  for (const uint32_t member : table_.layout.get_all_members()) {
    if (!table_.has_session(member) && !table_.get_member(member).is_in_state(ConnectionState::kSwitching))
      sessions_.record_switch_failure(member);
  }
  if (!table_.has_copy() && may_switch && !table_.is_changing()) resume_copy();
  if (!table_.has_copy()) return;
  const uint32_t member = table_.state.copied_member;
  if (is_resuming_ && sessions_.get_pending_writes(member).is_previous_epoch_settled()) {
    is_resuming_ = false;
    validity_.remove_tracking_slot(member, incoming_slot_);
    table_.adopt_record(incoming_slot_, checkpointer_.request_checkpoint(Urgency::kNow));
  }
  const Member& target = table_.get_member(incoming_slot_);
  if (table_.state.slots[incoming_slot_].is_offline) {
    context_.emit_event(EventSeverity::kInfo, "copy_cancelled",
                        "the copy of member {} is cancelled: its target was not adopted", member);
    return cancel_copy();
  }
  if (table_.has_absence_expired(incoming_slot_, context_.timeouts.copy_target_timeout) &&
      !(sessions_.has_excess_loss() && table_.state.slots[member].is_out_of_sync) &&
      !table_.has_required_blocks(member, incoming_slot_, {member})) {
    context_.emit_event(EventSeverity::kWarning, "copy_cancelled", "the copy of member {} to {} is cancelled: {}",
                        member, table_.state.slots[incoming_slot_].address, target.get_reason());
    table_.state.slots[member].has_abandoned_copy = true;
    // The target may have rows that its source lacks (M13). Its unsettled writes are repeated on the member.
    if (table_.state.slots[member].is_out_of_sync) {
      validity_.set_omittable(incoming_slot_, false);
      table_.retain_disk(member, incoming_slot_, table_.state.slots[incoming_slot_]);
    }
    cancel_copy();
    return;
  }
  if (!may_switch || table_.is_changing() || !table_.has_session(incoming_slot_) || !sessions_.has_quorum() ||
      !table_.can_switch() || is_probe_pending()) {
    return;
  }
  // Rows that need the source would wait for it without end, so the target takes over as a spare would.
  const bool is_complete =
      validity_.count_marks(incoming_slot_, RowMark::kRepairable) == 0 && validity_.try_finish_sync(incoming_slot_);
  if (!is_complete && !should_switch_in_outage() && !table_.is_replaceable(member)) return;
  const bool is_drained = table_.journals.try_retire_member(member);
  if (!is_drained && !table_.state.slots[member].is_out_of_sync) {
    // The target may disconnect meanwhile, and must not hold the tails then.
    validity_.set_omittable(incoming_slot_, target.get_sync_state() != SyncState::kRecording);
    if (target.get_sync_state() == SyncState::kInvalidatable) validity_.set_invalidatable(incoming_slot_);
    drain_source();
    return;
  }
  switch_to_copy(is_complete, !is_drained);
  const std::string& address = table_.state.slots[member].address;
  if (is_complete) {
    context_.counters.completed_copies.add();
  } else {
    context_.emit_event(EventSeverity::kInfo, "rebuild_started",
                        "the source of the copy is given up, and member {} is rebuilt onto {}", member, address);
  }
}

void MemberCopier::switch_to_copy(bool is_complete, bool has_lost_fragments) {
  const uint32_t member = table_.state.copied_member;
  sessions_.record_switch(member);
  table_.end_session(member, "switching to the copy");
  sessions_.get_statistics(member).assign_counts(sessions_.get_statistics(incoming_slot_));
  MemberRecord& record = table_.state.slots[member];
  const MemberRecord old_record = record;
  if (has_lost_fragments) {
    table_.record_previous_disk(member);
  } else {
    std::erase_if(table_.state.previous_disks,
                  [&](const PreviousDiskRecord& entry) { return entry.disk.disk_uuid == record.disk_uuid; });
  }
  const MemberRecord& copy = table_.state.slots[incoming_slot_];
  record.disk_uuid = copy.disk_uuid;
  record.address = copy.address;
  record.confirmed = copy.confirmed;
  record.is_offline = record.is_copy_declined = record.has_abandoned_copy = false;
  MemberTable::SlotEntry& slot = table_.slots[member];
  if (has_lost_fragments) {
    record.has_lost_fragments = true;
    slot.lost_fragment_heads = table_.journals.get_heads();
  }
  checkpointer_.forget_confirmations(member);
  // Neither slot omits a write meanwhile.
  validity_.set_omittable(member, false);
  validity_.set_omittable(incoming_slot_, false);
  validity_.exchange_disks(member, incoming_slot_);
  if (!is_complete) table_.retain_disk(member, incoming_slot_, old_record);
  record.is_rebuilding |= validity_.get_cursor(member) < table_.layout.get_row_count();
  ECVOL_CHECK(record.is_out_of_sync || !record.is_rebuilding, member, validity_.get_cursor(member));

  const uint64_t sequence = table_.begin_switch(member, old_record);
  slot.latency = {};
  slot.absence_timer = table_.slots[incoming_slot_].absence_timer;
  slot.member.switch_to_copy(table_.get_member(incoming_slot_), sequence, get_time());
  if (record.is_out_of_sync) slot.member.record_out_of_sync(sequence);
  cancel_copy();
  start_confirmation(sequence);
  context_.scope.get_tasks().spawn(watch_target(member, table_.state.slots[member].address, sequence));
}

// The target has no session while a slow source confirms, so nothing else would reveal its failure in time (P4).
Task<> MemberCopier::watch_target(uint32_t member, std::string address, uint64_t sequence) {
  while (co_await context_.scope.sleep_for(context_.options.absence_timeout)) {
    if (checkpointer_.is_committed(sequence)) co_return;
    const DiskProbe probe = co_await probe_disk(table_, address);
    if (!probe.superblock.ok() && !checkpointer_.is_committed(sequence))
      co_return sessions_.record_switch_failure(member);
  }
}

void MemberCopier::start_confirmation(uint64_t sequence, bool is_revertible) {
  const SwitchRecord& entry = table_.state.pending_switches.front();
  context_.scope.get_tasks().spawn(complete_switch(entry, table_.state.slots[entry.member], sequence, is_revertible));
}

// The member has no session until checkpoint `sequence` is committed. If only k - 1 others are left, its two disks give
// the missing confirmation together, which makes k disks of the old and k of the new membership (M15).
Task<> MemberCopier::complete_switch(SwitchRecord entry, MemberRecord new_record, uint64_t sequence,
                                     bool is_revertible) {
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
    if (is_revertible && results.front().ok() && is_blocked() && !is_committed() && !context_.scope.is_stopped() &&
        table_.try_revert_switch(new_record.disk_uuid)) {
      co_return context_.emit_event(EventSeverity::kWarning, "switch_reverted", "member {} keeps disk {}: {}",
                                    entry.member, entry.outgoing_disk.address, get_message(results.back()));
    }
    co_await context_.scope.sleep_for(delay);
  }
}

Task<Status> MemberCopier::attempt_confirmation(uint32_t member, const MemberRecord& record, uint64_t sequence) {
  const Status status = co_await confirm_switch(record, sequence);
  if (!status.ok() && !checkpointer_.is_committed(sequence)) sessions_.record_switch_failure(member);
  co_return status;
}

Task<Status> MemberCopier::confirm_switch(const MemberRecord& record, uint64_t sequence) {
  Result<ReservedDisk> reserved =
      co_await reserve_recorded_disk(table_, record, [&] { return checkpointer_.is_committed(sequence); });
  if (!reserved.ok()) co_return reserved.status();
  co_return co_await checkpointer_.write_switch_checkpoint(sequence, reserved->disk, std::move(reserved->superblock));
}

}  // namespace ecvol
