// What an intent holds in place of a new parity block. docs/format.md specifies the bytes.
#pragma once

#include <array>
#include <cstdint>

#include "base/bit_mask.h"
#include "base/buffer.h"

namespace ecvol {

inline constexpr size_t kWitnessedSectorSize = 512;
inline constexpr uint32_t kBlockSectorCount = kBlockSize / kWitnessedSectorSize;
// With more parities, some mixtures of old and new sectors cannot be decoded (journal/ordered-destage.md).
inline constexpr uint32_t kMaxWitnessedParityCount = 2;
// The changed blocks of a row. They and their witnesses fit the smallest record, in case the row has to be carried.
inline constexpr uint32_t kMaxWitnessedDataCount = 6;

struct ParityWitness {
  // The sectors of `block` that are not new. The result is exact if each sector is either old or new.
  BitMask find_old_sectors(const uint8_t* block) const;
  // Whether `block` is the new parity. The CRC alone would not do: all blocks that end with their own CRC share one.
  bool matches_block(const uint8_t* block) const;

  uint32_t crc = 0;  // Of the new block.
  // For each sector: twice the index of a bit that changes, or of any bit if none does, plus that bit's new value.
  std::array<uint16_t, kBlockSectorCount> sector_bits{};
};
static_assert(sizeof(ParityWitness) == 20);

ParityWitness compute_witness(const uint8_t* old_block, const uint8_t* new_block);

}  // namespace ecvol
