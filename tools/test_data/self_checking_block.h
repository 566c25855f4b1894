// Blocks that contain their own CRC-32C, as file systems and databases write them. All blocks of one layout have the
// same CRC-32C under every seed, so a storage system that relies on that CRC cannot tell them apart.
#pragma once

#include <array>

#include "base/buffer.h"

namespace ecvol {

enum class SelfCheckingLayout : uint8_t {
  kWholeBlock,      // The last 4 bytes are the CRC of the others, as in an ext4 extent block.
  kExt4Superblock,  // Bytes 1024 to 2047 end with their CRC, and all other bytes are zero.
  kEverySector,     // Each 512-byte sector ends with its CRC, so a torn write has the same CRC too.
};

inline constexpr std::array kSelfCheckingLayouts = {
    SelfCheckingLayout::kWholeBlock, SelfCheckingLayout::kExt4Superblock, SelfCheckingLayout::kEverySector};

// Overwrites the last 4 bytes of `record` with the CRC-32C of the others. Like ext4, it omits the final inversion.
void store_trailing_crc(MutableBytes record);
// Overwrites the CRC fields and the padding of `layout` in `block`, which has kBlockSize bytes.
void make_self_checking(MutableBytes block, SelfCheckingLayout layout);

}  // namespace ecvol
