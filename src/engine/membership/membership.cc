#include "engine/membership/membership.h"

#include <algorithm>

namespace ecvol {

Membership::Membership(Context& context, Sessions& sessions, Validity& validity, Checkpointer& checkpointer,
                       JournalTracker& journals, DiskConnector& connector, const TakeoverResult& takeover,
                       std::function<void()> view_handler)
    : context_(context),
      layout_(context.layout),
      sessions_(sessions),
      validity_(validity),
      checkpointer_(checkpointer),
      journals_(journals),
      connector_(connector),
      set_uuid_(takeover.newest.set_uuid),
      observed_members_(takeover.observed_members),
      view_handler_(std::move(view_handler)),
      state_(takeover.newest.checkpoint),
      committed_(state_),
      slots_(layout_.get_slot_count()),
      known_addresses_(takeover.addresses),
      serving_time_(get_time()),
      view_(std::make_shared<MembershipView>(state_, state_, std::vector<std::string>(slots_.size()), BitMask{})) {
  state_.is_stopped = false;
  for (uint32_t slot = 0; slot < state_.slots.size(); ++slot) {
    slots_[slot].disconnect_time = get_time();
    sessions_.get_statistics(slot).media_error_count = state_.slots[slot].media_error_count;
    sessions_.get_statistics(slot).checksum_error_count = state_.slots[slot].checksum_error_count;
    // The checkpoint that was read may be uncommitted. The first one of this term commits what it says.
    if (state_.slots[slot].is_out_of_sync) slots_[slot].out_of_sync_sequence = 1;
    if (takeover.observed_members.contains(slot)) continue;
    slots_[slot].failure_time = get_time();
    if (state_.slots[slot].confirmed == CheckpointId{}) slots_[slot].identity_sequence = 1;
  }
  if (has_slot(layout_.get_incoming_slot()))
    sessions_.incoming_copy = IncomingCopy{++copy_serial_, state_.copied_member};
}

void Membership::start() {
  TaskGroup& tasks = context_.scope.get_tasks();
  tasks.spawn(checkpointer_.run({
      .build_checkpoint = [this] { return build_checkpoint(); },
      .on_confirmation =
          [this](uint32_t slot, CheckpointId id) {
            state_.slots[slot].confirmed = id;
            update_expendable_slots();
          },
      .on_commit = [this](const Checkpoint& checkpoint) { handle_commit(checkpoint); },
  }));
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) tasks.spawn(keep_connected(slot));
  tasks.spawn(supervise());
}

void Membership::start_service() {
  is_in_service_ = true;
  // A member that recovery did not wait for is recorded as absent, or it would hold the journal tails until it
  // connects.
  for (const uint32_t member : get_undecided_members()) {
    slots_[member].failure_time = get_time();
    slots_[member].reason = "too slow to connect during the takeover";
  }
  for (const uint32_t member : get_members_with_lost_fragments())
    slots_[member].lost_fragment_heads = journals_.get_heads();
  context_.scope.get_tasks().spawn(activate_spares());
  sessions_.changed.notify_all();
}

Task<> Membership::supervise() {
  while (true) {
    const uint64_t ticket = sessions_.changed.get_ticket();
    for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
      Slot& state = slots_[slot];
      if (state.disk != nullptr &&
          (context_.scope.is_stopped() || sessions_.get_session_id(slot) != state.session_id)) {
        state.disk->close();
        checkpointer_.wake_writers();
      }
    }
    if (context_.scope.is_stopped()) co_return;
    if (!sessions_.has_quorum()) {
      quorum_time_.reset();
    } else if (!quorum_time_) {
      quorum_time_ = get_time();
    }
    evict_lagging_member();
    for (const uint32_t member : layout_.get_all_members()) update_slot(member);
    reset_failed_sessions();
    if (has_slot(layout_.get_incoming_slot())) try_finish_copy();
    BitMask avoided = get_out_of_sync_members();
    if (has_slot(layout_.get_incoming_slot()) &&
        validity_.get_cursor(layout_.get_incoming_slot()) == layout_.get_row_count()) {
      avoided.insert(state_.copied_member);
    }
    sessions_.avoided_members = avoided;
    slots_changed_.notify_all();
    report_outage();
    publish_view();
    const bool is_steady = get_lost_members().is_empty() && !has_slot(layout_.get_incoming_slot());
    co_await sessions_.changed.wait(
        ticket, get_time() + (is_steady ? context_.options.absence_timeout / 4 : context_.options.checkpoint_interval));
  }
}

