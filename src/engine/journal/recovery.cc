#include "engine/journal/recovery.h"

#include <algorithm>

namespace ecvol {
namespace {
// A member that loses this many sessions during its scan counts as unreachable.
constexpr uint32_t kMaxScanCount = 4;
}  // namespace

Task<Result<bool>> JournalRecovery::scan_member(uint32_t member, Session session, Findings& findings) {
  SegmentScan scan(context_.layout, get_channels(member), member, std::move(session));
  const Result<std::vector<SegmentStart>> segments = co_await scan.find_live_segments(findings.states);
  if (!segments.ok()) co_return segments.status();
  const SegmentScan::FragmentHandler add_fragment = [&](uint32_t segment, FragmentHeader header,
                                                        std::vector<Block> payload) {
    if (header.journal >= findings.states.size() || header.sequence < findings.states[header.journal].tail) return;
    const std::lock_guard lock(findings.mutex);
    FoundRecord& record = findings.records[header.journal][{header.term, header.sequence}];
    if (record.locations.empty()) record.header = header;
    if (header.width != record.header.width || header.record_block_count != record.header.record_block_count) return;
    record.locations.emplace_back(member, segment);
    if (!record.is_decodable()) record.fragments.emplace(header.index, std::move(payload));
  };
  ECVOL_CO_RETURN_IF_ERROR(co_await scan.read_fragments(*segments, add_fragment));
  co_return !scan.is_damaged();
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
// copy of a record, if a witness was rolled back unnoticed.
Task<> JournalRecovery::record_scan(uint32_t member, Findings& findings) {
  Result<bool> is_whole;
  for (uint32_t scan_count = 1;; ++scan_count) {
    is_whole =
        co_await run_on(get_channels(member).get_executor(), scan_member(member, findings.sessions[member], findings));
    if (is_whole.ok() || scan_count == kMaxScanCount || !co_await wait_for_next_session(member, findings)) break;
  }
  findings.finished_members.insert(member);
  if (is_whole.ok()) findings.scanned_members.insert(member);
  if (is_whole.value_or(false) && !findings.members_with_lost_fragments.contains(member))
    findings.witnesses.insert(member);
  findings.progressed.notify_all();
}

// Once k members in sync have answered, one that is much slower counts as unreachable, as it would if it were hung.
Task<> JournalRecovery::wait_for_scans(Findings& findings) {
  const Layout& layout = context_.layout;
  const TimePoint start_time = get_time();
  const auto is_finished = [&] { return findings.finished_members == layout.get_all_members(); };
  co_await findings.progressed.wait_until([&] {
    return is_finished() || (findings.witnesses - sessions_.avoided_members.load()).get_count() >= layout.data_count;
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

Task<Result<std::vector<RecoveredJournal>>> JournalRecovery::read_journals(BitMask members_with_lost_fragments) {
  const Layout& layout = context_.layout;
  Findings findings{.states = space_.get_states()};
  findings.records.resize(findings.states.size());
  findings.live_segments.resize(layout.get_member_count());
  findings.members_with_lost_fragments = members_with_lost_fragments;
  for (const uint32_t member : layout.get_all_members()) findings.sessions.push_back(sessions_.get_session(member));
  TaskGroup scans;
  for (const uint32_t member : layout.get_all_members()) scans.spawn(record_scan(member, findings));
  co_await wait_for_scans(findings);
  for (const uint32_t member : layout.get_all_members() - findings.finished_members) {
    sessions_.end_session(member, findings.sessions[member].id, "too slow to read its journal");
  }
  co_await scans.join();
  const BitMask witnesses = findings.witnesses;
  if (witnesses.get_count() < layout.data_count) {
    co_return make_error(ErrorCode::kUnavailable, "{} members can show all their journal fragments, and {} are needed",
                         witnesses.get_count(), layout.data_count);
  }

  std::vector<RecoveredJournal> journals;
  for (uint32_t journal = 0; journal < findings.states.size(); ++journal) {
    Result<RecoveredJournal> recovered = assemble_journal(journal, findings);
    if (!recovered.ok()) co_return recovered.status();
    journals.push_back(*std::move(recovered));
    co_await yield_execution();
  }
  for (const uint32_t member : layout.get_all_members()) {
    if (findings.scanned_members.contains(member))
      space_.load_member(member, findings.sessions[member], findings.live_segments[member]);
  }
  co_return journals;
}

Result<RecoveredJournal> JournalRecovery::assemble_journal(uint32_t journal, Findings& findings) {
  const JournalState& old_state = findings.states[journal];
  auto& found = findings.records[journal];
  const auto find_record = [&](uint64_t term, uint64_t sequence) -> FoundRecord* {
    const auto entry = found.find({term, sequence});
    return entry != found.end() && entry->second.is_decodable() ? &entry->second : nullptr;
  };
  const auto make_missing_error = [&](uint64_t sequence) {
    return make_error(ErrorCode::kUnavailable, "committed record {} of journal {} has too few readable fragments",
                      sequence, journal);
  };

  // Earlier terms, backwards along previous_term.
  std::deque<FoundRecord*> accepted;
  for (uint64_t sequence = old_state.start_sequence, term = old_state.previous_term; sequence > old_state.tail;
       --sequence) {
    FoundRecord* const record = find_record(term, sequence - 1);
    if (record == nullptr) return make_missing_error(sequence - 1);
    accepted.push_front(record);
    term = record->header.previous_term;
  }
  while (FoundRecord* const record = find_record(old_state.term, old_state.tail + accepted.size()))
    accepted.push_back(record);
  const uint64_t end = old_state.tail + accepted.size();
  uint64_t complete_sequence = std::max(old_state.complete_sequence, old_state.tail);
  for (const auto& [key, record] : found) {
    if (key.first == old_state.term) complete_sequence = std::max(complete_sequence, record.header.complete_sequence);
  }
  if (complete_sequence > end) return make_missing_error(end);

  const size_t kept_count = complete_sequence - old_state.tail;
  RecoveredJournal recovered{.state = {.tail = old_state.tail,
                                       .term = context_.term,
                                       .start_sequence = complete_sequence,
                                       .previous_term = kept_count > 0 ? accepted[kept_count - 1]->header.term : 0,
                                       .complete_sequence = end,
                                       .oldest_term = kept_count > 0 ? accepted.front()->header.term : context_.term}};
  for (FoundRecord* record : accepted) {
    // Later entries for a segment have higher sequences and replace earlier ones.
    for (const auto& [member, segment] : record->locations) {
      findings.live_segments[member].push_back({segment, journal, record->header.sequence + 1});
    }
    if (record->header.width > 1 && record->fragments.rbegin()->first >= record->header.width) {
      context_.counters.decoded_records.add();
    }
    recovered.records.push_back({std::move(record->header.descriptor),
                                 decode_fragments(record->header, record->fragments, context_.layout.parity_count)});
    record->fragments.clear();
  }
  context_.counters.recovered_records.add(accepted.size());
  return recovered;
}

Task<> JournalRecovery::follow_member(uint32_t member, std::vector<JournalState> states) {
  SessionId handled_id = kNoSession;
  while (co_await context_.scope.wait_until(sessions_.changed,
                                            [&] { return sessions_.get_session_id(member) != handled_id; })) {
    const Session session = sessions_.get_session(member);
    handled_id = session.id;
    if (session.id == kNoSession || space_.try_resume_member(member, session)) continue;
    // Recovery did not see this disk. What it holds is part of the records' redundancy until they are trimmed.
    SegmentScan scan(context_.layout, get_channels(member), member, session);
    const Result<std::vector<SegmentStart>> starts =
        co_await run_on(get_channels(member).get_executor(), scan.find_live_segments(states));
    if (!starts.ok()) continue;
    std::vector<LiveSegment> live_segments;
    for (const SegmentStart& start : *starts) {
      const JournalState& state = states[start.header.journal];
      if (state.start_sequence > state.tail)
        live_segments.push_back({start.segment, start.header.journal, state.start_sequence});
    }
    space_.load_member(member, session, live_segments);
  }
}

}  // namespace ecvol
