#include "drivers/system/system_connector.h"

namespace ecvol {

Status SystemDiskConnector::load_key(const std::string& psk_file) {
  Result<std::shared_ptr<const nbd::TlsCredentials>> credentials =
      nbd::load_client_tls_credentials({.psk_file = psk_file, .uses_first_key = true});
  if (!credentials.ok()) {
    return make_error(credentials.status().code(), "disk_psk_file: {}", get_message(credentials.status()));
  }
  credentials_ = *credentials;
  return {};
}

Task<Result<std::unique_ptr<DiskConnection>>> SystemDiskConnector::connect_disk(std::string address,
                                                                                DiskConnectOptions options) {
  if (address.starts_with('/')) co_return co_await block_device_connector_.connect_disk(address, options);
  const Result<HostPort> host_port = parse_nbd_disk_address(address);
  if (!host_port.ok()) co_return host_port.status();
  co_return co_await connect_nbd_disk(*host_port, options, credentials_);
}

Task<Result<std::unique_ptr<DiskConnection>>> SystemDiskConnector::connect_decoder(std::string address,
                                                                                   DecodedMember member,
                                                                                   Duration timeout) {
  const Result<HostPort> host_port = parse_nbd_disk_address(address);
  if (!host_port.ok()) co_return host_port.status();
  co_return co_await connect_nbd_decoder(*host_port, std::move(member), timeout, credentials_);
}

}  // namespace ecvol
