// The destager's part in a recovery: it publishes the replayed rows, and carries those that wait for a member.
#include <algorithm>

#include "engine/lane/destager.h"

namespace ecvol {
namespace {

// Rounds after which the rows are read again although no session has changed, because a member may have been replaced.
constexpr size_t kMaxIdleRoundCount = 8;

void erase_blocks(RowUpdate& update, const auto& is_erased) {
  auto& blocks = update.blocks;
  blocks.erase(std::remove_if(blocks.begin(), blocks.end(), is_erased), blocks.end());
}

// Whether a window needs one of the row's blocks, and may not write it before the parity is flushed (W1).
bool has_invalid_held_block(const Array& array, const RowUpdate& update) {
  const Layout& layout = array.context.layout;
  const BitMask invalid =
      layout.get_positions(update.row, array.validity.get_invalid_members(update.row)) & layout.get_data_positions();
  return !update.witnessed_parities.is_empty() &&
         std::ranges::any_of(update.blocks, [&](const auto& content) { return invalid.contains(content.position); });
}

}  // namespace

void Destager::mark_unsolved_parities(const RecoveredRow& row) {
  for (const uint32_t position : row.unsolved_parities)
    array_.validity.add_mark(context_.layout.get_member(row.update.row, position), RowMark::kRepairable,
                             row.update.row);
  context_.counters.unsolved_parities.add(row.unsolved_parities.get_count());
}

void Destager::replay_rows(LaneReplay replay, std::vector<std::optional<RecoveredRow>> recovered_rows,
                           uint64_t end_sequence) {
  if (end_sequence == intent_tail_) return;
  const Layout& layout = context_.layout;
  const auto batch = std::make_shared<Batch>();
  const auto replay_omissions = [&](const RowUpdate& update) {
    for (const auto& [position, block] : update.blocks) {
      if (!block && !update.witnessed_parities.contains(position))
        array_.validity.replay_omission(layout.get_member(update.row, position), update.row);
    }
  };
  const auto add_update = [&](RowUpdate update) {
    for (const auto& [position, block] : update.blocks) {
      if (position < layout.data_count) cache_.drop_block({update.row, position}, block);
    }
    batch->updates.push_back(std::move(update));
  };
  for (RowUpdate& update : replay.updates) {
    replay_omissions(update);
    add_update(std::move(update));
  }
  for (size_t index = 0; index < recovered_rows.size(); ++index) {
    WitnessedRow& row = replay.witnessed_rows[index];
    replay_omissions(row.update);
    if (std::optional<RecoveredRow>& recovered = recovered_rows[index]; !recovered) {
      // The changed blocks stay in the cache, and those of earlier intents are replayed now.
      RowUpdate earlier{row.update.row, row.update.blocks};
      const BitMask unknown = row.changed | layout.get_parity_positions();
      erase_blocks(earlier, [&](const PositionBlock& content) { return unknown.contains(content.position); });
      erase_blocks(row.update, [&](const PositionBlock& content) { return !unknown.contains(content.position); });
      if (!earlier.blocks.empty()) add_update(std::move(earlier));
      array_.undetermined_rows.add_row(row.update.row, unknown);
      undetermined_rows_.push_back(std::move(row));
    } else if (recovered->unsolved_parities.is_empty() && !has_invalid_held_block(array_, recovered->update)) {
      add_update(std::move(recovered->update));
    } else {
      // The row may not protect its new data, or a catch-up may wait for a parity whose member can be left out only
      // after that catch-up (W5). So the data stays in the cache, and its next intent has the parity.
      mark_unsolved_parities(*recovered);
      batch->updates.push_back(std::move(recovered->update));
    }
  }
  std::ranges::sort(batch->updates, {}, &RowUpdate::row);
  batch->end_sequence = end_sequence;
  // The intents may name any recovered data record (J2).
  batch->pins.push_back(cache_.get_tail());
  cache_.pin_record(cache_.get_tail());
  publish_batch(batch, /*is_replayed=*/true);
  published_.emplace(intent_tail_, batch);
  if (undetermined_rows_.empty()) return;
  context_.counters.undetermined_rows.add(undetermined_rows_.size());
  batch->has_undetermined_rows = true;
  context_.scope.get_tasks().spawn(resolve_undetermined_rows());
}

Task<> Destager::resolve_undetermined_rows() {
  std::vector<SessionId> session_ids;
  size_t idle_round_count = 0;
  while (!undetermined_rows_.empty()) {
    std::vector<SessionId> current_ids;
    for (const uint32_t member : context_.layout.get_all_members())
      current_ids.push_back(array_.sessions.get_session_id(member));
    if (std::exchange(session_ids, current_ids) != current_ids || ++idle_round_count >= kMaxIdleRoundCount) {
      // A fence or a full journal is no reason to wait for many rounds.
      idle_round_count = co_await try_publish_solved_rows() ? 0 : kMaxIdleRoundCount;
    }
    if (context_.scope.is_stopped()) co_return;
    co_await carry_undetermined_rows();
    if (!co_await context_.scope.sleep_for(get_carry_interval())) co_return;
  }
}

Task<bool> Destager::try_publish_solved_rows() {
  Channels& channels = intent_journal_.get_channels();
  std::vector<std::optional<RecoveredRow>> recovered_rows =
      co_await run_on(channels.get_executor(), recover_parity(array_, channels, undetermined_rows_));
  std::vector<WitnessedRow> remaining_rows;
  bool is_complete = true;
  for (size_t index = 0; index < recovered_rows.size(); ++index) {
    WitnessedRow& row = undetermined_rows_[index];
    if (recovered_rows[index] && co_await try_publish_solved_row(row, *std::move(recovered_rows[index]))) continue;
    is_complete &= !recovered_rows[index].has_value();
    remaining_rows.push_back(std::move(row));
  }
  undetermined_rows_ = std::move(remaining_rows);
  co_return is_complete;
}

// The row gets an intent of its own, whose trim then follows its home writes.
Task<bool> Destager::try_publish_solved_row(const WitnessedRow& row, RecoveredRow recovered) {
  std::vector<uint64_t> locked_rows = {row.update.row};
  const RowLocks::BatchLock lock(array_.locks, locked_rows);
  const uint64_t block_count = row.changed.get_count() + 2;
  // The row holds the tail, so its intent may use the segments that other intents must leave free (J4).
  if (locked_rows.empty() || !space_.try_reserve(block_count, floors_.intent)) co_return false;
  const std::shared_ptr<Batch> batch = co_await commit_carried_intent({&row, 1});
  space_.release_reservation(block_count);
  if (batch == nullptr) co_return false;
  mark_unsolved_parities(recovered);
  batch->updates.push_back(std::move(recovered.update));
  publish_batch(batch, /*is_replayed=*/true);
  array_.undetermined_rows.remove_row(row.update.row);
  co_return true;
}

// Writes the rows' witnesses and changed data again, so that the tail can pass their earlier intents (P7).
Task<> Destager::carry_undetermined_rows() {
  std::vector<std::shared_ptr<Batch>> previous_batches;
  for (const auto& [sequence, batch] : published_) {
    if (batch->has_undetermined_rows) previous_batches.push_back(batch);
  }
  ECVOL_CHECK(!previous_batches.empty(), undetermined_rows_.size());
  const Batch& oldest = *published_.begin()->second;
  const bool holds_tail = oldest.has_undetermined_rows && oldest.is_settled &&
                          (!oldest.pins.empty() || published_.size() > previous_batches.size());
  if (!holds_tail && !undetermined_rows_.empty()) co_return;

  const size_t max_row_count =
      std::min<size_t>(kMaxIntentRowCount, context_.layout.get_max_record_block_count() / (kMaxWitnessedDataCount + 1));
  uint64_t block_count = 2 * divide_rounding_up(undetermined_rows_.size(), max_row_count);
  for (const WitnessedRow& row : undetermined_rows_) block_count += row.changed.get_count();
  if (block_count != 0 && !space_.try_reserve(block_count, floors_.intent)) co_return;
  for (std::span rest(undetermined_rows_); !rest.empty(); rest = rest.subspan(std::min(rest.size(), max_row_count))) {
    const std::shared_ptr<Batch> batch =
        co_await commit_carried_intent(rest.first(std::min(rest.size(), max_row_count)));
    if (batch == nullptr) co_return;
    batch->has_undetermined_rows = true;
    batch->is_settled = true;
  }
  space_.release_reservation(block_count);
  for (const std::shared_ptr<Batch>& batch : previous_batches) batch->has_undetermined_rows = false;
  wake_.notify_all();
}

Task<std::shared_ptr<Destager::Batch>> Destager::commit_carried_intent(std::span<const WitnessedRow> rows) {
  const Layout& layout = context_.layout;
  std::vector<RowUpdate> updates;
  std::vector<ParityWitness> witnesses;
  for (const WitnessedRow& row : rows) {
    updates.push_back(row.update);
    for (const uint32_t position : row.update.witnessed_parities)
      witnesses.push_back(row.witnesses[position - layout.data_count]);
  }
  const std::optional<uint64_t> sequence = co_await run_on(
      intent_journal_.get_executor(), intent_journal_.commit_record(encode_carried_intent(updates, layout, witnesses),
                                                                    {.segment_floor = floors_.intent}));
  if (!sequence || context_.scope.is_stopped()) co_return nullptr;
  const auto batch = std::make_shared<Batch>();
  batch->end_sequence = *sequence + 1;
  published_.emplace(*sequence, batch);
  co_return batch;
}

}  // namespace ecvol
