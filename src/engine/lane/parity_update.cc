#include "engine/lane/parity_update.h"

#include <algorithm>
#include <cstring>

#include "engine/array/row_reader.h"
#include "engine/lane/records.h"

namespace ecvol {
namespace {

// Computes `parities` from the update's data blocks, and the other data blocks of `buffers`.
void encode_parity(const Context& context, RowUpdate& update, BitMask parities, CodewordBuffers& buffers) {
  for (auto& [position, block] : update.blocks) {
    if (parities.contains(position)) block = Block::allocate();
    buffers[position] = block.data();
  }
  context.code.compute_positions(kBlockSize, context.layout.get_data_positions(), buffers, parities, buffers);
}

// Whether the blocks of a read-modify-write are those that the members store durably, as replay assumes (W2).
bool can_use_witnesses(const Array& array, const RowRead& read) {
  const BitMask invalid = array.context.layout.get_positions(read.row, array.validity.get_invalid_members(read.row));
  return (read.first_choice & array.context.layout.get_data_positions()).get_count() <= kMaxWitnessedDataCount &&
         !read.is_decoded && (read.present - read.distrusted - invalid).contains_all(read.first_choice) &&
         (read.published.is_empty() || array.overlay.is_row_flushed(read.row));
}

void compute_delta(const uint8_t* __restrict first, const uint8_t* __restrict second, uint8_t* __restrict delta) {
  for (size_t index = 0; index < kBlockSize; ++index) delta[index] = first[index] ^ second[index];
}

// A read-modify-write. It appends the parities' witnesses, unless `witnesses` is null.
void modify_parity(const Context& context, RowUpdate& update, RowRead& read, std::vector<ParityWitness>* witnesses) {
  const BitMask parities = read.first_choice & context.layout.get_parity_positions();
  alignas(64) std::array<std::array<uint8_t, kBlockSize>, kMaxWitnessedParityCount> old_parities;
  alignas(64) std::array<uint8_t, kBlockSize> delta;
  const auto get_old_parity = [&](uint32_t position) {
    return old_parities[position - context.layout.data_count].data();
  };
  CodewordBuffers buffers;
  for (auto& [position, block] : update.blocks) {
    if (!parities.contains(position)) continue;
    Block& old = read.blocks[position];
    if (witnesses != nullptr) std::memcpy(get_old_parity(position), old.data(), kBlockSize);
    block = old.is_unique() ? std::move(old) : Block::copy_from(old.data());
    buffers[position] = block.data();
  }
  for (const auto& [position, block] : update.blocks) {
    if (position >= context.layout.data_count) continue;
    compute_delta(read.blocks[position].data(), block.data(), delta.data());
    context.code.add_to_parity(position, delta.data(), parities, buffers);
  }
  if (witnesses == nullptr) return;
  update.witnessed_parities = parities;
  for (const uint32_t position : parities)
    witnesses->push_back(compute_witness(context.hash, get_old_parity(position), buffers[position]));
}

// Returns whether it was a read-modify-write.
bool apply_read(const Array& array, RowUpdate& update, RowRead& read, std::vector<ParityWitness>* witnesses) {
  if (witnesses != nullptr && !can_use_witnesses(array, read)) witnesses = nullptr;
  if (witnesses != nullptr || !read.present.contains_all(*read.second_choice)) {
    modify_parity(array.context, update, read, witnesses);
    return true;
  }
  CodewordBuffers buffers;
  for (const uint32_t position : *read.second_choice) buffers[position] = read.blocks[position].data();
  encode_parity(array.context, update, read.first_choice & array.context.layout.get_parity_positions(), buffers);
  return false;
}

// A lost block that has no bytes of its own can only be decoded from the unreadable blocks and the row's current data.
bool makes_loss_final(const Array& array, uint64_t row, BitMask changed) {
  const Layout& layout = array.context.layout;
  const BitMask lost = array.get_marked_positions(row, layout.get_data_positions() - changed, RowMark::kLost);
  if (lost.is_empty()) return false;
  const BitMask unreadable = array.get_marked_positions(row, layout.get_all_members(), RowMark::kUnreadable);
  return !unreadable.is_empty() && !unreadable.contains_all(lost);
}

// The new parity of a row with lost blocks may encode a placeholder or a corrupt block for them. Without their marks, a
// check by parity would confirm that value after a crash (A9).
Task<> commit_lost_marks(Array& array, std::vector<RowRead>& reads) {
  const uint64_t loss_count = array.validity.get_loss_count();
  const auto has_lost_block = [&](const RowRead& read) {
    return read.is_successful && !array.get_marked_positions(read.row, *read.second_choice, RowMark::kLost).is_empty();
  };
  if (loss_count == array.committed_loss_count || std::ranges::none_of(reads, has_lost_block)) co_return;
  if ((co_await array.checkpointer.commit_checkpoint(array.context.get_io_deadline())).ok()) {
    array.committed_loss_count = loss_count;
    co_return;
  }
  for (RowRead& read : reads) read.is_successful &= !has_lost_block(read);
}

}  // namespace

void compute_full_row_parity(const Context& context, RowUpdate& update) {
  const auto data = std::span(update.blocks).first(context.layout.data_count);
  if (std::ranges::all_of(data, [](const PositionBlock& content) { return content.block.is_zero_block(); })) {
    for (PositionBlock& content : update.blocks) content.block = Block::get_zero_block();
    return;
  }
  CodewordBuffers buffers;
  encode_parity(context, update, context.layout.get_parity_positions(), buffers);
}

Task<UnreadRows> add_parity(Array& array, Channels& channels, std::vector<RowUpdate>& updates,
                            std::vector<ParityWitness>* witnesses, bool may_postpone_rows) {
  const Context& context = array.context;
  const Layout& layout = context.layout;
  std::vector<RowRead> reads;
  reads.reserve(updates.size());
  std::vector<RowUpdate*> read_updates;
  uint64_t full_count = 0;
  std::vector<uint64_t> damaged_rows;
  const bool postpones_rows = may_postpone_rows && array.checksums.exists() &&
                              get_time() < array.placeholder_time.load() + context.timeouts.irreversible_loss_delay &&
                              array.validity.count_bad_blocks() != 0;
  for (RowUpdate& update : updates) {
    BitMask changed;
    for (const PositionBlock& content : update.blocks) changed.insert(content.position);
    if (array.undetermined_rows.contains(update.row) ||
        (postpones_rows && makes_loss_final(array, update.row, changed))) {
      damaged_rows.push_back(update.row);
      continue;
    }
    for (const uint32_t position : layout.get_parity_positions()) update.blocks.push_back({position, {}});
    if (is_full_row(update, layout)) {
      compute_full_row_parity(context, update);
      ++full_count;
      continue;
    }
    BitMask parities;
    for (const uint32_t position : layout.get_parity_positions()) {
      if (!array.try_omit_parity(update.row, layout.get_member(update.row, position))) parities.insert(position);
    }
    if (parities.is_empty()) continue;
    RowRead& read = reads.emplace_back();
    read.row = update.row;
    read.first_choice = changed | parities;
    read.second_choice = layout.get_data_positions() - changed;
    // A reconstruct-write does not know the old parity, so its intent holds the new one.
    read.second_choice_cost = witnesses != nullptr ? parities.get_count() : 0;
    read_updates.push_back(&update);
  }

  reads = co_await read_rows(array, channels, std::move(reads), {.deadline = context.get_io_deadline()});
  co_await commit_lost_marks(array, reads);
  std::vector<uint64_t> failed_rows = damaged_rows;
  uint64_t modified_count = 0;
  uint64_t reconstructed_count = 0;
  uint64_t witnessed_count = 0;
  for (size_t index = 0; index < reads.size(); ++index) {
    if (index + 1 < reads.size()) reads[index + 1].prefetch_blocks(reads[index + 1].first_choice);
    if (!reads[index].is_successful) {
      failed_rows.push_back(reads[index].row);
      if (reads[index].is_damaged) damaged_rows.push_back(reads[index].row);
    } else if (apply_read(array, *read_updates[index], reads[index], witnesses)) {
      ++modified_count;
      witnessed_count += read_updates[index]->witnessed_parities.is_empty() ? 0 : 1;
    } else {
      ++reconstructed_count;
    }
  }
  std::ranges::sort(failed_rows);
  std::ranges::sort(damaged_rows);
  std::erase_if(updates, [&](const RowUpdate& update) { return std::ranges::binary_search(failed_rows, update.row); });
  context.counters.full_rows.add(full_count);
  context.counters.read_modify_write_rows.add(modified_count);
  context.counters.witnessed_rows.add(witnessed_count);
  context.counters.reconstruct_write_rows.add(reconstructed_count);
  context.counters.deferred_rows.add(failed_rows.size());
  co_return UnreadRows{std::move(failed_rows), std::move(damaged_rows)};
}

}  // namespace ecvol
