// Divides the requests to a local block device into commands, and copies their data to and from the commands' buffers.
#pragma once

#include <memory>

#include "drivers/block_device/buffer_pool.h"
#include "drivers/block_device/drive.h"
#include "engine/disk/disk.h"

namespace ecvol {

// `generation` is the device's reservation that the connection belongs to.
Result<std::unique_ptr<DiskConnection>> create_block_device_connection(std::shared_ptr<Drive> drive,
                                                                       std::shared_ptr<OpenDevice> device,
                                                                       uint64_t generation,
                                                                       std::shared_ptr<BufferPool> buffer_pool,
                                                                       const DiskConnectOptions& options);

}  // namespace ecvol
