#include "tools/nvme_emulator/media_copy.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>

namespace ecvol {
namespace {

constexpr size_t kCacheLineSize = 64;
using CacheLine [[gnu::vector_size(kCacheLineSize), gnu::may_alias]] = uint64_t;

// The processor prefetches within one page, so four pages at a time keep more cache misses in flight.
constexpr size_t kGroupSize = 4 * kBlockSize;
constexpr size_t kStepSize = 2 * kCacheLineSize;
constexpr int kSecondLevelLocality = 2;

[[gnu::target_clones("avx512f", "avx2", "default")]] void copy_blocks(uint8_t* destination, const uint8_t* source,
                                                                      size_t length) {
  for (size_t group = 0; group < length; group += kGroupSize) {
    const size_t group_end = std::min(length, group + kGroupSize);
    for (size_t step = group; step < group + kBlockSize; step += kStepSize) {
      for (size_t offset = step; offset < group_end; offset += kBlockSize) {
        for (size_t line = offset; line < offset + kStepSize; line += kCacheLineSize) {
          if (line + kGroupSize < length) __builtin_prefetch(source + line + kGroupSize, 0, kSecondLevelLocality);
          __builtin_nontemporal_store(*reinterpret_cast<const CacheLine*>(source + line),
                                      reinterpret_cast<CacheLine*>(destination + line));
        }
      }
    }
  }
}

}  // namespace

void copy_like_dma(uint8_t* destination, Bytes source) {
  const bool is_aligned =
      (reinterpret_cast<uintptr_t>(destination) | reinterpret_cast<uintptr_t>(source.data())) % kCacheLineSize == 0;
  const size_t streamed_length = is_aligned ? source.size() / kBlockSize * kBlockSize : 0;
  copy_blocks(destination, source.data(), streamed_length);
  std::memcpy(destination + streamed_length, source.data() + streamed_length, source.size() - streamed_length);
}

void finish_copies() {
  _mm_sfence();
}

void prefetch_for_copy(const uint8_t* source) {
  for (size_t offset = 0; offset < kKiB; offset += kCacheLineSize)
    __builtin_prefetch(source + offset, 0, kSecondLevelLocality);
}

}  // namespace ecvol
