// What the I/O threads know about the disks and the checkpoints.
//
// A session is one reservation of one disk, shared by the connections of all threads. It ends with the first lost
// connection, timeout or write error. The next one starts with a new reservation, which aborts its writes (A4).
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "engine/metadata/validity.h"
#include "engine/session/context.h"
#include "engine/session/disk_activity.h"
#include "engine/session/expiry_rule.h"
#include "engine/session/pause_detector.h"
#include "engine/session/request_deadline.h"

namespace ecvol {

using SessionId = uint64_t;
inline constexpr SessionId kNoSession = 0;

struct Session {
  SessionId id = kNoSession;
  uint64_t reservation_key = 0;
  std::string address;
  Uuid disk_uuid;
};

// Describes the slot's current disk.
struct SlotStatistics {
  void assign_counts(const SlotStatistics& source) {
    read_bytes = source.read_bytes.load();
    written_bytes = source.written_bytes.load();
    media_error_count = source.media_error_count.load();
    checksum_error_count = source.checksum_error_count.load();
    disconnect_count = source.disconnect_count.load();
  }

  std::atomic<SessionId> evicted_session_id = kNoSession;  // The last one that was ended only for the disk's slowness.
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> written_bytes = 0;
  // Each checkpoint records these two.
  std::atomic<uint64_t> media_error_count = 0;
  std::atomic<uint64_t> checksum_error_count = 0;  // Blocks that the disk returned with wrong content.
  std::atomic<uint64_t> disconnect_count = 0;
  // Since when the oldest home write waits to be settled.
  std::atomic<TimePoint> oldest_unsettled_time = kNoDeadline;
  // The total time in which the slot's home writer had nothing to do but wait for the disk.
  std::atomic<Duration> disk_wait{};
  std::atomic<uint64_t> submitted_home_bytes = 0;
  std::atomic<uint64_t> answered_home_bytes = 0;
  std::atomic<Duration> home_write_duration{};  // From the submission to the answer of those bytes.
};

// Thread-safe.
class Sessions {
 public:
  Sessions(Context& context, Validity& validity);

