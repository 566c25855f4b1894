// The order in which the standbys of a set take over, so that they do not preempt each other.
#pragma once

#include "engine/format/options.h"

namespace ecvol {

// The number of standbys that may precede this one. The previous controller, of `previous_rank`, is none of them. One
// that has handed the set over follows all that have not.
inline uint32_t count_preceding_standbys(const EngineOptions& options, uint32_t previous_rank, bool has_handed_over) {
  const uint32_t position = options.rank - (previous_rank < options.rank ? 1 : 0);
  return position + (has_handed_over ? options.controller_count - 1 : 0);
}

}  // namespace ecvol
