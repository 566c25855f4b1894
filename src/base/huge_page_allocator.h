// An allocator for large arrays with random accesses, each of which takes twice as long in small pages.
#pragma once

#include <sys/mman.h>

#include <new>

#include "base/buffer.h"

namespace ecvol {

template <typename Element>
struct HugePageAllocator {
  using value_type = Element;

  static Element* allocate(size_t count) {
    void* const memory = ::operator new(count * sizeof(Element), get_alignment(count));
    if (is_huge(count)) madvise(memory, count * sizeof(Element), MADV_HUGEPAGE);
    return static_cast<Element*>(memory);
  }
  static void deallocate(Element* elements, size_t count) { ::operator delete(elements, get_alignment(count)); }
  bool operator==(const HugePageAllocator&) const = default;

 private:
  static bool is_huge(size_t count) { return count * sizeof(Element) >= kHugePageSize; }
  static std::align_val_t get_alignment(size_t count) {
    return std::align_val_t{is_huge(count) ? kHugePageSize : alignof(Element)};
  }
};

}  // namespace ecvol
