#include "engine/session/sessions.h"

namespace ecvol {

Sessions::Sessions(Context& context, Validity& validity)
    : pause_detector(PauseDetector::make_for_process(context.timeouts.silence_check_interval)),
      context_(context),
      validity_(validity),
      slots_(context.layout.get_slot_count()) {
  context.scope.watch(changed);
  context.scope.watch(session_changed);
}

BitMask Sessions::get_members_with_connected_mirror() const {
  BitMask members;
  for (const uint32_t slot : get_connected_slots() - context_.layout.get_all_members())
    members.insert(validity_.get_member(slot));
  return members;
}

std::vector<SessionId> Sessions::list_session_ids() const {
  std::vector<SessionId> ids;
  ids.reserve(slots_.size());
  for (const SlotSession& slot : slots_) ids.push_back(slot.session_id);
  return ids;
}

TimePoint Sessions::get_request_deadline(TimePoint now, Duration queue_duration) const {
  const TimePoint deadline = now + context_.options.io_timeout;
  if (queue_duration == Duration()) return deadline;
  // `queue_duration` is an upper bound, so the request may have arrived after an outage that ended during a pause.
  // However long it has waited, it gets the margin to finish unless it is blocked.
  const TimePoint min_deadline = std::max(now, get_reconnect_deadline(now)) + context_.timeouts.outage_margin;
  return std::min(deadline, std::max(deadline - queue_duration, min_deadline));
}

ExpiryInputs Sessions::get_expiry_inputs(RequestDeadline deadline, TimePoint now, Blockage blockage) const {
  const TimePoint start_time = deadline.time - context_.options.io_timeout;
  // Sessions that end and restart between two calls would otherwise hide every outage from the request.
  const bool has_lost_quorum = now < quorum_loss_time_.load() + 2 * context_.timeouts.expiry_check_interval;
  if (has_lost_quorum) blockage = Blockage::kPresent;
  if (std::max(lasting_outage_time_.load(), deadline.get_blockage_time()) > start_time)
    blockage = std::max(blockage, Blockage::kPast);
  if (blockage == Blockage::kNone) return {};
  const bool is_reconnecting =
      (has_lost_quorum || has_excess_loss()) && now < get_reconnect_deadline(now) && is_outage_short(now);
  return {.age = now - start_time - get_pause_before_outage(deadline.time, now),
          .blockage = blockage,
          .is_controller_at_fault = is_reconnecting || is_waiting_for_switch(now)};
}

// A controller that was deposed during a pause loses its sessions before it reads the new term. Its requests must last
// until then, so that their clients reconnect to the successor and get no error (P7).
Duration Sessions::get_pause_before_outage(TimePoint deadline, TimePoint now) const {
  // The heartbeats end when the scope stops.
  if (context_.scope.is_stopped()) return {};
  const TimePoint start_time = deadline - context_.options.io_timeout;
  // A pause must not turn the reconnection of one disk into an outage that fails requests.
  const TimePoint end_time =
      is_outage_short(now) ? now : std::clamp(outage_start_time_.load(), std::min(start_time, now), now);
  return pause_detector.get_paused_duration(start_time, now) - pause_detector.get_paused_duration(end_time, now);
}

void Sessions::record_switch(uint32_t member) {
  const BitMask lost = get_lost_members();
  if (lost.contains(member) || lost.get_count() != context_.layout.parity_count) return;
  switching_member_ = member;
  switch_start_time_ = get_time();
  switch_deadline_ = switch_start_time_ + context_.timeouts.switch_timeout;
  update_switch_wait();
}

void Sessions::record_switch_failure(uint32_t member) {
  if (member == switching_member_)
    switch_deadline_ = std::min(switch_deadline_.load(), switch_start_time_ + context_.timeouts.commit_allowance);
}

bool Sessions::is_waiting_for_switch(TimePoint now) const {
  return now < switch_deadline_.load() &&
         (get_lost_members() - BitMask::make_single(switching_member_)).get_count() <= context_.layout.parity_count;
}

TimePoint Sessions::find_excess_loss_time(TimePoint now) const {
  const TimePoint min_time = now - context_.options.io_timeout;
  const BitMask connected_members = get_connected_members();
  std::vector<TimePoint> loss_times;
  for (const uint32_t member : get_lost_members()) {
    loss_times.push_back(connected_members.contains(member)
                             ? min_time
                             : std::clamp(slots_[member].activity.get_answer_time(), min_time, now));
  }
  std::ranges::sort(loss_times);
  return loss_times.size() > context_.layout.parity_count ? loss_times[context_.layout.parity_count] : now;
}

void Sessions::set_outage(bool is_outage) {
  const TimePoint now = get_time();
  outage_start_time_ = is_outage ? std::min(outage_start_time_.load(), now) : kNoDeadline;
  if (is_outage) {
    const TimePoint start_time = std::min(outage_start_time_.load(), find_excess_loss_time(now));
    if (pause_detector.get_running_duration(start_time, now) >= context_.options.absence_timeout &&
        !is_waiting_for_switch(now))
      lasting_outage_time_ = now;
    change_outage_state(OutageState::kNone, OutageState::kWaiting);
  } else {
    outage_state_ = OutageState::kNone;
  }
}

Session Sessions::get_session(uint32_t slot) const {
  const std::lock_guard lock(mutex_);
  return slots_[slot].session;
}

SessionId Sessions::start_session(uint32_t slot, Session session) {
  SessionId session_id = kNoSession;
  {
    const std::lock_guard lock(mutex_);
    ECVOL_CHECK(get_session_id(slot) == kNoSession, slot, session.address);
    // Rows stop becoming dirty before any write of the session can start.
    validity_.set_connected(slot, true);
    slots_[slot].statistics.oldest_unsettled_time = kNoDeadline;
    slots_[slot].activity.record_answer(get_time(), get_time());
    slots_[slot].activity.take_latencies();
    session_id = session.id = ++last_session_id_;
    slots_[slot].session = std::move(session);
    slots_[slot].session_id = last_session_id_;
    connected_slots_ |= BitMask::make_single(slot).bits;
    // try_expire_request() remembers the loss of the quorum for this long.
    if (slot == switching_member_)
      switch_deadline_ = std::min(switch_deadline_.load(), get_time() + 2 * context_.timeouts.expiry_check_interval);
  }
  session_changed.notify_all();
  changed.notify_all();
  return session_id;
}

void Sessions::end_session(uint32_t slot, SessionId session_id, const std::string& reason) {
  {
    const std::lock_guard lock(mutex_);
    if (session_id == kNoSession || get_session_id(slot) != session_id) return;
    connected_slots_ &= ~BitMask::make_single(slot).bits;
    slots_[slot].session_id = kNoSession;
    slots_[slot].session = {};
    slots_[slot].end_reason = reason;
    validity_.set_connected(slot, false);
  }
  if (!context_.scope.is_stopped()) {
    ++slots_[slot].statistics.disconnect_count;
    context_.counters.disconnects.add();
  }
  session_changed.notify_all();
  changed.notify_all();
}

std::string Sessions::get_end_reason(uint32_t slot) const {
  const std::lock_guard lock(mutex_);
  return slots_[slot].end_reason;
}

}  // namespace ecvol
