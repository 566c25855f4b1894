#include "base/archive.h"

#include <isa-l/crc.h>

#include <bit>

namespace ecvol {

static_assert(std::endian::native == std::endian::little,
              "fixed-width on-disk fields are copied as they are in memory");

uint32_t compute_crc32c(Bytes bytes, uint32_t seed) {
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~seed);
}

uint64_t Decoder::decode_integer(uint64_t max_value) {
  uint64_t value = 0;
  for (unsigned shift = 0; is_ok_ && shift < 64 && !bytes_.empty(); shift += 7) {
    const uint8_t byte = bytes_.front();
    bytes_ = bytes_.subspan(1);
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) {
      if (value > max_value || (shift == 63 && byte > 1)) break;
      return value;
    }
  }
  is_ok_ = false;
  return 0;
}

}  // namespace ecvol
