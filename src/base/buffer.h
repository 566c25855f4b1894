// Page-aligned memory for I/O.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <utility>
#include <vector>

namespace ecvol {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kBlockSize = 4 * kKiB;
inline constexpr uint64_t kHugePageSize = 2 * kMiB;

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return value / divisor + (value % divisor != 0 ? 1 : 0);
}

constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}

bool is_all_zero(Bytes bytes);

// An uninitialized, page-aligned allocation.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size, size_t alignment = kBlockSize);
  // For a buffer that is used many times: the first access is slow, and later ones miss the TLB less often.
  static AlignedBuffer allocate_huge(size_t size);
  uint8_t* data() const { return data_.get(); }
  size_t size() const { return size_; }
  MutableBytes get_bytes() const { return {data(), size_}; }

 private:
  struct Deleter {
    void operator()(uint8_t* data) const { std::free(data); }
  };
  std::unique_ptr<uint8_t, Deleter> data_;
  size_t size_ = 0;
};

// Buffers that one thread reuses, the most recently used one first.
class SpareBuffers {
 public:
  AlignedBuffer take_buffer(size_t min_size);
  void put_buffer(AlignedBuffer buffer) { buffers_.push_back(std::move(buffer)); }

 private:
  std::vector<AlignedBuffer> buffers_;
};

// A reference to a pooled 4 KiB buffer. References may be copied and dropped on any thread. The content is immutable
// once the block is shared.
class Block {
 public:
  Block() = default;
  Block(const Block& other) : data_(other.data_) {
    if (data_ != nullptr) get_reference_count().fetch_add(1, std::memory_order_relaxed);
  }
  Block(Block&& other) noexcept : data_(std::exchange(other.data_, nullptr)) {}
  Block& operator=(Block other) noexcept {
    std::swap(data_, other.data_);
    return *this;
  }
  ~Block() {
    if (data_ != nullptr && (is_unique() || get_reference_count().fetch_sub(1, std::memory_order_acq_rel) == 1))
      release(data_);
  }

  static Block allocate();  // Uninitialized.
  static Block copy_from(const uint8_t* source);
  // A further reference to the block with `data`, which the caller's own reference keeps alive.
  static Block share_data(uint8_t* data);
  static const Block& get_zero_block();
  // Faults in `byte_count` bytes of pool memory, so that the first burst of writes does not wait for the kernel.
  static void reserve_pool(uint64_t byte_count);

  uint8_t* data() const { return data_; }
  MutableBytes get_bytes() const { return {data_, kBlockSize}; }
  // Whether this is the only reference, so that the content may change.
  bool is_unique() const { return get_reference_count().load(std::memory_order_acquire) == 1; }
  // For a batch that is about to copy or drop references which this thread has not used recently.
  void prefetch_reference_count() const {
    if (data_ != nullptr) __builtin_prefetch(&get_reference_count(), 1);
  }
  // The processor's own prefetcher stops at the end of a block, and continues from these first lines of the next.
  void prefetch_start() const {
    prefetch_reference_count();
    for (size_t offset = 0; offset < kKiB; offset += 64) __builtin_prefetch(data_ + offset);
  }
  // The hash that the journal has computed of a data block, which its table entry reuses. 0 if there is none.
  uint64_t get_cached_hash() const { return get_metadata().cached_hash.load(std::memory_order_relaxed); }
  void set_cached_hash(uint64_t hash) const { get_metadata().cached_hash.store(hash, std::memory_order_relaxed); }
  bool is_zero_block() const { return data_ == get_zero_block().data_; }
  explicit operator bool() const { return data_ != nullptr; }

  // Blocks are carved from chunks of this size and alignment. A chunk starts with the blocks' metadata, each in a
  // cache line of its own, because neighbouring blocks end up on different threads.
  static constexpr uint64_t kChunkSize = kHugePageSize;
  static constexpr uint64_t kMetadataSize = 64;

 private:
  struct Metadata {
    std::atomic<uint32_t> reference_count;
    std::atomic<uint64_t> cached_hash;
  };

  std::atomic<uint32_t>& get_reference_count() const { return get_metadata().reference_count; }
  Metadata& get_metadata() const { return get_metadata(data_); }
  static Metadata& get_metadata(uint8_t* data) {
    const uintptr_t chunk_offset = reinterpret_cast<uintptr_t>(data) % kChunkSize;
    return *reinterpret_cast<Metadata*>(data - chunk_offset + chunk_offset / kBlockSize * kMetadataSize);
  }
  static void release(uint8_t* data);

  uint8_t* data_ = nullptr;
};

}  // namespace ecvol
