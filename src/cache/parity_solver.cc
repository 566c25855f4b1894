#include "cache/parity_solver.h"

#include <algorithm>
#include <cstring>

#include "base/archive.h"

namespace ecvol {
namespace {

// Each stored parity sector is old or new. If any is old, no data write has started, so the stored data is old.
class ParitySolver {
 public:
  ParitySolver(const Layout& layout, const ErasureCode& code, const StoredBlocks& stored, RowUpdate& update)
      : layout_(layout), code_(code), stored_(stored), update_(update), new_blocks_(stored) {
    for (const uint32_t position : layout.get_all_members()) {
      if (stored[position]) present_.insert(position);
    }
    for (const auto& [position, block] : update.blocks) {
      if (position >= layout.data_count) continue;
      changed_.insert(position);
      new_blocks_[position] = block;
    }
  }

  SolverOutcome solve_row() {
    // Any k blocks that are old or new determine the row.
    const SolverOutcome failure =
        present_.get_count() < layout_.data_count ? SolverOutcome::kTooFewBlocks : SolverOutcome::kChecksumMismatch;
    for (const ParityWitness& witness : update_.witnesses) {
      if (present_.contains(witness.position)) load_stored_parity(witness);
    }
    if (is_solved()) return SolverOutcome::kSolved;
    const BitMask missing = layout_.get_data_positions() - present_ - changed_;
    for (const uint32_t position : missing) new_blocks_[position] = Block::allocate();
    for (uint32_t sector = 0; sector < kSectorsPerBlock; ++sector) {
      if (!try_decode_sector(sector, missing)) return failure;
    }
    for (const ParityWitness& witness : update_.witnesses) {
      new_blocks_[witness.position] = Block::allocate();
      const CodewordBuffers buffers = get_buffers(new_blocks_, 0);
      code_.compute_positions(kBlockSize, layout_.get_data_positions(), buffers, BitMask::make_single(witness.position),
                              buffers);
      try_accept_parity(witness);
    }
    return is_solved() ? SolverOutcome::kSolved : failure;
  }

 private:
  static CodewordBuffers get_buffers(const StoredBlocks& blocks, uint32_t sector) {
    CodewordBuffers buffers{};
    for (size_t position = 0; position < blocks.size(); ++position) {
      if (blocks[position]) buffers[position] = blocks[position].data() + sector * kAtomicSectorSize;
    }
    return buffers;
  }

  Block& get_result(const ParityWitness& witness) {
    return std::ranges::find(update_.blocks, witness.position, &PositionBlock::position)->block;
  }

  bool is_solved() {
    return std::ranges::all_of(update_.witnesses,
                               [this](const ParityWitness& witness) { return static_cast<bool>(get_result(witness)); });
  }

  bool try_accept_parity(const ParityWitness& witness) {
    if (compute_crc32c(new_blocks_[witness.position].get_bytes()) != witness.crc) return false;
    get_result(witness) = new_blocks_[witness.position];
    return true;
  }

  // Classifies the sectors, and updates the old ones if the old content of every changed block is there.
  void load_stored_parity(const ParityWitness& witness) {
    BitMask old_sectors;
    for (uint32_t sector = 0; sector < kSectorsPerBlock; ++sector) {
      const uint8_t value = stored_[witness.position].data()[sector * kAtomicSectorSize + witness.offsets[sector]];
      if (value != witness.values[sector]) old_sectors.insert(sector);
    }
    if (!old_sectors.is_empty() && !present_.contains_all(changed_)) {
      for (const uint32_t sector : old_sectors) old_parities_[sector].insert(witness.position);
      return;
    }
    if (!old_sectors.is_empty()) new_blocks_[witness.position] = update_sectors(witness.position, old_sectors);
    if (!try_accept_parity(witness)) present_.erase(witness.position);
  }

  // Returns the stored parity block with the change of the data added to `old_sectors`.
  Block update_sectors(uint32_t parity_position, BitMask old_sectors) const {
    Block block = Block::copy_from(stored_[parity_position].data());
    CodewordBuffers buffers{};
    buffers[parity_position] = block.data();
    for (const uint32_t position : changed_) {
      code_.add_to_parity(position, stored_[position].data(), BitMask::make_single(parity_position), buffers);
      code_.add_to_parity(position, new_blocks_[position].data(), BitMask::make_single(parity_position), buffers);
    }
    for (const uint32_t sector : BitMask::make_prefix(kSectorsPerBlock) - old_sectors) {
      const uint64_t offset = sector * kAtomicSectorSize;
      std::memcpy(block.data() + offset, stored_[parity_position].data() + offset, kAtomicSectorSize);
    }
    return block;
  }

  // The `missing` positions are unchanged, so either the new or the old codeword yields them.
  bool try_decode_sector(uint32_t sector, BitMask missing) {
    const BitMask new_sources = (present_ | changed_) - old_parities_[sector];
    const BitMask old_sources = (present_ & layout_.get_data_positions()) | old_parities_[sector];
    const bool is_new = new_sources.get_count() >= layout_.data_count;
    if (!is_new && old_sources.get_count() < layout_.data_count) return false;
    code_.compute_positions(kAtomicSectorSize, (is_new ? new_sources : old_sources).take_lowest(layout_.data_count),
                            get_buffers(is_new ? new_blocks_ : stored_, sector), missing,
                            get_buffers(new_blocks_, sector));
    return true;
  }

  const Layout& layout_;
  const ErasureCode& code_;
  const StoredBlocks& stored_;
  RowUpdate& update_;
  StoredBlocks new_blocks_;  // The new codeword, except in the sectors of `old_parities_`.
  BitMask present_;
  BitMask changed_;
  std::array<BitMask, kSectorsPerBlock> old_parities_{};  // Positions, by sector.
};

}  // namespace

SolverOutcome solve_parity(const Layout& layout, const ErasureCode& code, const StoredBlocks& stored,
                           RowUpdate& update) {
  return ParitySolver(layout, code, stored, update).solve_row();
}

}  // namespace ecvol
