#pragma once

#include <cstdint>

namespace ecvol {

// A bijective 64-bit hash (the SplitMix64 finalizer).
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace ecvol
