#include "drivers/block_device/open_device.h"

#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/buffer.h"
#include "drivers/block_device/drive_identity.h"

namespace ecvol {

Status make_open_error(int error_number) {
  if (error_number == EBUSY) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the device is mounted, another process holds it exclusively, or it hangs with a request of a "
                      "process that has ended");
  }
  const bool is_forbidden = error_number == EACCES || error_number == EPERM;
  return make_system_error(is_forbidden ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable, error_number,
                           "cannot open the device");
}

Result<dev_t> get_device_number(const std::string& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return make_open_error(errno);
  if (S_ISBLK(attributes.st_mode)) return attributes.st_rdev;
  return make_error(ErrorCode::kInvalidArgument, "not a block device; serve a regular file with ecvol-disk");
}

Result<std::shared_ptr<OpenDevice>> OpenDevice::create(FileDescriptor descriptor, dev_t device_number,
                                                       bool is_writable) {
  struct stat attributes{};
  uint64_t size = 0;
  int sector_size = 0;
  int is_read_only = 0;
  if (fstat(descriptor.get(), &attributes) != 0 || ioctl(descriptor.get(), BLKGETSIZE64, &size) != 0 ||
      ioctl(descriptor.get(), BLKSSZGET, &sector_size) != 0 || ioctl(descriptor.get(), BLKROGET, &is_read_only) != 0) {
    return make_open_error(errno);
  }
  if (attributes.st_rdev != device_number) {
    return make_error(ErrorCode::kUnavailable, "the path moved to another device while it was being opened");
  }
  if (size < kBlockSize) return make_error(ErrorCode::kUnavailable, "the device has no medium (size={})", size);
  if (static_cast<uint64_t>(sector_size) > kBlockSize) {
    return make_error(ErrorCode::kInvalidArgument, "sector_size={} exceeds {}", sector_size, kBlockSize);
  }
  if (is_writable && is_read_only != 0) return make_open_error(EROFS);
  return std::make_shared<OpenDevice>(std::move(descriptor), size - size % kBlockSize,
                                      read_drive_identity(device_number), read_chunk_layout(device_number));
}

bool OpenDevice::has_shrunk() const {
  uint64_t current_size = 0;
  return ioctl(descriptor_.get(), BLKGETSIZE64, &current_size) != 0 || current_size < size_;
}

Task<Result<uint64_t>> OpenDevice::replace_reservation(uint64_t key, TimePoint deadline) {
  uint64_t generation = 0;
  {
    const std::lock_guard lock(mutex_);
    key_ = 0;
    generation = ++generation_;
  }
  drain_notifier_.notify_all();
  // No connection has `generation` yet, so every counted access belongs to an older one.
  const auto is_zero = [](const AccessCounter& counter) { return counter.count == 0; };
  const bool has_drained = co_await drain_notifier_.wait_until(
      [&] { return std::ranges::all_of(access_counters_, is_zero) || generation_ != generation; }, deadline);
  const std::lock_guard lock(mutex_);
  if (generation_ != generation) co_return make_error(ErrorCode::kUnavailable, "a later reservation took precedence");
  if (!has_drained) {
    co_return make_error(ErrorCode::kUnavailable, "requests of the previous reservation are still outstanding");
  }
  key_ = key;
  co_return generation;
}

Result<uint64_t> OpenDevice::join_reservation(uint64_t key) {
  const std::lock_guard lock(mutex_);
  if (key_ == key) return generation_.load();
  return make_error(ErrorCode::kPermissionDenied, "reservation_key={:#x} does not hold the reservation", key);
}

bool OpenDevice::begin_access(uint64_t generation, size_t counter_index) {
  // Counted before the test: a concurrent replace_reservation() either waits for the access or makes it fail.
  ++access_counters_[counter_index].count;
  if (generation_ == generation) return true;
  end_access(generation, counter_index);
  return false;
}

void OpenDevice::end_access(uint64_t generation, size_t counter_index) {
  if (--access_counters_[counter_index].count == 0 && generation_ != generation) drain_notifier_.notify_all();
}

}  // namespace ecvol
