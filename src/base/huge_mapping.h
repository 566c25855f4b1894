// Mappings of files in memory that use huge pages, whatever the options of their mount. It is header-only, because the
// NVMe emulator links no library of ecvol.
#pragma once

#include <sys/mman.h>

#include "base/buffer.h"

namespace ecvol {

// Maps `size` bytes of `descriptor`, shared and writable, at a multiple of kHugePageSize. munmap() releases them.
// Returns null and sets errno after an error.
inline uint8_t* map_file_aligned(int descriptor, uint64_t size) {
  const uint64_t mapped_size = round_up(size, kBlockSize);
  void* const area =
      mmap(nullptr, mapped_size + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (area == MAP_FAILED) return nullptr;
  const auto address = reinterpret_cast<uintptr_t>(area);
  const uint64_t padding = round_up(address, kHugePageSize) - address;
  uint8_t* const content = static_cast<uint8_t*>(area) + padding;
  if (padding != 0) munmap(area, padding);
  munmap(content + mapped_size, kHugePageSize - padding);
  if (mmap(content, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, descriptor, 0) != MAP_FAILED) return content;
  munmap(content, mapped_size);
  return nullptr;
}

// Allocates one huge page for the aligned `address` of such a mapping, and keeps its content. The kernel may refuse.
inline void allocate_huge_page(uint8_t* address) {
  constexpr int kMadviseCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1; glibc 2.36 lacks the name.
  // The kernel collapses only a range that has a page.
  madvise(address, kBlockSize, MADV_POPULATE_WRITE);
  madvise(address, kHugePageSize, kMadviseCollapse);
}

}  // namespace ecvol
