#include "engine/journal/journal_space.h"

#include <algorithm>

namespace ecvol {
namespace {

// On a small set of format version 1, the metadata segments and those in the first MiB count as free, because the
// largest request needs all others above the floor. The former are never taken, and the latter last (M7).
std::optional<uint32_t> take_free_segment(const Layout& layout, std::deque<uint32_t>& free_segments) {
  const auto is_usable = [&](uint32_t segment) { return !is_metadata_segment(layout, segment); };
  auto found = std::find_if(free_segments.rbegin(), free_segments.rend(), [&](uint32_t segment) {
    return is_usable(segment) && layout.get_segment_offset(segment) >= kDiskEdgeSize;
  });
  if (found == free_segments.rend()) found = std::find_if(free_segments.rbegin(), free_segments.rend(), is_usable);
  if (found == free_segments.rend()) return std::nullopt;
  const uint32_t segment = *found;
  free_segments.erase(std::next(found).base());
  return segment;
}

}  // namespace

JournalSpace::JournalSpace(Context& context, Sessions& sessions, const Checkpoint& checkpoint)
    : context_(context),
      sessions_(sessions),
      members_(context.layout.get_member_count()),
      heads_(2 * kMaxLaneCount),
      has_segment_table_(checkpoint.journal_region.has_segment_table),
      rotates_lanes_(checkpoint.journal_region.rotates_lanes),
      states_(checkpoint.journals),
      region_state_(checkpoint.journal_region) {
  region_state_.erased_disks.resize(members_.size());
  context.scope.watch(changed);
}

void JournalSpace::Member::end_chains() {
  for (Chain& chain : chains) chain.segment.reset();
}

void JournalSpace::Member::add_free_segment(uint32_t segment) {
  if (segments[segment].pending_jobs.is_empty()) {
    free_segments.push_back(segment);
  } else {
    free_segments.push_front(segment);
  }
  free_count = free_segments.size();
}

std::vector<JournalState> JournalSpace::get_states() const {
  const std::lock_guard lock(states_mutex_);
  std::vector<JournalState> states = states_;
  for (size_t journal = 0; journal < states.size(); ++journal) {
    JournalState& state = states[journal];
    // The commit of a recovery copy says nothing about the original, which a state of an earlier term names (J5).
    if (state.term == context_.term)
      state.complete_sequence = std::max(state.complete_sequence, heads_[journal].committed_sequence.load());
  }
  return states;
}

JournalRegionState JournalSpace::get_region_state() const {
  const std::lock_guard lock(states_mutex_);
  return region_state_;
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
  region_state_.has_segment_table = has_segment_table_;
  region_state_.rotates_lanes = rotates_lanes_;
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
      if (segment.write_count != 0 || !segment.ends.is_trimmed(committed)) return false;
      for (Chain& chain : member.chains) {
        if (chain.segment == index) chain.segment.reset();
      }
      member.add_free_segment(index);
      return true;
    });
    std::erase_if(member.previous_segments, [&](const auto& disk) {
      return std::ranges::all_of(disk.second,
                                 [&](const auto& segment) { return segment.second.is_trimmed(committed); });
    });
  }
  for (size_t journal = 0; journal < committed.size(); ++journal)
    heads_[journal].committed_tail = committed[journal].tail;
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
  if (member.session_id != session.id) member.end_chains();
  member.session_id = session.id;
  changed.notify_all();
  return true;
}

void JournalSpace::load_member(uint32_t member_index, const Session& session, LiveSegments live_segments) {
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  if (member.disk_uuid) {
    for (const uint32_t index : member.used_segments)
      member.previous_segments[*member.disk_uuid][index] = member.segments[index].ends;
  }
  for (const auto& [index, ends] : std::exchange(member.previous_segments[session.disk_uuid], {}))
    live_segments[index] = ends;
  member.disk_uuid = session.disk_uuid;
  member.session_id = session.id;
  // A disk may leave the member and return within the term, so the chains keep their positions.
  member.end_chains();
  member.segments.assign(get_segment_map().get_segment_count(), {});
  member.used_segments.clear();
  member.free_segments.clear();
  for (uint32_t index = member.segments.size(); index-- > 0;) {
    const auto live = live_segments.find(index);
    if (live == live_segments.end()) {
      member.free_segments.push_back(index);
    } else {
      member.segments[index].ends = live->second;
      member.used_segments.push_back(index);
    }
  }
  member.free_count = member.free_segments.size();
  changed.notify_all();
}

