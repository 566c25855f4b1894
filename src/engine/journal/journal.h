// One ordered sequence of records.
#pragma once

#include <deque>

#include "engine/journal/fragment_writer.h"

namespace ecvol {

// Belongs to the executor of its channels. A record commits when each of its fragments is durable on a member of its
// own and all earlier records have committed (J1). It is retried until then, or until the scope stops (J8).
class Journal {
 public:
  using AppendOptions = WriteOptions;

  Journal(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels, uint32_t index,
          const JournalState& state);
  Executor& get_executor() const { return get_channels().get_executor(); }
  Channels& get_channels() const { return writer_.get_channels(); }
  // Sends late and failed fragments again, until the scope stops.
  Task<> run() { return writer_.run(); }

  // Calls `on_commit` in sequence order, never inside append_record().
  uint64_t append_record(RecordContent content, AppendOptions options, Callback on_commit);
  // Returns the sequence, or nothing if the scope stops.
  Task<std::optional<uint64_t>> commit_record(RecordContent content, AppendOptions options);
  uint64_t get_next_sequence() const { return committed_sequence_ + records_.size(); }

  // Both on any thread.
  uint64_t get_committed_tail() const { return space_.get_committed_tail(index_); }
  // Whether records of several earlier terms are untrimmed. Each term with records costs a recovery copy below the
  // floor, so the journal then admits only compaction records (J14).
  bool is_at_term_limit() const { return get_committed_tail() < term_limit_sequence_; }

 private:
  struct Record {
    RecordContent content;  // Until it is dispatched.
    AppendOptions options;
    Callback on_commit;
    uint32_t copy_block_count = 0;  // What recovery's copy would take on a member.
    bool is_durable = false;
  };

  void dispatch_records();
  void commit_records();

  Context& context_;
  JournalSpace& space_;
  FragmentWriter writer_;
  const uint32_t index_;
  const uint64_t term_limit_sequence_;
  uint64_t committed_sequence_;  // Of the first record in `records_`.
  uint64_t previous_term_;       // Of the last dispatched record.
  std::deque<Record> records_;
  size_t dispatched_count_ = 0;
  uint64_t dispatched_block_count_ = 0;  // The sum of their copy_block_count.
  Notifier committed_;
};

}  // namespace ecvol