// Recovery repeats its reads until they succeed, so they must not fail fast.
void Membership::report_outage() {
  sessions_.set_outage(is_in_service_ && !is_recovery_blocked_ && has_excess_loss());
}

void Membership::set_recovery_blocked(bool is_blocked) {
  is_recovery_blocked_ = is_blocked;
  report_outage();
}

void Membership::update_slot(uint32_t slot) {
  MemberRecord& record = state_.slots[slot];
  Slot& state = slots_[slot];
  record.is_rebuilding |= validity_.get_cursor(slot) < layout_.get_row_count();
  if (record.has_lost_fragments && is_in_service_ &&
      std::ranges::equal(committed_.journals, state.lost_fragment_heads, std::greater_equal<>(), &JournalState::tail)) {
    record.has_lost_fragments = false;
  }
  if (sessions_.get_session_id(slot) != kNoSession) {
    if (record.is_out_of_sync && is_in_service_ && !record.has_lost_fragments && validity_.try_finish_sync(slot)) {
      record.is_out_of_sync = false;
      record.is_rebuilding = false;
      state.out_of_sync_sequence = state.expendable_sequence = 0;
      checkpointer_.request_checkpoint(Urgency::kNow);
    }
    return;
  }
  if (record.is_out_of_sync || !quorum_time_ || state.session_id != kNoSession ||
      get_out_of_sync_members().get_count() >= layout_.parity_count) {
    return;
  }
  // After an outage of many disks, the last ones to return get their chance before they use up the p records.
  const bool is_unreachable = state.failure_time >= quorum_time_ || !should_connect(slot);
  if (is_unreachable &&
      std::min(get_absence_duration(slot), get_time() - *quorum_time_) >= context_.options.reconnect_grace) {
    record_out_of_sync(slot);
    context_.counters.absences.add();
    context_.emit_event(EventSeverity::kWarning, "member_absent", "member {} at {} is absent: {}", slot, record.address,
                        state.reason);
  }
}

// A disk cannot make progress while it has every row, or the rebuild is paused or waits for survivors. The target of a
// complete copy is recorded as out of sync until the switch, which may wait for other members.
void Membership::reset_failed_sessions() {
  const bool can_rebuild = is_in_service_ && !state_.is_rebuild_paused && !has_excess_loss();
  for (uint32_t slot = 0; slot < state_.slots.size(); ++slot) {
    const bool is_complete =
        validity_.get_cursor(slot) == layout_.get_row_count() && validity_.count_marks(slot, RowMark::kDirty) == 0;
    if (!can_rebuild || is_complete) slots_[slot].failed_sessions = {};
  }
}

void Membership::record_out_of_sync(uint32_t slot) {
  if (state_.slots[slot].is_out_of_sync) return;
  state_.slots[slot].is_out_of_sync = true;
  slots_[slot].is_switching = false;
  ECVOL_CHECK(get_out_of_sync_members().get_count() <= layout_.parity_count);
  slots_[slot].out_of_sync_sequence = checkpointer_.request_checkpoint(Urgency::kNow);
}

// A commit alone may rest on members that are out of sync, while one that counts as in sync is dead. Rows that the
// absent member then missed would be undecodable for good, although it only left for a moment.
void Membership::update_expendable_slots() {
  for (uint32_t slot = 0; slot < state_.slots.size(); ++slot) {
    const CheckpointId id{context_.term, slots_[slot].expendable_sequence};
    if (id.sequence == 0) continue;
    const auto witness_count = std::ranges::count_if(
        std::span(state_.slots).first(layout_.get_member_count()),
        [&](const MemberRecord& record) { return !record.is_out_of_sync && record.confirmed >= id; });
    if (witness_count < layout_.data_count && slot != layout_.get_incoming_slot()) continue;
    slots_[slot].expendable_sequence = 0;
    validity_.set_expendable(slot);
    sessions_.changed.notify_all();
  }
}

