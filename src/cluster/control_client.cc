#include "cluster/control_client.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "io/file_descriptor.h"

namespace ecvol {

Result<std::string> exchange_line(const std::filesystem::path& socket_path, std::string_view line) {
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.string().copy(address.sun_path, sizeof(address.sun_path) - 1);
  const FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = 10};
  const std::string request = fmt::format("{}\n", line);
  if (setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)) != 0 ||
      connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL) < 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, socket_path.string());
  }
  std::string reply;
  for (char character = 0; TEMP_FAILURE_RETRY(recv(connection.get(), &character, 1, 0)) == 1; reply += character) {
    if (character == '\n') return reply;
  }
  return make_error(ErrorCode::kUnavailable, "{}: no reply to '{}'", socket_path.string(), line);
}

}  // namespace ecvol
