// The disk interface on a disk server: ecvol-diskd or ecvol-disk.
#pragma once

#include "engine/disk/decoded_disk.h"
#include "io/socket.h"
#include "nbd/tls.h"

namespace ecvol {

// For an address that is not an absolute path.
Result<HostPort> parse_nbd_disk_address(std::string address);

// Runs on an EventLoop. The errors are those of DiskConnector::connect_disk(). With `credentials`, it never
// continues in plain text.
Task<Result<std::unique_ptr<DiskConnection>>> connect_nbd_disk(HostPort address, DiskConnectOptions options,
                                                               std::shared_ptr<const nbd::TlsCredentials> credentials);
// The same for DecoderConnector::connect_decoder(). It refuses a server on this machine, which shares its link.
Task<Result<std::unique_ptr<DiskConnection>>> connect_nbd_decoder(
    HostPort address, DecodedMember member, Duration timeout, std::shared_ptr<const nbd::TlsCredentials> credentials);

}  // namespace ecvol
