#include "base/allocation_cache.h"

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

namespace ecvol {
namespace {

// An allocation stays with the thread that frees it, so it must not share a cache line with another.
constexpr size_t kSizeStep = 64;
#if __has_feature(address_sanitizer)
constexpr size_t kSizeClassCount = 0;  // Reuse would hide a use after free.
#else
constexpr size_t kSizeClassCount = 32;
#endif
constexpr size_t kMaxCachedCount = 256;

struct FreeAllocation {
  FreeAllocation* next;
};

struct AllocationList {
  FreeAllocation* first = nullptr;
  size_t free_slot_count = 0;  // It is 0 while no CacheOwner exists.
};

// Without a constructor and a destructor, an access needs no guard, and is valid until the thread has ended.
constinit thread_local std::array<AllocationList, kSizeClassCount> allocation_lists;

// Enables the cache of its thread, and empties it when that thread exits.
struct CacheOwner {
  CacheOwner() {
    for (AllocationList& list : allocation_lists) list.free_slot_count = kMaxCachedCount;
  }
  ~CacheOwner() {
    for (AllocationList& list : allocation_lists) {
      while (list.first != nullptr) std::free(std::exchange(list.first, list.first->next));
      list.free_slot_count = 0;
    }
  }
};

// At least kSizeClassCount for a `size` that is not cached, which includes 0.
size_t get_size_class(size_t size) {
  return (size - 1) / kSizeStep;
}

[[gnu::noinline]] void* allocate_size_class(size_t size_class) {
  constinit thread_local bool has_created_owner = false;
  if (!std::exchange(has_created_owner, true)) {
    thread_local const CacheOwner owner;
  }
  return std::malloc((size_class + 1) * kSizeStep);
}

}  // namespace

// Never inlined, because a coroutine may continue on another thread with the address of a thread-local variable.
[[gnu::noinline]] void* try_allocate_cached(size_t size) noexcept {
  const size_t size_class = get_size_class(size);
  if (size_class >= allocation_lists.size()) return std::malloc(size);
  AllocationList& list = allocation_lists[size_class];
  if (list.first == nullptr) return allocate_size_class(size_class);
  ++list.free_slot_count;
  return std::exchange(list.first, list.first->next);
}

void* allocate_cached(size_t size) {
  void* const memory = try_allocate_cached(size);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

[[gnu::noinline]] void free_cached(void* memory, size_t size) noexcept {
  const size_t size_class = get_size_class(size);
  if (memory == nullptr || size_class >= allocation_lists.size() || allocation_lists[size_class].free_slot_count == 0)
    return std::free(memory);
  AllocationList& list = allocation_lists[size_class];
  --list.free_slot_count;
  list.first = ::new (memory) FreeAllocation{list.first};
}

}  // namespace ecvol
