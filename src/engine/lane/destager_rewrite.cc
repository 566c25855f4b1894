// Writes whole rows whose content a window has decided, through intents that hold their data blocks (A9).
#include <algorithm>

#include "engine/lane/destager.h"
#include "engine/lane/parity_update.h"

namespace ecvol {
namespace {

constexpr Duration kSpacePollInterval = 10ms;

// The rows of each intent. A row that exceeds `max_block_count` continues in the next intent.
std::vector<std::vector<RowUpdate>> split_rows(const Layout& layout, std::span<const RowUpdate> updates,
                                               size_t max_block_count) {
  std::vector<std::vector<RowUpdate>> intents;
  size_t block_count = 0;
  for (const RowUpdate& update : updates) {
    for (const PositionBlock& content : std::span(update.blocks).first(layout.data_count)) {
      if (block_count++ % max_block_count == 0) intents.emplace_back();
      if (intents.back().empty() || intents.back().back().row != update.row)
        intents.back().push_back({.row = update.row, .is_rejournaled = true});
      intents.back().back().blocks.push_back(content);
    }
  }
  return intents;
}

}  // namespace

Task<bool> Destager::rewrite_rows(std::vector<RowUpdate> updates) {
  const Layout& layout = context_.layout;
  // An extent that is freed from now on waits until these rows have left the overlay (V2).
  Batch reservation{.updates = std::move(updates)};
  add_unpinned_rows(reservation);
  std::span remaining(reservation.updates);
  // Each compaction record waits for a checkpoint, so the timeout counts from the lane's latest progress.
  for (rewrite_time_ = get_time(); !remaining.empty() && get_time() < rewrite_time_ + context_.options.io_timeout;) {
    const size_t row_count = co_await try_rewrite_rows(
        remaining.first(std::min({remaining.size(), kMaxIntentRowCount,
                                  std::max<size_t>(1, layout.get_max_record_block_count() / layout.data_count)})));
    remaining = remaining.subspan(row_count);
    if (row_count == 0 && !co_await context_.scope.sleep_for(kSpacePollInterval)) break;
  }
  for (const auto row : reservation.unpinned_rows) unpinned_rows_.erase(row);
  trimmed_.notify_all();
  const bool is_complete = remaining.empty();
  co_return is_complete;
}

Task<size_t> Destager::try_rewrite_rows(std::span<RowUpdate> updates) {
  const Layout& layout = context_.layout;
  const size_t max_block_count = layout.get_max_record_block_count();
  const size_t block_count = updates.size() * layout.data_count;
  const uint64_t reserved_count = block_count + divide_rounding_up(block_count, max_block_count);
  // Undestageable blocks may have used up the space, and only this write lets them leave the journal.
  const bool is_compaction = !try_reserve_intent(reserved_count);
  if (is_compaction) {
    if (is_resolving_ || !can_compact_intents()) co_return 0;
    const size_t free_count =
        undetermined_rows_.empty() ? max_block_count : count_additional_rows().value_or(0) * layout.parity_count;
    updates = updates.first(std::min(updates.size(), free_count / layout.data_count));
    if (updates.empty()) co_return 0;
  }
  const auto batch = std::make_shared<Batch>();
  batch->is_rewritten = true;
  for (RowUpdate& update : updates) {
    for (const uint32_t position : layout.get_parity_positions()) update.blocks.push_back({position, {}});
    compute_full_row_parity(context_, update);
    batch->updates.push_back(std::move(update));
  }
  add_unpinned_rows(*batch);
  ++running_count_;
  is_compacting_ |= is_compaction;
  std::vector<uint64_t> sequences;
  for (const std::vector<RowUpdate>& rows : split_rows(layout, batch->updates, max_block_count)) {
    RecordContent intent =
        encode_rewrite_intent(rows, layout, is_compaction ? undetermined_rows_ : std::span<const WitnessedRow>());
    const std::optional<uint64_t> sequence =
        co_await run_on(intent_journal_.get_executor(), commit_intent(std::move(intent), is_compaction));
    if (!sequence || context_.scope.is_stopped()) co_return 0;
    sequences.push_back(*sequence);
  }
  publish_batch(batch, /*is_replayed=*/false);
  // The first intent holds the tail until the rows are settled.
  for (const uint64_t sequence : sequences) {
    Batch& part =
        *published_.emplace(sequence, sequence == sequences.front() ? batch : std::make_shared<Batch>()).first->second;
    part.end_sequence = sequence + 1;
    if (&part != batch.get()) part.is_settled = true;
  }
  if (is_compaction) {
    for (WitnessedRow& row : undetermined_rows_) row.intent_sequence = sequences.front();
    is_compacting_ = false;
  } else {
    space_.release_reservation(reserved_count);
  }
  rewrite_time_ = get_time();
  --running_count_;
  wake_.notify_all();
  co_return updates.size();
}

}  // namespace ecvol