  SessionId get_session_id(uint32_t slot) const { return slots_[slot].session_id.load(); }
  Session get_session(uint32_t slot) const;
  BitMask get_connected_slots() const { return BitMask{connected_slots_.load()}; }
  // The members whose primary is connected.
  BitMask get_connected_members() const { return get_connected_slots() & context_.layout.get_all_members(); }
  BitMask get_members_with_connected_mirror() const;
  // The members that have a valid block of `row` on any connected disk.
  BitMask get_readable_members(uint64_t row) const {
    return validity_.get_readable_members(row, get_connected_slots());
  }
  // By slot. A comparison of two lists tells whether a disk has connected or disconnected.
  std::vector<SessionId> list_session_ids() const;
  bool has_quorum() const { return get_connected_members().get_count() >= context_.layout.data_count; }
  // Members that are disconnected or out of sync.
  BitMask get_lost_members() const {
    return out_of_sync_members.load() | (context_.layout.get_all_members() - get_connected_members());
  }
  bool has_redundancy() const { return get_lost_members().get_count() < context_.layout.parity_count; }
  bool has_excess_loss() const { return get_lost_members().get_count() > context_.layout.parity_count; }
  // A reader has taken long to find more than p blocks of one row lost, unreadable or hung.
  void record_excess_read_failures() { excess_read_failure_time_ = get_time(); }
  // Whether that has happened recently. Each such row delays a reader or the destage by seconds, until it is known to
  // be damaged.
  bool has_excess_read_failures() const {
    return excess_read_failure_time_.load() >= get_time() - context_.options.io_timeout;
  }
  // The deadline of a request that starts `now`, after `queue_duration` in the server.
  TimePoint get_request_deadline(TimePoint now, Duration queue_duration) const;
  // Applies is_request_expired(). The caller reports what it waits for in `blockage`, and this adds the request's
  // earlier blockages and the outages of the whole set.
  bool try_expire_request(RequestDeadline deadline, TimePoint now, Blockage blockage) {
    if (now < get_expiry_time(deadline.time) ||
        !is_request_expired(get_expiry_inputs(deadline, now, blockage), context_.options.io_timeout)) {
      return false;
    }
    change_outage_state(OutageState::kWaiting, OutageState::kFailingFast);
    return true;
  }
  bool try_expire_request(RequestDeadline deadline, TimePoint now, bool is_blocked) {
    return try_expire_request(deadline, now, is_blocked ? Blockage::kPresent : Blockage::kNone);
  }
  // Whether no request expires for the switch of `member`, as of the last update_switch_wait(). It needs no executor.
  bool is_switch_awaited(uint32_t member) const { return is_switch_awaited_ && member == switching_member_; }
  // Whether the quorum is missing, and such a switch is expected to restore it.
  bool is_quorum_awaited() const { return is_switch_awaited_ && !has_quorum(); }
  void update_switch_wait() { is_switch_awaited_ = is_waiting_for_switch(get_time()); }
  // The next time at which try_expire_request() is to be called.
  TimePoint get_wake_time(RequestDeadline deadline, TimePoint now) const {
    const TimePoint expiry_time = get_expiry_time(deadline.time);
    return now < expiry_time ? expiry_time : now + context_.timeouts.expiry_check_interval;
  }
  // Once a request has expired in an outage, the others that the outage blocks fail at once. They may have been queued
  // behind it where the engine could not see them, and that time counts toward P4's bound.
  bool is_failing_fast() const {
    if (outage_state_.load() < OutageState::kFailingFast) return false;
    const TimePoint now = get_time();
    return now >= get_reconnect_deadline(now);
  }
  // Whether that applies to requests that wait for a write or a lease.
  bool is_refusing_waits() const {
    return is_failing_fast() && (!has_quorum() || outage_state_.load() == OutageState::kJournalFull);
  }
  // A write has expired before it got space. In an outage the tails cannot move, so the next one would too.
  void report_full_journal() { change_outage_state(OutageState::kFailingFast, OutageState::kJournalFull); }
  // The control thread reports whether the set is in service with more than p members lost.
  void set_outage(bool is_outage);
  void record_quorum_loss() { quorum_loss_time_ = get_time(); }
  // The controller is about to end the member's session, in order to switch to its mirror.
  void record_switch(uint32_t member);
  // A disk of the member has failed an attempt, so its switch, if it has one, may not end by itself.
  void record_switch_failure(uint32_t member);
  // Notifier::wait_until() for a request.
  template <typename Predicate, typename BlockedPredicate>
  Task<bool> wait_for_request(Notifier& notifier, Predicate predicate, RequestDeadline deadline,
                              BlockedPredicate is_blocked) {
    if (is_refusing_waits()) co_return predicate();
    while (!co_await notifier.wait_until(predicate, get_wake_time(deadline, get_time()))) {
      if (context_.scope.is_stopped() || try_expire_request(deadline, get_time(), is_blocked())) co_return false;
    }
    co_return true;
  }
  // Adds to a command's `deadline` the pauses that would postpone the expiry of a request.
  TimePoint postpone_deadline(TimePoint deadline) const {
    return deadline + get_pause_before_outage(deadline, get_time());
  }
  // Scope::wait_until() with a deadline that pauses postpone.
  template <typename Predicate>
  Task<bool> wait_for_command(Notifier& notifier, Predicate predicate, TimePoint deadline) {
    for (TimePoint end_time = deadline; !co_await context_.scope.wait_until(notifier, predicate, end_time);) {
      if (context_.scope.is_stopped()) co_return false;
      end_time = postpone_deadline(deadline);
      if (get_time() >= end_time) co_return false;
    }
    co_return true;
  }
  // Returns the session's ID. Another thread may have ended the session by then.
  SessionId start_session(uint32_t slot, Session session);
  // Does nothing if the session has ended.
  void end_session(uint32_t slot, SessionId session_id, const std::string& reason);
  std::string get_end_reason(uint32_t slot) const;
  DiskActivity& get_activity(uint32_t slot) { return slots_[slot].activity; }
  SlotStatistics& get_statistics(uint32_t slot) { return slots_[slot].statistics; }
  const SlotStatistics& get_statistics(uint32_t slot) const { return slots_[slot].statistics; }

