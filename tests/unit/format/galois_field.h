// Scalar arithmetic in the field of the erasure code, without ISA-L.
#pragma once

#include <cstdint>

namespace ecvol {

// In GF(2^8) with the polynomial x^8 + x^4 + x^3 + x^2 + 1.
inline uint8_t multiply_elements(unsigned left, unsigned right) {
  unsigned product = 0;
  for (; right != 0; right >>= 1) {
    if ((right & 1) != 0) product ^= left;
    left = (left << 1) ^ ((left & 0x80) != 0 ? 0x11d : 0);
  }
  return product;
}

inline uint8_t invert_element(unsigned element) {
  uint8_t inverse = 1;
  while (multiply_elements(element, inverse) != 1) ++inverse;
  return inverse;
}

}  // namespace ecvol
