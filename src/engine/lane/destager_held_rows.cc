// Journals the rows again whose home write to an absent member may not be omitted (A12), so that the tails pass their
// earlier intents. The blocks stay in the overlay, where the row's unreadable blocks can be decoded from them.
#include <algorithm>

#include "engine/lane/destager.h"

namespace ecvol {
namespace {

// Returns the row's overlay blocks in updates of at most `max_block_count` blocks, or none if they cannot be split so.
// Each update has all parities, so it is a valid intent of the row with or without the others. The overlay has every
// parity of the row's last intent, except those that it omitted. Of an undetermined row, only the blocks of
// earlier intents may be written (W4).
std::vector<RowUpdate> make_rejournaled_updates(const Array& array, uint64_t row, const WitnessedRow* undetermined,
                                                size_t max_block_count) {
  const Layout& layout = array.context.layout;
  auto blocks = array.overlay.get_blocks(row);
  for (const uint32_t position : layout.get_parity_positions()) {
    if (std::ranges::count(blocks, position, &PositionBlock::position) == 0) blocks.push_back({position, {}});
  }
  if (undetermined != nullptr) {
    const BitMask unknown = undetermined->changed | layout.get_parity_positions();
    const auto is_unknown = [&](const PositionBlock& content) { return unknown.contains(content.position); };
    blocks.erase(std::remove_if(blocks.begin(), blocks.end(), is_unknown), blocks.end());
  }
  std::ranges::sort(blocks, {}, &PositionBlock::position);
  const std::span parities(std::ranges::lower_bound(blocks, layout.data_count, {}, &PositionBlock::position),
                           blocks.end());
  std::vector<RowUpdate> updates;
  if (max_block_count <= parities.size()) return updates;
  std::span remaining = std::span(blocks).first(blocks.size() - parities.size());
  do {
    const std::span part = remaining.first(std::min(remaining.size(), max_block_count - parities.size()));
    remaining = remaining.subspan(part.size());
    updates.push_back({.row = row, .blocks = {part.begin(), part.end()}, .is_rejournaled = true});
    std::ranges::copy(parities, std::back_inserter(updates.back().blocks));
  } while (!remaining.empty());
  return updates;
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
          array_.validity.is_needed_by_damaged_row(member, update.row)) {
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
    return !is_resolving_ && !is_compacting_ &&
           std::ranges::none_of(running_batch_rows_, [this](std::span<const uint64_t> rows) {
             return std::ranges::any_of(rows, [this](uint64_t row) { return held_rows_.contains(row); });
           });
  };
  // The new intents may have two entries of an undetermined row.
  if (!undetermined_rows_.empty()) array_.checkpointer.add_feature_flag(kDeferredRecoveryFeatureFlag);
  // A parity that a replay could not solve is absent from the new intent, so its mark has to be durable before that.
  if (!(co_await array_.checkpointer.commit_checkpoint(kNoDeadline, Urgency::kNextInterval)).ok() ||
      !co_await context_.scope.wait_until(wake_, are_batches_finished) || get_tail_batch() != tail_batch) {
    co_return;
  }
  std::vector<uint64_t> rows(held_rows_.begin(), held_rows_.end());
  const RowLocks::BatchLock lock(array_.locks, rows);
  std::vector<HeldIntent> intents = pack_held_rows(rows);
  if (intents.empty()) co_return;
  uint64_t reserved_count = 0;
  for (const HeldIntent& intent : intents) reserved_count += 1 + intent.count_blocks();

  HeldIntent compaction{intents.front().batch, undetermined_rows_};
  const bool fits_record = intents.size() == 1 && compaction.fits_record(context_.layout);
  const bool is_compaction =
      !try_reserve_intent(reserved_count) &&
      !(!fits_record && space_.try_reserve_beyond_term_limit(reserved_count, floors_.internal_admission));
  if (is_compaction) {
    if (!fits_record || compaction.batch->updates.size() != held_rows_.size() || running_count_ != 0 ||
        intent_journal_.get_committed_tail() != intent_tail_) {
      co_return;
    }
    intents = {std::move(compaction)};
  }
  for (const HeldIntent& intent : intents) add_unpinned_rows(*intent.batch);
  ++running_count_;
  is_compacting_ = true;
  for (const auto& [batch, witnessed_rows] : intents) {
    RecordContent content = encode_intent(0, batch->updates, context_.layout, {}, witnessed_rows);
    const std::optional<uint64_t> sequence =
        co_await run_on(intent_journal_.get_executor(), commit_intent(std::move(content), is_compaction));
    if (!sequence || context_.scope.is_stopped()) co_return;
    publish_batch(batch, /*is_replayed=*/false);
    batch->end_sequence = *sequence + 1;
    published_.emplace(*sequence, batch);
    for (const WitnessedRow& row : witnessed_rows) find_undetermined_row(row.update.row)->intent_sequence = *sequence;
  }
  if (!is_compaction) space_.release_reservation(reserved_count);
  is_compacting_ = false;
  --running_count_;
  wake_.notify_all();
}

size_t Destager::HeldIntent::count_blocks() const {
  size_t block_count = count_payload_blocks(witnessed_rows);
  for (const RowUpdate& update : batch->updates) block_count += update.blocks.size();
  return block_count;
}

bool Destager::HeldIntent::fits_record(const Layout& layout) const {
  return count_entries() <= kMaxIntentRowCount && count_blocks() <= layout.get_max_record_block_count();
}

WitnessedRow* Destager::find_undetermined_row(uint64_t row) {
  const auto found = std::ranges::lower_bound(undetermined_rows_, row, {},
                                              [](const WitnessedRow& witnessed) { return witnessed.update.row; });
  return found != undetermined_rows_.end() && found->update.row == row ? &*found : nullptr;
}

// A replay takes a row's parity from its last entry, so the blocks of an undetermined row are followed by its
// witnesses. An update that is not its row's last one fills an intent, so no intent has two updates of a row.
std::vector<Destager::HeldIntent> Destager::pack_held_rows(std::span<const uint64_t> rows) {
  const Layout& layout = context_.layout;
  std::vector<HeldIntent> intents;
  for (const uint64_t row : rows) {
    const WitnessedRow* const witnessed = find_undetermined_row(row);
    const size_t witnessed_count = witnessed != nullptr ? count_payload_blocks({witnessed, 1}) : 0;
    for (const RowUpdate& update :
         make_rejournaled_updates(array_, row, witnessed, layout.get_max_record_block_count() - witnessed_count)) {
      if (intents.empty() || intents.back().count_entries() + (witnessed != nullptr ? 2 : 1) > kMaxIntentRowCount ||
          intents.back().count_blocks() + update.blocks.size() + witnessed_count > layout.get_max_record_block_count())
        intents.push_back({std::make_shared<Batch>(), {}});
      intents.back().batch->updates.push_back(update);
      if (witnessed != nullptr) intents.back().witnessed_rows.push_back(*witnessed);
    }
  }
  return intents;
}

void Destager::add_unpinned_rows(Batch& batch) {
  for (const RowUpdate& update : batch.updates) batch.unpinned_rows.push_back(unpinned_rows_.insert(update.row));
}

}  // namespace ecvol