// A disk that answers just often enough to keep its session would hold the journal tails until writes time out.
void Membership::evict_lagging_member() {
  const Duration timeout = context_.options.absence_timeout;
  const auto has_lag = [&](uint32_t slot, Duration lag) {
    return sessions_.get_statistics(slot).oldest_unsettled_time.load() < get_time() - lag;
  };
  uint32_t prompt_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) prompt_count += has_lag(member, timeout / 2) ? 0 : 1;
  if (prompt_count < layout_.data_count) return;
  for (uint32_t slot = 0; slot < state_.slots.size(); ++slot) {
    const SessionId session_id = sessions_.get_session_id(slot);
    if (session_id == kNoSession || !has_lag(slot, 3 * timeout / 2)) continue;
    if (slot != layout_.get_incoming_slot()) {
      if (!state_.slots[slot].is_out_of_sync && !check_failure_budget(slot).ok()) continue;
      record_out_of_sync(slot);
    }
    slots_[slot].next_connect_time = get_time() + timeout;
    sessions_.end_session(slot, session_id, fmt::format("writes take more than {} s", to_seconds(3 * timeout / 2)));
    context_.counters.evictions.add();
    context_.emit_event(EventSeverity::kWarning, "member_slow", "disk {} is too slow and is left out for {} s",
                        state_.slots[slot].address, to_seconds(timeout));
    return;
  }
}

void Membership::try_finish_copy() {
  const uint32_t incoming = layout_.get_incoming_slot();
  const uint32_t member = state_.copied_member;
  if (sessions_.get_session_id(incoming) == kNoSession) {
    // The target needs time to connect after a takeover, however short the spare timeout is.
    if (!has_been_absent_for(incoming, std::max(context_.options.spare_timeout, context_.options.absence_timeout)))
      return;
    context_.emit_event(EventSeverity::kWarning, "copy_cancelled", "the copy of member {} to {} is cancelled: {}",
                        member, state_.slots[incoming].address, slots_[incoming].reason);
    cancel_copy();
    return;
  }
  // The switch disconnects the member for one checkpoint, which k others have to confirm (R3).
  const BitMask others = sessions_.get_connected_members() - BitMask::make_single(member);
  if (!is_in_service_ || is_changing_ || others.get_count() < layout_.data_count ||
      !validity_.try_finish_sync(incoming)) {
    return;
  }
  MemberRecord& record = state_.slots[member];
  const bool is_drained = journals_.try_retire_member(member);
  if (!is_drained && !record.is_out_of_sync) {
    slots_[incoming].out_of_sync_sequence = checkpointer_.request_checkpoint(Urgency::kNextInterval);
    return;
  }
  sessions_.end_session(member, sessions_.get_session_id(member), "switching to the copy");
  sessions_.get_statistics(member).assign_counts(sessions_.get_statistics(incoming));
  const MemberRecord old_record = record;
  const MemberRecord copy = state_.slots[incoming];
  record.disk_uuid = copy.disk_uuid;
  record.address = copy.address;
  record.confirmed = copy.confirmed;
  record.is_offline = false;
  if (!is_drained) {
    record.has_lost_fragments = true;
    slots_[member].lost_fragment_heads = journals_.get_heads();
  }
  checkpointer_.forget_confirmations(member);
  validity_.set_omittable(member, false);
  slots_[member].expendable_sequence = 0;
  slots_[member].displacement_time.reset();
  slots_[member].failed_sessions = {};
  slots_[member].is_switching = !record.is_out_of_sync;
  validity_.reset_slot(member, layout_.get_row_count());
  slots_[member].identity_sequence = checkpointer_.request_switch_checkpoint();
  slots_[member].disconnect_time = get_time() + context_.options.absence_timeout;
  if (record.is_out_of_sync) slots_[member].out_of_sync_sequence = slots_[member].identity_sequence;
  cancel_copy();
  context_.scope.get_tasks().spawn(complete_switch(member, old_record, slots_[member].identity_sequence));
  context_.counters.completed_copies.add();
  context_.emit_event(EventSeverity::kInfo, "copy_finished", "member {} is now {}; its previous disk can be removed",
                      member, record.address);
}

void Membership::cancel_copy() {
  const uint32_t incoming = layout_.get_incoming_slot();
  sessions_.end_session(incoming, sessions_.get_session_id(incoming), "the copy has ended");
  sessions_.incoming_copy = IncomingCopy{};
  validity_.set_omittable(incoming, false);
  validity_.reset_slot(incoming, 0);
  checkpointer_.forget_confirmations(incoming);
  slots_[incoming].out_of_sync_sequence = slots_[incoming].expendable_sequence = 0;
  state_.slots.resize(layout_.get_member_count());
  checkpointer_.request_checkpoint(Urgency::kNow);
  sessions_.changed.notify_all();
}

