#include "engine/journal/recovery.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace ecvol {
namespace {

// A member that loses this many sessions during its scan counts as unreachable.
constexpr uint32_t kMaxScanCount = 4;
constexpr uint32_t kCatalogJournalCount = 2;

bool has_records(const JournalState& state) {
  return state.complete_sequence > state.tail;
}

}  // namespace

BitMask JournalRecovery::Findings::get_scanned_members() const {
  BitMask members;
  for (uint32_t member = 0; member < scans.size(); ++member) {
    if (scans[member]) members.insert(member);
  }
  return members;
}

// A checkpoint of format version 3 lists no previous disks, but a member's mirrors may still have its fragments.
void JournalRecovery::Findings::add_unlisted_disks(const Checkpoint& checkpoint, const Layout& layout) {
  BitMask members = members_with_lost_fragments;
  for (const PreviousDiskScan& previous : previous_disks) members.erase(previous.record.member);
  const auto add_disk = [&](uint32_t member, const MemberRecord& disk) {
    if (members.contains(member)) previous_disks.push_back({.record = {member, disk}, .is_listed = false});
  };
  for (uint32_t slot = layout.get_member_count(); slot < checkpoint.slots.size(); ++slot) {
    if (checkpoint.slots[slot].role != SlotRole::kVacant) add_disk(checkpoint.get_member(slot), checkpoint.slots[slot]);
  }
}

bool JournalRecovery::Findings::may_hide_record(uint32_t member, uint32_t journal, uint64_t sequence) const {
  if (!scans[member] || scans[member]->may_hide_record(journal, sequence)) return true;
  bool has_unknown_disk = members_with_lost_fragments.contains(member);
  for (const PreviousDiskScan& previous : previous_disks) {
    if (previous.record.member != member || !previous.is_listed) continue;
    has_unknown_disk = false;
    // The journal's state proves where the records of earlier terms end.
    if (previous.record.disk.disk_uuid == sessions[member].disk_uuid || previous.record.term < states[journal].term)
      continue;
    if (!previous.scan || previous.scan->may_hide_record(journal, sequence)) return true;
  }
  return has_unknown_disk;
}

BitMask JournalRecovery::Findings::find_hiding_members(const FoundRecords::Prefix& prefix) const {
  BitMask members;
  for (uint32_t member = 0; member < scans.size(); ++member) {
    if (may_hide_record(member, prefix.journal, prefix.get_end())) members.insert(member);
  }
  return members;
}

Task<Result<std::unique_ptr<SegmentScan>>> JournalRecovery::scan_disk(uint32_t slot, BlockReader reader, Uuid disk_uuid,
                                                                      Findings& findings) {
  auto scan = std::make_unique<SegmentScan>(context_, space_.get_segment_map(), reader, disk_uuid, findings.states);
  ECVOL_CO_RETURN_IF_ERROR(co_await scan->find_live_segments());
  const SegmentScan::FragmentHandler add_fragment = [&](ScannedFragment fragment) {
    findings.records.add_fragment(slot, std::move(fragment));
  };
  ECVOL_CO_RETURN_IF_ERROR(co_await scan->read_fragments(add_fragment));
  co_return scan;
}

Task<bool> JournalRecovery::wait_for_next_session(uint32_t member, Findings& findings) {
  Session& session = findings.sessions[member];
  if (session.id == kNoSession || findings.is_timed_out) co_return false;
  const TimePoint start_time = get_time();
  Session next;
  const auto has_next = [&] {
    next = sessions_.get_session(member);
    return next.id != kNoSession && next.id != session.id;
  };
  while (!has_next()) {
    const TimePoint deadline = get_deadline(start_time, context_.options.absence_timeout);
    if (get_time() >= deadline || context_.scope.is_stopped()) co_return false;
    findings.rescan_time = std::max(findings.rescan_time, deadline);
    co_await context_.scope.wait_until(sessions_.changed, has_next, deadline);
  }
  if (next.disk_uuid != session.disk_uuid || findings.is_timed_out) co_return false;
  findings.rescan_time = std::max(findings.rescan_time, get_time());
  session = std::move(next);
  co_return true;
}

