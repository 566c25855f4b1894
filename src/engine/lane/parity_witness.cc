#include "engine/lane/parity_witness.h"

#include <bit>
#include <cstring>

#include "base/archive.h"

namespace ecvol {
namespace {

constexpr uint32_t kSectorBitCount = 8 * kWitnessedSectorSize;

uint32_t compute_checksum(const KeyedHash& hash, const uint8_t* block) {
  return static_cast<uint32_t>(hash.hash_block(block));
}

uint32_t get_bit(const uint8_t* sector, uint32_t index) {
  return (sector[index / 8] >> (index % 8)) & 1;
}

// Returns 0 if the sectors are equal.
uint32_t find_changed_bit(const uint8_t* old_sector, const uint8_t* new_sector) {
  for (size_t offset = 0; offset < kWitnessedSectorSize; offset += sizeof(uint64_t)) {
    uint64_t old_word = 0;
    uint64_t new_word = 0;
    std::memcpy(&old_word, old_sector + offset, sizeof(old_word));
    std::memcpy(&new_word, new_sector + offset, sizeof(new_word));
    if (old_word != new_word) return 8 * offset + std::countr_zero(old_word ^ new_word);
  }
  return 0;
}

}  // namespace

BitMask ParityWitness::find_old_sectors(const uint8_t* block) const {
  BitMask sectors;
  for (uint32_t sector = 0; sector < kBlockSectorCount; ++sector) {
    if (get_bit(block + sector * kWitnessedSectorSize, sector_bits[sector] / 2 % kSectorBitCount) !=
        sector_bits[sector] % 2U)
      sectors.insert(sector);
  }
  return sectors;
}

bool ParityWitness::matches_block(const KeyedHash& hash, const uint8_t* block) const {
  // The old and the new block may have the same CRC.
  if (!find_old_sectors(block).is_empty()) return false;
  return checksum == (has_crc ? compute_crc32c({block, kBlockSize}) : compute_checksum(hash, block));
}

ParityWitness compute_witness(const KeyedHash& hash, const uint8_t* old_block, const uint8_t* new_block) {
  ParityWitness witness{.checksum = compute_checksum(hash, new_block)};
  for (uint32_t sector = 0; sector < kBlockSectorCount; ++sector) {
    const uint8_t* const new_sector = new_block + sector * kWitnessedSectorSize;
    const uint32_t index = find_changed_bit(old_block + sector * kWitnessedSectorSize, new_sector);
    witness.sector_bits[sector] = 2 * index + get_bit(new_sector, index);
  }
  return witness;
}

}  // namespace ecvol
