#include "nbd/channel.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "nbd/export.h"

namespace ecvol::nbd {
namespace {

constexpr size_t kMaxReceiveBufferCount = 256;
// GnuTLS holds at most one decrypted and one incomplete record, of 16 KiB each.
constexpr size_t kMaxTlsBufferedLength = 32 * kKiB;

}  // namespace

Channel::Channel(FileDescriptor socket, const std::atomic<bool>* is_suspended)
    : socket_(std::move(socket)), is_suspended_(is_suspended) {}

Status Channel::attach() {
  EventLoop& loop = EventLoop::get_current();
  ECVOL_RETURN_IF_ERROR(loop.watch_descriptor(socket_.get(), *this));
  loop_ = &loop;
  return {};
}

void Channel::detach() {
  if (loop_ != nullptr) std::exchange(loop_, nullptr)->unwatch_descriptor(socket_.get());
}

void Channel::close() {
  if (!socket_) return;
  if (tls_ != nullptr && is_writable()) {
    tls_->append_close_notification();
    send_ciphertext();
  }
  detach();
  socket_ = {};
  read_ahead_ = {};
  read_ahead_buffer_ = {};
}

void Channel::reset() {
  const linger no_linger{.l_onoff = 1, .l_linger = 0};
  if (socket_) setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &no_linger, sizeof(no_linger));
  close();
}

bool Channel::poll_peer_closed() const {
  pollfd entry{.fd = socket_.get(), .events = POLLRDHUP};
  return poll(&entry, 1, 0) > 0;
}

bool Channel::poll_hangup() const {
  pollfd entry{.fd = socket_.get()};
  return poll(&entry, 1, 0) > 0;
}

void Channel::handle_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) has_peer_closed_ = true;
  if (((events & EPOLLIN) != 0 || has_peer_closed_) && !is_input_finished_) is_readable_ = true;
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) is_writable_ = true;
  watcher_->handle_events(events);
}

size_t Channel::receive(std::span<const iovec> buffers, size_t offset, size_t max_length, size_t read_ahead_length) {
  if (!is_readable()) return 0;
  std::array<iovec, kMaxReceiveBufferCount + 1> targets;
  size_t target_count = 0;
  size_t length = 0;
  bool is_truncated = false;
  for (const iovec& buffer : buffers) {
    if (offset >= buffer.iov_len) {
      offset -= buffer.iov_len;
      continue;
    }
    const size_t part_length =
        target_count < kMaxReceiveBufferCount ? std::min(buffer.iov_len - offset, max_length - length) : 0;
    if (part_length > 0) targets[target_count++] = {static_cast<uint8_t*>(buffer.iov_base) + offset, part_length};
    length += part_length;
    is_truncated = offset + part_length < buffer.iov_len;
    if (is_truncated) break;
    offset = 0;
  }
  if (length == 0) return 0;
  if (!read_ahead_.empty()) return copy_read_ahead(std::span(targets).first(target_count));
  if (tls_ != nullptr) return decrypt_input(targets[0]);
  return receive_plaintext(std::span(targets).first(target_count + 1), length, is_truncated ? 0 : read_ahead_length);
}

size_t Channel::copy_read_ahead(std::span<const iovec> buffers) {
  size_t total_length = 0;
  for (const iovec& buffer : buffers) {
    const size_t length = std::min(buffer.iov_len, read_ahead_.size());
    std::memcpy(buffer.iov_base, read_ahead_.data(), length);
    read_ahead_ = read_ahead_.subspan(length);
    total_length += length;
    if (read_ahead_.empty()) {
      read_ahead_buffer_ = {};
      break;
    }
  }
  return total_length;
}

// The last element of `buffers` is reserved for the read-ahead buffer; the others hold `length` bytes.
size_t Channel::receive_plaintext(std::span<iovec> buffers, size_t length, size_t read_ahead_length) {
  PayloadBuffer extra_buffer(read_ahead_length);
  buffers.back() = make_iovec(extra_buffer.get_bytes());
  const size_t received_length = receive_from_socket(buffers, length + read_ahead_length);
  if (received_length <= length) return received_length;
  read_ahead_buffer_ = std::move(extra_buffer);
  read_ahead_ = read_ahead_buffer_.get_bytes().first(received_length - length);
  return length;
}

