// A copy that leaves its destination out of the processor's cache.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <cstring>

#include "base/buffer.h"

namespace ecvol {

// A drive's media is not in the processor's cache. Non-temporal stores also save reading the old content.
inline void copy_past_cache(uint8_t* destination, Bytes source) {
  size_t offset = 0;
#ifdef __SSE2__
  if (reinterpret_cast<uintptr_t>(destination) % sizeof(__m128i) == 0) {
    for (; offset + sizeof(__m128i) <= source.size(); offset += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(destination + offset),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + offset)));
    }
    _mm_sfence();
  }
#endif
  std::memcpy(destination + offset, source.data() + offset, source.size() - offset);
}

}  // namespace ecvol
