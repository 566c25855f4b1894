#include "engine/membership/membership.h"

#include <algorithm>

#include "engine/membership/drive_records.h"
#include "engine/membership/failure_monitor.h"
#include "engine/membership/slow_disk_monitor.h"
#include "engine/takeover/takeover_order.h"

namespace ecvol {
namespace {

// A row with an unreadable block may need the evicted member, whose write then stays in the journal (A12). So a member
// counts as lost only if it has more such blocks than one record can hold rows (S7), or if read errors have recently
// kept ending its sessions, as the reads before the omissions would do again.
bool can_tolerate_eviction(const MemberTable& table, uint32_t slot) {
  const Layout& layout = table.layout;
  const uint64_t max_held_row_count = layout.get_max_record_block_count() / layout.get_member_count();
  const TimePoint min_failure_time = get_time() - table.context.timeouts.failed_read_history_duration;
  BitMask damaged_members;
  for (const uint32_t member : layout.get_all_members() - BitMask::make_single(slot)) {
    const DefectList& defects = table.validity.get_defects(member);
    if (defects.defective_rows.get_count() + defects.unconfirmed_rows.get_count() > max_held_row_count ||
        table.sessions.get_activity(member).failed_reads.get_isolated_failure_time() > min_failure_time) {
      damaged_members.insert(member);
    }
  }
  // A disk that is out of sync counts as lost already, but a damaged row may need its valid block. A mirror holds no
  // tail for that.
  if (table.state.slots[slot].is_out_of_sync && (damaged_members.is_empty() || slot >= layout.get_member_count()))
    return true;
  const BitMask lost_members = table.sessions.get_lost_members() | damaged_members | BitMask::make_single(slot);
  return lost_members.get_count() <= layout.parity_count;
}

}  // namespace

Membership::Membership(Context& context, Sessions& sessions, Validity& validity, Checkpointer& checkpointer,
                       JournalTracker& journals, DiskConnector& connector, const TakeoverResult& takeover,
                       std::function<void()> view_handler)
    : context_(context),
      layout_(context.layout),
      sessions_(sessions),
      validity_(validity),
      checkpointer_(checkpointer),
      observed_members_(takeover.observed_members),
      view_handler_(std::move(view_handler)),
      table_(context, sessions, validity, checkpointer, journals, connector, takeover),
      connector_(table_, takeover.addresses),
      spares_(table_, takeover.addresses),
      committed_(takeover.newest.checkpoint),
      serving_time_(get_time()),
      view_(make_view()) {}

void Membership::start() {
  TaskGroup& tasks = context_.scope.get_tasks();
  table_.activate_disks(committed_sequence_);
  if (!table_.state.pending_switches.empty()) mirrors_.start_confirmation(checkpointer_.request_switch_checkpoint());
  tasks.spawn(checkpointer_.run({
      .build_checkpoint = [this] { return build_checkpoint(); },
      .on_confirmation = [this](uint32_t slot, CheckpointId id) { handle_confirmation(slot, id); },
      .on_commit = [this](const Checkpoint& checkpoint) { handle_commit(checkpoint); },
  }));
  connector_.start();
  tasks.spawn(supervise());
  tasks.spawn(monitor_latencies(table_));
  tasks.spawn(monitor_failures(table_));
}

void Membership::start_service(std::function<bool()> is_journal_half_full) {
  is_journal_half_full_ = std::move(is_journal_half_full);
  is_in_service_ = true;
  // A member that recovery did not wait for is recorded as absent, or it would hold the journal tails until it
  // connects.
  for (const uint32_t index : layout_.get_all_members()) {
    Member& member = table_.get_member(index);
    if (member.is_in_state(ConnectionState::kConnecting))
      member.record_failure(ConnectionState::kUnreachable, "too slow to connect during the takeover", get_time());
  }
  for (const uint32_t member : get_members_with_lost_fragments())
    table_.slots[member].lost_fragment_heads = table_.journals.get_heads();
  spares_.start();
  sessions_.changed.notify_all();
}

Task<> Membership::supervise() {
  while (true) {
    const uint64_t ticket = sessions_.changed.get_ticket();
    if (context_.scope.is_stopped()) co_return;
    if (!sessions_.has_quorum()) {
      quorum_time_.reset();
      if (is_in_service_) sessions_.record_quorum_loss();
    } else if (!quorum_time_) {
      quorum_time_ = get_time();
    }
    evict_lagging_member();
    for (const uint32_t member : layout_.get_all_members()) update_member(member);
    if (table_.activate_disks(committed_sequence_)) sessions_.changed.notify_all();
    for (uint32_t slot = 0; slot < table_.state.slots.size(); ++slot) {
      // Time in which the controller reaches fewer than k members shows no failure of this disk.
      const Member& member = table_.get_member(slot);
      // Nor does the first attempt to connect, until it fails: a disk that was just claimed or copied to has answered.
      const bool is_first_attempt =
          member.is_in_state(ConnectionState::kConnecting) || member.is_in_state(ConnectionState::kSwitching);
      const bool is_absent =
          quorum_time_ && member.can_connect() && !is_first_attempt && !member.is_in_state(ConnectionState::kConnected);
      table_.slots[slot].absence_timer.update_absence(is_absent, get_time(), sessions_.pause_detector);
    }
    if (is_in_service_) mirrors_.update_mirrors();
    update_invalidatable_slots();
    publish_connecting_mirrors();
    sessions_.avoided_members = sessions_.out_of_sync_members.load() | mirrors_.get_retiring_members();
    connector_.wake_attempts();
    report_outage();
    sessions_.update_switch_wait();
    if (is_in_service_) redundancy_timer_.update_durations(sessions_.has_redundancy(), get_time());
    publish_view();
    const bool is_steady =
        get_lost_members().is_empty() && !table_.has_copy() && sessions_.get_members_with_connected_mirror().is_empty();
    co_await sessions_.changed.wait(
        ticket, get_time() + (is_steady ? lag_monitor_.get_check_interval() : context_.options.checkpoint_interval));
  }
}

// Recovery repeats its reads until they succeed, so they must not fail fast.
void Membership::report_outage() {
  sessions_.set_outage(is_in_service_ && !is_recovery_blocked_ && sessions_.has_excess_loss());
}

void Membership::set_recovery_blocked(bool is_blocked) {
  is_recovery_blocked_ = is_blocked;
  report_outage();
}

void Membership::update_member(uint32_t member) {
  MemberRecord& record = table_.state.slots[member];
  record.is_rebuilding |= validity_.get_cursor(member) < layout_.get_row_count();
  if (record.has_lost_fragments && is_in_service_ &&
      std::ranges::equal(committed_.journals, table_.slots[member].lost_fragment_heads, std::greater_equal<>(),
                         &JournalState::tail)) {
    table_.clear_lost_fragments(member);
  }
  if (record.is_out_of_sync) {
    // With more than p members lost, the tails pass the lost fragments only after a member has returned to sync.
    const bool awaits_tails = record.has_lost_fragments && !sessions_.has_excess_loss();
    if (table_.has_session(member) && is_in_service_ && !awaits_tails && validity_.try_finish_sync(member))
      table_.record_in_sync(member);
  } else if (table_.can_record_absence() && is_absence_due(member)) {
    table_.record_out_of_sync(member);
    context_.counters.absences.add();
    context_.emit_event(EventSeverity::kWarning, "member_absent", "member {} at {} is absent: {}", member,
                        record.address, table_.get_member(member).get_reason());
  }
}

bool Membership::is_absence_due(uint32_t member) const {
  const Member& state = table_.get_member(member);
  if (!quorum_time_) return false;
  const Duration absence = get_time() - std::max(state.get_disconnect_time(), *quorum_time_);
  const Duration grace = context_.options.reconnect_grace;
  switch (state.get_connection_state()) {
    case ConnectionState::kVacant:
    case ConnectionState::kConnecting:
    case ConnectionState::kConnected:
      return false;
    case ConnectionState::kSwitching:
      return absence >= context_.options.absence_timeout + grace;
    case ConnectionState::kAssigned:
    case ConnectionState::kOffline:
      return absence >= grace;
    case ConnectionState::kUnreachable:
    case ConnectionState::kFailed:
      // After an outage of many disks, each gets another attempt before it uses up one of the p records.
      return absence >= grace && state.get_failure_time() >= quorum_time_;
  }
  return false;
}

// A commit alone may rest on members that are out of sync, while one that counts as in sync is dead. Rows that the
// absent member then missed would be undecodable for good, although it only left for a moment.
void Membership::update_invalidatable_slots() {
  for (uint32_t slot = 0; slot < table_.state.slots.size(); ++slot) {
    Member& member = table_.get_member(slot);
    if (member.get_sync_state() != SyncState::kOmittable) continue;
    // A write would invalidate its row on a disk that is only between two sessions for a switch or a takeover (M13).
    const bool is_mirror = slot >= layout_.get_member_count();
    const bool may_have_switched = is_mirror || !validity_.get_mirror_slots(slot).is_empty() ||
                                   validity_.count_current_rows(slot) == layout_.get_row_count();
    if (may_have_switched && member.is_awaiting_first_attempt()) continue;
    const CheckpointId id{context_.term, member.get_record_sequence()};
    const auto current_member_count = std::ranges::count_if(
        std::span(table_.state.slots).first(layout_.get_member_count()),
        [&](const MemberRecord& record) { return !record.is_out_of_sync && record.confirmed >= id; });
    if (current_member_count < layout_.data_count && !is_mirror) continue;
    member.set_sync_state(SyncState::kInvalidatable);
    validity_.set_invalidatable(slot);
    sessions_.changed.notify_all();
  }
}

void Membership::publish_connecting_mirrors() {
  BitMask slots;
  for (const uint32_t slot : table_.list_mirrors()) {
    if (table_.get_member(slot).is_awaiting_first_attempt()) slots.insert(slot);
  }
  if (sessions_.connecting_mirrors.exchange(slots) != slots) sessions_.changed.notify_all();
}

// A slow or silent disk holds the journal tails while it has a session, and writes stall once the journal is full.
void Membership::evict_lagging_member() {
  for (const uint32_t slot : lag_monitor_.find_slow_slots(is_in_service_ && is_journal_half_full_())) {
    if (slot >= table_.state.slots.size() || !table_.has_session(slot)) continue;
    if (!can_tolerate_eviction(table_, slot)) continue;
    table_.record_out_of_sync(slot);
    if (is_in_service_) sessions_.get_statistics(slot).evicted_session_id = sessions_.get_session_id(slot);
    connector_.evict_disk(
        slot, fmt::format("writes take more than {:.1f} s", to_seconds(lag_monitor_.get_lag(slot, get_time()))));
    context_.counters.evictions.add();
    context_.emit_event(EventSeverity::kWarning, "member_slow", "disk {} is too slow and is left out for {} s",
                        table_.state.slots[slot].address, to_seconds(context_.options.absence_timeout));
    return;
  }
}

Checkpoint Membership::build_checkpoint() {
  Checkpoint& state = table_.state;
  // A standby relies on this verdict alone (M10). A member that is still connecting may be only slow.
  BitMask lost_members;
  BitMask failing_members;
  for (const uint32_t index : context_.layout.get_all_members()) {
    const Member& member = table_.get_member(index);
    if (member.has_io_error()) failing_members.insert(index);
    if (state.slots[index].is_out_of_sync || member.is_in_state(ConnectionState::kUnreachable) ||
        member.is_in_state(ConnectionState::kFailed))
      lost_members.insert(index);
  }
  if (lost_members.get_count() <= context_.layout.parity_count && !is_recovery_blocked_) serving_time_ = get_time();
  state.failing_members = failing_members.bits;
  state.uncommitted_absences = list_uncommitted_absences(layout_, committed_, state).bits;
  state.can_serve = get_time() - serving_time_ < context_.options.lease_duration;
  // The disks of a server that shuts down may stop before the controller, so only a longer outage counts as known.
  if (is_in_service_ && !sessions_.awaits_late_members && !sessions_.has_excess_loss())
    known_outage_time_ = get_time() + context_.options.spare_timeout;
  state.awaits_late_members = sessions_.awaits_late_members || get_time() < known_outage_time_;
  state.journals = table_.journals.get_states();
  state.journal_region = table_.journals.get_region_state();
  for (uint32_t slot = 0; slot < state.slots.size(); ++slot) {
    const DriveIdentity& drive = table_.get_member(slot).get_drive_identity();
    state.slots[slot].model = drive.model;
    state.slots[slot].serial_number = drive.serial_number;
    state.slots[slot].drive_slot = drive.slot;
    state.slots[slot].server = drive.server;
    state.slots[slot].rack = drive.rack;
    state.slots[slot].media_error_count = sessions_.get_statistics(slot).media_error_count;
    state.slots[slot].checksum_error_count = sessions_.get_statistics(slot).checksum_error_count;
  }
  update_drive_records(state, std::span(built_slots_).first(layout_.get_member_count()));
  built_slots_ = state.slots;
  return state;
}

void Membership::handle_confirmation(uint32_t slot, CheckpointId id) {
  MemberRecord& record = table_.state.slots.at(slot);
  ECVOL_CHECK(id >= record.confirmed, slot, id.term, id.sequence, record.confirmed.term, record.confirmed.sequence);
  record.confirmed = id;
  const uint64_t cursor = validity_.get_cursor(slot);
  table_.slots[slot].absence_timer.record_confirmation(
      {.cursor = cursor,
       .is_rebuilt = cursor == layout_.get_row_count(),
       .dirty_row_count = validity_.count_marks(slot, RowMark::kDirty),
       .is_blocked = !is_in_service_ || is_rebuild_held() || sessions_.has_excess_loss(),
       .has_refused_write = sessions_.get_activity(slot).write_refusal_time.load() >
                            get_time() - context_.timeouts.stable_session_duration});
  update_invalidatable_slots();
}

void Membership::handle_commit(const Checkpoint& checkpoint) {
  committed_sequence_ = checkpoint.id.sequence;
  table_.state.lineage.committed_id = checkpoint.id;
  table_.end_committed_switch(checkpoint);
  bool is_changed = table_.activate_disks(committed_sequence_);
  for (uint32_t slot = 0; slot < table_.state.slots.size(); ++slot) {
    Member& member = table_.get_member(slot);
    if (member.get_sync_state() != SyncState::kRecording || member.get_record_sequence() > committed_sequence_)
      continue;
    member.set_sync_state(SyncState::kOmittable);
    validity_.set_omittable(slot, true);
    is_changed = true;
  }
  update_invalidatable_slots();
  table_.journals.trim_journals(checkpoint.journals);
  const Checkpoint previous = std::exchange(committed_, checkpoint);
  publish_view();
  report_finished_copies(previous);
  for (const uint32_t member : layout_.get_all_members()) {
    if (!previous.slots[member].is_out_of_sync || checkpoint.slots[member].is_out_of_sync) continue;
    context_.counters.resynchronizations.add();
    context_.emit_event(EventSeverity::kInfo, "member_in_sync", "member {} at {} is in sync", member,
                        checkpoint.slots[member].address);
  }
  if (is_changed) sessions_.changed.notify_all();
}

void Membership::report_finished_copies(const Checkpoint& previous) {
  for (const SwitchRecord& entry : previous.pending_switches) {
    const MemberRecord& record = committed_.slots[entry.member];
    if (committed_.pending_switches.empty() && !record.is_rebuilding && !entry.outgoing_disk.address.empty() &&
        !committed_.find_copy_target(entry.member)) {
      unreported_copies_.push_back(entry);
    }
  }
  std::erase_if(unreported_copies_, [this](const SwitchRecord& copy) {
    const auto is_source = [&](const PreviousDiskRecord& entry) {
      return entry.disk.disk_uuid == copy.outgoing_disk.disk_uuid;
    };
    // A source that has become the primary again ends the wait without an event.
    if (const std::optional<uint32_t> slot = committed_.find_slot(copy.outgoing_disk.disk_uuid))
      return committed_.slots[*slot].has_active_role();
    if (std::ranges::any_of(committed_.previous_disks, is_source)) return false;
    context_.emit_event(EventSeverity::kInfo, "copy_finished", "member {} is now {}; its previous disk can be removed",
                        copy.member, committed_.slots[copy.member].address);
    return true;
  });
}

std::shared_ptr<const MembershipView> Membership::make_view() const {
  const auto view = std::make_shared<MembershipView>(table_.state, committed_, table_.slots, spares_.get_problems());
  view->redundancy_timer = redundancy_timer_;
  view->is_rebuild_held = is_rebuild_held();
  for (const uint32_t member : table_.layout.get_all_members()) {
    if (is_in_service_ && spares_.needs_spare(member)) view->members_needing_spare.insert(member);
  }
  // The status shows a switch until its end is committed.
  if (view->current.pending_switches.empty()) view->current.pending_switches = committed_.pending_switches;
  return view;
}

void Membership::publish_view() {
  std::shared_ptr<const MembershipView> view = make_view();
  {
    const std::lock_guard lock(view_mutex_);
    view_.swap(view);
  }
  view_handler_();
}

std::shared_ptr<const MembershipView> Membership::get_view() const {
  const std::lock_guard lock(view_mutex_);
  return view_;
}

// A disk that still has a slot is at that slot's address. It may also have been put back in place of its replacement.
// No other address is searched, because a copy need not be complete (M9).
Task<Result<DiskHandle>> Membership::open_previous_disk(PreviousDiskRecord entry) {
  if (const std::optional<uint32_t> slot = table_.state.find_slot(entry.disk.disk_uuid))
    entry.disk = table_.state.slots[*slot];
  Result<DiskHandle> disk = co_await open_recorded_disk(table_, entry.disk);
  if (disk.ok() || table_.has_session(entry.member)) co_return disk;
  entry.disk.address = table_.state.slots[entry.member].address;
  co_return co_await open_recorded_disk(table_, entry.disk);
}

BitMask Membership::get_undecided_members() const {
  BitMask members;
  for (const uint32_t index : layout_.get_all_members() - sessions_.get_connected_members()) {
    // Another standby may have preempted the first attempt, and the disk may hold the only copy of a record.
    const Member& member = table_.get_member(index);
    const bool is_recent = member.is_in_state(ConnectionState::kConnected) ||
                           get_time() - member.get_disconnect_time() < context_.timeouts.takeover_reconnect_timeout;
    const bool is_retrying = !is_in_service_ && observed_members_.contains(index) && is_recent;
    if (member.can_connect() && (!member.get_failure_time() || is_retrying)) members.insert(index);
  }
  return members;
}

BitMask Membership::get_members_with_lost_fragments() const {
  BitMask members;
  for (const uint32_t member : layout_.get_all_members()) {
    if (table_.state.slots[member].has_lost_fragments) members.insert(member);
  }
  return members;
}

Task<Status> Membership::set_rebuild_paused(bool is_paused) {
  table_.state.is_rebuild_paused = is_paused;
  sessions_.changed.notify_all();
  return checkpointer_.commit_checkpoint(context_.get_io_deadline());
}

Task<Status> Membership::record_clean_stop() {
  table_.state.is_stopped = true;
  return checkpointer_.write_final_checkpoint(context_.get_io_deadline());
}

}  // namespace ecvol
