#include "cache/ordered_destage.h"

#include <algorithm>
#include <cstring>

#include "base/archive.h"

namespace ecvol {
namespace {

struct StoredWitness {
  uint32_t crc;
  uint16_t row_index;  // In the intent.
  uint16_t position;   // Zero in the unused entries of the last block.
  std::array<uint16_t, kSectorsPerBlock> offsets;
  std::array<uint8_t, kSectorsPerBlock> values;
};
static_assert(sizeof(StoredWitness) == 32 && std::has_unique_object_representations_v<StoredWitness>);

// For each sector, the offset of the first byte that differs, or zero if none does.
std::array<uint16_t, kSectorsPerBlock> find_changed_offsets(const Block& old_block, const Block& new_block) {
  std::array<uint16_t, kSectorsPerBlock> offsets{};
  for (uint32_t sector = 0; sector < kSectorsPerBlock; ++sector) {
    const uint8_t* const old_bytes = old_block.data() + sector * kAtomicSectorSize;
    const uint8_t* const new_bytes = new_block.data() + sector * kAtomicSectorSize;
    if (std::memcmp(old_bytes, new_bytes, kAtomicSectorSize) == 0) continue;
    offsets[sector] = std::mismatch(old_bytes, old_bytes + kAtomicSectorSize, new_bytes).first - old_bytes;
  }
  return offsets;
}

bool try_add_witness(const StoredWitness& stored, const Layout& layout, std::span<RowUpdate> rows) {
  if (stored.row_index >= rows.size() || stored.position < layout.data_count ||
      std::ranges::max(stored.offsets) >= kAtomicSectorSize) {
    return false;
  }
  RowUpdate& update = rows[stored.row_index];
  const auto* const content = std::ranges::find(update.blocks, stored.position, &PositionBlock::position);
  if (content == update.blocks.end() || content->block ||
      std::ranges::count(update.witnesses, stored.position, &ParityWitness::position) != 0) {
    return false;
  }
  update.witnesses.push_back({stored.crc, stored.position, stored.offsets, stored.values});
  return true;
}

}  // namespace

bool can_order_row(const Array& array, uint64_t row, BitMask changed, BitMask parities) {
  const Layout& layout = array.context.layout;
  if (!is_ordered_destage_enabled(array.context)) return false;
  // A witness needs the old parity. That may cost one more read than reconstruct-write for each block that it saves.
  if (changed.get_count() > layout.data_count - changed.get_count()) return false;
  // While an earlier intent can be replayed, the stored blocks may be older than the previous state of the row.
  if (!array.overlay.get_blocks(row).empty()) return false;
  const BitMask usable = array.sessions.get_connected_members() - array.validity.get_invalid_members(row);
  // The copy of a member would have to skip the held block.
  const IncomingCopy copy = array.sessions.incoming_copy;
  return layout.get_positions(row, usable).contains_all(changed | parities) &&
         (copy.serial == 0 || !changed.contains(layout.get_position(row, copy.member)));
}

void add_witnesses(const Layout& layout, const RowSnapshot& old, RowUpdate& update) {
  // No coefficient of the code is zero, so one data block changes the same bytes in every parity block.
  const bool has_one_data_block = update.blocks.size() == 1 + layout.parity_count;
  ParityWitness witness;
  if (has_one_data_block)
    witness.offsets = find_changed_offsets(old.blocks[update.blocks.front().position], update.blocks.front().block);
  update.witnesses.reserve(layout.parity_count);
  for (const auto& [position, block] : update.blocks) {
    if (position < layout.data_count || !block) continue;
    if (!has_one_data_block) witness.offsets = find_changed_offsets(old.blocks[position], block);
    for (uint32_t sector = 0; sector < kSectorsPerBlock; ++sector)
      witness.values[sector] = block.data()[sector * kAtomicSectorSize + witness.offsets[sector]];
    witness.crc = compute_crc32c(block.get_bytes());
    witness.position = position;
    update.witnesses.push_back(witness);
  }
}

void encode_witnesses(std::span<const RowUpdate> rows, std::vector<Block>& payload) {
  uint64_t offset = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    for (const ParityWitness& witness : rows[index].witnesses) {
      if (offset == 0) payload.push_back(Block::copy_from(Block::get_zero_block().data()));
      const StoredWitness stored{witness.crc, static_cast<uint16_t>(index), static_cast<uint16_t>(witness.position),
                                 witness.offsets, witness.values};
      std::memcpy(payload.back().data() + offset, &stored, sizeof(stored));
      offset = (offset + sizeof(stored)) % kBlockSize;
    }
  }
}

bool decode_witnesses(std::span<const Block> blocks, const Layout& layout, std::span<RowUpdate> rows) {
  for (const Block& block : blocks) {
    for (uint64_t offset = 0; offset < kBlockSize; offset += sizeof(StoredWitness)) {
      if (offset != 0 && &block == &blocks.back() && is_all_zero(block.get_bytes().subspan(offset))) break;
      StoredWitness stored;
      std::memcpy(&stored, block.data() + offset, sizeof(stored));
      if (!try_add_witness(stored, layout, rows)) return false;
    }
  }
  return true;
}

}  // namespace ecvol
