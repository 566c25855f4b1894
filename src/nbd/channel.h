// A non-blocking byte stream over a socket, with read-ahead and optional TLS.
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <span>

#include "base/task.h"
#include "io/readiness_waiter.h"
#include "nbd/payload_buffer.h"
#include "nbd/tls.h"

namespace ecvol::nbd {

inline iovec make_iovec(Bytes bytes) {
  return {const_cast<uint8_t*>(bytes.data()), bytes.size()};
}

// It tracks readiness, so that no system call is spent on learning that the socket is empty or full.
class Channel final : private DescriptorWatcher, private CiphertextSource {
 public:
  // While `*is_suspended` is set, the channel is neither readable nor writable.
  explicit Channel(FileDescriptor socket, const std::atomic<bool>* is_suspended = nullptr);
  ~Channel() override { close(); }

  // Receives events on the current EventLoop until detach().
  Status attach();
  void detach();
  // Events go to `watcher` from now on, instead of the handshake operations.
  void set_watcher(DescriptorWatcher& watcher) { watcher_ = &watcher; }
  // Makes the watcher or the waiting operation check the channel's state again.
  void notify_watcher() { watcher_->handle_events(0); }
  void close();
  // Also discards the data that the kernel has not sent yet.
  void reset();

  // False after close(), and after an error of the socket.
  bool is_open() const { return socket_ && !has_failed_; }
  // The socket has failed without a reset, as it does when the peer stops answering.
  bool is_peer_unreachable() const { return is_peer_unreachable_; }
  // The peer has closed its sending side. Input may still be buffered.
  bool has_peer_closed() const { return has_peer_closed_ && !is_suspended(); }
  // The same, but asks the kernel instead of relying on the events so far.
  bool poll_peer_closed() const;
  // Whether the peer can no longer receive either. A Unix socket knows that at once, and TCP only after a reset.
  bool poll_hangup() const;
  bool is_input_finished() const { return is_input_finished_ && read_ahead_.empty(); }
  bool is_readable() const { return is_open() && !is_suspended() && (is_readable_ || !read_ahead_.empty()); }
  bool is_writable() const { return is_open() && !is_suspended() && is_writable_; }
  bool is_suspended() const { return is_suspended_ != nullptr && is_suspended_->load(); }
  bool is_encrypted() const { return tls_ != nullptr; }
  bool has_unsent_ciphertext() const { return tls_ != nullptr && !tls_->get_output().empty(); }

  // Receives into `buffers`, after their first `offset` bytes, and returns the number of bytes: at most `max_length`,
  // and zero if none are available. The same system call buffers up to `read_ahead_length` bytes that follow.
  size_t receive(std::span<const iovec> buffers, size_t offset, size_t max_length, size_t read_ahead_length);
  // Moves the kernel's input to memory, decrypted, up to `capacity` bytes in total. receive() still delivers it,
  // unless the socket has failed.
  void buffer_input(size_t capacity);
  // The capacity with which buffer_input() takes all current input. It is at most kNbdMaxPayloadSize.
  size_t query_input_capacity() const;
  Bytes get_buffered_input() const { return read_ahead_; }
  // Whether more than get_buffered_input() has arrived.
  bool has_unbuffered_input() const;
  // Return the number of bytes accepted. `has_more` delays a partial packet.
  size_t send(std::span<const iovec> buffers, bool has_more);
  size_t send_file(int file, uint64_t offset, size_t length);
  void send_ciphertext();
  // Bytes of the socket's stream, which is ciphertext with TLS.
  uint64_t get_sent_position() const { return sent_position_; }
  // How many of them the peer's kernel has acknowledged. Zero after an error.
  uint64_t query_acknowledged_position() const;
  // The time since the peer's kernel has acknowledged data or a keepalive. Zero for a Unix socket.
  Duration query_peer_silence() const;
  // Sends a keepalive after every second of silence. A vanished peer still has 2 minutes.
  void enable_frequent_keepalives();
  // The TCP segments that the socket has received, keepalives included. It wraps around.
  uint32_t query_received_segment_count() const;
  // Rounds down to whole TCP segments, unless `length` is below one or the socket has none.
  size_t round_to_segments(size_t length) const;

  // For the handshake. They never read ahead, and fail with kUnavailable, at the latest at `deadline`.
  Task<Status> receive_all(MutableBytes buffer, TimePoint deadline);
  Task<Status> send_all(Bytes data, TimePoint deadline);
  // Returns the client's identity.
  Task<Result<std::optional<std::string>>> accept_tls(std::shared_ptr<const TlsCredentials> credentials,
                                                      TimePoint deadline);
  // After accept_tls().
  std::optional<Role> get_client_role() const { return tls_->get_role(); }
  // Either side, as the credentials select. A failed authentication is kPermissionDenied.
  Task<Status> start_tls(std::shared_ptr<const TlsCredentials> credentials, std::string server_name,
                         TimePoint deadline);

 private:
  void handle_events(uint32_t events) override;
  size_t receive_ciphertext(MutableBytes buffer) override;
  size_t query_queued_length() const;
  size_t copy_read_ahead(std::span<const iovec> buffers);
  size_t receive_plaintext(std::span<iovec> buffers, size_t length, size_t read_ahead_length);
  size_t receive_from_socket(std::span<iovec> buffers, size_t length);
  size_t decrypt_input(const iovec& buffer);
  size_t send_to_socket(std::span<const iovec> buffers, bool has_more);
  void record_socket_error();
  size_t handle_send_result(ssize_t result);
  Status check_usable(TimePoint deadline) const;

  FileDescriptor socket_;
  const std::atomic<bool>* is_suspended_;
  EventLoop* loop_ = nullptr;
  ReadinessWaiter handshake_waiter_;
  DescriptorWatcher* watcher_ = &handshake_waiter_;
  std::unique_ptr<TlsSession> tls_;
  PayloadBuffer read_ahead_buffer_;  // Held only while read_ahead_ is not empty, so an idle connection has none.
  Bytes read_ahead_;
  uint64_t sent_position_ = 0;
  bool has_partial_record_ = false;
  bool is_readable_ = true;
  bool is_writable_ = true;
  bool has_peer_closed_ = false;
  bool is_input_finished_ = false;
  bool has_failed_ = false;
  bool is_peer_unreachable_ = false;
};

// How far to read ahead after a payload of `payload_length` bytes. Small messages are received many at a time and
// copied out; between large ones only the next header is buffered, so that their payloads are not copied.
constexpr size_t choose_read_ahead_length(size_t payload_length, size_t header_length) {
  return payload_length >= 64 * kKiB ? header_length : 128 * kKiB;
}

}  // namespace ecvol::nbd