// A disk that only lost its connection, for example to a standby's reservation, is scanned again. It may hold the last
// copy of a record, if a complete member was rolled back unnoticed.
Task<> JournalRecovery::record_scan(uint32_t member, Findings& findings) {
  Result<std::unique_ptr<SegmentScan>> scan;
  for (uint32_t scan_count = 1;; ++scan_count) {
    const Session& session = findings.sessions[member];
    const BlockReader reader(context_, get_channels(member), member, session.id);
    scan = co_await run_on(get_channels(member).get_executor(), scan_disk(member, reader, session.disk_uuid, findings));
    if (scan.ok() || scan_count == kMaxScanCount || !co_await wait_for_next_session(member, findings)) break;
  }
  findings.finished_members.insert(member);
  if (scan.ok()) {
    if (!(*scan)->has_media_errors() && !findings.members_with_lost_fragments.contains(member))
      findings.complete_members.insert(member);
    findings.scans[member] = *std::move(scan);
  }
  findings.progressed.notify_all();
}

// Once k members in sync have answered, one that is much slower counts as unreachable, as it would if it were hung.
Task<> JournalRecovery::wait_for_scans(Findings& findings) {
  const Layout& layout = context_.layout;
  const TimePoint start_time = get_time();
  const auto is_finished = [&] { return findings.finished_members == layout.get_all_members(); };
  co_await findings.progressed.wait_until([&] {
    return is_finished() ||
           (findings.complete_members - sessions_.avoided_members.load()).get_count() >= layout.data_count;
  });
  const Duration scan_duration = get_time() - start_time;
  const Duration absence_timeout = context_.options.absence_timeout;
  const Duration timeout = scan_duration + std::min(2 * absence_timeout, absence_timeout / 2 + 2 * scan_duration);
  while (!is_finished()) {
    const TimePoint deadline = get_deadline(std::max(start_time, findings.rescan_time), timeout);
    if (get_time() >= deadline) break;
    co_await findings.progressed.wait_until(is_finished, deadline);
  }
  findings.is_timed_out = true;
}

// No reservation is needed: the disk's last session as a member has ended, so no further fragment on it is
// acknowledged.
Task<> JournalRecovery::scan_previous_disk(Membership& membership, PreviousDiskScan& previous, Findings& findings) {
  previous.disk = co_await membership.open_previous_disk(previous.record);
  if (!previous.disk.ok()) co_return;
  // Its segments belong to no member.
  Result<std::unique_ptr<SegmentScan>> scan =
      co_await scan_disk(context_.layout.get_member_count(), BlockReader(context_, *previous.disk),
                         previous.record.disk.disk_uuid, findings);
  if (!scan.ok()) co_return;
  // Another set may have claimed the disk during the scan.
  if ((co_await membership.open_previous_disk(previous.record)).ok()) previous.scan = *std::move(scan);
}

// In an outage the tails cannot pass the fragments that a member has left on another disk. Such a disk often hangs, so
// it is read only if the members leave a journal's end in doubt (J7).
Task<> JournalRecovery::scan_previous_disks(Membership& membership, Findings& findings) {
  if (findings.previous_disks.empty()) co_return;
  Status status;
  for (uint32_t journal = 0; journal < findings.states.size(); ++journal)
    status.Update(check_prefix(findings.records.find_prefix(journal), findings));
  if (status.ok()) co_return;
  TaskGroup scans;
  for (PreviousDiskScan& previous : findings.previous_disks) {
    if (previous.record.disk.disk_uuid != findings.sessions[previous.record.member].disk_uuid)
      scans.spawn(scan_previous_disk(membership, previous, findings));
  }
  co_await scans.join();
}