Checkpoint Membership::build_checkpoint() {
  if (sessions_.has_quorum() && !is_recovery_blocked_) serving_time_ = get_time();
  state_.can_serve = get_time() - serving_time_ < context_.options.lease_duration;
  state_.journals = journals_.get_states();
  state_.journal_region = journals_.get_region_state();
  for (uint32_t slot = 0; slot < state_.slots.size(); ++slot) {
    state_.slots[slot].media_error_count = sessions_.get_statistics(slot).media_error_count;
    state_.slots[slot].checksum_error_count = sessions_.get_statistics(slot).checksum_error_count;
  }
  return state_;
}

void Membership::handle_commit(const Checkpoint& checkpoint) {
  bool is_changed = false;
  for (uint32_t slot = 0; slot < state_.slots.size(); ++slot) {
    Slot& state = slots_[slot];
    if (state.out_of_sync_sequence != 0 && state.out_of_sync_sequence <= checkpoint.id.sequence) {
      state.expendable_sequence = std::exchange(state.out_of_sync_sequence, 0);
      validity_.set_omittable(slot, true);
      is_changed = true;
    }
    if (state.identity_sequence != 0 && state.identity_sequence <= checkpoint.id.sequence) {
      state.identity_sequence = 0;
      is_changed = true;
    }
  }
  update_expendable_slots();
  journals_.trim_journals(checkpoint.journals);
  const Checkpoint previous = std::exchange(committed_, checkpoint);
  publish_view();
  for (const uint32_t member : layout_.get_all_members()) {
    if (!previous.slots[member].is_out_of_sync || checkpoint.slots[member].is_out_of_sync) continue;
    context_.counters.resynchronizations.add();
    context_.emit_event(EventSeverity::kInfo, "member_in_sync", "member {} at {} is in sync", member,
                        checkpoint.slots[member].address);
  }
  if (is_changed) sessions_.changed.notify_all();
}

void Membership::publish_view() {
  auto view = std::make_shared<MembershipView>(state_, committed_, std::vector<std::string>{}, BitMask{});
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    view->reasons.push_back(slots_[slot].reason);
    if (slots_[slot].is_failed) view->failed_slots.insert(slot);
    if (slots_[slot].is_switching) view->switching_slots.insert(slot);
  }
  {
    const std::lock_guard lock(view_mutex_);
    view_ = std::move(view);
  }
  view_handler_();
}

std::shared_ptr<const MembershipView> Membership::get_view() const {
  const std::lock_guard lock(view_mutex_);
  return view_;
}

BitMask Membership::get_out_of_sync_members() const {
  BitMask members;
  for (const uint32_t member : layout_.get_all_members()) {
    if (state_.slots[member].is_out_of_sync) members.insert(member);
  }
  return members;
}

// Repeatedly failed sessions count as absence. Time in which the controller was paused or reached fewer than k members
// shows no failure of this disk.
bool Membership::has_been_absent_for(uint32_t slot, Duration duration) const {
  if (!quorum_time_ || sessions_.get_session_id(slot) != kNoSession) return false;
  const TimePoint now = get_time();
  const Duration absence =
      std::min(get_absence_duration(slot) + slots_[slot].failed_sessions.duration, now - *quorum_time_);
  return absence - sessions_.pause_detector.get_paused_duration(now - absence, now) >= duration;
}

BitMask Membership::get_lost_members() const {
  return get_out_of_sync_members() | (layout_.get_all_members() - sessions_.get_connected_members());
}

BitMask Membership::get_undecided_members() const {
  BitMask members;
  for (const uint32_t member : layout_.get_all_members() - sessions_.get_connected_members()) {
    // Another standby may have preempted the first attempt, and the disk may hold the only copy of a record.
    const Slot& state = slots_[member];
    const bool is_recent = get_absence_duration(member) < context_.options.lease_duration / 4;
    const bool is_retrying = !is_in_service_ && observed_members_.contains(member) && is_recent;
    if ((!state.failure_time || is_retrying) && should_connect(member)) members.insert(member);
  }
  return members;
}

BitMask Membership::get_members_with_lost_fragments() const {
  BitMask members;
  for (const uint32_t member : layout_.get_all_members()) {
    if (state_.slots[member].has_lost_fragments) members.insert(member);
  }
  return members;
}

Task<Status> Membership::set_rebuild_paused(bool is_paused) {
  state_.is_rebuild_paused = is_paused;
  sessions_.changed.notify_all();
  return checkpointer_.commit_checkpoint(context_.get_io_deadline());
}

Task<Status> Membership::record_clean_stop() {
  state_.is_stopped = true;
  return checkpointer_.write_final_checkpoint(context_.get_io_deadline());
}

}  // namespace ecvol
