// Connects to real disks.
#pragma once

#include "drivers/block_device/block_device_connector.h"
#include "drivers/nbd_disk/nbd_disk.h"

namespace ecvol {

// An address is nbd://HOST:PORT for a disk server, or the absolute path of a local block device.
// connect_disk() must be awaited on an EventLoop.
class SystemDiskConnector final : public DiskConnector, public DecoderConnector {
 public:
  // Connections to disk servers then use TLS with the file's only key. An empty path selects plain text. Call it before
  // the first connection.
  Status load_key(const std::string& psk_file);
  // A disk server decodes only for a client with its key.
  void set_decoding_allowed(bool is_allowed) { is_decoding_allowed_ = is_allowed; }

  bool is_decoding_enabled() const override { return is_decoding_allowed_ && credentials_ != nullptr; }
  Task<Result<std::unique_ptr<DiskConnection>>> connect_decoder(std::string address, DecodedMember member,
                                                                Duration timeout) override;

  Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string address, DiskConnectOptions options) override;
  std::string resolve_path(const std::string& address) override {
    return block_device_connector_.resolve_path(address);
  }
  std::vector<std::string> list_other_paths(const std::string& address, const std::string& previous_address) override {
    return block_device_connector_.list_other_paths(address, previous_address);
  }
  Task<bool> is_path_held(std::string address, Duration timeout) override {
    return block_device_connector_.is_path_held(std::move(address), timeout);
  }

 private:
  BlockDeviceConnector block_device_connector_;
  std::shared_ptr<const nbd::TlsCredentials> credentials_;
  bool is_decoding_allowed_ = false;
};

}  // namespace ecvol
