// Decides what a row holds, from stored blocks of which any may be wrong.
#pragma once

#include <vector>

#include "engine/checksum/row_solver.h"

namespace ecvol {

// All masks hold positions.
struct RowVerdict {
  // Every position. It has the value of each known block, and agrees with as many valid blocks as possible. The buffers
  // belong to the evidence or to `decoded_blocks`.
  CodewordBuffers codeword{};
  std::vector<Block> decoded_blocks;
  BitMask known;  // Data blocks with exactly one candidate value.
  // The only data block with several candidates, if its stored value is one of them. `codeword` has another one.
  BitMask contradicted;
  BitMask corrupt;       // Available data blocks that fail their check, and are not lost.
  BitMask differing;     // Available blocks that differ from `codeword`, except the corrupt ones.
  BitMask placeholders;  // Data blocks that are zeros in `codeword`, because fewer than k blocks define it.

  // `codeword` is the stored one although some blocks stay unknown, so it validates the blocks that have returned.
  bool is_codeword_confirmed = false;
  bool is_replicated = false;   // One block gives `codeword`, so no write takes evidence away.
  uint32_t decoding_count = 0;  // The cost of the verdict.
};

// Whether a block that passes its check is right even if it has a lost mark.
inline bool can_restore_lost_blocks(const RowChecksums& checksums) {
  return checksums.can_verify() && !checksums.is_unconverted;
}

// Whether more than k blocks are evidence for the codeword of `verdict`, in a row without entries.
bool has_spare_block(const Layout& layout, const RowEvidence& evidence, const RowVerdict& verdict);

// Considers the codeword of each choice of k available blocks. A codeword passes if its data blocks match their
// entries, and in a row without entries if more than k blocks agree with it or only k exist. The candidates of a data
// block are its values in the passing codewords, and its stored value unless its entry rejects that. Nothing chooses
// between two candidates, because a read-modify-write carries a wrong old block into every parity.
RowVerdict verify_row(const Layout& layout, const ErasureCode& code, const RowChecksums& checksums,
                      const RowEvidence& evidence);

}  // namespace ecvol
