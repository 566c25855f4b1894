// An HTTP server on a listener that the caller has bound.
#pragma once

#include <httplib.h>

#include <thread>

#include "admin/json.h"
#include "io/socket.h"

namespace ecvol {

// Each connection has a thread and carries one request, so a blocked request delays no other. Threads are reused.
class HttpServer final : public httplib::Server {
 public:
  // Further connections wait in the listen queue.
  static constexpr size_t kMaxConnectionCount = 512;

  HttpServer();
  // Waits for the running requests.
  ~HttpServer() override;

  // Add the routes first.
  void start_serving(Listener listener);

 private:
  std::thread acceptor_;
};

// Sets the HTTP status and the body from a document or an error.
void set_json_response(httplib::Response& response, const Result<Json>& document);

}  // namespace ecvol
