// The segments of every member's journal region, and the tails that free them.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/sharded_mutex.h"
#include "engine/journal/fragment.h"
#include "engine/journal/segment_map.h"
#include "engine/membership/membership.h"

namespace ecvol {

// The segments that recovery found to hold untrimmed fragments. Each is free once the tails reach its ends.
using LiveSegments = std::map<uint32_t, JournalEnds>;

struct FragmentPlacement {
  uint32_t member = 0;
  uint32_t stream = 0;
  SessionId session_id = kNoSession;
  Uuid disk_uuid;
  uint32_t segment = 0;
  uint64_t offset = 0;
  std::optional<uint64_t> entry_offset;  // In the segment table, for a segment's first fragment.
};

// Work on a segment that has to wait until the segment is free.
enum class SegmentJob : uint8_t { kErase, kScrub };

// What this term knows about the bytes of a segment.
struct SegmentContent {
  enum class Kind : uint8_t { kUnknown, kZeros, kChain };
  Kind kind = Kind::kUnknown;
  uint64_t nonce = 0;  // Both describe a chain whose writes have all succeeded.
  uint32_t block_count = 0;
};

struct ClaimedSegment {
  uint32_t member = 0;
  Uuid disk_uuid;
  uint32_t segment = 0;
  SegmentContent content;
};

// Thread-safe. A segment holds a chain of one stream's fragments, all written in one session.
class JournalSpace final : public JournalTracker {
 public:
  JournalSpace(Context& context, Sessions& sessions, const Checkpoint& checkpoint);

  std::vector<JournalState> get_states() const override;
  JournalRegionState get_region_state() const override;
  std::vector<uint64_t> get_heads() const override;
  void trim_journals(const std::vector<JournalState>& committed) override;
  bool try_retire_member(uint32_t member) override;
  void hold_writes(TimePoint end_time) override { hold_end_time_ = end_time; }
  bool are_writes_held() const {
    const TimePoint end_time = hold_end_time_;
    return end_time != TimePoint::min() && get_time() < end_time;
  }

  void set_states(std::vector<JournalState> states);
  // Both tails reach a checkpoint together, because intents name data records.
  void set_tails(uint32_t lane, uint64_t data_tail, uint64_t intent_tail);
  uint64_t get_head(uint32_t journal) const { return heads_[journal].value; }
  // Only the journal's own thread calls this, before it places a fragment of record `head` - 1.
  void set_head(uint32_t journal, uint64_t head) { heads_[journal].value = head; }
  // The records before `sequence` have committed. The next checkpoint proves that to a recovery (J13).
  void set_committed_sequence(uint32_t journal, uint64_t sequence) { heads_[journal].committed_sequence = sequence; }
  // The tail in the last committed checkpoint.
  uint64_t get_committed_tail(uint32_t journal) const { return heads_[journal].committed_tail; }

  SegmentMap get_segment_map() const { return {context_.layout, has_segment_table_}; }
  // The journals are empty, and no member is loaded. The checkpoint that follows set_states() records the change.
  void upgrade_empty_journals() {
    has_segment_table_ = true;
    rotates_lanes_ = true;
  }
  // Makes the member usable in `session` if its segments are known from an earlier session with the same disk.
  bool try_resume_member(uint32_t member, const Session& session);
  void load_member(uint32_t member, const Session& session, LiveSegments live_segments);

  // Sets `header.position`. Fails if the member is disconnected, or if a new segment would leave fewer than `floor`
  // free. A placement holds its segment until finish_write() (A4).
  std::optional<FragmentPlacement> place_fragment(uint32_t member, FragmentHeader& header, uint32_t floor);
  void finish_write(const FragmentPlacement& placement, bool is_successful);

