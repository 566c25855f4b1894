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

// Whether the blocks of a read-modify-write are those that the primaries store durably, as replay assumes (W2).
// A member with a connected mirror may switch to it, and the mirror may have supplied the block.
bool can_use_witnesses(const Array& array, const RowRead& read) {
  const BitMask invalid = array.context.layout.get_positions(
      read.row, array.validity.get_invalid_members(read.row) | array.sessions.get_members_with_connected_mirror());
  return (read.first_choice & array.context.layout.get_data_positions()).get_count() <= kMaxWitnessedDataCount &&
         !read.is_decoded && (read.present - read.distrusted - invalid).contains_all(read.first_choice) &&
         (read.published.is_empty() || array.overlay.is_row_flushed(read.row));
}

[[gnu::always_inline]] inline void xor_blocks(const uint8_t* __restrict first, const uint8_t* __restrict second,
                                              uint8_t* __restrict delta) {
  for (size_t index = 0; index < kBlockSize; ++index) delta[index] = first[index] ^ second[index];
}

[[gnu::target("avx2")]] void xor_blocks_with_avx2(const uint8_t* first, const uint8_t* second, uint8_t* delta) {
  xor_blocks(first, second, delta);
}

// The resolver of target_clones crashes under ThreadSanitizer, and ISA-L's xor_gen() stores past the cache.
void compute_delta(const uint8_t* first, const uint8_t* second, uint8_t* delta) {
  __builtin_cpu_supports("avx2") ? xor_blocks_with_avx2(first, second, delta) : xor_blocks(first, second, delta);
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
    // The block's entry needs the hash at its publication, when the block has left the processor's cache.
    if (block.get_cached_hash() == 0) context.hash.hash_and_cache_block(block);
  }
  if (witnesses == nullptr) return;
  update.witnessed_parities = parities;
  for (const uint32_t position : parities)
    witnesses->push_back(compute_witness(context.hash, get_old_parity(position), buffers[position]));
}

// Returns whether it was a read-modify-write. `parities` are those that are not omitted.
bool apply_read(const Array& array, RowUpdate& update, RowRead& read, BitMask parities,
                std::vector<ParityWitness>* witnesses) {
  if (witnesses != nullptr && (!read.second_choice || !can_use_witnesses(array, read))) witnesses = nullptr;
  const BitMask unchanged = read.second_choice.value_or(read.first_choice);
  if (witnesses != nullptr || !read.present.contains_all(unchanged)) {
    modify_parity(array.context, update, read, witnesses);
    return true;
  }
  CodewordBuffers buffers;
  for (const uint32_t position : unchanged) buffers[position] = read.blocks[position].data();
  encode_parity(array.context, update, parities, buffers);
  return false;
}

BitMask get_changed_positions(const Layout& layout, const RowUpdate& update) {
  BitMask positions;
  for (const PositionBlock& content : update.blocks) positions.insert(content.position);
  return positions & layout.get_data_positions();
}

// Whether the destage must know all data of the row: it has fewer than k available blocks, or it has no spare one and
// the write would invalidate an absent block, which a media error that nobody has noticed may need.
bool needs_all_data(const Array& array, uint64_t row, BitMask changed) {
  const Layout& layout = array.context.layout;
  const BitMask valid = layout.get_all_members() - array.validity.get_invalid_members(row);
  const BitMask available = array.sessions.get_readable_members(row);
  if (available.get_count() != layout.data_count) return available.get_count() < layout.data_count;
  return !(layout.get_positions(row, valid - available) & (changed | layout.get_parity_positions())).is_empty();
}

RowRead plan_reconstruct_write(const Layout& layout, uint64_t row, BitMask changed) {
  RowRead read;
  read.row = row;
  read.first_choice = layout.get_data_positions() - changed;
  read.is_rewritten = true;
  return read;
}

// The parities that Validity::try_omit_on_all_disks() will probably leave out.
BitMask predict_omitted_parities(const Array& array, uint64_t row) {
  const Layout& layout = array.context.layout;
  BitMask members = array.sessions.out_of_sync_members.load();
  if (members.is_empty()) return {};
  members = members - array.sessions.get_readable_members(row);
  return layout.get_positions(row, members) & layout.get_parity_positions();
}

