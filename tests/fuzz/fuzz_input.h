// Utilities for the fuzzers of on-disk structures.
#pragma once

#include <algorithm>
#include <vector>

#include "base/buffer.h"

namespace ecvol {

// XORs `difference` onto `encoding`, which grows if it is shorter. The fuzzer thus starts from a valid encoding without
// a seed corpus.
inline std::vector<uint8_t> apply_difference(std::vector<uint8_t> encoding, Bytes difference) {
  encoding.resize(std::max(encoding.size(), difference.size()));
  for (size_t index = 0; index < difference.size(); ++index) encoding[index] ^= difference[index];
  return encoding;
}

}  // namespace ecvol
