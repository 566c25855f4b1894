#include "tools/disk_server/disk_server.h"

#include "drivers/nbd_disk/export_name.h"

namespace ecvol {
namespace {

std::string get_reservation_path(const DiskServerOptions& options) {
  return options.file_path + ".reservation";
}

}  // namespace

Result<std::unique_ptr<DiskServer>> DiskServer::start(const DiskServerOptions& options) {
  std::unique_ptr<DiskServer> server(new DiskServer);
  Result<std::unique_ptr<DiskService>> service = DiskService::create(options.service, *server);
  if (!service.ok()) return service.status();
  server->service_ = *std::move(service);
  const bool file_existed = access(options.file_path.c_str(), F_OK) == 0;
  Status status = server->open_device(options);
  if (status.ok()) status = server->start_serving(options);
  if (status.ok()) return server;
  if (!file_existed && server->device_ != nullptr) {
    unlink(options.file_path.c_str());
    unlink(get_reservation_path(options).c_str());
  }
  return status;
}

Status DiskServer::open_device(const DiskServerOptions& options) {
  if (options.store_size && !options.size) return make_error(ErrorCode::kInvalidArgument, "--store-size needs --size");
  Result<std::unique_ptr<BackingFile>> file =
      BackingFile::open_file(options.file_path, options.store_size ? options.store_size : options.size);
  if (!file.ok()) return file.status();
  device_ = std::make_unique<DiskDevice>(std::move(*file), options.profile);
  Result<std::unique_ptr<Reservation>> reservation =
      Reservation::open_file(get_reservation_path(options), device_->file->is_new());
  if (!reservation.ok()) return reservation.status();
  device_->reservation = std::move(*reservation);
  if (!options.link_file_path.empty()) {
    Result<std::unique_ptr<SharedLink>> link =
        SharedLink::open_file(options.link_file_path, options.link_bytes_per_second);
    if (!link.ok()) return link.status();
    device_->link = std::move(*link);
  }
  if (options.has_volatile_cache) device_->volatile_cache = std::make_unique<VolatileCache>(*device_->file);
  if (options.store_size) return device_->file->open_compact_store(*options.size);
  return options.preallocate ? device_->file->preallocate() : Status();
}

Status DiskServer::start_serving(const DiskServerOptions& options) {
  if (!options.control_socket_path.empty()) {
    Result<std::unique_ptr<DiskControlServer>> control_server =
        DiskControlServer::start(options.control_socket_path, *device_, service_->get_nbd_server());
    if (!control_server.ok()) return control_server.status();
    control_server_ = std::move(*control_server);
  }
  ECVOL_RETURN_IF_ERROR(service_->start_listening());
  is_serving_ = true;
  return {};
}

Status DiskServer::stop() {
  if (!std::exchange(is_serving_, false)) return {};
  control_server_.reset();
  service_->stop();
  if (device_->volatile_cache != nullptr)
    ECVOL_RETURN_IF_ERROR(device_->volatile_cache->write_back_range(0, get_size()));
  return device_->file->sync_data();
}

// Returns the connection's generation, or nothing for read-only access.
Result<std::optional<uint64_t>> DiskServer::acquire_access(const DiskConnectOptions& connection, bool is_query) {
  if (connection.access == DiskAccess::kReadOnly) return std::nullopt;
  Reservation& reservation = *device_->reservation;
  if (connection.access == DiskAccess::kJoin) return reservation.join(connection.reservation_key);
  return is_query ? reservation.join(reservation.get_key()) : reservation.reserve(connection.reservation_key);
}

Task<Result<std::shared_ptr<NbdExport>>> DiskServer::open_export(NbdOpenRequest request) {
  if (request.name.starts_with(kDecoderNamePrefix)) co_return co_await service_->open_decoder(std::move(request));
  // The default export serves ordinary NBD clients, which may write until the disk is first reserved.
  const Result<DiskConnectOptions> connection =
      request.name.empty() ? DiskConnectOptions{.access = device_->reservation->get_key() == 0 ? DiskAccess::kJoin
                                                                                               : DiskAccess::kReadOnly}
                           : parse_export_name(request.name);
  if (!connection.ok()) co_return connection.status();
  const Result<std::optional<uint64_t>> generation = acquire_access(*connection, request.is_query);
  if (!generation.ok()) co_return generation.status();
  EventLoop& loop = service_->select_loop(connection->traffic_class);
  co_return std::make_shared<DiskExport>(*device_, loop, connection->traffic_class, *generation,
                                         service_->describe_drive({}));
}

Task<Result<std::vector<std::string>>> DiskServer::list_exports(NbdClientInfo /*client*/) {
  co_return std::vector<std::string>{""};
}

}  // namespace ecvol
