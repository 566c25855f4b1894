#include "base/buffer.h"

#include <isa-l/mem_routines.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <cstring>
#include <mutex>
#include <vector>

#include "base/prefetch_list.h"
#include "base/status.h"
#include "base/vector_state.h"

namespace ecvol {
namespace {

using FreeList = std::vector<uint8_t*>;
constexpr size_t kTransferBlockCount = 256;
constexpr size_t kPrefetchDistance = 4;

// Free lists that threads exchange. Never destroyed, because threads return their lists when they exit.
class SharedPool {
 public:
  static SharedPool& get_instance() {
    static auto* const pool = new SharedPool;
    return *pool;
  }

  void put_list(FreeList list) {
    const std::lock_guard lock(mutex_);
    lists_.push_back(std::move(list));
  }

  FreeList take_list() {
    {
      const std::lock_guard lock(mutex_);
      if (!lists_.empty()) {
        FreeList list = std::move(lists_.back());
        lists_.pop_back();
        return list;
      }
    }
    return list_blocks(allocate_chunks(1));
  }

  uint8_t* allocate_chunks(uint64_t chunk_count) {
    AlignedBuffer buffer = AlignedBuffer::allocate_huge(chunk_count * Block::kChunkSize);
    const std::lock_guard lock(mutex_);
    return chunks_.emplace_back(std::move(buffer)).data();
  }

  static FreeList list_blocks(uint8_t* chunk) {
    FreeList list;
    for (uint64_t offset = Block::kChunkSize - kBlockSize;
         offset >= Block::kChunkSize / kBlockSize * Block::kMetadataSize; offset -= kBlockSize) {
      list.push_back(chunk + offset);
    }
    return list;
  }

 private:
  std::mutex mutex_;
  std::vector<FreeList> lists_;
  std::vector<AlignedBuffer> chunks_;
};

struct ThreadPool {
  ~ThreadPool() {
    if (!free_list.empty()) SharedPool::get_instance().put_list(std::move(free_list));
  }
  FreeList free_list;
};
thread_local ThreadPool thread_pool;

}  // namespace

bool is_all_zero(Bytes bytes) {
  const bool is_zero = bytes.empty() || isal_zero_detect(const_cast<uint8_t*>(bytes.data()), bytes.size()) == 0;
  clear_upper_vector_state();
  return is_zero;
}

AlignedBuffer::AlignedBuffer(size_t size, size_t alignment)
    : data_(static_cast<uint8_t*>(std::aligned_alloc(alignment, round_up(size, alignment)))), size_(size) {
  ECVOL_CHECK(size == 0 || data_ != nullptr);
}

AlignedBuffer AlignedBuffer::allocate_huge(size_t size) {
  if (size < kHugePageSize / 2) return AlignedBuffer(size);
  AlignedBuffer buffer(round_up(size, kHugePageSize), kHugePageSize);
  madvise(buffer.data(), buffer.size(), MADV_HUGEPAGE);
  return buffer;
}

AlignedBuffer SpareBuffers::take_buffer(size_t min_size) {
  AlignedBuffer buffer;
  if (!buffers_.empty()) {
    buffer = std::move(buffers_.back());
    buffers_.pop_back();
  }
  return buffer.size() >= min_size ? std::move(buffer) : AlignedBuffer::allocate_huge(min_size);
}

Block Block::allocate() {
  FreeList& free_list = thread_pool.free_list;
  if (free_list.empty()) free_list = SharedPool::get_instance().take_list();
  Block block;
  block.data_ = free_list.back();
  free_list.pop_back();
  if (free_list.size() >= kPrefetchDistance)
    prefetch_for_write(&get_metadata(free_list.end()[-static_cast<ptrdiff_t>(kPrefetchDistance)]));
  ASAN_UNPOISON_MEMORY_REGION(block.data_, kBlockSize);
  block.get_reference_count().store(1, std::memory_order_relaxed);
  block.set_cached_hash(0);
  return block;
}

Block Block::copy_from(const uint8_t* source) {
  Block block = allocate();
  std::memcpy(block.data_, source, kBlockSize);
  return block;
}

Block Block::share_data(uint8_t* data) {
  Block block;
  block.data_ = data;
  ECVOL_CHECK(block.get_reference_count().fetch_add(1, std::memory_order_relaxed) != 0);
  return block;
}

const Block& Block::get_zero_block() {
  static const Block* const zero_block = [] {
    auto* const block = new Block(allocate());
    std::memset(block->data_, 0, kBlockSize);
    return block;
  }();
  return *zero_block;
}

void Block::reserve_pool(uint64_t byte_count) {
  SharedPool& pool = SharedPool::get_instance();
  const uint64_t chunk_count = divide_rounding_up(byte_count, kChunkSize);
  uint8_t* const chunks = pool.allocate_chunks(chunk_count);
  for (uint64_t index = 0; index < chunk_count; ++index) {
    FreeList list = SharedPool::list_blocks(chunks + index * kChunkSize);
    for (uint8_t* data : list) *data = 0;
    pool.put_list(std::move(list));
  }
}

void Block::release(uint8_t* data) {
  ASAN_POISON_MEMORY_REGION(data, kBlockSize);
  FreeList& free_list = thread_pool.free_list;
  free_list.push_back(data);
  if (free_list.size() >= 3 * kTransferBlockCount) {
    const auto end = free_list.begin() + kTransferBlockCount;
    SharedPool::get_instance().put_list(FreeList(free_list.begin(), end));
    free_list.erase(free_list.begin(), end);
  }
}

}  // namespace ecvol
