#include "drivers/nbd_disk/nbd_disk.h"

#include "drivers/nbd_disk/disk_description.h"
#include "drivers/nbd_disk/export_name.h"
#include "nbd/client.h"

namespace ecvol {
namespace {

NbdCommand get_command(DiskOperation operation) {
  switch (operation) {
    case DiskOperation::kRead:
      return NbdCommand::kRead;
    case DiskOperation::kWrite:
      return NbdCommand::kWrite;
    case DiskOperation::kWriteZeroes:
      return NbdCommand::kWriteZeroes;
    case DiskOperation::kFlush:
      break;
  }
  return NbdCommand::kFlush;
}

// Deletes itself on completion, which may come after the connection is destroyed.
class ForwardedRequest final : public NbdRequest {
 public:
  explicit ForwardedRequest(DiskRequest& request) : request_(request) {
    command = get_command(request.operation);
    if (command == NbdCommand::kFlush) return;
    ECVOL_CHECK(request.length <= (command == NbdCommand::kWriteZeroes ? kMaxDiskZeroSize : kMaxDiskTransferSize));
    force_unit_access = request.force_unit_access;
    offset = request.offset;
    length = request.length;
    buffers = request.buffers;
    consumer = request.consumer;
    ranges = request.ranges;
  }

  void complete(Status status) override {
    DiskRequest& request = request_;
    delete this;
    request.complete(std::move(status));
  }
  void record_progress() override { request_.record_progress(); }

 private:
  DiskRequest& request_;
};

class NbdDiskConnection final : public DiskConnection {
 public:
  NbdDiskConnection(std::unique_ptr<NbdClient> client, DriveIdentity drive)
      : client_(std::move(client)), drive_(std::move(drive)) {}
  uint64_t get_size() const override { return client_->get_size(); }
  DriveIdentity get_drive_identity() const override { return drive_; }
  bool can_stream_reads() const override { return true; }
  bool can_scatter() const override { return true; }
  bool is_lost() const override { return !client_->is_connected(); }
  void submit(DiskRequest& request) override { client_->submit(*new ForwardedRequest(request)); }
  void close() override { client_->close(); }

 private:
  std::unique_ptr<NbdClient> client_;
  const DriveIdentity drive_;
};

// For the engine, kPermissionDenied means that another controller or process holds the disk.
Status convert_handshake_error(const Status& error, const DiskConnectOptions& options, bool has_key) {
  if (absl::IsUnauthenticated(error)) {
    return make_error(ErrorCode::kUnavailable, "{}; the disk server does not have the key of disk_psk_file",
                      get_message(error));
  }
  if (absl::IsPermissionDenied(error) && !has_key && options.access == DiskAccess::kReadOnly) {
    return make_error(ErrorCode::kUnavailable, "{}; name the key with disk_psk_file or --disk-psk-file",
                      get_message(error));
  }
  return absl::IsNotFound(error) ? make_error(ErrorCode::kUnavailable, "not a usable disk: {}", get_message(error))
                                 : error;
}

std::string query_host(int socket, decltype(getsockname)* query) {
  const std::string address = format_address(query_address(socket, query));
  return address.substr(0, address.rfind(':'));
}

}  // namespace

Result<HostPort> parse_nbd_disk_address(std::string address) {
  constexpr std::string_view kNbdScheme = "nbd://";
  if (!address.starts_with(kNbdScheme)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid disk '{}': expected nbd://HOST:PORT or the absolute path of a block device", address);
  }
  if (address.ends_with('/')) address.pop_back();
  return parse_host_port(std::string_view(address).substr(std::min(kNbdScheme.size(), address.size())));
}

Task<Result<std::unique_ptr<DiskConnection>>> connect_nbd_disk(HostPort address, DiskConnectOptions options,
                                                               std::shared_ptr<const nbd::TlsCredentials> credentials) {
  Result<std::unique_ptr<NbdClient>> client =
      co_await NbdClient::connect(address, {.export_name = format_export_name(options),
                                            .timeout = options.timeout,
                                            .is_background = options.traffic_class == TrafficClass::kBulk,
                                            .tls = {.credentials = credentials}});
  if (!client.ok()) co_return convert_handshake_error(client.status(), options, credentials != nullptr);
  std::optional<DriveIdentity> drive = parse_disk_description((*client)->get_description());
  if (drive) co_return std::make_unique<NbdDiskConnection>(*std::move(client), *std::move(drive));
  // Other NBD servers may accept any export name, and would then not enforce the reservation.
  co_return make_error(ErrorCode::kUnavailable, "not a usable disk: {}: the NBD server does not support reservations",
                       format_host_port(address));
}

Task<Result<std::unique_ptr<DiskConnection>>> connect_nbd_decoder(
    HostPort address, DecodedMember member, Duration timeout, std::shared_ptr<const nbd::TlsCredentials> credentials) {
  const TimePoint deadline = get_time() + timeout;
  Result<FileDescriptor> socket = co_await connect_to(std::move(address), deadline);
  ECVOL_CO_RETURN_IF_ERROR(socket.status());
  if (query_host(socket->get(), getsockname) == query_host(socket->get(), getpeername))
    co_return absl::FailedPreconditionError("the disk server is on this machine");
  Result<std::unique_ptr<NbdClient>> client =
      co_await NbdClient::negotiate(*std::move(socket), {.export_name = format_decoder_name(member),
                                                         .timeout = deadline - get_time(),
                                                         .is_background = true,
                                                         .tls = {.credentials = std::move(credentials)}});
  ECVOL_CO_RETURN_IF_ERROR(client.status());
  co_return std::make_unique<NbdDiskConnection>(*std::move(client), DriveIdentity());
}

}  // namespace ecvol
