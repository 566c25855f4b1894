// The buffers that the block device connections of one event loop share.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "drivers/block_device/helper_protocol.h"
#include "io/event_loop.h"

namespace ecvol {

// The buffers are in a sparse memfd, which the drives' helpers map too. It grows by huge pages that are registered with
// the loop's io_uring, and the most recently released buffer is used first.
//
// The file is large enough for the quotas of all queues and of the leases at once. A hung drive may keep its queues'
// buffers for ever, and still takes none that another queue needs. Belongs to the loop that created it.
class BufferPool : public std::enable_shared_from_this<BufferPool> {
 public:
  enum class SizeClass : uint8_t { kBlock, kTransfer };
  // Few drives have a lower transfer limit, and the kernel cannot split a command without waiting.
  static constexpr uint64_t kTransferSize = 128 * kKiB;

  static constexpr size_t kMaxQueueCount = 64;
  // The most buffers of each class that one queue may hold.
  static constexpr size_t kBlockQuota = 256;
  static constexpr size_t kTransferQuota = 64;
  // The most buffers that all leases together hold.
  static constexpr size_t kLeaseQuota = 512;

  static Result<std::shared_ptr<BufferPool>> create();
  ~BufferPool();

  const FileDescriptor& get_file() const { return file_; }
  uint64_t get_offset(const uint8_t* buffer) const { return buffer - memory_.data(); }
  // The index for a fixed read or write, if the buffer is registered.
  std::optional<uint16_t> get_ring_index(const uint8_t* buffer) const {
    return ring_indexes_[get_offset(buffer) / kHugePageSize];
  }

  bool can_add_queue() const { return queue_count_ < kMaxQueueCount; }
  // Reserves the quotas of one queue, which releases all its buffers before remove_queue().
  void add_queue();
  void remove_queue() { --queue_count_; }

  uint8_t* acquire_buffer(SizeClass size_class);
  // No drive may access the buffer any more.
  void release_buffer(uint8_t* buffer, SizeClass size_class);
  // Moves a transfer buffer from its queue's quota to the result, which releases it. Null if kLeaseQuota is reached.
  std::shared_ptr<void> try_lease_buffer(uint8_t* buffer);

 private:
  BufferPool(FileDescriptor file, SharedMemory memory) : file_(std::move(file)), memory_(std::move(memory)) {}
  void add_chunk(SizeClass size_class);
  bool is_warm() const;

  EventLoop& loop_ = EventLoop::get_current();
  FileDescriptor file_;
  SharedMemory memory_;
  std::vector<std::optional<uint16_t>> ring_indexes_;  // By chunk of kHugePageSize.
  std::array<std::vector<uint8_t*>, 2> free_buffers_;  // By SizeClass.
  uint64_t acquisition_count_ = 0;
  uint64_t retired_size_ = 0;  // The chunks of the warm-up, whose buffers are not used again.
  size_t queue_count_ = 0;
  size_t lease_count_ = 0;
};

}  // namespace ecvol
