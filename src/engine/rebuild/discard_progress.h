// The result of one part of the operator's discard of bad blocks.
#pragma once

#include <cstdint>

#include "engine/checksum/row_decision.h"

namespace ecvol {

struct DiscardProgress {
  uint64_t discarded_row_count = 0;
  uint64_t blocked_row_count = 0;     // Left as they are, because an unreachable member may complete them.
  uint64_t distrusted_row_count = 0;  // Left as they are, because of DistrustedBlockChoice::kKeep.
  uint64_t next_row = 0;              // Where the next part starts, or 0 after the last one.
};

}  // namespace ecvol
