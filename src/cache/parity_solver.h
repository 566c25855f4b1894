// Computes the new parity of an ordered row from whatever a crash left on the members.
#pragma once

#include "array/overlay.h"
#include "layout/erasure_code.h"

namespace ecvol {

// By position. Null where the stored block is invalid, unreadable or not read.
using StoredBlocks = std::array<Block, kMaxMemberCount>;

enum class SolverOutcome : uint8_t {
  kSolved,
  kTooFewBlocks,      // More than p are missing.
  kChecksumMismatch,  // A stored block is corrupt, or a window has zeroed it in a freeing extent or a row with lost
                      // data.
};

// `update` has the new data blocks and the witnesses. Sets each witnessed parity block for which `stored` yields a
// content with the witness's CRC, and leaves the others null. A stored parity without a witness must be new.
SolverOutcome solve_parity(const Layout& layout, const ErasureCode& code, const StoredBlocks& stored,
                           RowUpdate& update);

}  // namespace ecvol