// Omits the parities that a successful `read` lacks, and returns the others. That invalidates them, so it follows the
// read. Returns nothing if the read no longer suffices.
std::optional<BitMask> omit_unread_parities(Array& array, const RowRead& read, BitMask changed) {
  const Layout& layout = array.context.layout;
  if (read.second_choice && needs_all_data(array, read.row, changed)) return std::nullopt;
  BitMask parities = layout.get_parity_positions();
  for (const uint32_t position : parities - read.first_choice) {
    if (array.validity.try_omit_on_all_disks(layout.get_member(read.row, position), read.row)) {
      parities.erase(position);
    } else if (read.second_choice) {
      return std::nullopt;
    }
  }
  return parities;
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

bool can_lost_block_return(const Array& array, uint64_t row, BitMask changed) {
  const Layout& layout = array.context.layout;
  const BitMask lost = array.get_marked_positions(row, layout.get_data_positions() - changed, RowMark::kLost);
  if (lost.is_empty() || array.get_extent_state(row / layout.get_extent_row_count()) == ExtentState::kFreeing)
    return false;
  return (array.get_marked_positions(row, lost, RowMark::kUnproven) |
          array.get_marked_positions(row, lost, RowMark::kContradicted)) != lost ||
         !array.get_marked_positions(row, layout.get_all_members(), RowMark::kRepairable).is_empty();
}

std::optional<RowRead> plan_parity_read(const Array& array, uint64_t row, BitMask changed, bool is_parity_distrusted) {
  const Layout& layout = array.context.layout;
  if (can_lost_block_return(array, row, changed)) return std::nullopt;
  if (is_parity_distrusted || needs_all_data(array, row, changed)) return plan_reconstruct_write(layout, row, changed);
  const BitMask parities = layout.get_parity_positions() - predict_omitted_parities(array, row);
  RowRead read;
  read.row = row;
  read.first_choice = changed | parities;
  read.second_choice = layout.get_data_positions() - changed;
  read.is_successful = parities.is_empty();
  return read;
}

Task<UnreadRows> add_parity(Array& array, Channels& channels, std::vector<RowUpdate>& updates,
                            std::vector<ParityWitness>* witnesses) {
  const Context& context = array.context;
  const Layout& layout = context.layout;
  std::vector<RowRead> reads;
  reads.reserve(updates.size());
  std::vector<RowUpdate*> read_updates;
  uint64_t full_count = 0;
  std::vector<uint64_t> damaged_rows;
  for (RowUpdate& update : updates) {
    if (array.undetermined_rows.contains(update.row)) {
      damaged_rows.push_back(update.row);
      continue;
    }
    for (const uint32_t position : layout.get_parity_positions()) update.blocks.push_back({position, {}});
    if (is_full_row(update, layout)) {
      compute_full_row_parity(context, update);
      ++full_count;
    } else if (std::optional<RowRead> read = plan_parity_read(array, update.row, get_changed_positions(layout, update),
                                                              update.is_parity_distrusted)) {
      // A reconstruct-write does not know the old parity, so its intent holds the new one.
      if (witnesses != nullptr)
        read->second_choice_cost = (read->first_choice & layout.get_parity_positions()).get_count();
      // The second destage waits, because a slow sector may answer after all.
      read->is_deferrable = !update.is_undestageable;
      reads.push_back(*std::move(read));
      read_updates.push_back(&update);
    } else {
      damaged_rows.push_back(update.row);
    }
  }

  std::vector<uint64_t> failed_rows = damaged_rows;
  std::vector<uint64_t> deferred_rows;
  std::vector<Task<>> deferred_reads;
  uint64_t modified_count = 0;
  uint64_t reconstructed_count = 0;
  uint64_t witnessed_count = 0;
  // A second pass has only reconstruct-writes, so the witnesses are in row order.
  while (!reads.empty()) {
    std::vector<RowRead> results =
        co_await read_rows(array, channels, std::exchange(reads, {}),
                           {.deadline = context.get_io_deadline(), .deferred_reads = &deferred_reads});
    const std::vector<RowUpdate*> result_updates = std::exchange(read_updates, {});
    for (size_t index = 0; index < results.size(); ++index) {
      if (index + 1 < results.size()) {
        results[index + 1].prefetch_blocks(results[index + 1].first_choice);
        result_updates[index + 1]->blocks.front().block.prefetch_start();
      }
      RowRead& read = results[index];
      RowUpdate& update = *result_updates[index];
      const BitMask changed = get_changed_positions(layout, update);
      // The read may have found a block without an entry.
      if (can_lost_block_return(array, read.row, changed)) {
        read.is_successful = false;
        read.is_damaged = true;
      }
      if (!read.is_successful) {
        failed_rows.push_back(read.row);
        if (read.is_damaged) damaged_rows.push_back(read.row);
        if (read.is_deferred) deferred_rows.push_back(read.row);
        continue;
      }
      const std::optional<BitMask> parities = omit_unread_parities(array, read, changed);
      if (!parities) {
        reads.push_back(plan_reconstruct_write(layout, read.row, changed));
        read_updates.push_back(&update);
      } else if (!parities->is_empty()) {
        ++(apply_read(array, update, read, *parities, witnesses) ? modified_count : reconstructed_count);
        witnessed_count += update.witnessed_parities.is_empty() ? 0 : 1;
      }
      // Their reference counts are in the processor's cache now.
      for (const uint32_t position : read.present) read.blocks[position] = {};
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
  co_return UnreadRows{std::move(failed_rows), std::move(damaged_rows), std::move(deferred_rows),
                       std::move(deferred_reads)};
}

}  // namespace ecvol