size_t Channel::receive_from_socket(std::span<iovec> buffers, size_t length) {
  msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  const ssize_t result = recvmsg(socket_.get(), &message, 0);
  if (result > 0) {
    // A short read has emptied the socket, and more data raises an event. The end of the stream may have raised its own
    // already, and TLS may hold decrypted data.
    if (static_cast<size_t>(result) < length && !has_peer_closed_ && tls_ == nullptr) is_readable_ = false;
    return result;
  }
  if (result < 0 && errno == EINTR) return 0;
  is_readable_ = false;
  if (result == 0) {
    is_input_finished_ = has_peer_closed_ = true;
  } else if (errno != EAGAIN) {
    record_socket_error();
  }
  return 0;
}

size_t Channel::receive_ciphertext(MutableBytes buffer) {
  iovec target = make_iovec(buffer);
  const size_t length = receive_from_socket({&target, 1}, buffer.size());
  if (length > 0) has_partial_record_ = true;
  return length;
}

size_t Channel::decrypt_input(const iovec& buffer) {
  const std::optional<size_t> length = tls_->decrypt({static_cast<uint8_t*>(buffer.iov_base), buffer.iov_len});
  if (length > 0) has_partial_record_ = false;
  if (length) return *length;
  is_readable_ = false;
  is_input_finished_ = true;
  return 0;
}

size_t Channel::query_queued_length() const {
  int length = 0;
  return ioctl(socket_.get(), FIONREAD, &length) == 0 ? length : 0;
}

bool Channel::has_unbuffered_input() const {
  return has_partial_record_ || (tls_ != nullptr && tls_->has_decrypted_input()) || query_queued_length() > 0;
}

size_t Channel::query_input_capacity() const {
  const size_t length = read_ahead_.size() + query_queued_length() + (tls_ != nullptr ? kMaxTlsBufferedLength : 0);
  return PayloadBuffer::get_allocation_size(std::min<size_t>(length, kNbdMaxPayloadSize));
}

void Channel::buffer_input(size_t capacity) {
  size_t length = read_ahead_.size();
  if (!socket_ || is_suspended() || length >= capacity) return;
  // The kernel keeps the input that arrived before a reset, and a failed send may precede its event.
  if (has_failed_) is_readable_ = true;
  if (read_ahead_buffer_.get_bytes().size() != capacity ||
      read_ahead_buffer_.get_bytes().data() != read_ahead_.data()) {
    PayloadBuffer input(capacity);
    std::ranges::copy(read_ahead_, input.get_bytes().begin());
    read_ahead_buffer_ = std::move(input);
  }
  while (is_readable_ && length < capacity) {
    iovec target = make_iovec(read_ahead_buffer_.get_bytes().subspan(length));
    length += tls_ != nullptr ? decrypt_input(target) : receive_from_socket({&target, 1}, target.iov_len);
  }
  if (length == 0) read_ahead_buffer_ = {};
  read_ahead_ = read_ahead_buffer_.get_bytes().first(length);
}

size_t Channel::send(std::span<const iovec> buffers, bool has_more) {
  if (tls_ == nullptr) return send_to_socket(buffers, has_more);
  send_ciphertext();
  if (!is_writable() || has_unsent_ciphertext()) return 0;
  const std::optional<size_t> length = tls_->encrypt(buffers);
  if (!length) has_failed_ = true;
  send_ciphertext();
  return length.value_or(0);
}

void Channel::send_ciphertext() {
  while (has_unsent_ciphertext() && is_writable()) {
    std::vector<uint8_t>& output = tls_->get_output();
    const iovec buffer = make_iovec(output);
    output.erase(output.begin(), output.begin() + send_to_socket({&buffer, 1}, false));
  }
}

size_t Channel::send_to_socket(std::span<const iovec> buffers, bool has_more) {
  if (!is_writable()) return 0;
  const msghdr message{.msg_iov = const_cast<iovec*>(buffers.data()), .msg_iovlen = buffers.size()};
  return handle_send_result(sendmsg(socket_.get(), &message, MSG_NOSIGNAL | (has_more ? MSG_MORE : 0)));
}

size_t Channel::send_file(int file, uint64_t offset, size_t length) {
  if (!is_writable()) return 0;
  off_t position = offset;
  return handle_send_result(sendfile(socket_.get(), file, &position, length));
}

size_t Channel::round_to_segments(size_t length) const {
  // The size follows the path's MTU and the peer's window, so it is not cached.
  int segment_size = 0;
  socklen_t option_size = sizeof(segment_size);
  if (getsockopt(socket_.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_size, &option_size) != 0 || segment_size <= 0)
    return length;
  return length < static_cast<size_t>(segment_size) ? length : length - length % segment_size;
}