Task<Result<std::vector<RecoveredJournal>>> JournalRecovery::read_journals(Membership& membership) {
  const Layout& layout = context_.layout;
  Findings findings(context_, space_.get_states());
  findings.scans.resize(layout.get_member_count());
  findings.members_with_lost_fragments = membership.get_members_with_lost_fragments();
  for (const PreviousDiskRecord& record : membership.get_previous_disks()) findings.previous_disks.push_back({record});
  findings.add_unlisted_disks(membership.get_view()->current, layout);
  for (const uint32_t member : layout.get_all_members()) findings.sessions.push_back(sessions_.get_session(member));
  if (!is_clean_stop_) {
    TaskGroup scans;
    for (const uint32_t member : layout.get_all_members()) scans.spawn(record_scan(member, findings));
    co_await wait_for_scans(findings);
    for (const uint32_t member : layout.get_all_members() - findings.finished_members) {
      sessions_.end_session(member, findings.sessions[member].id, "too slow to read its journal");
    }
    co_await scans.join();
    co_await scan_previous_disks(membership, findings);
  }
  const Result<std::vector<FoundRecords::Prefix>> prefixes = select_records(findings);
  if (!prefixes.ok()) co_return prefixes.status();
  report_corruptions(findings, *prefixes);

  std::vector<RecoveredJournal> journals;
  std::vector<LiveSegments> live_segments(layout.get_member_count() + 1);
  for (const FoundRecords::Prefix& prefix : *prefixes) {
    journals.push_back(findings.records.take_records(prefix, live_segments));
    if (prefix.journal % 2 == 0) {
      journals.back().dropped_descriptors =
          findings.records.list_dropped_descriptors(prefix, findings.find_hiding_members(prefix));
    }
    co_await yield_execution();
  }
  if (std::ranges::all_of(journals, [](const RecoveredJournal& journal) { return journal.records.empty(); }))
    space_.upgrade_empty_journals();
  for (const uint32_t member : findings.get_scanned_members())
    space_.load_member(member, findings.sessions[member], live_segments[member]);
  co_return journals;
}

// A committed record has p fragments more than it needs, so it is decodable unless more than p members hide one.
Status JournalRecovery::check_prefix(const FoundRecords::Prefix& prefix, const Findings& findings) const {
  if (is_clean_stop_) return {};
  const Layout& layout = context_.layout;
  const BitMask incomplete_members = findings.find_hiding_members(prefix);
  if (incomplete_members.get_count() > layout.parity_count) {
    std::vector<uint32_t> indexes;
    for (const uint32_t member : incomplete_members) indexes.push_back(member);
    return make_error(ErrorCode::kUnavailable,
                      "journal {} may have a committed record {}: members {} are unreachable, newly replaced or have "
                      "an unreadable block where its fragment would be, and the set tolerates {}",
                      prefix.journal, prefix.get_end(), fmt::join(indexes, ", "), layout.parity_count);
  }
  if (prefix.is_next_record_contradicted) {
    return make_error(ErrorCode::kUnavailable,
                      "journal {} may have a committed record {} of an earlier release, whose fragments have valid "
                      "CRCs and contradict each other",
                      prefix.journal, prefix.get_end());
  }
  if (prefix.complete_sequence > prefix.get_end()) {
    return make_error(ErrorCode::kUnavailable,
                      "journal {} has committed records up to {}, and is decodable only before record {}",
                      prefix.journal, prefix.complete_sequence - 1, prefix.get_end());
  }
  return {};
}

