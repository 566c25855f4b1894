// Journals the rows again whose home write to an absent member may not be omitted (A12), so that the tails pass their
// earlier intents. The blocks stay in the overlay, where the row's unreadable blocks can be decoded from them.
#include <algorithm>

#include "engine/lane/destager.h"

namespace ecvol {
namespace {

// The overlay has every parity of the row's last intent, except those that it omitted.
RowUpdate make_rejournaled_update(const Array& array, uint64_t row) {
  RowUpdate update{.row = row, .blocks = array.overlay.get_blocks(row), .is_rejournaled = true};
  for (const uint32_t position : array.context.layout.get_parity_positions()) {
    if (std::ranges::count(update.blocks, position, &PositionBlock::position) == 0)
      update.blocks.push_back({position, {}});
  }
  std::ranges::sort(update.blocks, {}, &PositionBlock::position);
  return update;
}

}  // namespace

void Destager::collect_held_rows(const Batch& batch, std::set<uint64_t>& rows) const {
  for (const std::shared_ptr<Batch>& solved_batch : batch.solved_batches) collect_held_rows(*solved_batch, rows);
  if (batch.is_settled) return;
  const BitMask connected = array_.sessions.get_connected_members();
  for (const RowUpdate& update : batch.updates) {
    for (const PositionBlock& content : update.blocks) {
      const uint32_t member = context_.layout.get_member(update.row, content.position);
      if (!connected.contains(member) && array_.overlay.is_current(update.row, content.position, batch.id) &&
          array_.validity.is_needed_by_damaged_row(member, update.row) &&
          !array_.undetermined_rows.contains(update.row)) {
        rows.insert(update.row);
      }
    }
  }
}

Task<> Destager::run_held_row_pass() {
  is_rejournaling_ = true;
  co_await rejournal_held_rows();
  held_rows_.clear();
  co_await context_.scope.sleep_for(get_rejournal_interval(context_.options));
  is_rejournaling_ = false;
}

// Only rows that hold the tail start a pass, so each pass frees the space of the previous one.
Task<> Destager::rejournal_held_rows() {
  const auto get_tail_batch = [this] {
    return published_.contains(intent_tail_) ? published_.at(intent_tail_) : nullptr;
  };
  const std::shared_ptr<Batch> tail_batch = get_tail_batch();
  if (tail_batch) collect_held_rows(*tail_batch, held_rows_);
  if (held_rows_.empty()) co_return;
  for (const auto& [sequence, batch] : published_) collect_held_rows(*batch, held_rows_);
  // A batch that has started may still publish newer blocks, which a copy of the overlay would undo.
  const auto are_batches_finished = [this] {
    return std::ranges::none_of(running_batch_rows_, [this](std::span<const uint64_t> rows) {
      return std::ranges::any_of(rows, [this](uint64_t row) { return held_rows_.contains(row); });
    });
  };
  // A parity that a replay could not solve is absent from the new intent, so its mark has to be durable before that.
  if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline, Urgency::kNextInterval)).ok() ||
      !co_await context_.scope.wait_until(wake_, are_batches_finished) || get_tail_batch() != tail_batch) {
    co_return;
  }
  std::vector<uint64_t> rows(held_rows_.begin(), held_rows_.end());
  const RowLocks::BatchLock lock(array_.locks, rows);
  std::vector<std::shared_ptr<Batch>> batches;
  const size_t max_block_count = context_.layout.get_max_record_block_count();
  size_t batch_block_count = 0;
  uint64_t reserved_count = 0;
  for (const uint64_t row : rows) {
    RowUpdate update = make_rejournaled_update(array_, row);
    const size_t block_count = update.blocks.size();
    if (block_count > max_block_count) continue;
    if (batches.empty() || batch_block_count + block_count > max_block_count ||
        batches.back()->updates.size() == kMaxIntentRowCount) {
      batches.push_back(std::make_shared<Batch>());
      batch_block_count = 0;
      ++reserved_count;
    }
    batches.back()->updates.push_back(std::move(update));
    batch_block_count += block_count;
    reserved_count += block_count;
  }
  if (batches.empty()) co_return;

  const bool is_compaction =
      !try_reserve_intent(reserved_count) &&
      !(batches.size() > 1 && space_.try_reserve_beyond_term_limit(reserved_count, floors_.internal_admission));
  if (is_compaction &&
      (batches.size() > 1 || batches.front()->updates.size() != held_rows_.size() || running_count_ != 0 ||
       !undetermined_rows_.empty() || intent_journal_.get_committed_tail() != intent_tail_)) {
    co_return;
  }
  for (const std::shared_ptr<Batch>& batch : batches) add_unpinned_rows(*batch);
  ++running_count_;
  for (const std::shared_ptr<Batch>& batch : batches) {
    const std::optional<uint64_t> sequence =
        co_await run_on(intent_journal_.get_executor(),
                        commit_intent(encode_intent(0, batch->updates, context_.layout), is_compaction));
    if (!sequence || context_.scope.is_stopped()) co_return;
    publish_batch(batch, /*is_replayed=*/false);
    batch->end_sequence = *sequence + 1;
    published_.emplace(*sequence, batch);
  }
  if (!is_compaction) space_.release_reservation(reserved_count);
  --running_count_;
  wake_.notify_all();
}

void Destager::add_unpinned_rows(Batch& batch) {
  for (const RowUpdate& update : batch.updates) batch.unpinned_rows.push_back(unpinned_rows_.insert(update.row));
}

}  // namespace ecvol
