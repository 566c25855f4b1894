// Connects to local block devices.
#pragma once

#include <memory>

#include "engine/disk/disk.h"

namespace ecvol {

// An address is a device's path. The reservation is one O_EXCL descriptor, which the connections of a key share and
// which is closed when the last of them is closed and has no outstanding request. The kernel refuses any other
// process or connector meanwhile. connect_disk() must be awaited on an EventLoop.
class BlockDeviceConnector final : public DiskConnector {
 public:
  BlockDeviceConnector();
  Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string address, DiskConnectOptions options) override;

 private:
  class DeviceRegistry;
  std::shared_ptr<DeviceRegistry> registry_;
};

}  // namespace ecvol