  // Notified when a session starts or ends, when a change of membership is committed, and when repair work appears or
  // ends.
  Notifier changed;
  // Notified only when a session starts or ends.
  Notifier session_changed;
  std::atomic<BitMask> out_of_sync_members;
  // Members that get journal fragments only if there are too few others.
  std::atomic<BitMask> avoided_members;
  // Members whose latency estimate is so high that reads decode their blocks if they can.
  std::atomic<BitMask> slow_members;
  // Disconnected members with a home write that a damaged row needs, and that no lane can rejournal (A12).
  std::atomic<uint32_t> tail_holding_member_count = 0;
  // When a home writer last held such a write, whether or not its lane can rejournal it.
  std::atomic<TimePoint> held_write_time = TimePoint::min();
  // Slots whose last session was on a local drive.
  std::atomic<BitMask> local_slots;
  // Members whose first attempt of this term has not failed, and whose first session has not ended.
  std::atomic<BitMask> first_attempt_members;
  // Each checkpoint records it.
  std::atomic<bool> awaits_late_members = false;
  // Mirrors whose first attempt to connect has not ended.
  std::atomic<BitMask> connecting_mirrors;
  // Gets its heartbeats from Channels::run().
  PauseDetector pause_detector;

 private:
  enum class OutageState : uint8_t { kNone, kWaiting, kFailingFast, kJournalFull };
  struct alignas(64) SlotSession {
    std::atomic<SessionId> session_id = kNoSession;
    Session session;
    std::string end_reason;
    alignas(64) SlotStatistics statistics;
    DiskActivity activity;
  };

  TimePoint get_expiry_time(TimePoint deadline) const { return deadline - context_.timeouts.outage_margin; }
  ExpiryInputs get_expiry_inputs(RequestDeadline deadline, TimePoint now, Blockage blockage) const;
  // Until this time, the controller may not have connected to the disks that returned during its last pause.
  TimePoint get_reconnect_deadline(TimePoint now) const {
    return pause_detector.get_last_pause_end(now) + context_.options.absence_timeout;
  }
  // Whether the controller has run for less than `absence_timeout` in the present outage, or has reported none.
  bool is_outage_short(TimePoint now) const {
    return pause_detector.get_running_duration(std::min(outage_start_time_.load(), now), now) <
           context_.options.absence_timeout;
  }
  // Since when more than p of the lost members have been silent or out of sync.
  TimePoint find_excess_loss_time(TimePoint now) const;
  // The time in which the controller was paused during a request, and did not yet know of an outage that outlasts
  // `absence_timeout`.
  Duration get_pause_before_outage(TimePoint deadline, TimePoint now) const;
  // Whether more than p members are lost only because of a recent switch, which ends by itself (P7).
  bool is_waiting_for_switch(TimePoint now) const;
  void change_outage_state(OutageState expected, OutageState next) {
    outage_state_.compare_exchange_strong(expected, next);
  }

  Context& context_;
  Validity& validity_;
  mutable std::mutex mutex_;
  std::vector<SlotSession> slots_;
  std::atomic<uint64_t> connected_slots_ = 0;
  std::atomic<OutageState> outage_state_ = OutageState::kNone;
  std::atomic<bool> is_switch_awaited_ = false;
  std::atomic<TimePoint> quorum_loss_time_ = TimePoint::min();
  std::atomic<TimePoint> excess_read_failure_time_ = TimePoint::min();
  std::atomic<TimePoint> outage_start_time_ = kNoDeadline;
  // The last time in an outage that had lasted for `absence_timeout`, including the silence by which it was detected. A
  // shorter one is a reconnection.
  std::atomic<TimePoint> lasting_outage_time_ = TimePoint::min();
  std::atomic<uint32_t> switching_member_ = 0;
  TimePoint switch_start_time_;  // Belongs to the control thread.
  std::atomic<TimePoint> switch_deadline_ = TimePoint::min();
  SessionId last_session_id_ = kNoSession;
};

}  // namespace ecvol
