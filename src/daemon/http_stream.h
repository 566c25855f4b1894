// The socket of one HTTP connection, with limits on what its client can consume.
#pragma once

#include <httplib.h>

#include "base/units.h"
#include "io/file_descriptor.h"
#include "nbd/tls.h"

namespace ecvol {

// Reads fail beyond `max_request_size`. Reads and writes fail once the connection has waited for the client for
// kMaxWaitTime in total, or for kMinWaitTime while `thread_needed_event` is readable. Idle time in the listen queue
// counts.
class HttpStream final : public httplib::Stream, private nbd::CiphertextSource {
 public:
  static constexpr std::chrono::milliseconds kMaxWaitTime = 10s;
  static constexpr std::chrono::milliseconds kMinWaitTime = 100ms;

  HttpStream(FileDescriptor socket, size_t max_request_size, int thread_needed_event);

  // Runs the server's side of the handshake. The following reads and writes are encrypted.
  Result<const nbd::TlsSession*> accept_tls(std::shared_ptr<const nbd::TlsCredentials> credentials);
  // Sends the end of an encrypted stream.
  void close_tls();

  // read() and write() wait by themselves.
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, size_t size) override;
  ssize_t write(const char* data, size_t size) override;
  // No route uses the addresses.
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_.get(); }

 private:
  size_t receive_ciphertext(MutableBytes buffer) override;
  ssize_t receive_bytes(void* data, size_t size);
  bool send_bytes(Bytes data);
  bool send_tls_output();
  // Returns false if the connection has used up its wait time.
  bool wait_for_client(short events);

  const FileDescriptor socket_;
  size_t remaining_request_size_;
  const int thread_needed_event_;
  Duration wait_time_{};
  std::unique_ptr<nbd::TlsSession> tls_;
  bool has_ciphertext_ended_ = false;
};

}  // namespace ecvol
