#include "tools/disk_server/disk_server.h"

#include "drivers/nbd_disk/export_name.h"

namespace ecvol {
namespace {

Result<SocketAddress> resolve_listen_address(const DiskServerOptions& options) {
  const Result<HostPort> host_port = parse_host_port(options.listen_address);
  if (!host_port.ok()) return host_port.status();
  const Result<std::vector<SocketAddress>> addresses = resolve_address(*host_port);
  if (!addresses.ok()) return addresses.status();
  if (!options.allow_remote && !is_loopback(addresses->front())) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} is not a loopback address; the disk has no authentication, so listening there needs "
                      "--allow-remote",
                      options.listen_address);
  }
  return addresses->front();
}

std::string get_reservation_path(const DiskServerOptions& options) {
  return options.file_path + ".reservation";
}

}  // namespace

Result<std::unique_ptr<DiskServer>> DiskServer::start(const DiskServerOptions& options) {
  const Result<SocketAddress> address = resolve_listen_address(options);
  if (!address.ok()) return address.status();
  std::unique_ptr<DiskServer> server(new DiskServer);
  ECVOL_RETURN_IF_ERROR(server->start_threads(options));
  const bool file_existed = access(options.file_path.c_str(), F_OK) == 0;
  Status status = server->open_device(options);
  // Listening comes last, so that an accepted connection means that the disk is ready.
  if (status.ok()) status = server->start_serving(options, *address);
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

Status DiskServer::start_threads(const DiskServerOptions& options) {
  const auto make_background_options = [&options](std::string name, SchedulingPolicy policy) {
    return EventLoopThreadOptions{std::move(name), options.background_cpus, policy, {0ns}};
  };
  const std::array<std::pair<size_t, EventLoopThreadOptions>, 3> groups = {{
      {options.foreground_thread_count,
       {.name = "disk-foreground", .cpus = options.foreground_cpus, .loop = {options.foreground_poll_duration}}},
      {options.destage_thread_count, make_background_options("disk-destage", SchedulingPolicy::kBatch)},
      {options.bulk_thread_count, make_background_options("disk-bulk", options.bulk_policy)},
  }};
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const auto& [thread_count, thread_options] = groups[group_index];
    ECVOL_CHECK(thread_count > 0 || group_index > 0);
    for (size_t index = 0; index < thread_count; ++index) {
      Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start(thread_options);
      if (!thread.ok()) return thread.status();
      thread_groups_[group_index].threads.push_back(std::move(*thread));
    }
  }
  Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start({.name = "disk-handshake", .loop = {0ns}});
  if (!thread.ok()) return thread.status();
  handshake_thread_ = std::move(*thread);
  return {};
}

Status DiskServer::start_serving(const DiskServerOptions& options, const SocketAddress& address) {
  Result<Listener> listener = listen_on(address);
  if (!listener.ok()) return listener.status();
  address_ = listener->address;
  // The connections of one controller share a few export names.
  const NbdServerOptions nbd_options{.description = std::string(kDiskServerDescription),
                                     .max_bytes_per_turn = kMiB,
                                     .max_requests_per_connection = 4096,
                                     .guaranteed_bytes_per_connection = kMiB,
                                     .max_bytes_per_export = 256 * kMiB};
  Result<std::unique_ptr<NbdServer>> nbd_server = NbdServer::create(handshake_thread_->get_loop(), *this, nbd_options);
  if (!nbd_server.ok()) return nbd_server.status();
  nbd_server_ = std::move(*nbd_server);
  if (!options.control_socket_path.empty()) {
    Result<std::unique_ptr<DiskControlServer>> control_server =
        DiskControlServer::start(options.control_socket_path, *device_, *nbd_server_);
    if (!control_server.ok()) return control_server.status();
    control_server_ = std::move(*control_server);
  }
  nbd_server_->add_listener(std::move(*listener));
  return {};
}

Status DiskServer::stop() {
  if (nbd_server_ == nullptr) return {};
  control_server_.reset();
  start_with_future(handshake_thread_->get_loop(), nbd_server_->drain()).get();
  handshake_thread_->stop();
  for (const ThreadGroup& group : thread_groups_) {
    for (const std::unique_ptr<EventLoopThread>& thread : group.threads) thread->stop();
  }
  nbd_server_.reset();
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
  // The default export serves ordinary NBD clients, which may write until the disk is first reserved.
  const Result<DiskConnectOptions> connection =
      request.name.empty() ? DiskConnectOptions{.access = device_->reservation->get_key() == 0 ? DiskAccess::kJoin
                                                                                               : DiskAccess::kReadOnly}
                           : parse_export_name(request.name);
  if (!connection.ok()) co_return connection.status();
  const Result<std::optional<uint64_t>> generation = acquire_access(*connection, request.is_query);
  if (!generation.ok()) co_return generation.status();
  ThreadGroup& own_group = thread_groups_[static_cast<size_t>(connection->traffic_class)];
  ThreadGroup& group = own_group.threads.empty() ? thread_groups_.front() : own_group;
  EventLoop& loop = group.threads[group.connection_count++ % group.threads.size()]->get_loop();
  co_return std::make_shared<DiskExport>(*device_, loop, connection->traffic_class, *generation);
}

Task<Result<std::vector<std::string>>> DiskServer::list_exports(NbdClientInfo /*client*/) {
  co_return std::vector<std::string>{""};
}

}  // namespace ecvol
