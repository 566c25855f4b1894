#include "drivers/system/system_connector.h"

#include "drivers/nbd_disk/nbd_disk.h"

namespace ecvol {

Result<HostPort> parse_nbd_disk_address(std::string address) {
  constexpr std::string_view kNbdScheme = "nbd://";
  if (!address.starts_with(kNbdScheme)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid disk '{}': expected nbd://HOST:PORT or the absolute path of a block device", address);
  }
  if (address.ends_with('/')) address.pop_back();
  return parse_host_port(std::string_view(address).substr(std::min(kNbdScheme.size(), address.size())));
}

Status SystemDiskConnector::load_key(const std::string& psk_file) {
  Result<std::shared_ptr<const nbd::TlsCredentials>> credentials =
      nbd::load_client_tls_credentials({.psk_file = psk_file});
  if (!credentials.ok()) {
    return make_error(credentials.status().code(), "disk_psk_file must have exactly one key: {}",
                      get_message(credentials.status()));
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

}  // namespace ecvol
