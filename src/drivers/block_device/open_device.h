// Descriptors of local block devices, and the reservation that an exclusive descriptor carries.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <mutex>
#include <string>

#include "base/notifier.h"
#include "drivers/block_device/chunk_layout.h"
#include "engine/disk/disk.h"
#include "io/file_descriptor.h"

namespace ecvol {

Status make_open_error(int error_number);

// The same for every name of one device. Fails with kUnavailable if `path` does not exist, and with kInvalidArgument if
// it is not a block device.
Result<dev_t> get_device_number(const std::string& path);

// An O_DIRECT descriptor that connections on any thread share. Each reservation starts a new generation, and only
// requests of the current generation reach the device. Thread-safe.
class OpenDevice {
 public:
  // Checks that `descriptor` is a usable device with `device_number`.
  static Result<std::shared_ptr<OpenDevice>> create(FileDescriptor descriptor, dev_t device_number, bool is_writable);
  OpenDevice(FileDescriptor descriptor, uint64_t size, DriveIdentity identity, ChunkLayout chunk_layout)
      : descriptor_(std::move(descriptor)), size_(size), identity_(std::move(identity)), chunk_layout_(chunk_layout) {}

  int get_descriptor() const { return descriptor_.get(); }
  uint64_t get_size() const { return size_; }
  const DriveIdentity& get_identity() const { return identity_; }
  ChunkLayout get_chunk_layout() const { return chunk_layout_; }
  // Whether the device is now smaller than get_size(), or its size cannot be read.
  bool has_shrunk() const;

  // Returns the new generation, once no request of an older one is in the kernel.
  Task<Result<uint64_t>> replace_reservation(uint64_t key, TimePoint deadline);
  // Returns the current generation if `key` holds the reservation.
  Result<uint64_t> join_reservation(uint64_t key);

  bool is_current(uint64_t generation) const { return generation_ == generation; }
  // The `counter_index` for a new connection. Connections rarely share one, so its cache line stays with one thread.
  size_t assign_access_counter() { return next_counter_index_++ % access_counters_.size(); }
  // Returns false if `generation` was replaced. Otherwise the caller may pass requests to the kernel, and must call
  // end_access() when the kernel has returned all of them.
  bool begin_access(uint64_t generation, size_t counter_index);
  void end_access(uint64_t generation, size_t counter_index);

 private:
  struct alignas(64) AccessCounter {
    std::atomic<uint64_t> count = 0;
  };

  const FileDescriptor descriptor_;
  const uint64_t size_;
  const DriveIdentity identity_;
  const ChunkLayout chunk_layout_;
  std::mutex mutex_;  // Guards `key_`, and changes of `generation_`.
  uint64_t key_ = 0;  // Zero until the older generations have drained, so that nothing joins before then.
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<size_t> next_counter_index_ = 0;
  Notifier drain_notifier_;
  std::array<AccessCounter, 64> access_counters_;
};

}  // namespace ecvol
