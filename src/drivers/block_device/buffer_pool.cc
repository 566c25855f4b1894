#include "drivers/block_device/buffer_pool.h"

#include <sched.h>

#include "base/huge_mapping.h"
#include "drivers/block_device/worker_pool.h"

namespace ecvol {
namespace {

// With the further block, the sources of one decoding fall into different sets of the second-level cache.
constexpr uint64_t kTransferStride = BufferPool::kTransferSize + kBlockSize;

// The first buffers are in ordinary pages that are not registered. A short-lived pool, such as that of a probe, then
// costs little. It also pins nothing: while a drive holds a command with a registered buffer, Linux 6.1 releases no
// buffer that is unregistered later.
constexpr uint64_t kWarmUpAcquisitionCount = 256;

constexpr uint64_t count_chunks(uint64_t buffer_count, uint64_t stride) {
  return divide_rounding_up(kWarmUpAcquisitionCount, kHugePageSize / stride) +
         divide_rounding_up(buffer_count, kHugePageSize / stride);
}

constexpr uint64_t kMaxChunkCount =
    count_chunks(BufferPool::kMaxQueueCount * BufferPool::kBlockQuota, kBlockSize) +
    count_chunks(BufferPool::kMaxQueueCount * BufferPool::kTransferQuota + BufferPool::kLeaseQuota, kTransferStride);

// Unmapping used pages holds the process's address space lock for up to milliseconds. So another thread does it, and
// releases the lock after each chunk.
void unmap_in_background(FileDescriptor file, SharedMemory memory, uint64_t used_size) {
  static WorkerPool& pool = *new WorkerPool(1);
  pool.post([file = std::move(file), memory = std::move(memory), used_size] {
    // The pool's thread has inherited the one CPU of an event loop.
    cpu_set_t main_thread_cpus;
    if (sched_getaffinity(getpid(), sizeof(main_thread_cpus), &main_thread_cpus) == 0)
      sched_setaffinity(0, sizeof(main_thread_cpus), &main_thread_cpus);
    for (uint64_t offset = 0; offset < used_size; offset += kHugePageSize)
      madvise(memory.data() + offset, kHugePageSize, MADV_DONTNEED);
  });
}

}  // namespace

Result<std::shared_ptr<BufferPool>> BufferPool::create() {
  Result<FileDescriptor> file = SharedMemory::create_file(kMaxChunkCount * kHugePageSize);
  if (!file.ok()) return file.status();
  Result<SharedMemory> memory = SharedMemory::map_file(*file);
  if (!memory.ok()) return memory.status();
  return std::shared_ptr<BufferPool>(new BufferPool(*std::move(file), *std::move(memory)));
}

BufferPool::~BufferPool() {
  for (const std::optional<uint16_t> ring_index : ring_indexes_) {
    if (ring_index) loop_.unregister_buffer(*ring_index);
  }
  unmap_in_background(std::move(file_), std::move(memory_), ring_indexes_.size() * kHugePageSize);
}

void BufferPool::add_queue() {
  ECVOL_CHECK(can_add_queue(), queue_count_);
  ++queue_count_;
}

bool BufferPool::is_warm() const {
  return acquisition_count_ >= kWarmUpAcquisitionCount;
}

uint8_t* BufferPool::acquire_buffer(SizeClass size_class) {
  if (++acquisition_count_ == kWarmUpAcquisitionCount) {
    retired_size_ = ring_indexes_.size() * kHugePageSize;
    free_buffers_ = {};
  }
  std::vector<uint8_t*>& free_buffers = free_buffers_[static_cast<size_t>(size_class)];
  if (free_buffers.empty()) add_chunk(size_class);
  uint8_t* const buffer = free_buffers.back();
  free_buffers.pop_back();
  return buffer;
}

void BufferPool::release_buffer(uint8_t* buffer, SizeClass size_class) {
  if (get_offset(buffer) >= retired_size_) free_buffers_[static_cast<size_t>(size_class)].push_back(buffer);
}

std::shared_ptr<void> BufferPool::try_lease_buffer(uint8_t* buffer) {
  if (lease_count_ == kLeaseQuota) return nullptr;
  ++lease_count_;
  return {buffer, [pool = shared_from_this()](uint8_t* leased_buffer) {
            --pool->lease_count_;
            pool->release_buffer(leased_buffer, SizeClass::kTransfer);
          }};
}

void BufferPool::add_chunk(SizeClass size_class) {
  ECVOL_CHECK(ring_indexes_.size() < kMaxChunkCount, queue_count_, lease_count_);
  uint8_t* const chunk = memory_.data() + ring_indexes_.size() * kHugePageSize;
  if (is_warm()) allocate_huge_page(chunk);
  ring_indexes_.push_back(is_warm() ? loop_.register_buffer({chunk, kHugePageSize}) : std::nullopt);
  const uint64_t stride = size_class == SizeClass::kBlock ? kBlockSize : kTransferStride;
  for (uint64_t count = kHugePageSize / stride; count != 0; --count)
    free_buffers_[static_cast<size_t>(size_class)].push_back(chunk + (count - 1) * stride);
}

}  // namespace ecvol
