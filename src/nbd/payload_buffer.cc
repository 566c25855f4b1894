#include "nbd/payload_buffer.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "nbd/export.h"

namespace ecvol::nbd {
namespace {

constexpr size_t kMinLargeSize = 4 * kMiB;

// Buffers by the logarithm of their size, the most recently released one last.
class BufferCache {
 public:
  explicit BufferCache(size_t capacity) : capacity_(capacity) {}

  AlignedBuffer take_buffer(size_t size) {
    std::vector<AlignedBuffer>& list = lists_[std::countr_zero(size)];
    // Not in huge pages: faulting one in can stall the event loop for milliseconds.
    if (list.empty()) return AlignedBuffer(size);
    AlignedBuffer buffer = std::move(list.back());
    list.pop_back();
    cached_bytes_ -= size;
    return buffer;
  }

  void put_buffer(AlignedBuffer buffer) {
    std::vector<AlignedBuffer>& own_list = lists_[std::countr_zero(buffer.size())];
    // Sizes that are no longer in use are evicted first.
    for (auto list = lists_.rbegin(); list != lists_.rend() && cached_bytes_ + buffer.size() > capacity_; ++list) {
      while (&*list != &own_list && !list->empty() && cached_bytes_ + buffer.size() > capacity_) {
        cached_bytes_ -= list->back().size();
        list->pop_back();
      }
    }
    if (cached_bytes_ + buffer.size() > capacity_) return;
    cached_bytes_ += buffer.size();
    own_list.push_back(std::move(buffer));
  }

 private:
  const size_t capacity_;
  size_t cached_bytes_ = 0;
  std::array<std::vector<AlignedBuffer>, std::bit_width(kNbdMaxPayloadSize)> lists_;
};

BufferCache& get_cache(size_t allocation_size) {
  thread_local BufferCache small_cache(32 * kMiB);
  thread_local BufferCache large_cache(128 * kMiB);
  return allocation_size < kMinLargeSize ? small_cache : large_cache;
}

void discard_whole_pages(uint8_t* data, size_t length) {
  static const size_t page_size = sysconf(_SC_PAGESIZE);
  const size_t padding = -reinterpret_cast<uintptr_t>(data) % page_size;
  if (length >= padding + page_size) madvise(data + padding, (length - padding) / page_size * page_size, MADV_DONTNEED);
}

}  // namespace

PayloadBuffer::PayloadBuffer(size_t size) : size_(size) {
  ECVOL_CHECK(size <= kNbdMaxPayloadSize);
  const size_t allocation_size = get_allocation_size(size);
  if (size > 0) allocation_ = get_cache(allocation_size).take_buffer(allocation_size);
}

PayloadBuffer::~PayloadBuffer() {
  if (allocation_.data() == nullptr) return;
  BufferCache& cache = get_cache(allocation_.size());
  cache.put_buffer(std::move(allocation_));
}

void PayloadBuffer::discard_pages(size_t offset) const {
  ECVOL_CHECK(offset <= size_);
  discard_whole_pages(allocation_.data(), offset);
  discard_pages_from(size_);
}

void PayloadBuffer::discard_pages_from(size_t offset) const {
  discard_whole_pages(allocation_.data() + offset, allocation_.size() - offset);
}

size_t PayloadBuffer::get_allocation_size(size_t size) {
  return size == 0 ? 0 : std::bit_ceil(std::max(size, kBlockSize));
}

}  // namespace ecvol::nbd
