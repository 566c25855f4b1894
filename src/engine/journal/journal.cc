#include "engine/journal/journal.h"

namespace ecvol {

Journal::Journal(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels, uint32_t index,
                 const JournalState& state)
    : context_(context),
      space_(space),
      writer_(context, sessions, space, channels, index),
      index_(index),
      term_limit_sequence_(
          state.tail < state.start_sequence && state.oldest_term != state.previous_term ? state.start_sequence : 0),
      committed_sequence_(state.start_sequence),
      previous_term_(state.previous_term) {
  context.scope.watch(committed_);
}

uint64_t Journal::append_record(RecordContent content, AppendOptions options, Callback on_commit) {
  ECVOL_CHECK(content.payload.size() <= context_.layout.get_max_record_block_count() &&
                  content.descriptor.size() <= kMaxDescriptorSize,
              content.payload.size(), content.descriptor.size());
  const uint64_t sequence = get_next_sequence();
  const uint32_t copy_block_count = context_.layout.get_wide_fragment_block_count(content.payload.size());
  records_.push_back({std::move(content), options, std::move(on_commit), copy_block_count});
  dispatch_records();
  return sequence;
}

Task<std::optional<uint64_t>> Journal::commit_record(RecordContent content, AppendOptions options) {
  const uint64_t sequence = append_record(std::move(content), options, [this] { committed_.notify_all(); });
  if (!co_await context_.scope.wait_until(committed_, [&] { return committed_sequence_ > sequence; }))
    co_return std::nullopt;
  co_return sequence;
}

void Journal::dispatch_records() {
  // Recovery copies the records that were in flight as wide ones, and has one segment on each member for them.
  while (dispatched_count_ < records_.size() &&
         dispatched_block_count_ + records_[dispatched_count_].copy_block_count <=
             context_.layout.segment_block_count) {
    const uint64_t sequence = committed_sequence_ + dispatched_count_;
    Record& record = records_[dispatched_count_++];
    dispatched_block_count_ += record.copy_block_count;
    if (space_.get_head(index_) <= sequence) space_.set_head(index_, sequence + 1);
    RecordHeader header{.journal = index_,
                        .sequence = sequence,
                        .previous_term = std::exchange(previous_term_, context_.term),
                        .complete_sequence = committed_sequence_,
                        .block_count = static_cast<uint32_t>(record.content.payload.size()),
                        .descriptor = std::move(record.content.descriptor)};
    writer_.write_group(std::move(header), std::move(record.content.payload), record.options, [this, &record] {
      record.is_durable = true;
      commit_records();
    });
  }
}

void Journal::commit_records() {
  while (!records_.empty() && records_.front().is_durable && !context_.scope.is_stopped()) {
    Callback on_commit = std::move(records_.front().on_commit);
    dispatched_block_count_ -= records_.front().copy_block_count;
    --dispatched_count_;
    records_.pop_front();
    space_.set_committed_sequence(index_, ++committed_sequence_);
    on_commit();
  }
  dispatch_records();
}

}  // namespace ecvol
