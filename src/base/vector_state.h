// Ends the use of the wide vector registers after a library call.
#pragma once

#include <immintrin.h>

namespace ecvol {

// ISA-L 2.30 and libxxhash 0.8.1 return without vzeroupper. On Intel processors the next SSE instruction and the next
// AVX one then take 200 ns together, which is twice the time of a block's hash (journal/destage-cpu.md).
inline void clear_upper_vector_state() {
  if (__builtin_cpu_supports("avx")) []() __attribute__((target("avx"))) { _mm256_zeroupper(); }();
}

}  // namespace ecvol
