// Reads the superblocks of format versions 1 to 4, whose fields have no tags. These encodings are frozen.
#pragma once

#include "engine/format/superblock.h"

namespace ecvol {

inline constexpr uint32_t kLastPositionalVersion = 4;

// `decoder` has the body and its format version. A field that the version lacks keeps its value. Returns false if
// the records of the mirrors are out of range.
[[nodiscard]] bool decode_positional_superblock(Decoder& decoder, Superblock& superblock);
// Sets the fields that the valid `superblock` lacks in its stored_format_version, and whose default would be wrong.
void derive_missing_fields(Superblock& superblock);

}  // namespace ecvol
