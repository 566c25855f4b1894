// Roaring's portable serialization, with the checks and a correction that CRoaring 0.2.66 lacks.
#pragma once

#include <optional>
#include <roaring/roaring.hh>
#include <vector>

#include "base/buffer.h"

namespace ecvol {

// `bitmap` must not be empty. Its containers may change their type.
std::vector<uint8_t> encode_bitmap(Roaring& bitmap);
// Returns nothing unless `bytes` is exactly one well-formed bitmap that is not empty.
std::optional<Roaring> decode_bitmap(Bytes bytes);

}  // namespace ecvol
