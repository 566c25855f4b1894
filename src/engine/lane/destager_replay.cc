// The destager's part in a recovery: it publishes the replayed rows, and rejournals those that wait for a member.
#include <algorithm>

#include "engine/array/row_reader.h"
#include "engine/lane/destager.h"

namespace ecvol {
namespace {

// Rounds after which the rows are read again although no session has changed, because a member may have been replaced.
constexpr size_t kMaxIdleRoundCount = 8;
constexpr size_t kMaxVerifiedRowCount = 256;  // In one read.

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

// A parity that was wrong before the crash never matches its witness. Only the checksums tell that from a wrong data
// block, for which the row would need the parity's member (W4).
Task<std::vector<std::optional<RecoveredRow>>> recover_undetermined_rows(Array& array, Channels& channels,
                                                                         std::vector<WitnessedRow> rows) {
  const bool has_entries = array.checksums.exists() && array.checksums.get_coverage().uncovered_rows.get_count() == 0;
  for (std::span remaining(rows); has_entries && !remaining.empty();) {
    const std::span<WitnessedRow> chunk = remaining.first(std::min(remaining.size(), kMaxVerifiedRowCount));
    remaining = remaining.subspan(chunk.size());
    std::vector<RowRead> reads(chunk.size());
    for (size_t index = 0; index < chunk.size(); ++index) {
      reads[index].row = chunk[index].update.row;
      reads[index].first_choice = array.context.layout.get_data_positions() - chunk[index].cached;
      reads[index].is_rewritten = true;
    }
    reads = co_await read_rows(array, channels, std::move(reads), {.deadline = array.context.get_io_deadline()});
    for (size_t index = 0; index < chunk.size(); ++index) {
      const RowRead& read = reads[index];
      chunk[index].is_data_verified =
          read.is_successful && array.get_marked_positions(read.row, read.first_choice, RowMark::kLost).is_empty();
    }
  }
  co_return co_await recover_parity(array, channels, std::move(rows));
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
  if (cache_.get_head() == cache_.get_tail()) {
    add_unpinned_rows(*batch);
  } else {
    // The intents may name any recovered data record (J2).
    batch->pins.push_back(cache_.get_tail());
    cache_.pin_record(cache_.get_tail());
  }
  publish_batch(batch, /*is_replayed=*/true);
  published_.emplace(intent_tail_, batch);
  if (undetermined_rows_.empty()) return;
  context_.counters.undetermined_rows.add(undetermined_rows_.size());
  context_.scope.get_tasks().spawn(resolve_undetermined_rows());
}

Task<> Destager::resolve_undetermined_rows() {
  std::vector<SessionId> session_ids;
  size_t idle_round_count = 0;
  while (!undetermined_rows_.empty()) {
    const std::vector<SessionId> current_ids = array_.sessions.list_session_ids();
    std::vector<std::optional<RecoveredRow>> recovered_rows;
    if (std::exchange(session_ids, current_ids) != current_ids || ++idle_round_count >= kMaxIdleRoundCount) {
      for (WitnessedRow& row : undetermined_rows_) row.cached = cache_.get_positions(row.update.row);
      Channels& channels = intent_journal_.get_channels();
      recovered_rows =
          co_await run_on(channels.get_executor(), recover_undetermined_rows(array_, channels, undetermined_rows_));
    }
    is_resolving_ = true;
    if (!co_await context_.scope.wait_until(wake_, [this] { return !is_compacting_; })) co_return;
    // A fence is no reason to wait for many rounds.
    if (!recovered_rows.empty())
      idle_round_count = try_publish_solved_rows(std::move(recovered_rows)) ? 0 : kMaxIdleRoundCount;
    if (std::exchange(is_blocked_, false)) --budget_.blocked_lane_count;
    co_await rejournal_undetermined_rows();
    is_resolving_ = false;
    wake_.notify_all();
    if (!co_await context_.scope.sleep_for(get_rejournal_interval(context_.options))) co_return;
  }
}

bool Destager::try_publish_solved_rows(std::vector<std::optional<RecoveredRow>> recovered_rows) {
  std::vector<WitnessedRow> remaining_rows;
  bool is_complete = true;
  for (size_t index = 0; index < recovered_rows.size(); ++index) {
    WitnessedRow& row = undetermined_rows_[index];
    if (recovered_rows[index] && try_publish_solved_row(row, *std::move(recovered_rows[index]))) continue;
    is_complete &= !recovered_rows[index].has_value();
    remaining_rows.push_back(std::move(row));
  }
  undetermined_rows_ = std::move(remaining_rows);
  return is_complete;
}

// The row needs no journal space, because the tail stays at its intent until its home writes are settled.
bool Destager::try_publish_solved_row(const WitnessedRow& row, RecoveredRow recovered) {
  std::vector<uint64_t> locked_rows = {row.update.row};
  const RowLocks::BatchLock lock(array_.locks, locked_rows);
  if (locked_rows.empty()) return false;
  Batch& intent_batch = *std::prev(published_.upper_bound(row.intent_sequence))->second;
  ECVOL_CHECK(row.intent_sequence < intent_batch.end_sequence, row.intent_sequence, intent_batch.end_sequence);
  const std::shared_ptr<Batch>& batch = intent_batch.solved_batches.emplace_back(std::make_shared<Batch>());
  mark_unsolved_parities(recovered);
  if (!recovered.unsolved_parities.is_empty())
    array_.undetermined_rows.set_superseded_positions(row.update.row, cache_.get_positions(row.update.row));
  batch->updates.push_back(std::move(recovered.update));
  publish_batch(batch, /*is_replayed=*/true);
  array_.undetermined_rows.remove_row(row.update.row);
  // The recomputation of the checksums may have left its blocks without entries.
  if (array_.checksums.exists()) array_.verification_queue.add_row(row.update.row);
  return true;
}

uint64_t Destager::find_needed_intent() const {
  uint64_t sequence = UINT64_MAX;
  for (const WitnessedRow& row : undetermined_rows_) sequence = std::min(sequence, row.intent_sequence);
  return sequence;
}

bool Destager::can_compact_intents() const {
  return running_count_ == 0 && intent_journal_.get_committed_tail() == intent_tail_ &&
         (published_.empty() || intent_tail_ == find_needed_intent());
}

std::optional<size_t> Destager::count_additional_rows() const {
  const size_t block_count = count_payload_blocks(undetermined_rows_);
  const size_t max_block_count = context_.layout.get_max_record_block_count();
  if (undetermined_rows_.size() > kMaxIntentRowCount || block_count > max_block_count) return std::nullopt;
  return std::min({max_row_count_, kMaxIntentRowCount - undetermined_rows_.size(),
                   (max_block_count - block_count) / context_.layout.parity_count});
}

// Writes the rows' witnesses and changed data again, so that the tail can pass their earlier intents (P7). It does so
// even if no other intent follows, because the earlier ones may pin data records or segments of earlier terms.
Task<> Destager::rejournal_undetermined_rows() {
  if (intent_tail_ != find_needed_intent() || !published_.begin()->second->can_be_trimmed()) co_return;
  const std::optional<size_t> additional_count = count_additional_rows();
  const size_t max_row_count =
      std::min<size_t>(kMaxIntentRowCount,
                       additional_count ? undetermined_rows_.size()
                                        : context_.layout.get_max_record_block_count() / (kMaxWitnessedDataCount + 1));
  const uint64_t block_count =
      std::max<uint64_t>(reserved_block_count_, count_payload_blocks(undetermined_rows_) +
                                                    2 * divide_rounding_up(undetermined_rows_.size(), max_row_count));
  const bool exceeds_record = additional_count.value_or(0) == 0;
  const bool is_compaction =
      !try_reserve_intent(block_count) &&
      !(exceeds_record && space_.try_reserve_beyond_term_limit(block_count, floors_.internal_admission));
  is_blocked_ = is_compaction && exceeds_record;
  if (is_blocked_) ++budget_.blocked_lane_count;
  if (is_compaction && !(additional_count && can_compact_intents())) co_return;
  for (std::span remaining(undetermined_rows_); !remaining.empty();) {
    const std::span<WitnessedRow> rows = remaining.first(std::min(remaining.size(), max_row_count));
    remaining = remaining.subspan(rows.size());
    RecordContent intent = encode_intent(0, {}, context_.layout, {}, rows);
    const std::optional<uint64_t> sequence =
        co_await run_on(intent_journal_.get_executor(), commit_intent(std::move(intent), is_compaction));
    if (!sequence || context_.scope.is_stopped()) co_return;
    Batch& batch = *published_.emplace(*sequence, std::make_shared<Batch>()).first->second;
    batch.end_sequence = *sequence + 1;
    batch.is_settled = true;
    for (WitnessedRow& row : rows) row.intent_sequence = *sequence;
  }
  if (!is_compaction) space_.release_reservation(block_count);
}

}  // namespace ecvol
