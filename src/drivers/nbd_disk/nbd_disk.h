// The disk interface on an ecvol-disk process.
#pragma once

#include "engine/disk/disk.h"
#include "io/socket.h"

namespace ecvol {

// Runs on an EventLoop. The errors are those of DiskConnector::connect_disk().
Task<Result<std::unique_ptr<DiskConnection>>> connect_nbd_disk(HostPort address, DiskConnectOptions options);

}  // namespace ecvol
