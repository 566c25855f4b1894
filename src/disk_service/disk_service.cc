#include "disk_service/disk_service.h"

#include "disk_service/drive_export.h"
#include "drivers/nbd_disk/disk_description.h"
#include "drivers/nbd_disk/export_name.h"
#include "drivers/nbd_disk/nbd_disk.h"

namespace ecvol {
namespace {

constexpr Duration kSourceTimeout = 2s;

// It reaches no local device, and no server that lacks the key.
class SourceConnector final : public DiskConnector {
 public:
  explicit SourceConnector(std::shared_ptr<const nbd::TlsCredentials> credentials)
      : credentials_(std::move(credentials)) {}

  Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string address, DiskConnectOptions options) override {
    const Result<HostPort> host_port = parse_nbd_disk_address(std::move(address));
    ECVOL_CO_RETURN_IF_ERROR(host_port.status());
    co_return co_await connect_nbd_disk(*host_port, options, credentials_);
  }

 private:
  const std::shared_ptr<const nbd::TlsCredentials> credentials_;
};

Result<SocketAddress> resolve_listen_address(const DiskServiceOptions& options) {
  const Result<HostPort> host_port = parse_host_port(options.listen_address);
  if (!host_port.ok()) return host_port.status();
  const Result<std::vector<SocketAddress>> addresses = resolve_address(*host_port);
  if (!addresses.ok()) return addresses.status();
  if (options.psk_file.empty() && !options.allow_remote && !is_loopback(addresses->front())) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} is not a loopback address; the disk has no authentication, so listening there needs "
                      "--allow-remote or --psk-file",
                      options.listen_address);
  }
  return addresses->front();
}

}  // namespace

Result<std::unique_ptr<DiskService>> DiskService::create(DiskServiceOptions options, NbdExportProvider& provider) {
  const Result<SocketAddress> address = resolve_listen_address(options);
  ECVOL_RETURN_IF_ERROR(address.status());
  // The connections of one controller share a few export names.
  const NbdServerOptions nbd_options{.tls = {.psk_file = options.psk_file, .is_required = !options.psk_file.empty()},
                                     .max_bytes_per_turn = kMiB,
                                     .max_requests_per_connection = 4096,
                                     .guaranteed_bytes_per_connection = kMiB,
                                     .max_bytes_per_export = 256 * kMiB};
  std::unique_ptr<DiskService> service(new DiskService(std::move(options)));
  service->address_ = *address;
  ECVOL_RETURN_IF_ERROR(service->start_threads());
  Result<std::unique_ptr<NbdServer>> nbd_server =
      NbdServer::create(service->get_handshake_loop(), provider, nbd_options);
  ECVOL_RETURN_IF_ERROR(nbd_server.status());
  service->nbd_server_ = *std::move(nbd_server);
  return service;
}

Status DiskService::start_threads() {
  const auto make_background_options = [this](std::string name, SchedulingPolicy policy) {
    return EventLoopThreadOptions{std::move(name), options_.background_cpus, policy, {0ns}};
  };
  const std::array<std::pair<size_t, EventLoopThreadOptions>, 3> groups = {{
      {options_.foreground_thread_count,
       {.name = "disk-foreground", .cpus = options_.foreground_cpus, .loop = {options_.foreground_poll_duration}}},
      {options_.destage_thread_count, make_background_options("disk-destage", SchedulingPolicy::kBatch)},
      {options_.bulk_thread_count, make_background_options("disk-bulk", options_.bulk_policy)},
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

Status DiskService::start_listening() {
  Result<Listener> listener = listen_on(address_);
  ECVOL_RETURN_IF_ERROR(listener.status());
  address_ = listener->address;
  nbd_server_->add_listener(*std::move(listener));
  return {};
}

void DiskService::stop() {
  if (nbd_server_ == nullptr) return;
  start_with_future(get_handshake_loop(), nbd_server_->drain()).get();
  handshake_thread_->stop();
  for (const ThreadGroup& group : thread_groups_) {
    for (const std::unique_ptr<EventLoopThread>& thread : group.threads) thread->stop();
  }
  nbd_server_.reset();
}

EventLoop& DiskService::select_loop(TrafficClass traffic_class) {
  ThreadGroup& own_group = thread_groups_[static_cast<size_t>(traffic_class)];
  ThreadGroup& group = own_group.threads.empty() ? thread_groups_.front() : own_group;
  return group.threads[group.connection_count++ % group.threads.size()]->get_loop();
}

Task<Result<std::shared_ptr<NbdExport>>> DiskService::open_decoder(NbdOpenRequest request) {
  if (!request.client.identity) co_return absl::PermissionDeniedError("only a client with a key can decode a member");
  Result<DecodedMember> member = parse_decoder_name(request.name);
  ECVOL_CO_RETURN_IF_ERROR(member.status());
  const Result<std::shared_ptr<const nbd::TlsCredentials>> credentials =
      nbd::load_client_tls_credentials({.psk_file = options_.psk_file, .user_name = *request.client.identity});
  ECVOL_CO_RETURN_IF_ERROR(credentials.status());
  SourceConnector connector(*credentials);
  EventLoop& loop = select_loop(TrafficClass::kBulk);
  Result<std::unique_ptr<DiskConnection>> disk =
      co_await run_on(loop, connect_decoded_disk(connector, *std::move(member), kSourceTimeout));
  // kUnavailable would close the connection without the message.
  if (!disk.ok()) co_return make_error(ErrorCode::kNotFound, "cannot decode: {}", get_message(disk.status()));
  co_return std::make_shared<DriveExport>(*std::move(disk), loop,
                                          DiskConnectOptions{.traffic_class = TrafficClass::kBulk}, "");
}

std::string DiskService::describe_drive(DriveIdentity drive) const {
  drive.server = options_.server_name;
  drive.rack = options_.rack_name;
  return format_disk_description(drive);
}

}  // namespace ecvol
