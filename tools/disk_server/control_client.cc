#include "tools/disk_server/control_client.h"

#include <poll.h>

#include "io/socket.h"

namespace ecvol {

Result<std::string> DiskControlClient::send_command(std::string_view command) const {
  const Result<SocketAddress> address = make_unix_address(socket_path_);
  if (!address.ok()) return address.status();
  const FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!connection ||
      connect(connection.get(), reinterpret_cast<const sockaddr*>(&address->storage), address->length) != 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot connect to " + socket_path_);
  }
  ECVOL_RETURN_IF_ERROR(send_control_line(connection.get(), command));
  const Result<std::string> reply = receive_control_line(connection.get(), timeout_);
  if (!reply.ok()) return make_error(ErrorCode::kUnavailable, "{}: {}", socket_path_, get_message(reply.status()));
  const size_t separator = reply->find(' ');
  std::string text = separator == std::string::npos ? "" : reply->substr(separator + 1);
  if (reply->substr(0, separator) == "ok") return text;
  return Status(ErrorCode::kInvalidArgument, text);
}

Status send_control_line(int socket, std::string_view line) {
  const std::string message = fmt::format("{}\n", line);
  if (send(socket, message.data(), message.size(), MSG_NOSIGNAL | MSG_DONTWAIT) == std::ssize(message)) return {};
  return make_system_error(ErrorCode::kUnavailable, errno, "cannot send on the control socket");
}

Result<std::string> receive_control_line(int socket, Duration timeout) {
  constexpr size_t kMaxLineLength = 4096;
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  std::string input;
  while (input.find('\n') == std::string::npos) {
    if (input.size() > kMaxLineLength) {
      return make_error(ErrorCode::kInvalidArgument, "a control line exceeds {} bytes", kMaxLineLength);
    }
    const int64_t remaining_milliseconds = (deadline - std::chrono::steady_clock::now()) / 1ms;
    pollfd entry{.fd = socket, .events = POLLIN};
    if (remaining_milliseconds < 0 || TEMP_FAILURE_RETRY(poll(&entry, 1, remaining_milliseconds)) <= 0) {
      return make_error(ErrorCode::kUnavailable, "no control line arrived within {} s", to_seconds(timeout));
    }
    char buffer[512];
    const ssize_t length = recv(socket, buffer, sizeof(buffer), 0);
    if (length <= 0) return make_error(ErrorCode::kUnavailable, "the control connection closed before a complete line");
    input.append(buffer, length);
  }
  return input.substr(0, input.find('\n'));
}

}  // namespace ecvol
