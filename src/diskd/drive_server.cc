#include "diskd/drive_server.h"

#include "disk_service/drive_export.h"
#include "drivers/nbd_disk/export_name.h"
#include "engine/checkpoint/previous_path.h"
#include "io/connection_log.h"

namespace ecvol {
namespace {

constexpr Duration kDriveTimeout = 2s;
// A refused controller retries ten times a second.
constexpr Duration kRefusalLogInterval = 10s;

}  // namespace

Result<std::unique_ptr<DriveServer>> DriveServer::start(std::string device_path, DiskServiceOptions options) {
  if (options.psk_file.empty()) return make_error(ErrorCode::kInvalidArgument, "psk_file is empty");
  std::unique_ptr<DriveServer> server(new DriveServer(std::move(device_path)));
  Result<std::unique_ptr<DiskService>> service = DiskService::create(std::move(options), *server);
  ECVOL_RETURN_IF_ERROR(service.status());
  server->service_ = *std::move(service);
  ECVOL_RETURN_IF_ERROR(start_with_future(server->service_->get_handshake_loop(), server->check_device()).get());
  ECVOL_RETURN_IF_ERROR(server->service_->start_listening());
  return server;
}

Task<Status> DriveServer::check_device() {
  co_return (co_await DiskHandle::reserve(connector_, device_path_, kDriveTimeout)).status();
}

// A reservation covers one device node, and a controller cannot see this server's other ones (L4).
Task<Status> DriveServer::check_other_paths() {
  const std::string path = connector_.resolve_path(device_path_);
  if (!connector_.list_other_paths(path, reserved_path_).empty()) {
    Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector_, path, kDriveTimeout);
    ECVOL_CO_RETURN_IF_ERROR(disk.status());
    Result<Superblock> superblock = co_await disk->read_superblock();
    if (absl::IsUnavailable(superblock.status())) co_return superblock.status();
    if (superblock.ok()) {
      ReservedDisk reserved{*std::move(disk), *std::move(superblock)};
      ECVOL_CO_RETURN_IF_ERROR(co_await check_previous_path(connector_, reserved, reserved_path_, kDriveTimeout));
    }
  }
  reserved_path_ = path;
  co_return Status{};
}

Task<Result<std::shared_ptr<NbdExport>>> DriveServer::connect_drive(DiskConnectOptions options, bool is_query) {
  EventLoop& loop = service_->select_loop(options.traffic_class);
  DiskConnectOptions drive_options = options;
  drive_options.timeout = kDriveTimeout;
  if (is_query) drive_options.access = DiskAccess::kReadOnly;
  Result<std::unique_ptr<DiskConnection>> connection =
      co_await run_on(loop, connector_.connect_disk(device_path_, drive_options));
  ECVOL_CO_RETURN_IF_ERROR(connection.status());
  const std::string description = service_->describe_drive((*connection)->get_drive_identity());
  const auto handle = std::make_shared<DriveExport>(*std::move(connection), loop, options, description);
  if (drive_options.access == DiskAccess::kReserve) ECVOL_CO_RETURN_IF_ERROR(co_await check_other_paths());
  co_return handle;
}

Task<Result<std::shared_ptr<NbdExport>>> DriveServer::open_export(NbdOpenRequest request) {
  if (request.name.starts_with(kDecoderNamePrefix)) co_return co_await service_->open_decoder(std::move(request));
  const Result<DiskConnectOptions> options = parse_export_name(request.name);
  ECVOL_CO_RETURN_IF_ERROR(options.status());
  Result<std::shared_ptr<NbdExport>> handle = co_await connect_drive(*options, request.is_query);
  // kUnavailable would close the connection without the message.
  if (absl::IsUnavailable(handle.status())) co_return Status(ErrorCode::kNotFound, handle.status().message());
  co_return handle;
}

Task<Result<std::vector<std::string>>> DriveServer::list_exports(NbdClientInfo /*client*/) {
  co_return std::vector{format_export_name({})};
}

void DriveServer::report_refusal(const NbdClientInfo& client, const Status& reason) {
  if (get_time() < next_refusal_log_time_) return;
  next_refusal_log_time_ = get_time() + kRefusalLogInterval;
  get_connection_log()->warn("refused {}: {}", client.peer_address, get_message(reason));
}

}  // namespace ecvol
