// Incompressible sector data that names its own address and version. Each sector ends with its own CRC-32C, so all
// blocks of such sectors have the same CRC-32C (SelfCheckingLayout::kEverySector).
#pragma once

#include <optional>
#include <string_view>

#include "base/buffer.h"

namespace ecvol {

inline constexpr uint64_t kLabelledSectorSize = 512;
inline constexpr uint64_t kSectorsPerBlock = kBlockSize / kLabelledSectorSize;

struct SectorLabel {
  uint64_t volume_key = 0;
  uint64_t sector_index = 0;
  uint64_t version = 0;     // Less than 2^56.
  uint8_t sector_mask = 0;  // The sectors of the same block that the write covered.

  bool operator==(const SectorLabel&) const = default;
};

// The same in every process.
uint64_t get_volume_key(std::string_view volume_name);

// `sector` points to kLabelledSectorSize bytes.
void encode_sector(const SectorLabel& label, uint8_t* sector);
// Returns nullopt unless every byte is what encode_sector() writes for some label.
std::optional<SectorLabel> decode_sector(const uint8_t* sector);

}  // namespace ecvol
