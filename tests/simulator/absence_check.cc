#include "simulator/absence_check.h"

#include <algorithm>

namespace ecvol::simulator {

void AbsenceCheck::record_reservation(uint64_t key, ReservationEvent event, const Result<Superblock>& superblock) {
  const TimePoint now = scheduler_.get_time();
  if (event == ReservationEvent::kSessionEnd) {
    const auto session = sessions_.extract(key);
    if (session) end_session(session.mapped());
  } else if (event == ReservationEvent::kSessionStart && superblock.ok()) {
    sessions_[key] = {superblock->promised_term, superblock->disk_uuid, now, superblock->checkpoint.id};
    Term& term = terms_[superblock->promised_term];
    term.first_session_time = term.first_session_time.value_or(now);
  } else if (superblock.ok() && !superblock->has_checkpoint()) {
    claim_times_.emplace(superblock->disk_uuid, now);
  }
}

void AbsenceCheck::end_session(const Session& session) {
  const TimePoint now = scheduler_.get_time();
  Term& term = terms_[session.term];
  uint32_t& failed_count = term.failed_session_counts[session.disk_uuid];
  failed_count = session.is_successful || now - session.start_time >= spare_timeout_ ? 0 : failed_count + 1;
  if (failed_count < 3) {
    term.session_end_times[session.disk_uuid] = now;
  } else {
    ++scheduler_.get_counters()["monitor.repeatedly_failed_sessions"];
  }
}

bool AbsenceCheck::has_session(uint64_t term, const Uuid& disk_uuid) const {
  return std::ranges::any_of(
      sessions_, [&](const auto& entry) { return entry.second.term == term && entry.second.disk_uuid == disk_uuid; });
}

void AbsenceCheck::record_progress(const Checkpoint& checkpoint, const Layout& layout) {
  const auto lost_count = std::ranges::count_if(
      std::span(checkpoint.slots).first(layout.get_member_count()),
      [&](const auto& record) { return record.is_out_of_sync || !has_session(checkpoint.id.term, record.disk_uuid); });
  const bool can_rebuild = !checkpoint.is_rebuild_paused && lost_count <= layout.parity_count;
  for (auto& [key, session] : sessions_) {
    const std::optional<uint32_t> slot = checkpoint.find_slot(session.disk_uuid);
    if (session.term != checkpoint.id.term || !slot) continue;
    const MemberRecord& record = checkpoint.slots[*slot];
    // Without a confirmation from the session, the checkpoint may have been built before it.
    if (record.confirmed <= session.initial_checkpoint_id) continue;
    session.is_successful |=
        !record.is_out_of_sync || !can_rebuild || record.cursor > session.cursor.value_or(UINT64_MAX);
    session.cursor = record.cursor;
  }
}

void AbsenceCheck::check_checkpoint(const Checkpoint& checkpoint, const Layout& layout) {
  const uint32_t member_count = layout.get_member_count();
  Term& term = terms_[checkpoint.id.term];
  if (checkpoint.id <= term.checkpoint.id) return;
  record_progress(checkpoint, layout);
  const Checkpoint previous = std::exchange(term.checkpoint, checkpoint);
  if (previous.slots.empty()) return;
  const bool has_copy_ended = previous.slots.size() > member_count && checkpoint.slots.size() == member_count;

  for (uint32_t slot = 0; slot < checkpoint.slots.size(); ++slot) {
    const MemberRecord& record = checkpoint.slots[slot];
    const uint32_t member = slot < member_count ? slot : checkpoint.copied_member;
    const bool is_new_disk = !previous.find_slot(record.disk_uuid);
    const bool is_spare = is_new_disk && std::ranges::count(previous.spare_addresses, record.address) != 0;
    if (is_spare) {
      check_absence(term, previous.slots[member], fmt::format("spare {} replaces member {}", record.address, member));
    }
    // A copy also ends when it becomes the member, or when the operator gives the member another disk.
    if (has_copy_ended && slot == previous.copied_member &&
        (is_spare || record.disk_uuid == previous.slots[slot].disk_uuid)) {
      check_absence(term, previous.slots.back(), fmt::format("the copy of member {} is cancelled", member));
    }
  }
}

// The absence of a disk that has had no session in `term` starts with the term, or with the claim of the disk.
void AbsenceCheck::check_absence(Term& term, const MemberRecord& record, const std::string& action) {
  const TimePoint now = scheduler_.get_time();
  const TimePoint session_end_time =
      has_session(term.checkpoint.id.term, record.disk_uuid) ? now : term.session_end_times[record.disk_uuid];
  const TimePoint start_time =
      std::max({term.first_session_time.value_or(TimePoint()), claim_times_[record.disk_uuid], session_end_time});
  ++scheduler_.get_counters()["monitor.checked_absences"];
  if (now - start_time >= spare_timeout_) return;
  scheduler_.fail("P5: {} although disk {} has had no session for only {} s; spare_timeout is {} s", action,
                  record.address, to_seconds(now - start_time), to_seconds(spare_timeout_));
}

}  // namespace ecvol::simulator
