#include "daemon/http_stream.h"

#include <poll.h>
#include <sys/socket.h>

namespace ecvol {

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
  if (wait_time_ >= (is_thread_needed_ ? kPollInterval : kMaxWaitTime)) return false;
  const auto start_time = std::chrono::steady_clock::now();
  pollfd entry{.fd = socket_.get(), .events = events};
  poll(&entry, 1, static_cast<int>(kPollInterval.count()));
  wait_time_ += std::chrono::steady_clock::now() - start_time;
  return true;
}

}  // namespace ecvol
