// Encodes each record as a group, and makes each of its fragments durable on a member of its own.
#pragma once

#include <deque>
#include <vector>

#include "engine/journal/journal_space.h"
#include "engine/session/channels.h"

namespace ecvol {

struct WriteOptions {
  uint32_t segment_floor = 0;
  bool is_wide = false;  // Even if the group is small enough to be mirrored.
  // Of another executor, which encodes the group and makes the first attempt for each fragment.
  Channels* helper_channels = nullptr;
};

// Belongs to the executor of its channels. Writes one stream. A fragment is retried until it is durable, or until the
// scope stops (J8).
class FragmentWriter {
 public:
  FragmentWriter(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels, uint32_t stream);
  Channels& get_channels() const { return channels_; }
  // Sends late and failed fragments again, until the scope stops.
  Task<> run();
  // Calls `on_durable` when all fragments are, except a spare one that no responsive member takes (J17). It does so in
  // any order of the groups, and never inside write_group().
  void write_group(RecordHeader record, std::vector<Block> payload, WriteOptions options, Callback on_durable);

 private:
  struct Fragment {
    uint64_t checksum = 0;
    uint32_t attempt_count = 0;                 // Outstanding.
    TimePoint attempt_time = TimePoint::min();  // Of the last attempt.
    bool is_durable = false;
  };
  struct Group {
    std::span<const Block> get_fragment_blocks(uint32_t index) const {
      const size_t count = header.get_payload_block_count();
      return std::span(blocks).subspan(header.width == 1 ? 0 : index * count, count);
    }
    FragmentHeader header;
    std::vector<Block> blocks;    // The payload, and then the result of encode_fragments().
    std::vector<uint8_t> slices;  // The result of encode_slices(), if the header has a slice.
    WriteOptions options;
    Callback on_durable;                         // Null once it is called.
    absl::InlinedVector<Fragment, 4> fragments;  // Only the helper uses them and `blocks` until is_encoded is set.
    bool is_encoded = false;
    uint32_t parity_count = 0;  // p, or p + 1 with a spare fragment.
    uint32_t durable_count = 0;
    BitMask used_members;  // Hold a durable fragment, or have an attempt.
  };
  struct Attempt {
    uint64_t group = 0;
    uint32_t index = 0;
    SessionId session_id = kNoSession;
    std::optional<bool> is_successful;
  };
  // Recovery walks a chain from its start, so a fragment is durable only when the earlier ones on its member are.
  struct AttemptQueue {
    std::deque<Attempt> attempts;
    SessionId broken_session_id = kNoSession;
  };

  bool is_data_stream() const { return stream_ % 2 == 0; }
  uint32_t choose_width(const Group& group, BitMask responsive) const;
  uint32_t choose_local_width(const Group& group, uint32_t max_width) const;
  void encode_group(Group& group) const;
  Task<> encode_on_helper(Group& group);
  void send_fragments(Group& group, BitMask responsive, TimePoint now);
  uint32_t choose_member(BitMask candidates, uint32_t first_member, bool is_local) const;
  bool try_send_fragment(Group& group, uint32_t index, BitMask candidates, TimePoint now);
  // Whether the group tolerates p losses, so that it can do without its remaining fragment.
  bool has_required_fragments(const Group& group) const {
    return group.durable_count >= group.header.width + context_.layout.parity_count;
  }
  void finish_attempts(uint32_t member);
  void remove_durable_groups();
  // `interval` is the running time since the last call.
  void end_term_if_refused(Duration interval);

  Context& context_;
  Sessions& sessions_;
  JournalSpace& space_;
  Channels& channels_;
  const uint32_t stream_;
  uint64_t first_group_ = 0;  // Of `groups_`.
  std::deque<Group> groups_;
  std::vector<uint8_t> spare_slices_;  // Of the last removed group, and therefore still in the CPU cache.
  std::vector<AttemptQueue> attempt_queues_;
  uint32_t next_member_;
  Duration refusal_duration_{};  // For which the oldest group has waited for a segment that nothing will free.
  bool is_retry_idle_ = false;
  Notifier added_;
};

}  // namespace ecvol
