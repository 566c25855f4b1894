#include "engine/lane/parity_solver.h"

#include <algorithm>
#include <cstring>

namespace ecvol {

ParitySolver::ParitySolver(const Layout& layout, const ErasureCode& code, const KeyedHash& hash, WitnessedRow& row)
    : layout_(layout), code_(code), hash_(hash), row_(row) {
  for (const auto& [position, block] : row.update.blocks) {
    if (position < layout.data_count) {
      journaled_.insert(position);
      new_data_[position] = block;
    }
  }
}

BitMask ParitySolver::choose_reads(BitMask candidates) const {
  const BitMask unsolved = get_unsolved_parities();
  if (unsolved.is_empty()) return {};
  candidates = candidates - present_ - (journaled_ - row_.changed);
  if (!(candidates & unsolved).is_empty()) return candidates & unsolved;
  const BitMask changed = row_.changed - present_;
  return present_.contains_all(unsolved) && !changed.is_empty() && candidates.contains_all(changed) ? changed
                                                                                                    : candidates;
}

void ParitySolver::add_stored_block(uint32_t position, Block block) {
  if (present_.contains(position)) return;
  present_.insert(position);
  stored_[position] = std::move(block);
}

bool ParitySolver::try_accept_parity(uint32_t position, const Block& block) {
  if (!get_witness(position).matches_block(hash_, block.data())) return false;
  std::ranges::find(row_.update.blocks, position, &PositionBlock::position)->block = stored_[position] = block;
  present_.insert(position);
  solved_.insert(position);
  return true;
}

void ParitySolver::solve_parities() {
  for (const uint32_t position : get_unsolved_parities() & present_) {
    if (try_accept_parity(position, stored_[position])) {
      written_.insert(position);
    } else if (present_.contains_all(row_.changed)) {
      update_old_sectors(position);
    }
  }
  if (get_unsolved_parities().is_empty()) return;
  decode_row(present_);
  // Any one or two of the blocks may be wrong.
  for (const uint32_t first : present_) {
    for (const uint32_t second : present_ - BitMask::make_prefix(first))
      decode_row(present_ - BitMask::make_single(first) - BitMask::make_single(second));
  }
}

void ParitySolver::solve_with_other_block(uint32_t position, Block block) {
  ParitySolver trial = *this;
  trial.present_.insert(position);
  trial.stored_[position] = std::move(block);
  trial.solve_parities();
  for (const uint32_t solved : trial.solved_ - solved_) try_accept_parity(solved, trial.stored_[solved]);
}

// Repeats the read-modify-write for the sectors that it has not reached.
void ParitySolver::update_old_sectors(uint32_t position) {
  const Block parity = Block::copy_from(stored_[position].data());
  for (const uint32_t sector : get_witness(position).find_old_sectors(parity.data())) {
    const size_t offset = sector * kWitnessedSectorSize;
    CodewordBuffers sums;
    sums[position] = parity.data() + offset;
    for (const uint32_t changed : row_.changed) {
      for (const Block* const version : {&stored_[changed], &new_data_[changed]}) {
        code_.add_to_sums(kWitnessedSectorSize, layout_.get_data_positions(), changed, version->data() + offset,
                          BitMask::make_single(position), sums);
      }
    }
  }
  try_accept_parity(position, parity);
}

// Decodes the unchanged data that is not `usable`, and encodes the parity from the new data.
void ParitySolver::decode_row(BitMask usable) {
  const BitMask data_positions = layout_.get_data_positions();
  const BitMask targets = get_unsolved_parities();
  if (targets.is_empty() || (usable | journaled_).get_count() < layout_.data_count) return;
  std::array<Block, kMaxMemberCount> outputs;
  CodewordBuffers buffers;
  for (const uint32_t position : data_positions | targets) {
    if (journaled_.contains(position)) {
      buffers[position] = new_data_[position].data();
    } else if ((usable & data_positions).contains(position)) {
      buffers[position] = stored_[position].data();
    } else {
      buffers[position] = (outputs[position] = Block::allocate()).data();
    }
  }
  for (uint32_t sector = 0; sector < kBlockSectorCount; ++sector) {
    if (!try_decode_sector(sector, usable, buffers)) return;
  }
  code_.compute_positions(kBlockSize, data_positions, buffers, targets, buffers);
  for (const uint32_t position : targets) try_accept_parity(position, outputs[position]);
}

// The unchanged data is a part of the new codeword and of the old one, and either will do.
bool ParitySolver::try_decode_sector(uint32_t sector, BitMask usable, const CodewordBuffers& data) const {
  const size_t offset = sector * kWitnessedSectorSize;
  const BitMask missing = layout_.get_data_positions() - journaled_ - usable;
  const BitMask parities = usable & layout_.get_parity_positions();
  CodewordBuffers buffers;
  for (const uint32_t position : layout_.get_data_positions()) buffers[position] = data[position] + offset;
  // A parity that the intent omitted is valid only if a window has written it since, so it is new.
  BitMask old_parities;
  for (const uint32_t position : parities) {
    buffers[position] = stored_[position].data() + offset;
    if (row_.update.witnessed_parities.contains(position) &&
        get_witness(position).find_old_sectors(stored_[position].data()).contains(sector)) {
      old_parities.insert(position);
    }
  }
  BitMask sources = (layout_.get_data_positions() - missing) | (parities - old_parities);
  if (sources.get_count() < layout_.data_count) {
    sources = (layout_.get_data_positions() - missing - (row_.changed - usable)) | old_parities;
    for (const uint32_t position : row_.changed& usable) buffers[position] = stored_[position].data() + offset;
  }
  if (sources.get_count() < layout_.data_count) return false;
  code_.compute_positions(kWitnessedSectorSize, sources.take_lowest(layout_.data_count), buffers, missing, buffers);
  return true;
}

}  // namespace ecvol