std::optional<FragmentPlacement> JournalSpace::place_fragment(uint32_t member_index, FragmentHeader& header,
                                                              uint32_t floor) {
  const uint32_t block_count = 1 + header.get_payload_block_count();
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex.get_shard(header.stream));
  if (member.session_id == kNoSession || member.session_id != sessions_.get_session_id(member_index))
    return std::nullopt;
  Chain& chain = member.chains.at(header.stream);
  FragmentPlacement placement{
      .member = member_index, .stream = header.stream, .session_id = member.session_id, .disk_uuid = *member.disk_uuid};
  if (!chain.segment || chain.used_block_count + block_count > context_.layout.segment_block_count) {
    const std::lock_guard allocation_lock(member.allocation_mutex);
    if (member.free_segments.size() <= floor) return std::nullopt;
    const std::optional<uint32_t> free_segment = take_free_segment(context_.layout, member.free_segments);
    if (!free_segment) return std::nullopt;
    chain.segment = free_segment;
    chain.used_block_count = 0;
    chain.position.segment_nonce = Executor::get_current().get_random();
    ++chain.position.segment_serial;
    member.free_count = member.free_segments.size();
    member.used_segments.push_back(*chain.segment);
    member.segments[*chain.segment].ends = {};
    member.segments[*chain.segment].content = {SegmentContent::Kind::kChain, chain.position.segment_nonce};
    if (has_segment_table_) placement.entry_offset = get_segment_map().get_entry_offset(*chain.segment);
  }
  placement.segment = *chain.segment;
  placement.offset = context_.layout.get_segment_offset(*chain.segment) + chain.used_block_count * kBlockSize;
  header.position = chain.position;
  Segment& segment = member.segments[*chain.segment];
  ++segment.write_count;
  segment.content.block_count = chain.used_block_count += block_count;
  for (const RecordHeader& record : header.records) {
    segment.ends.raise_end(record.journal, record.sequence + 1);
    chain.position.earlier_ends.raise_end(record.journal, record.sequence + 1);
  }
  return placement;
}

void JournalSpace::finish_write(const FragmentPlacement& placement, bool is_successful) {
  Member& member = members_[placement.member];
  const std::lock_guard lock(member.mutex.get_shard(placement.stream));
  if (member.disk_uuid != placement.disk_uuid) return;
  Segment& segment = member.segments[placement.segment];
  ECVOL_CHECK(segment.write_count > 0);
  --segment.write_count;
  if (!is_successful) segment.content.kind = SegmentContent::Kind::kUnknown;
}

bool JournalSpace::has_free_blocks(uint64_t block_count, uint32_t floor) const {
  const uint64_t segment_block_count = context_.layout.segment_block_count;
  uint32_t member_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) {
    if (members_[member].free_count * segment_block_count >= block_count + floor * segment_block_count) ++member_count;
  }
  return member_count >= context_.layout.data_count;
}

bool JournalSpace::try_reserve(uint64_t block_count, uint32_t floor) {
  if (has_free_blocks(reserved_block_count_.fetch_add(block_count) + block_count, floor)) return true;
  release_reservation(block_count);
  context_.counters.journal_space_waits.add();
  return false;
}

bool JournalSpace::is_half_full(uint32_t floor) const {
  uint32_t member_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) {
    if (2 * members_[member].free_count >= context_.layout.segment_count + floor) ++member_count;
  }
  return member_count < context_.layout.data_count;
}

bool JournalSpace::can_space_increase() const {
  uint32_t usable_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) {
    if (members_[member].session_id == sessions_.get_session_id(member)) ++usable_count;
  }
  return usable_count < context_.layout.data_count || unsettled_batch_count != 0;
}

