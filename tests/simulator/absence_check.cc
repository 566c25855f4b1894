#include "simulator/absence_check.h"

#include <algorithm>

namespace ecvol::simulator {

void AbsenceCheck::record_reservation(uint64_t key, ReservationEvent event, const Result<Superblock>& superblock) {
  const TimePoint now = scheduler_.get_time();
  if (event == ReservationEvent::kSessionEnd) {
    if (const auto session = sessions_.extract(key))
      terms_[session.mapped().term].disks[session.mapped().disk_uuid].session_end_time = now;
  } else if (event == ReservationEvent::kSessionStart && superblock.ok()) {
    Term& term = terms_[superblock->promised_term];
    term.first_session_time = term.first_session_time.value_or(now);
    term.disks[superblock->disk_uuid].progress_id.reset();
    term.disks[superblock->disk_uuid].absence += get_current_absence(term, superblock->disk_uuid);
    ++term.disks[superblock->disk_uuid].session_count;
    sessions_[key] = {superblock->promised_term, superblock->disk_uuid, superblock->checkpoint.id};
  } else if (superblock.ok() && !superblock->has_checkpoint()) {
    claim_times_.emplace(superblock->disk_uuid, now);
  }
}

bool AbsenceCheck::has_session(uint64_t term, const Uuid& disk_uuid) const {
  return std::ranges::any_of(
      sessions_, [&](const auto& entry) { return entry.second.term == term && entry.second.disk_uuid == disk_uuid; });
}

// The absence of a disk that has had no session in `term` starts with the term, or with the claim of the disk.
Duration AbsenceCheck::get_current_absence(Term& term, const Uuid& disk_uuid) {
  return scheduler_.get_time() - std::max({term.first_session_time.value_or(TimePoint()), claim_times_[disk_uuid],
                                           term.disks[disk_uuid].session_end_time});
}

void AbsenceCheck::record_progress(Term& term, const Checkpoint& previous, const Layout& layout) {
  const Checkpoint& checkpoint = term.checkpoint;
  // A pause holds nothing in a set without redundancy (R9).
  const auto is_rebuild_held = [&](const Checkpoint& state) {
    const auto members = std::span(state.slots).first(layout.get_member_count());
    return state.is_rebuild_paused &&
           std::ranges::count_if(members, &MemberRecord::is_out_of_sync) < layout.parity_count;
  };
  for (const auto& [key, session] : sessions_) {
    const std::optional<uint32_t> slot = checkpoint.find_slot(session.disk_uuid);
    const std::optional<uint32_t> previous_slot = previous.find_slot(session.disk_uuid);
    if (session.term != checkpoint.id.term || !slot || !previous_slot) continue;
    const MemberRecord& record = checkpoint.slots[*slot];
    // Without a confirmation from the session, the checkpoint may have been built before it.
    if (record.confirmed <= session.initial_checkpoint_id) continue;
    Disk& disk = term.disks[session.disk_uuid];
    if (disk.progress_id && record.confirmed >= *disk.progress_id) {
      disk.absence = {};
      disk.progress_id.reset();
    }
    const bool is_complete = !record.is_out_of_sync && record.cursor == layout.get_row_count();
    const bool has_advanced = record.cursor > previous.slots[*previous_slot].cursor &&
                              scheduler_.get_time() > full_end_times_[session.disk_uuid];
    if (!disk.progress_id &&
        (is_complete || has_advanced || (is_rebuild_held(checkpoint) && is_rebuild_held(previous)))) {
      disk.progress_id = checkpoint.id;
    }
  }
}

void AbsenceCheck::check_checkpoint(const Checkpoint& checkpoint, const Layout& layout) {
  Term& term = terms_[checkpoint.id.term];
  if (checkpoint.id <= term.checkpoint.id) return;
  const Checkpoint previous = std::exchange(term.checkpoint, checkpoint);
  if (previous.slots.empty()) return;
  record_progress(term, previous, layout);

  const auto is_spare = [&](const MemberRecord& record) {
    return !previous.find_slot(record.disk_uuid) && std::ranges::count(previous.spare_addresses, record.address) != 0;
  };
  for (const uint32_t slot : checkpoint.list_slots(SlotRole::kCopyTarget)) {
    if (is_spare(checkpoint.slots[slot])) check_symptom(term, checkpoint.slots[checkpoint.get_member(slot)]);
  }
  for (const uint32_t member : layout.get_all_members()) {
    const MemberRecord& record = checkpoint.slots[member];
    if (is_spare(record))
      check_absence(term, previous.slots[member], fmt::format("spare {} replaces member {}", record.address, member));
    const std::optional<uint32_t> target_slot = previous.find_copy_target(member);
    if (!target_slot || checkpoint.find_copy_target(member)) continue;
    const MemberRecord& target = previous.slots[*target_slot];
    if (record.disk_uuid == target.disk_uuid && record.cursor < layout.get_row_count())
      check_absence(term, previous.slots[member], fmt::format("an incomplete copy replaces member {}", member));
    // A copy also ends when it becomes the member, or when the operator gives the member another disk.
    if (is_spare(record) || record.disk_uuid == previous.slots[member].disk_uuid)
      check_absence(term, target, fmt::format("the copy of member {} is cancelled", member));
  }
}

void AbsenceCheck::check_symptom(Term& term, const MemberRecord& record) {
  ++scheduler_.get_counters()["monitor.checked_symptoms"];
  const uint64_t error_count = record.media_error_count + record.checksum_error_count;
  const uint32_t session_count = term.disks[record.disk_uuid].session_count;
  if (error_count >= 100 || session_count > 5 || delayed_disks_.contains(record.disk_uuid)) return;
  scheduler_.fail("S5: disk {} is copied to a spare after only {} errors, {} sessions and no delay", record.address,
                  error_count, session_count);
}

void AbsenceCheck::check_absence(Term& term, const MemberRecord& record, const std::string& action) {
  const Duration absence = has_session(term.checkpoint.id.term, record.disk_uuid)
                               ? Duration{}
                               : term.disks[record.disk_uuid].absence + get_current_absence(term, record.disk_uuid);
  ++scheduler_.get_counters()["monitor.checked_absences"];
  if (observer_) observer_(record, action);
  if (absence >= spare_timeout_) return;
  scheduler_.fail("P5: {} although disk {} has had no session for only {} s; spare_timeout is {} s", action,
                  record.address, to_seconds(absence), to_seconds(spare_timeout_));
}

}  // namespace ecvol::simulator