Result<std::vector<FoundRecords::Prefix>> JournalRecovery::select_records(const Findings& findings) {
  context_.loss_consent.withdraw_requests(LossKind::kJournalRecord);
  const uint32_t scanned_count = findings.get_scanned_members().get_count();
  if (!is_clean_stop_ && scanned_count < context_.layout.data_count) {
    return make_error(ErrorCode::kUnavailable, "{} members can show their journal fragments, and {} are needed",
                      scanned_count, context_.layout.data_count);
  }
  std::vector<FoundRecords::Prefix> prefixes;
  LossConsent::LossIds losses;
  bool has_catalog_loss = false;
  std::vector<std::string> problems;
  std::vector<std::string> locations;
  for (uint32_t journal = 0; journal < findings.states.size(); ++journal) {
    FoundRecords::Prefix& prefix = prefixes.emplace_back(findings.records.find_prefix(journal));
    const Status status = check_prefix(prefix, findings);
    if (status.ok()) continue;
    problems.emplace_back(get_message(status));
    locations.push_back(fmt::format("journal {} from record {}", journal, prefix.get_end()));
    // A change of the catalog builds on the earlier ones, so its journals end at their first loss.
    prefix = findings.records.find_prefix(journal, /*skips_lost_records=*/journal >= kCatalogJournalCount);
    if (!check_prefix(prefix, findings).ok()) prefix.lost_sequences.push_back(prefix.get_end());
    for (const uint64_t sequence : prefix.lost_sequences) losses.insert(fmt::format("{}.{}", journal, sequence));
    has_catalog_loss |= journal < kCatalogJournalCount;
  }
  if (!context_.loss_consent.request_consent(LossKind::kJournalRecord, losses)) {
    std::string message = problems.front();
    if (locations.size() > 1)
      message += fmt::format("; records are also missing in {}", fmt::join(std::span(locations).subspan(1), ", "));
    if (has_catalog_loss) message += "; journals 0 and 1 hold the catalog";
    for (const PreviousDiskScan& previous : findings.previous_disks) {
      const auto& [member, disk, term] = previous.record;
      if (!previous.scan && !disk.address.empty() && disk.address != findings.sessions[member].address)
        message += fmt::format("; the previous disk {} of member {} may have fragments", disk.address, member);
    }
    return make_error(ErrorCode::kUnavailable,
                      "{}; bring a missing disk back, or give the writes and all snapshots up with 'ecvol recover "
                      "--accept-data-loss'",
                      message);
  }
  for (const std::string& problem : problems) {
    context_.emit_event(EventSeverity::kCritical, "data_loss_accepted", "{}; the missing records are given up",
                        problem);
  }
  for (uint32_t journal = 0; journal < prefixes.size(); journal += 2) {
    if (prefixes[journal].lost_sequences.empty()) continue;
    // Undoing the later writes too leaves the volumes as a crash would, unless some of those have gone home.
    FoundRecords::Prefix data = findings.records.find_prefix(journal);
    FoundRecords::Prefix intents = findings.records.find_prefix(journal + 1);
    const bool has_dependent_intent = FoundRecords::drop_dependent_intents(intents, data.get_end());
    if (journal >= kCatalogJournalCount && (has_dependent_intent || !prefixes[journal + 1].lost_sequences.empty()))
      continue;
    data.lost_sequences = {data.get_end()};
    prefixes[journal] = std::move(data);
    if (has_dependent_intent) prefixes[journal + 1] = std::move(intents);
  }
  return prefixes;
}

// The destage restores the redundancy of the records.
void JournalRecovery::report_corruptions(const Findings& findings, const std::vector<FoundRecords::Prefix>& prefixes) {
  if (findings.get_scanned_members() - findings.members_with_lost_fragments != context_.layout.get_all_members())
    return;
  const std::vector<uint64_t> counts = findings.records.count_corruptions(prefixes);
  for (uint32_t member = 0; member < counts.size(); ++member) {
    if (counts[member] == 0) continue;
    sessions_.get_statistics(member).checksum_error_count += counts[member];
    context_.emit_event(EventSeverity::kWarning, "journal_damaged",
                        "member {} has {} corrupt journal fragments; their records were read from other members",
                        member, counts[member]);
  }
}

Task<> JournalRecovery::follow_member(uint32_t member, std::vector<JournalState> states) {
  SessionId handled_id = kNoSession;
  while (co_await context_.scope.wait_until(sessions_.changed,
                                            [&] { return sessions_.get_session_id(member) != handled_id; })) {
    const Session session = sessions_.get_session(member);
    handled_id = session.id;
    if (session.id == kNoSession || space_.try_resume_member(member, session)) continue;
    // Recovery did not see this disk. What it holds is part of the records' redundancy until they are trimmed. That
    // includes the originals of the copies, which are all that counts until a checkpoint has adopted the copies (J5).
    SegmentScan scan(context_, space_.get_segment_map(),
                     BlockReader(context_, get_channels(member), member, session.id), session.disk_uuid,
                     previous_states_);
    if (std::ranges::any_of(states, has_records) &&
        !(co_await run_on(get_channels(member).get_executor(), scan.find_live_segments())).ok()) {
      continue;
    }
    LiveSegments live_segments;
    for (const SegmentStart& start : scan.get_live_segments()) {
      for (const uint32_t journal : list_stream_journals(start.header.stream, states.size())) {
        if (has_records(states[journal]))
          live_segments[start.segment].raise_end(journal, states[journal].complete_sequence);
      }
    }
    space_.load_member(member, session, live_segments);
  }
}

}  // namespace ecvol
