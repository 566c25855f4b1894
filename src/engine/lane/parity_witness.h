// What an intent holds in place of a new parity block. docs/format.md specifies the bytes.
#pragma once

#include <array>
#include <cstdint>

#include "base/bit_mask.h"
#include "engine/format/keyed_hash.h"

namespace ecvol {

inline constexpr size_t kWitnessedSectorSize = 512;
inline constexpr uint32_t kBlockSectorCount = kBlockSize / kWitnessedSectorSize;
// With more parities, some mixtures of old and new sectors cannot be decoded (journal/ordered-destage.md).
inline constexpr uint32_t kMaxWitnessedParityCount = 2;
// The changed blocks of a row. They and their witnesses fit the smallest record, so the row can be rejournaled.
inline constexpr uint32_t kMaxWitnessedDataCount = 6;

struct ParityWitness {
  // The sectors of `block` that are not new. The result is exact if each sector is either old or new.
  BitMask find_old_sectors(const uint8_t* block) const;
  // Whether `block` is the new parity.
  bool matches_block(const KeyedHash& hash, const uint8_t* block) const;

  uint32_t checksum = 0;  // The low bits of the new block's hash.
  // For each sector: twice the index of a bit that changes, or of any bit if none does, plus that bit's new value.
  std::array<uint16_t, kBlockSectorCount> sector_bits{};
  bool has_crc = false;  // It is of format version 2, and `checksum` is a CRC. The intent's descriptor stores this.
};
inline constexpr size_t kEncodedWitnessSize = offsetof(ParityWitness, has_crc);
static_assert(kEncodedWitnessSize == 20);

ParityWitness compute_witness(const KeyedHash& hash, const uint8_t* old_block, const uint8_t* new_block);

}  // namespace ecvol