void JournalSpace::request_erasure() {
  {
    const std::lock_guard lock(states_mutex_);
    ++erasure_request_count_;
    std::ranges::fill(region_state_.erased_disks, 0);
  }
  changed.notify_all();
}

void JournalSpace::start_snapshot_epoch() {
  const std::lock_guard lock(states_mutex_);
  region_state_.snapshot_epoch = context_.term;
  region_state_.lane_losses.clear();
}

void JournalSpace::add_lane_loss(LaneLoss loss) {
  if (get_region_state().lane_losses.size() >= kMaxLaneLossCount) return start_snapshot_epoch();
  const std::lock_guard lock(states_mutex_);
  region_state_.lane_losses.push_back(loss);
}

void JournalSpace::set_catalog_record_lost(bool is_lost) {
  const std::lock_guard lock(states_mutex_);
  region_state_.has_lost_catalog_record = is_lost;
}

std::optional<uint64_t> JournalSpace::get_pending_erasure(uint32_t member, const Uuid& disk_uuid) const {
  const std::lock_guard lock(states_mutex_);
  if (region_state_.erased_disks[member] == disk_uuid.low) return std::nullopt;
  return erasure_request_count_;
}

void JournalSpace::record_erasure(uint32_t member, const Uuid& disk_uuid, uint64_t request_count) {
  const std::lock_guard lock(states_mutex_);
  if (request_count == erasure_request_count_) region_state_.erased_disks[member] = disk_uuid.low;
}

uint64_t JournalSpace::count_unerased_bytes() const {
  uint64_t segment_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) {
    if (!get_pending_erasure(member, sessions_.get_session(member).disk_uuid)) continue;
    const uint32_t pending_count = count_pending_segments(member, SegmentJob::kErase);
    segment_count += pending_count != 0 ? pending_count : get_segment_map().get_segment_count();
  }
  return segment_count * context_.layout.segment_block_count * kBlockSize;
}

bool JournalSpace::try_schedule_job(uint32_t member_index, SessionId session_id, SegmentJob job) {
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  if (session_id == kNoSession || member.session_id != session_id) return false;
  for (Segment& segment : member.segments) {
    if (job != SegmentJob::kErase || segment.content.kind != SegmentContent::Kind::kZeros)
      segment.pending_jobs.insert(static_cast<uint32_t>(job));
  }
  std::ranges::sort(member.free_segments, std::greater<>(),
                    [&](uint32_t index) { return std::pair(!member.segments[index].pending_jobs.is_empty(), index); });
  member.end_chains();
  return true;
}

uint32_t JournalSpace::count_pending_segments(uint32_t member_index, SegmentJob job) const {
  const Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  return std::ranges::count_if(member.segments, [&](const Segment& segment) {
    return segment.pending_jobs.contains(static_cast<uint32_t>(job));
  });
}

std::optional<ClaimedSegment> JournalSpace::claim_segment(uint32_t member_index, SegmentJob job) {
  Member& member = members_[member_index];
  const std::lock_guard lock(member.mutex);
  // The last one is the next that a chain would take.
  const auto found = std::find_if(member.free_segments.rbegin(), member.free_segments.rend(), [&](uint32_t index) {
    return member.segments[index].pending_jobs.contains(static_cast<uint32_t>(job));
  });
  if (found == member.free_segments.rend()) return std::nullopt;
  const ClaimedSegment claimed{member_index, *member.disk_uuid, *found, member.segments[*found].content};
  member.free_segments.erase(std::next(found).base());
  member.free_count = member.free_segments.size();
  return claimed;
}

void JournalSpace::release_segment(const ClaimedSegment& claimed, std::optional<SegmentJob> finished_job) {
  Member& member = members_[claimed.member];
  const std::lock_guard lock(member.mutex);
  if (member.disk_uuid != claimed.disk_uuid) return;
  Segment& segment = member.segments[claimed.segment];
  segment.content = claimed.content;
  if (finished_job) segment.pending_jobs.erase(static_cast<uint32_t>(*finished_job));
  member.add_free_segment(claimed.segment);
}

}  // namespace ecvol
