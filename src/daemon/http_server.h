// An HTTP server on a listener that the caller has bound.
#pragma once

#include <httplib.h>

#include <mutex>
#include <thread>

#include "admin/json.h"
#include "daemon/admin_caller.h"
#include "io/socket.h"
#include "nbd/tls.h"

namespace ecvol {

// Each connection has a thread and carries one request, so a blocked request delays no other. Threads are reused.
class HttpServer final : public httplib::Server {
 public:
  // For a server whose requests may block.
  static constexpr size_t kMaxConnectionCount = 512;
  // For a server that answers from memory.
  static constexpr size_t kDefaultConnectionCount = 32;

  // Further connections wait in the listen queue, and displace those whose clients are slow.
  explicit HttpServer(size_t max_connection_count = kDefaultConnectionCount);
  // Waits for the running requests.
  ~HttpServer() override;

  // An error refuses the request with the status 403, before its body is read.
  using Authorizer = std::function<Status(const httplib::Request&, const AdminCaller&)>;
  // Precedes start_serving().
  void set_authorizer(Authorizer authorizer) { authorizer_ = std::move(authorizer); }
  // Thread-safe. The following connections need TLS, and a certificate of the authority in `options`.
  Status set_tls_options(NbdTlsOptions options);
  // In a route: the holder of the client's certificate, or the operator on a Unix socket.
  static const AdminCaller& get_caller();

  // Add the routes first.
  void start_serving(Listener listener);

 private:
  void accept_connections(const Listener& listener);
  void serve_connection(FileDescriptor socket);

  const size_t max_connection_count_;
  const FileDescriptor thread_needed_event_;  // Readable while a connection waits for a thread, or the server stops.
  const FileDescriptor stop_event_;
  Authorizer authorizer_;
  std::mutex tls_mutex_;
  std::shared_ptr<const nbd::TlsCredentials> tls_credentials_;
  std::thread acceptor_;
};

// Sets the HTTP status and the body from a document or an error.
void set_json_response(httplib::Response& response, const Result<Json>& document);

}  // namespace ecvol
