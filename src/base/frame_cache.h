// Memory for coroutine frames.
#pragma once

#include "base/allocation_cache.h"

namespace ecvol {

// A base for promise types, and for other objects that live as long as one request.
struct CachedFrame {
  // NOLINTNEXTLINE(misc-new-delete-overloads): the sized form matches it.
  static void* operator new(size_t size) { return allocate_cached(size); }
  static void operator delete(void* memory, size_t size) { free_cached(memory, size); }
};

}  // namespace ecvol
