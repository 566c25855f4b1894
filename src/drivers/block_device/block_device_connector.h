// Connects to local block devices.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <mutex>

#include "engine/disk/disk.h"

namespace ecvol {

class BufferPool;
class Drive;
class HelperLauncher;

// An address is a device's path. The reservation is one O_EXCL descriptor, which the connections of a key share. The
// kernel refuses any other process or connector until the last of them is closed and the drive has completed their
// requests, even if this process has ended by then. connect_disk() must be awaited on an EventLoop.
class BlockDeviceConnector final : public DiskConnector {
 public:
  BlockDeviceConnector();
  Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string address, DiskConnectOptions options) override;
  std::string resolve_path(const std::string& address) override;
  std::vector<std::string> list_other_paths(const std::string& address, const std::string& previous_address) override;
  Task<bool> is_path_held(std::string address, Duration timeout) override;

 private:
  Task<Result<std::unique_ptr<DiskConnection>>> open_connection(std::string path, DiskConnectOptions options);
  std::shared_ptr<Drive> get_drive(dev_t number);
  // Returns a pool of the current event loop that can add a queue.
  Result<std::shared_ptr<BufferPool>> get_buffer_pool();

  const std::shared_ptr<HelperLauncher> launcher_;
  std::mutex mutex_;
  std::map<dev_t, std::shared_ptr<Drive>> drives_;
  std::map<const Executor*, std::weak_ptr<BufferPool>> buffer_pools_;
};

}  // namespace ecvol
