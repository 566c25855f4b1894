#include "drivers/block_device/drive.h"

#include <sys/socket.h>

#include "io/readiness_waiter.h"

namespace ecvol {
namespace {

// An exclusive claim ends slightly after the last connection is closed, when the helper closes its descriptor.
constexpr int kBusyAttemptCount = 20;
constexpr Duration kBusyRetryDelay = 5ms;

Task<Result<FileDescriptor>> receive_device(int socket, TimePoint deadline) {
  ReadinessWaiter waiter;
  ECVOL_CO_RETURN_IF_ERROR(EventLoop::get_current().watch_descriptor(socket, waiter));
  HelperReply reply;
  std::vector<FileDescriptor> descriptors;
  int error_number = 0;
  while ((error_number = receive_message(socket, reply, MSG_DONTWAIT, &descriptors)) == EAGAIN &&
         get_time() < deadline) {
    co_await waiter.wait_for_event(deadline);
  }
  EventLoop::get_current().unwatch_descriptor(socket);
  if (error_number == EAGAIN) co_return make_error(ErrorCode::kUnavailable, "open() timed out");
  if (error_number != 0) co_return make_system_error(ErrorCode::kUnavailable, error_number, "the drive helper failed");
  if (reply.error_number != 0) co_return make_open_error(reply.error_number);
  co_return std::move(descriptors[0]);
}

}  // namespace

Task<Result<std::shared_ptr<OpenDevice>>> Drive::get_device(std::string path, DiskAccess access, TimePoint deadline) {
  if (access == DiskAccess::kJoin) {
    if (std::shared_ptr<OpenDevice> device = find_reserved_device()) co_return device;
    co_return make_error(ErrorCode::kPermissionDenied, "the device is not reserved");
  }
  if (!co_await drain_notifier_.wait_until([&] { return draining_connection_count_ == 0; }, deadline)) {
    co_return make_error(ErrorCode::kUnavailable, "the drive hangs: it has not completed requests that timed out");
  }
  if (access == DiskAccess::kReadOnly) co_return co_await open_device(path, /*is_writable=*/false, deadline);
  for (int attempt_count = 1;; ++attempt_count) {
    if (std::shared_ptr<OpenDevice> device = find_reserved_device()) co_return device;
    Result<std::shared_ptr<OpenDevice>> device = co_await open_device(path, /*is_writable=*/true, deadline);
    if (device.ok()) {
      const std::lock_guard lock(mutex_);
      reserved_device_ = *device;
    }
    if (!absl::IsPermissionDenied(device.status()) || attempt_count == kBusyAttemptCount ||
        get_time() + 2 * kBusyRetryDelay >= deadline) {
      co_return device;
    }
    co_await sleep_for(kBusyRetryDelay);
  }
}

Task<bool> Drive::is_held(std::string path, TimePoint deadline) {
  const Status status = (co_await open_device(std::move(path), /*is_writable=*/true, deadline)).status();
  co_return status == make_open_error(EBUSY) || (!status.ok() && get_time() >= deadline);
}

Task<Result<std::shared_ptr<OpenDevice>>> Drive::open_device(std::string path, bool is_writable, TimePoint deadline) {
  Result<SocketPair> sockets = create_socket_pair();
  if (!sockets.ok()) co_return sockets.status();
  ControlMessage message{is_writable ? ControlOperation::kOpenExclusively : ControlOperation::kOpenReadOnly};
  path.copy(message.path.data(), message.path.size() - 1);
  ECVOL_CO_RETURN_IF_ERROR(send_control_message(message, std::array{sockets->remote.get()}));
  sockets->remote = {};
  Result<FileDescriptor> descriptor = co_await receive_device(sockets->local.get(), deadline);
  if (!descriptor.ok()) co_return descriptor.status();
  co_return OpenDevice::create(*std::move(descriptor), number_, is_writable);
}

Result<FileDescriptor> Drive::add_channel(const FileDescriptor& memory_file, const OpenDevice& device) {
  Result<SocketPair> sockets = create_socket_pair();
  if (!sockets.ok()) return sockets.status();
  ECVOL_RETURN_IF_ERROR(send_control_message(
      {ControlOperation::kAddChannel}, std::array{sockets->remote.get(), memory_file.get(), device.get_descriptor()}));
  return std::move(sockets->local);
}

void Drive::remove_draining_connection() {
  if (--draining_connection_count_ == 0) drain_notifier_.notify_all();
}

std::shared_ptr<OpenDevice> Drive::find_reserved_device() {
  const std::lock_guard lock(mutex_);
  return reserved_device_.lock();
}

Status Drive::send_control_message(const ControlMessage& message, std::span<const int> descriptors) {
  // Without the padding of its path, a message is small enough for hundreds of connections to join at once.
  const size_t size = offsetof(ControlMessage, path) + std::string_view(message.path.data()).size();
  const Bytes bytes(reinterpret_cast<const uint8_t*>(&message), size);
  const std::lock_guard lock(mutex_);
  int error_number = control_socket_ ? send_bytes(control_socket_.get(), bytes, MSG_DONTWAIT, descriptors) : EPIPE;
  if (error_number == EPIPE || error_number == ECONNRESET) {
    Result<FileDescriptor> socket = launcher_->start_helper();
    if (!socket.ok()) return socket.status();
    control_socket_ = *std::move(socket);
    error_number = send_bytes(control_socket_.get(), bytes, MSG_DONTWAIT, descriptors);
  }
  if (error_number == 0) return {};
  return make_system_error(ErrorCode::kUnavailable, error_number, "the drive helper does not accept messages");
}

}  // namespace ecvol
