// Serves one block device over NBD to the controllers that have the key.
#pragma once

#include "disk_service/disk_service.h"
#include "drivers/block_device/block_device_connector.h"

namespace ecvol {

// Each NBD connection is one connection of the block device driver, so the driver's reservation fences the controllers.
// The device is opened anew when it has no connections, so a drive may be removed and inserted meanwhile.
// Start and destroy it on a thread that is not an event loop.
class DriveServer final : private NbdExportProvider {
 public:
  // Fails without `options.psk_file`, and unless the device can be opened exclusively.
  static Result<std::unique_ptr<DriveServer>> start(std::string device_path, DiskServiceOptions options);

  const SocketAddress& get_address() const { return service_->get_address(); }

 private:
  explicit DriveServer(std::string device_path) : device_path_(std::move(device_path)) {}
  Task<Status> check_device();
  Task<Status> check_other_paths();
  Task<Result<std::shared_ptr<NbdExport>>> connect_drive(DiskConnectOptions options, bool is_query);
  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override;
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override;
  void report_refusal(const NbdClientInfo& client, const Status& reason) override;

  const std::string device_path_;
  BlockDeviceConnector connector_;
  // These two belong to the handshake loop.
  std::string reserved_path_;  // The device node of the last reservation.
  TimePoint next_refusal_log_time_;
  std::unique_ptr<DiskService> service_;
};

}  // namespace ecvol
