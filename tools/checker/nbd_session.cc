#include "tools/checker/nbd_session.h"

#include <libnbd.h>

#include <cerrno>
#include <cmath>

namespace ecvol::history {
namespace {

std::string get_libnbd_error() {
  const char* message = nbd_get_error();
  return message != nullptr ? message : "the connection was closed";
}

// Returns the cookie, or -1.
int64_t start_command(nbd_handle* handle, Command& command) {
  const RequestEvent& request = command.request;
  const nbd_completion_callback no_callback{};
  switch (request.type) {
    case RequestType::kRead:
      return nbd_aio_pread(handle, command.words.data(), request.length, request.offset, no_callback, 0);
    case RequestType::kWrite:
      return nbd_aio_pwrite(handle, command.words.data(), request.length, request.offset, no_callback, 0);
    case RequestType::kWriteZeroes:
      return nbd_aio_zero(handle, request.length, request.offset, no_callback,
                          request.request_id % 2 == 0 ? 0 : LIBNBD_CMD_FLAG_NO_HOLE);
    case RequestType::kTrim:
      return nbd_aio_trim(handle, request.length, request.offset, no_callback, 0);
  }
  return -1;
}

}  // namespace

Result<HostPort> parse_server_address(std::string_view text) {
  constexpr std::string_view kNbdScheme = "nbd://";
  if (text.starts_with(kNbdScheme)) text.remove_prefix(kNbdScheme.size());
  if (text.ends_with('/')) text.remove_suffix(1);
  return parse_endpoint(text);
}

NbdSession::NbdSession(const HostPort& address, const std::string& export_name) : handle_(nbd_create(), nbd_close) {
  ECVOL_CHECK(handle_ != nullptr);
  if (nbd_set_export_name(handle_.get(), export_name.c_str()) < 0 ||
      (address.is_unix_socket()
           ? nbd_aio_connect_unix(handle_.get(), address.host.c_str())
           : nbd_aio_connect_tcp(handle_.get(), address.host.c_str(), std::to_string(address.port).c_str())) < 0) {
    last_error_ = get_libnbd_error();
    handle_.reset();
  }
}

bool NbdSession::is_ready() const {
  return handle_ && (nbd_aio_is_ready(handle_.get()) != 0 || nbd_aio_is_processing(handle_.get()) != 0);
}

uint64_t NbdSession::get_export_size() const {
  return nbd_get_size(handle_.get());
}

bool NbdSession::supports_multiple_connections() const {
  return nbd_can_multi_conn(handle_.get()) == 1;
}

void NbdSession::stall_after_next_request(Duration delay) {
  // TCP paces a packet by the length of the one before it.
  constexpr double kRequestHeaderSize = 28;
  const auto bytes_per_second = static_cast<uint32_t>(std::ceil(kRequestHeaderSize / to_seconds(delay)));
  ECVOL_CHECK(setsockopt(nbd_aio_get_fd(handle_.get()), SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_second,
                         sizeof(bytes_per_second)) == 0);
}

void NbdSession::delay_end_of_stream() {
  if (!handle_ || (nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_WRITE) != 0) return;
  // The first bytes of a request's magic number. MSG_EOR ends a packet, so the FIN travels with the last byte.
  for (const uint8_t byte : {0x25, 0x60}) send(nbd_aio_get_fd(handle_.get()), &byte, 1, MSG_EOR | MSG_NOSIGNAL);
}

void NbdSession::submit_command(Command command) {
  const int64_t cookie = start_command(handle_.get(), command);
  if (cookie >= 0) {
    commands_.emplace(cookie, std::move(command));
    collect_replies();
    return;
  }
  last_error_ = get_libnbd_error();
  completed_commands_.push_back(std::move(command));
  close_connection(Outcome::kAbandoned);
}

pollfd NbdSession::get_poll_entry() const {
  if (!handle_) return {.fd = -1};
  const unsigned direction = nbd_aio_get_direction(handle_.get());
  const int events = ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
                     ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0);
  return {.fd = nbd_aio_get_fd(handle_.get()), .events = static_cast<short>(events)};
}

void NbdSession::handle_poll_events(short events) {
  if (!handle_ || events == 0) return;
  const bool is_reading = (nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_READ) != 0;
  const bool is_readable = (events & (POLLIN | POLLHUP | POLLERR)) != 0;
  const int result =
      is_reading && is_readable ? nbd_aio_notify_read(handle_.get()) : nbd_aio_notify_write(handle_.get());
  if (result < 0) last_error_ = get_libnbd_error();
  collect_replies();
}

void NbdSession::collect_replies() {
  while (!commands_.empty()) {
    const int64_t cookie = nbd_aio_peek_command_completed(handle_.get());
    if (cookie <= 0) break;
    Command& command = completed_commands_.emplace_back(std::move(commands_.extract(cookie).mapped()));
    command.outcome = Outcome::kSuccess;
    if (nbd_aio_command_completed(handle_.get(), cookie) < 0) {
      // No NBD error code maps to ENOTCONN: libnbd gives it to the commands of a lost connection.
      command.outcome = nbd_get_errno() == ENOTCONN ? Outcome::kDisconnected : Outcome::kError;
      last_error_ = get_libnbd_error();
    }
  }
  if (nbd_aio_is_dead(handle_.get()) != 0 || nbd_aio_is_closed(handle_.get()) != 0) {
    close_connection(Outcome::kDisconnected);
  }
}

void NbdSession::close_connection(Outcome outcome) {
  handle_.reset();
  for (auto& [cookie, command] : std::exchange(commands_, {})) {
    command.outcome = outcome;
    completed_commands_.push_back(std::move(command));
  }
}

std::vector<Command> NbdSession::take_completed_commands() {
  return std::exchange(completed_commands_, {});
}

}  // namespace ecvol::history
