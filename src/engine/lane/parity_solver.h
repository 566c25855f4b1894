// Computes the parity that an intent has only witnesses of, from the row's stored blocks.
#pragma once

#include "engine/array/overlay.h"
#include "engine/format/erasure_code.h"
#include "engine/lane/parity_witness.h"

namespace ecvol {

// What replay knows of a row whose last intent has witnesses.
struct WitnessedRow {
  // The new data of all the row's intents. Each parity is null until it is solved.
  RowUpdate update;
  BitMask changed;  // The data positions of the last intent. The other blocks of `update` were stored before it.
  std::array<ParityWitness, kMaxWitnessedParityCount> witnesses;  // By parity, for `update.witnessed_parities`.
  BitMask cached{};               // The data positions of an undetermined row whose newest content is in the cache.
  bool is_data_verified = false;  // The checksums have confirmed all its other data blocks.
  uint64_t intent_sequence = 0;   // Of the last intent.
};

// Every stored sector is old or new, and data is new only if no parity is old (W1). A block that breaks this rule is
// one of the row's losses. A result counts only if its witness confirms it (W3), so the solver tries every way to get
// one.
class ParitySolver {
 public:
  ParitySolver(const Layout& layout, const ErasureCode& code, const KeyedHash& hash, WitnessedRow& row);

  // The witnessed parities that are still null in the row's update.
  BitMask get_unsolved_parities() const { return row_.update.witnessed_parities - solved_; }
  // The witnessed parities whose stored block is the new one.
  BitMask get_written_parities() const { return written_; }
  // The positions among `candidates` whose stored blocks are worth reading next. Empty if no further block can help.
  BitMask choose_reads(BitMask candidates) const;
  void add_stored_block(uint32_t position, Block block);
  // Stores in the row's update each parity that the stored blocks determine.
  void solve_parities();
  // The same with `block` in place of the stored one. It is from another disk of that member, and may be stale (M13).
  void solve_with_other_block(uint32_t position, Block block);

 private:
  const ParityWitness& get_witness(uint32_t position) const { return row_.witnesses[position - layout_.data_count]; }
  bool try_accept_parity(uint32_t position, const Block& block);
  void update_old_sectors(uint32_t position);
  void decode_row(BitMask usable);
  bool try_decode_sector(uint32_t sector, BitMask usable, const CodewordBuffers& data) const;

  const Layout& layout_;
  const ErasureCode& code_;
  const KeyedHash& hash_;
  WitnessedRow& row_;
  // All masks hold positions.
  BitMask journaled_;  // The data positions of the row's update.
  BitMask present_;    // Of `stored_`.
  BitMask solved_;
  BitMask written_;
  std::array<Block, kMaxMemberCount> stored_;  // A solved parity replaces its stored block.
  std::array<Block, kMaxMemberCount> new_data_;
};

}  // namespace ecvol
