// Block data that a compact disk store holds in a few bytes: one nonzero 32-bit word, repeated. The word is the sum of
// the write's version and a hash of its address, modulo 2^32 - 1.
#pragma once

#include <cstdint>
#include <optional>

namespace ecvol {

// `block` points to kBlockSize bytes.
void encode_periodic_block(uint64_t address_hash, uint64_t version, uint8_t* block);
// The highest version up to `max_version` that gives `block`, or 0 for zeros. Nothing if there is none.
std::optional<uint64_t> decode_periodic_block(uint64_t address_hash, uint64_t max_version, const uint8_t* block);

}  // namespace ecvol
