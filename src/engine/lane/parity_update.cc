#include "engine/lane/parity_update.h"

#include <algorithm>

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

// Returns whether it was a read-modify-write.
bool apply_read(const Context& context, RowUpdate& update, RowRead& read) {
  const BitMask parities = read.first_choice & context.layout.get_parity_positions();
  CodewordBuffers buffers;
  if (read.present.contains_all(*read.second_choice)) {
    for (const uint32_t position : *read.second_choice) buffers[position] = read.blocks[position].data();
    encode_parity(context, update, parities, buffers);
    return false;
  }
  for (auto& [position, block] : update.blocks) {
    if (!parities.contains(position)) continue;
    Block& old = read.blocks[position];
    block = old.is_unique() ? std::move(old) : Block::copy_from(old.data());
    buffers[position] = block.data();
  }
  for (const auto& [position, block] : update.blocks) {
    if (position >= context.layout.data_count) continue;
    context.code.add_to_parity(position, read.blocks[position].data(), parities, buffers);
    context.code.add_to_parity(position, block.data(), parities, buffers);
  }
  return true;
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

Task<UnreadRows> add_parity(Array& array, Channels& channels, std::vector<RowUpdate>& updates) {
  const Context& context = array.context;
  const Layout& layout = context.layout;
  std::vector<RowRead> reads;
  reads.reserve(updates.size());
  std::vector<RowUpdate*> read_updates;
  uint64_t full_count = 0;
  for (RowUpdate& update : updates) {
    BitMask changed;
    for (const PositionBlock& content : update.blocks) changed.insert(content.position);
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
    read_updates.push_back(&update);
  }

  reads = co_await read_rows(array, channels, std::move(reads), {.deadline = context.get_io_deadline()});
  std::vector<uint64_t> failed_rows;
  std::vector<uint64_t> damaged_rows;
  uint64_t modified_count = 0;
  for (size_t index = 0; index < reads.size(); ++index) {
    if (!reads[index].is_successful) {
      failed_rows.push_back(reads[index].row);
      if (reads[index].is_damaged) damaged_rows.push_back(reads[index].row);
    } else if (apply_read(context, *read_updates[index], reads[index])) {
      ++modified_count;
    }
  }
  std::erase_if(updates, [&](const RowUpdate& update) { return std::ranges::binary_search(failed_rows, update.row); });
  context.counters.full_rows.add(full_count);
  context.counters.read_modify_write_rows.add(modified_count);
  context.counters.reconstruct_write_rows.add(reads.size() - failed_rows.size() - modified_count);
  context.counters.deferred_rows.add(failed_rows.size());
  co_return UnreadRows{std::move(failed_rows), std::move(damaged_rows)};
}

}  // namespace ecvol
