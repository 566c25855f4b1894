// A marker block stands for a data block that has no ordinary content. It is a part of its row's codeword and has an
// ordinary checksum entry. docs/format.md specifies the bytes.
#pragma once

#include <optional>

#include "engine/format/keyed_hash.h"

namespace ecvol {

enum class MarkerKind : uint8_t {
  kPoison = 1,  // The operator has given the block up, so it reads as an error.
  kZero = 2,    // It reads as zeros. A clone stores it, because its blocks of zeros stand for the template's (V12).
};

// The block depends on the set's secret, so no tenant can write it, and it is ordinary data at any other `address`.
Block encode_marker_block(const KeyedHash& hash, uint64_t address, MarkerKind kind);
// Returns nothing for ordinary data. That takes one comparison of 8 bytes.
std::optional<MarkerKind> decode_marker_block(const KeyedHash& hash, uint64_t address, const uint8_t* block);

inline bool is_poison_block(const KeyedHash& hash, uint64_t address, const uint8_t* block) {
  return decode_marker_block(hash, address, block) == MarkerKind::kPoison;
}
inline bool is_zero_marker(const KeyedHash& hash, uint64_t address, const uint8_t* block) {
  return decode_marker_block(hash, address, block) == MarkerKind::kZero;
}

}  // namespace ecvol
