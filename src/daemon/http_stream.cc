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

ssize_t HttpStream::read(char* data, size_t size) {
  if (remaining_request_size_ == 0) return -1;
  while (true) {
    const ssize_t length = recv(socket_.get(), data, std::min(size, remaining_request_size_), MSG_DONTWAIT);
    if (length > 0) remaining_request_size_ -= length;
    if (length >= 0 || errno != EAGAIN || !wait_for_client(POLLIN)) return length;
  }
}

ssize_t HttpStream::write(const char* data, size_t size) {
  // cpp-httplib writes a response's body with one call.
  for (size_t offset = 0; offset < size;) {
    const ssize_t length = send(socket_.get(), data + offset, size - offset, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (length >= 0) {
      offset += length;
    } else if (errno != EAGAIN || !wait_for_client(POLLOUT)) {
      return -1;
    }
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
