#include "engine/journal/journal_space.h"

#include <algorithm>

namespace ecvol {

JournalSpace::JournalSpace(Context& context, Sessions& sessions, std::vector<JournalState> states)
    : context_(context),
      sessions_(sessions),
      members_(context.layout.get_member_count()),
      heads_(2 * kMaxLaneCount),
      states_(std::move(states)) {}

std::vector<JournalState> JournalSpace::get_states() const {
  const std::lock_guard lock(states_mutex_);
  return states_;
}

std::vector<uint64_t> JournalSpace::get_heads() const {
  const std::lock_guard lock(states_mutex_);
  std::vector<uint64_t> heads(states_.size());
  for (size_t journal = 0; journal < heads.size(); ++journal) heads[journal] = heads_[journal].value;
  return heads;
}

void JournalSpace::set_states(std::vector<JournalState> states) {
  const std::lock_guard lock(states_mutex_);
  states_ = std::move(states);
}

void JournalSpace::set_tails(uint32_t lane, uint64_t data_tail, uint64_t intent_tail) {
  const std::lock_guard lock(states_mutex_);
  for (const auto& [journal, tail] : {std::pair{2 * lane, data_tail}, std::pair{2 * lane + 1, intent_tail}}) {
    JournalState& state = states_[journal];
    ECVOL_CHECK(tail >= state.tail);
    state.tail = tail;
    if (tail >= state.start_sequence) state.oldest_term = state.term;
  }
}

void JournalSpace::trim_journals(const std::vector<JournalState>& committed) {
  for (Member& member : members_) {
    const std::lock_guard lock(member.mutex);
    std::erase_if(member.used_segments, [&](uint32_t index) {
      const Segment& segment = member.segments[index];
      if (segment.write_count != 0 || segment.journal >= committed.size() ||
          segment.end_sequence > committed[segment.journal].tail) {
        return false;
      }
      if (member.chains[segment.journal].segment == index) member.chains[segment.journal] = {};
      member.free_segments.push_back(index);
      return true;
    });
    member.free_count = member.free_segments.size();
  }
}

bool JournalSpace::try_retire_member(uint32_t member_index) {
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  if (!member.disk_uuid || !member.used_segments.empty()) return false;
  member.session_id = kNoSession;
  return true;
}

bool JournalSpace::try_resume_member(uint32_t member_index, const Session& session) {
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  if (member.disk_uuid != session.disk_uuid) return false;
  // A write that failed with the last session has broken its chain.
  if (member.session_id != session.id) member.chains.assign(heads_.size(), {});
  member.session_id = session.id;
  return true;
}

void JournalSpace::load_member(uint32_t member_index, const Session& session,
                               const std::vector<LiveSegment>& live_segments) {
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  member.disk_uuid = session.disk_uuid;
  member.session_id = session.id;
  member.chains.assign(heads_.size(), {});
  member.segments.assign(context_.layout.segment_count, {});
  member.used_segments.clear();
  member.free_segments.clear();
  for (const LiveSegment& live : live_segments) {
    member.segments[live.segment] = {.journal = live.journal, .end_sequence = live.end_sequence};
  }
  for (uint32_t index = context_.layout.segment_count; index-- > 0;) {
    (member.segments[index].end_sequence != 0 ? member.used_segments : member.free_segments).push_back(index);
  }
  member.free_count = member.free_segments.size();
}

std::optional<FragmentPlacement> JournalSpace::place_fragment(uint32_t member_index, uint32_t journal,
                                                              uint64_t sequence, uint32_t block_count, uint32_t floor) {
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  if (member.session_id == kNoSession || member.session_id != sessions_.get_session_id(member_index))
    return std::nullopt;
  Chain& chain = member.chains[journal];
  if (!chain.segment || chain.used_block_count + block_count > context_.layout.segment_block_count) {
    if (member.free_segments.size() <= floor) return std::nullopt;
    chain = {.segment = member.free_segments.back(),
             .nonce = Executor::get_current().get_random(),
             .head = heads_[journal].value};
    member.free_segments.pop_back();
    member.free_count = member.free_segments.size();
    member.used_segments.push_back(*chain.segment);
    member.segments[*chain.segment] = {.journal = journal};
  }
  Segment& segment = member.segments[*chain.segment];
  ++segment.write_count;
  segment.end_sequence = std::max(segment.end_sequence, sequence + 1);
  const uint64_t offset = context_.layout.get_segment_offset(*chain.segment) + chain.used_block_count * kBlockSize;
  chain.used_block_count += block_count;
  return FragmentPlacement{member_index, member.session_id, *member.disk_uuid, *chain.segment,
                           offset,       chain.nonce,       chain.head};
}

void JournalSpace::finish_write(const FragmentPlacement& placement) {
  Member& member = members_[placement.member];
  const std::lock_guard lock(member.mutex);
  if (member.disk_uuid == placement.disk_uuid) --member.segments[placement.segment].write_count;
}

bool JournalSpace::try_reserve(uint64_t block_count, uint32_t floor) {
  const uint64_t segment_block_count = context_.layout.segment_block_count;
  const uint64_t required_block_count =
      reserved_block_count_.fetch_add(block_count) + block_count + floor * segment_block_count;
  uint32_t member_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) {
    if (members_[member].free_count * segment_block_count >= required_block_count) ++member_count;
  }
  if (member_count >= context_.layout.data_count) return true;
  release_reservation(block_count);
  context_.counters.journal_space_waits.add();
  return false;
}

}  // namespace ecvol
