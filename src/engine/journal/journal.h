// One ordered stream of erasure-coded records.
#pragma once

#include <deque>
#include <vector>

#include "engine/journal/fragment.h"
#include "engine/journal/journal_space.h"
#include "engine/session/channels.h"

namespace ecvol {

// Belongs to the executor of its channels. A record commits when each of its fragments is durable on a member of its
// own and all earlier records have committed (J1). It is retried until then, or until the scope stops (J8).
class Journal {
 public:
  struct AppendOptions {
    uint32_t segment_floor = 0;
    bool is_wide = false;  // Even if it is small enough to be mirrored.
    // Of another executor, which encodes the record and makes the first attempt for each fragment.
    Channels* helper_channels = nullptr;
  };

  Journal(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels, uint32_t index,
          const JournalState& state);
  Executor& get_executor() const { return channels_.get_executor(); }
  Channels& get_channels() const { return channels_; }
  // Sends late and failed fragments again, until the scope stops.
  Task<> run();

  // Calls `on_commit` in sequence order, never inside append_record().
  uint64_t append_record(RecordContent content, AppendOptions options, Callback on_commit);
  // Returns the sequence, or nothing if the scope stops.
  Task<std::optional<uint64_t>> commit_record(RecordContent content, AppendOptions options);
  uint64_t get_next_sequence() const { return committed_sequence_ + records_.size(); }

 private:
  struct Fragment {
    uint32_t crc = 0;
    uint32_t attempt_count = 0;                 // Outstanding.
    TimePoint attempt_time = TimePoint::min();  // Of the last attempt.
    bool is_durable = false;
  };
  struct Record {
    std::span<const Block> get_fragment_blocks(uint32_t index) const {
      const size_t count = header.get_payload_block_count();
      return std::span(blocks).subspan(header.width == 1 ? 0 : index * count, count);
    }
    FragmentHeader header;
    std::vector<Block> blocks;  // The payload, and from dispatch on the result of encode_fragments().
    AppendOptions options;
    Callback on_commit;
    absl::InlinedVector<Fragment, 4> fragments;  // Only the helper uses them and `blocks` until is_encoded is set.
    bool is_encoded = false;
    uint32_t durable_count = 0;
    BitMask used_members;  // Hold a durable fragment, or have an attempt.
  };
  struct Attempt {
    uint64_t sequence = 0;
    uint32_t index = 0;
    SessionId session_id = kNoSession;
    std::optional<bool> is_successful;
  };
  // Recovery walks a chain from its start, so a fragment is durable only when the earlier ones on its member are.
  struct AttemptQueue {
    std::deque<Attempt> attempts;
    SessionId broken_session_id = kNoSession;
  };

  uint32_t get_copy_block_count(const Record& record) const {
    return context_.layout.get_wide_fragment_block_count(record.header.record_block_count);
  }
  void dispatch_records();
  uint32_t choose_width(const Record& record, BitMask responsive) const;
  void encode_record(Record& record) const;
  Task<> encode_on_helper(Record& record);
  void send_fragments(Record& record, BitMask responsive, TimePoint now);
  bool try_send_fragment(Record& record, uint32_t index, BitMask candidates, TimePoint now);
  void finish_attempts(uint32_t member);
  void commit_records();

  Context& context_;
  Sessions& sessions_;
  JournalSpace& space_;
  Channels& channels_;
  const uint32_t index_;
  uint64_t committed_sequence_;  // Of the first record in `records_`.
  uint64_t previous_term_;
  std::deque<Record> records_;
  size_t dispatched_count_ = 0;
  uint64_t dispatched_block_count_ = 0;  // What recovery's copies of the dispatched records would take on a member.
  std::vector<AttemptQueue> attempt_queues_;
  uint32_t next_member_;
  bool is_retry_idle_ = false;
  Notifier appended_;
  Notifier committed_;
};

}  // namespace ecvol
