// The segments of every member's journal region, and the tails that free them.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "engine/membership/membership.h"

namespace ecvol {

// A segment that recovery found to hold untrimmed fragments.
struct LiveSegment {
  uint32_t segment = 0;
  uint32_t journal = 0;
  uint64_t end_sequence = 0;  // Free once the journal's tail reaches this.
};

struct FragmentPlacement {
  uint32_t member = 0;
  SessionId session_id = kNoSession;
  Uuid disk_uuid;
  uint32_t segment = 0;
  uint64_t offset = 0;
  uint64_t segment_nonce = 0;
  uint64_t segment_head = 0;
};

// Thread-safe. A segment holds a chain of one journal's fragments, all written in one session.
class JournalSpace final : public JournalTracker {
 public:
  JournalSpace(Context& context, Sessions& sessions, std::vector<JournalState> states);

  std::vector<JournalState> get_states() const override;
  std::vector<uint64_t> get_heads() const override;
  void trim_journals(const std::vector<JournalState>& committed) override;
  bool try_retire_member(uint32_t member) override;

  void set_states(std::vector<JournalState> states);
  // Both tails reach a checkpoint together, because intents name data records.
  void set_tails(uint32_t lane, uint64_t data_tail, uint64_t intent_tail);
  uint64_t get_head(uint32_t journal) const { return heads_[journal].value; }
  // Only the journal's own thread calls this, before it places a fragment of record `head` - 1.
  void set_head(uint32_t journal, uint64_t head) { heads_[journal].value = head; }

  // Makes the member usable in `session` if its segments are known from an earlier session with the same disk.
  bool try_resume_member(uint32_t member, const Session& session);
  void load_member(uint32_t member, const Session& session, const std::vector<LiveSegment>& live_segments);

  // Fails if the member is disconnected, or if a new segment would leave fewer than `floor` free. A placement holds its
  // segment until finish_write() (A4).
  std::optional<FragmentPlacement> place_fragment(uint32_t member, uint32_t journal, uint64_t sequence,
                                                  uint32_t block_count, uint32_t floor);
  void finish_write(const FragmentPlacement& placement);

  // Succeeds if k members have `block_count` unreserved blocks above `floor` segments.
  bool try_reserve(uint64_t block_count, uint32_t floor);
  void release_reservation(uint64_t block_count) { reserved_block_count_ -= block_count; }

 private:
  struct Segment {
    uint32_t journal = 0;
    uint32_t write_count = 0;
    uint64_t end_sequence = 0;
  };
  struct Chain {
    std::optional<uint32_t> segment;
    uint32_t used_block_count = 0;
    uint64_t nonce = 0;
    uint64_t head = 0;
  };
  struct alignas(64) Member {
    std::mutex mutex;
    std::optional<Uuid> disk_uuid;  // Of the disk whose segments these are.
    std::atomic<SessionId> session_id = kNoSession;
    std::atomic<uint32_t> free_count = 0;
    std::vector<Segment> segments;
    std::vector<uint32_t> free_segments;  // A stack, so that the segments in use stay few and cached.
    std::vector<uint32_t> used_segments;
    std::vector<Chain> chains;  // By journal.
  };
  struct alignas(64) Head {
    std::atomic<uint64_t> value = 0;
  };

  Context& context_;
  Sessions& sessions_;
  std::vector<Member> members_;
  std::vector<Head> heads_;
  alignas(64) std::atomic<uint64_t> reserved_block_count_ = 0;
  mutable std::mutex states_mutex_;
  std::vector<JournalState> states_;
};

}  // namespace ecvol
