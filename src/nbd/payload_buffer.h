// Pooled memory for payloads.
#pragma once

#include "base/buffer.h"

namespace ecvol::nbd {

// An uninitialized, page-aligned buffer. Each thread keeps a bounded number of released buffers, because faulting in
// and unmapping a large one would stall the event loop for milliseconds.
class PayloadBuffer {
 public:
  PayloadBuffer() = default;
  // `size` is at most kNbdMaxPayloadSize.
  explicit PayloadBuffer(size_t size);
  PayloadBuffer(PayloadBuffer&&) = default;
  PayloadBuffer& operator=(PayloadBuffer other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~PayloadBuffer();

  // The memory that a buffer of `size` bytes occupies.
  static size_t get_allocation_size(size_t size);
  MutableBytes get_bytes() const { return {allocation_.data(), size_}; }
  // Returns the pages before `offset` and after the last byte to the kernel. Their content is lost.
  void discard_pages(size_t offset) const;
  // The same for the pages from `offset` on.
  void discard_pages_from(size_t offset) const;
  explicit operator bool() const { return allocation_.data() != nullptr; }

 private:
  AlignedBuffer allocation_;
  size_t size_ = 0;
};

}  // namespace ecvol::nbd
