// Memory for coroutine frames.
#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <utility>

#include "base/buffer.h"

namespace ecvol {

// A base for promise types. Each thread reuses the frame that it released last, which is still in its cache. A general
// allocator cycles through a whole page of frames first.
class CachedFrame {
 public:
  static void* operator new(size_t size) {  // NOLINT(misc-new-delete-overloads): the sized form matches it.
    if (size > kMaxCachedSize) return ::operator new(size);
    FreeList& list = get_list(size);
    if (list.first == nullptr) return ::operator new(round_up(size, kSizeStep));
    --list.count;
    return std::exchange(list.first, list.first->next);
  }
  static void operator delete(void* memory, size_t size) {
    if (size > kMaxCachedSize || get_list(size).count == kMaxCachedCount) {
      ::operator delete(memory);
      return;
    }
    FreeList& list = get_list(size);
    ++list.count;
    list.first = ::new (memory) FreeFrame{list.first};
  }

 private:
  static constexpr size_t kSizeStep = 64;
#if __has_feature(address_sanitizer)
  static constexpr size_t kMaxCachedSize = 0;  // Reuse would hide a use after free.
#else
  static constexpr size_t kMaxCachedSize = 1024;
#endif
  static constexpr size_t kMaxCachedCount = 256;

  struct FreeFrame {
    FreeFrame* next;
  };
  struct FreeList {
    ~FreeList() {
      while (first != nullptr) ::operator delete(std::exchange(first, first->next));
    }
    FreeFrame* first = nullptr;
    size_t count = 0;
  };
  [[gnu::noinline]] static FreeList& get_list(size_t size) {
    thread_local std::array<FreeList, 1 + kMaxCachedSize / kSizeStep> lists;
    return lists[(size - 1) / kSizeStep];
  }
};

}  // namespace ecvol
