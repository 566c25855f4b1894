// What the connections to one block device share: its helper process, and the requests that the kernel still holds.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>

#include "base/notifier.h"
#include "drivers/block_device/helper_launcher.h"
#include "drivers/block_device/helper_protocol.h"
#include "drivers/block_device/open_device.h"

namespace ecvol {

// Thread-safe.
class Drive {
 public:
  Drive(dev_t number, std::shared_ptr<HelperLauncher> launcher) : number_(number), launcher_(std::move(launcher)) {}

  // Returns the exclusive descriptor for kReserve and kJoin, and a new one for kReadOnly. Except for kJoin, it waits
  // until the kernel has returned the requests of closed connections, so that requests never pile up on a hung drive.
  Task<Result<std::shared_ptr<OpenDevice>>> get_device(std::string path, DiskAccess access, TimePoint deadline);
  // Whether any process has an exclusive descriptor, or open() hangs.
  Task<bool> is_held(std::string path, TimePoint deadline);
  // Returns the socket of a new channel to the helper.
  Result<FileDescriptor> add_channel(const FileDescriptor& memory_file, const OpenDevice& device);

  // Count the closed connections that have requests in the kernel.
  void add_draining_connection() { ++draining_connection_count_; }
  void remove_draining_connection();

 private:
  Task<Result<std::shared_ptr<OpenDevice>>> open_device(std::string path, bool is_writable, TimePoint deadline);
  std::shared_ptr<OpenDevice> find_reserved_device();
  Status send_control_message(const ControlMessage& message, std::span<const int> descriptors);

  const dev_t number_;
  const std::shared_ptr<HelperLauncher> launcher_;
  std::mutex mutex_;  // Guards the next two members.
  FileDescriptor control_socket_;
  std::weak_ptr<OpenDevice> reserved_device_;
  std::atomic<uint64_t> draining_connection_count_ = 0;
  Notifier drain_notifier_;
};

}  // namespace ecvol
