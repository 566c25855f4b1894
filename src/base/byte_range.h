// A range of a disk or an export.
#pragma once

#include <cstdint>

namespace ecvol {

struct ByteRange {
  uint64_t offset = 0;
  uint32_t length = 0;

  bool operator==(const ByteRange&) const = default;
};

}  // namespace ecvol
