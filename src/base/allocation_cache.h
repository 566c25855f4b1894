// Each thread reuses the small allocation that it freed last, which is still in its CPU cache. A general allocator
// cycles through a whole page of them first.
#pragma once

#include <cstddef>

namespace ecvol {

// Any thread may free the result, also with std::free(). Returns null only if `size` cannot be allocated.
void* try_allocate_cached(size_t size) noexcept;
// Throws std::bad_alloc instead.
void* allocate_cached(size_t size);
// `memory` is null, or a result of those two for `size`.
void free_cached(void* memory, size_t size) noexcept;

}  // namespace ecvol