  // Whether k members have `block_count` blocks above `floor` segments, whether reserved or not.
  bool has_free_blocks(uint64_t block_count, uint32_t floor) const;
  // Succeeds if k members have `block_count` unreserved blocks above `floor` segments.
  bool try_reserve(uint64_t block_count, uint32_t floor);
  // The same for a journal at its term limit. Each further recovery may take a segment below the floor, so this needs
  // half of the segments above `floor` to be free.
  bool try_reserve_beyond_term_limit(uint64_t block_count, uint32_t floor) {
    return !is_half_full(floor) && try_reserve(block_count, floor);
  }
  void release_reservation(uint64_t block_count) { reserved_block_count_ -= block_count; }
  // Whether a refused fragment may still get a segment in this term, because a trim is coming or fewer than k members
  // are usable.
  bool can_space_increase() const;
  // Whether fewer than k members have half of their segments above `floor` free.
  bool is_half_full(uint32_t floor) const;
  uint32_t get_used_segment_count(uint32_t member) const {
    return context_.layout.segment_count - members_[member].free_count;
  }
  // The destage batches whose home writes are in progress.
  alignas(64) std::atomic<uint32_t> unsettled_batch_count = 0;

  // Everything that the journal regions hold now is to be zeroed once it is trimmed. The next checkpoint records that
  // (J10).
  void request_erasure();
  // Sets JournalRegionState::has_lost_catalog_record for the next checkpoints.
  void set_catalog_record_lost(bool is_lost);
  // Sets JournalRegionState::snapshot_epoch to this term for the next checkpoints.
  void start_snapshot_epoch();
  // The same for the volumes of the lanes of `loss`.
  void add_lane_loss(LaneLoss loss);
  // The number of requests so far, or nothing if the disk has been erased since the last one.
  std::optional<uint64_t> get_pending_erasure(uint32_t member, const Uuid& disk_uuid) const;
  void record_erasure(uint32_t member, const Uuid& disk_uuid, uint64_t request_count);
  // An upper bound of what the connected members still have to zero.
  uint64_t count_unerased_bytes() const;

  // Makes `job` pending for every segment, except an erasure for those of zeros, and ends the chains. Fails unless the
  // member is loaded in `session_id`.
  bool try_schedule_job(uint32_t member, SessionId session_id, SegmentJob job);
  uint32_t count_pending_segments(uint32_t member, SegmentJob job) const;
  // Takes a free segment for which `job` is pending out of use, until release_segment().
  std::optional<ClaimedSegment> claim_segment(uint32_t member, SegmentJob job);
  void release_segment(const ClaimedSegment& claimed, std::optional<SegmentJob> finished_job);
  // Notified by request_erasure() and when a member is loaded or resumed.
  Notifier changed;

 private:
  struct alignas(64) Segment {
    JournalEnds ends;
    uint32_t write_count = 0;
    SegmentContent content;
    BitMask pending_jobs;
  };
  struct alignas(64) Chain {
    std::optional<uint32_t> segment;
    uint32_t used_block_count = 0;
    ChainPosition position;  // Of the next fragment.
  };
  struct alignas(64) Member {
    void end_chains();
    void add_free_segment(uint32_t segment);

    // A stream's shard suffices to read `disk_uuid`, and to use the stream's chain and the segments that it has taken.
    mutable ShardedMutex mutex;
    SpinningMutex allocation_mutex;  // With that shard, it permits taking a free segment.
    std::optional<Uuid> disk_uuid;   // Of the disk whose segments these are.
    std::atomic<SessionId> session_id = kNoSession;
    std::atomic<uint32_t> free_count = 0;
    std::vector<Segment> segments;
    // Chains take the last, so that the segments in use stay few and cached. Those with a pending job come first.
    std::deque<uint32_t> free_segments;
    std::vector<uint32_t> used_segments;
    std::vector<Chain> chains{2 * kMaxLaneCount};  // By stream.
    // The used segments of each disk that has left the member in this term. A recovery counts on them (J7).
    std::map<Uuid, LiveSegments> previous_segments;
  };
  struct alignas(64) Head {
    std::atomic<uint64_t> value = 0;
    std::atomic<uint64_t> committed_sequence = 0;
    std::atomic<uint64_t> committed_tail = 0;
  };

  Context& context_;
  Sessions& sessions_;
  std::vector<Member> members_;
  std::vector<Head> heads_;
  std::atomic<bool> has_segment_table_;
  std::atomic<bool> rotates_lanes_;
  std::atomic<TimePoint> hold_end_time_ = TimePoint::min();
  alignas(64) std::atomic<uint64_t> reserved_block_count_ = 0;
  mutable SpinningMutex states_mutex_;  // For the fields below.
  std::vector<JournalState> states_;
  JournalRegionState region_state_;
  uint64_t erasure_request_count_ = 0;
};

}  // namespace ecvol
