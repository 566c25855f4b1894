// The disk interface on a disk server: ecvol-diskd or ecvol-disk.
#pragma once

#include "engine/disk/disk.h"
#include "io/socket.h"
#include "nbd/tls.h"

namespace ecvol {

// Runs on an EventLoop. The errors are those of DiskConnector::connect_disk(). With `credentials`, it never
// continues in plain text.
Task<Result<std::unique_ptr<DiskConnection>>> connect_nbd_disk(HostPort address, DiskConnectOptions options,
                                                               std::shared_ptr<const nbd::TlsCredentials> credentials);

}  // namespace ecvol
