// The floor that the pacer applies, which depends on its cap.
#pragma once

#include "engine/format/options.h"

namespace ecvol {

inline bool is_cap_below_floor(const PacerOptions& options) {
  return options.max_bytes_per_second != 0 && options.max_bytes_per_second < options.min_bytes_per_second;
}

// A cap below min_bytes_per_second replaces it by a fraction of the cap, so that the pacer can still back off.
inline uint64_t get_effective_floor(const PacerOptions& options, bool has_redundancy) {
  if (!is_cap_below_floor(options)) return options.min_bytes_per_second;
  return options.max_bytes_per_second / (has_redundancy ? 8 : 2);
}

}  // namespace ecvol
