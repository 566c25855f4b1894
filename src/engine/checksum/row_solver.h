// Finds the right content of a row among blocks of which some may be wrong.
#pragma once

#include "engine/checksum/checksum_block.h"
#include "engine/format/erasure_code.h"

namespace ecvol {

// All masks hold positions.
struct RowEvidence {
  uint64_t row = 0;
  CodewordBuffers blocks;
  BitMask available;  // Of `blocks`. For solve_row() it has no data block that failed its check.
  BitMask lost;       // Data blocks without a known value. They are a part of the codeword, and nothing checks them.
  // Only verify_row() uses these.
  BitMask published;     // From the overlay, whose data blocks are right.
  BitMask suspect;       // Marked as repairable.
  BitMask doubtful;      // The suspect blocks whose mark may stand for wrong content, and not for a media error.
  BitMask contradicted;  // Lost blocks between whose values only the operator chooses. They are not available.
};

// The data blocks among `positions` that fail their check.
BitMask find_corrupt_blocks(const Layout& layout, const RowChecksums& checksums, const RowEvidence& evidence,
                            BitMask positions);

// Parity has no checksums, so this tries each choice of k blocks until every data block that it decodes passes its
// check (K2). On success `outputs` has the content of every other position, which the caller has allocated unless it is
// a data block that is available and not lost. Returns the chosen positions.
std::optional<BitMask> solve_row(const Layout& layout, const ErasureCode& code, const RowChecksums& checksums,
                                 const RowEvidence& evidence, const CodewordBuffers& outputs);

// The available blocks outside `sources` that differ from `outputs`.
BitMask find_differing_blocks(const RowEvidence& evidence, BitMask sources, const CodewordBuffers& outputs);

// Calls `visit` with each subset of `count` positions, the lowest first, until it returns false.
void visit_subsets(BitMask positions, uint32_t count, const auto& visit) {
  if (positions.get_count() < count) return;
  std::array<bool, kMaxMemberCount> choices{};
  const auto is_chosen = std::span(choices).first(positions.get_count());
  std::ranges::fill(is_chosen.first(count), true);
  BitMask subset;
  do {
    subset = {};
    auto choice = is_chosen.begin();
    for (const uint32_t position : positions) {
      if (*choice++) subset.insert(position);
    }
  } while (visit(subset) && std::ranges::prev_permutation(is_chosen).found);
}

}  // namespace ecvol
