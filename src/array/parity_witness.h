// What an intent holds for a parity block in place of its content (journal/ordered-destage.md).
#pragma once

#include <array>

#include "base/buffer.h"

namespace ecvol {

// The unit in which a disk may tear a write.
inline constexpr uint64_t kAtomicSectorSize = 512;
inline constexpr uint32_t kSectorsPerBlock = kBlockSize / kAtomicSectorSize;

// For each sector, one byte whose new value differs from its old one, or any byte if the sector is unchanged. A stored
// sector that is either old or new is therefore new exactly if that byte has the new value.
struct ParityWitness {
  uint32_t crc = 0;  // Of the whole new block.
  uint32_t position = 0;
  std::array<uint16_t, kSectorsPerBlock> offsets{};  // Within the sector.
  std::array<uint8_t, kSectorsPerBlock> values{};
};

}  // namespace ecvol