void Channel::record_socket_error() {
  has_failed_ = true;
  is_peer_unreachable_ |= errno != ECONNRESET && errno != EPIPE;
}

size_t Channel::handle_send_result(ssize_t result) {
  if (result > 0) {
    sent_position_ += result;
    return result;
  }
  if (result < 0 && errno == EAGAIN) {
    is_writable_ = false;
  } else if (result == 0 || errno != EINTR) {
    record_socket_error();
  }
  return 0;
}

uint64_t Channel::query_acknowledged_position() const {
  // A reset leaves the count of a TCP socket unchanged.
  int unacknowledged_length = 0;
  if (!is_open() || ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_length) != 0) return 0;
  return sent_position_ - std::min<uint64_t>(unacknowledged_length, sent_position_);
}

void Channel::enable_frequent_keepalives() {
  for (const auto& [option, value] : {std::pair(TCP_KEEPCNT, 120), {TCP_KEEPINTVL, 1}, {TCP_KEEPIDLE, 1}})
    setsockopt(socket_.get(), IPPROTO_TCP, option, &value, sizeof(value));
}

Duration Channel::query_peer_silence() const {
  tcp_info information{};
  socklen_t size = sizeof(information);
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return std::chrono::milliseconds(std::min(information.tcpi_last_ack_recv, information.tcpi_last_data_recv));
}

uint32_t Channel::query_received_segment_count() const {
  // The start of Linux's struct tcp_info, up to tcpi_segs_in, which the struct of glibc 2.36 lacks.
  std::array<uint32_t, 36> fields{};
  socklen_t size = sizeof(fields);
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, fields.data(), &size);
  return fields.back();
}

Status Channel::check_usable(TimePoint deadline) const {
  if (!is_open() || is_input_finished()) return {ErrorCode::kUnavailable, "connection closed during the NBD handshake"};
  if (get_time() >= deadline) return {ErrorCode::kUnavailable, "timeout during the NBD handshake"};
  return {};
}

Task<Status> Channel::receive_all(MutableBytes buffer, TimePoint deadline) {
  const iovec target = make_iovec(buffer);
  size_t offset = 0;
  while ((offset += receive({&target, 1}, offset, buffer.size(), 0)) < buffer.size()) {
    ECVOL_CO_RETURN_IF_ERROR(check_usable(deadline));
    co_await handshake_waiter_.wait_for_event(is_readable() ? get_time() + 1ns : deadline);
  }
  co_return Status();
}

Task<Status> Channel::send_all(Bytes data, TimePoint deadline) {
  while (true) {
    const iovec source = make_iovec(data);
    if (!data.empty()) data = data.subspan(send({&source, 1}, false));
    send_ciphertext();
    if (data.empty() && !has_unsent_ciphertext()) co_return Status();
    ECVOL_CO_RETURN_IF_ERROR(check_usable(deadline));
    co_await handshake_waiter_.wait_for_event(is_writable() ? get_time() + 1ns : deadline);
  }
}

Task<Result<std::optional<std::string>>> Channel::accept_tls(std::shared_ptr<const TlsCredentials> credentials,
                                                             TimePoint deadline) {
  ECVOL_CO_RETURN_IF_ERROR(co_await start_tls(std::move(credentials), "", deadline));
  co_return tls_->get_identity();
}

Task<Status> Channel::start_tls(std::shared_ptr<const TlsCredentials> credentials, std::string server_name,
                                TimePoint deadline) {
  Result<std::unique_ptr<TlsSession>> session =
      TlsSession::create(std::move(credentials), *this, std::move(server_name));
  if (!session.ok()) co_return session.status();
  tls_ = std::move(*session);
  for (bool is_first_step = true;; is_first_step = false) {
    ECVOL_CO_RETURN_IF_ERROR(check_usable(deadline));
    const Result<bool> is_complete = is_readable() || is_first_step ? tls_->continue_handshake() : false;
    const Status send_status = co_await send_all({}, deadline);
    if (!is_complete.ok()) co_return is_complete.status();
    ECVOL_CO_RETURN_IF_ERROR(send_status);
    if (*is_complete) co_return Status();
    ECVOL_CO_RETURN_IF_ERROR(check_usable(deadline));
    co_await handshake_waiter_.wait_for_event(is_readable() ? get_time() + 1ns : deadline);
  }
}

}  // namespace ecvol::nbd
