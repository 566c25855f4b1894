#include "daemon/http_stream.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

namespace ecvol {

HttpStream::HttpStream(FileDescriptor socket, size_t max_request_size, int thread_needed_event)
    : socket_(std::move(socket)), remaining_request_size_(max_request_size), thread_needed_event_(thread_needed_event) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0)
    wait_time_ = std::min(std::chrono::milliseconds(info.tcpi_last_data_recv), kMinWaitTime);
}

Result<const nbd::TlsSession*> HttpStream::accept_tls(std::shared_ptr<const nbd::TlsCredentials> credentials) {
  Result<std::unique_ptr<nbd::TlsSession>> session = nbd::TlsSession::create(std::move(credentials), *this);
  ECVOL_RETURN_IF_ERROR(session.status());
  tls_ = *std::move(session);
  while (true) {
    const Result<bool> is_complete = tls_->continue_handshake();
    const bool is_sent = send_tls_output();
    ECVOL_RETURN_IF_ERROR(is_complete.status());
    if (!is_sent || has_ciphertext_ended_) return Status(ErrorCode::kUnavailable, "the TLS handshake did not end");
    if (*is_complete) return tls_.get();
  }
}

void HttpStream::close_tls() {
  if (tls_ == nullptr) return;
  tls_->append_close_notification();
  send_tls_output();
}

// The client may wait for the session's output before it sends more.
size_t HttpStream::receive_ciphertext(MutableBytes buffer) {
  const ssize_t length = send_tls_output() ? receive_bytes(buffer.data(), buffer.size()) : -1;
  has_ciphertext_ended_ |= length <= 0;
  return std::max<ssize_t>(length, 0);
}

ssize_t HttpStream::receive_bytes(void* data, size_t size) {
  if (remaining_request_size_ == 0) return -1;
  while (true) {
    const ssize_t length = recv(socket_.get(), data, std::min(size, remaining_request_size_), MSG_DONTWAIT);
    if (length > 0) remaining_request_size_ -= length;
    if (length >= 0 || errno != EAGAIN || !wait_for_client(POLLIN)) return length;
  }
}

ssize_t HttpStream::read(char* data, size_t size) {
  if (tls_ == nullptr) return receive_bytes(data, size);
  while (!has_ciphertext_ended_) {
    const std::optional<size_t> length = tls_->decrypt({reinterpret_cast<uint8_t*>(data), size});
    if (length != 0) return length ? static_cast<ssize_t>(*length) : -1;
  }
  return -1;
}

bool HttpStream::send_bytes(Bytes data) {
  while (!data.empty()) {
    const ssize_t length = send(socket_.get(), data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (length >= 0) {
      data = data.subspan(length);
    } else if (errno != EAGAIN || !wait_for_client(POLLOUT)) {
      return false;
    }
  }
  return true;
}

bool HttpStream::send_tls_output() {
  return send_bytes(std::exchange(tls_->get_output(), {}));
}

// cpp-httplib writes a response's body with one call.
ssize_t HttpStream::write(const char* data, size_t size) {
  if (tls_ == nullptr)
    return send_bytes({reinterpret_cast<const uint8_t*>(data), size}) ? static_cast<ssize_t>(size) : -1;
  for (size_t offset = 0; offset < size;) {
    const iovec buffer{const_cast<char*>(data) + offset, size - offset};
    const std::optional<size_t> length = tls_->encrypt({&buffer, 1});
    if (!length || !send_tls_output()) return -1;
    offset += *length;
  }
  return static_cast<ssize_t>(size);
}

bool HttpStream::wait_for_client(short events) {
  if (wait_time_ >= kMaxWaitTime) return false;
  const bool is_displaceable = wait_time_ >= kMinWaitTime;
  const auto timeout =
      std::chrono::ceil<std::chrono::milliseconds>((is_displaceable ? kMaxWaitTime : kMinWaitTime) - wait_time_);
  std::array<pollfd, 2> entries{
      {{.fd = socket_.get(), .events = events}, {.fd = thread_needed_event_, .events = POLLIN}}};
  const auto start_time = std::chrono::steady_clock::now();
  poll(entries.data(), is_displaceable ? 2 : 1, static_cast<int>(timeout.count()));
  wait_time_ += std::chrono::steady_clock::now() - start_time;
  return entries[1].revents == 0;
}

}  // namespace ecvol
