#include "daemon/http_server.h"

#include <fcntl.h>

#include <future>
#include <list>

namespace ecvol {
namespace {

constexpr size_t kMaxRequestBodySize = 64 * kKiB;
constexpr time_t kIdleTimeoutSeconds = 2;

// cpp-httplib calls it from the accepting thread only.
class ThreadPerConnectionQueue final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve_connection) override {
    while (true) {
      connections_.remove_if(
          [](const auto& connection) { return connection.wait_for(0s) == std::future_status::ready; });
      if (connections_.size() < HttpServer::kMaxConnectionCount) break;
      std::this_thread::sleep_for(5ms);
    }
    connections_.push_back(std::async(std::launch::async, std::move(serve_connection)));
  }
  void shutdown() override { connections_.clear(); }

 private:
  std::list<std::future<void>> connections_;
};

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOk:
      return 200;
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kOutOfRange:
      return 400;
    case ErrorCode::kNotFound:
    case ErrorCode::kUnimplemented:
      return 404;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kResourceExhausted:
      return 409;
    case ErrorCode::kAborted:
    case ErrorCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

}  // namespace

HttpServer::HttpServer() {
  new_task_queue = [] { return new ThreadPerConnectionQueue; };
  set_keep_alive_max_count(1);
  set_keep_alive_timeout(kIdleTimeoutSeconds);
  set_read_timeout(kIdleTimeoutSeconds);
  set_payload_max_length(kMaxRequestBodySize);
}

HttpServer::~HttpServer() {
  if (!acceptor_.joinable()) return;
  stop();
  acceptor_.join();
}

void HttpServer::start_serving(Listener listener) {
  // cpp-httplib closes the descriptor, and accepts in blocking mode.
  svr_sock_ = fcntl(listener.socket.get(), F_DUPFD_CLOEXEC, 0);
  ECVOL_CHECK(svr_sock_ >= 0 && fcntl(svr_sock_, F_SETFL, 0) == 0);
  acceptor_ = std::thread([this] { listen_after_bind(); });
  // stop() does nothing before this point.
  while (!is_running()) std::this_thread::sleep_for(100us);
}

void set_json_response(httplib::Response& response, const Result<Json>& document) {
  response.status = get_http_status(document.status().code());
  response.set_content(format_json(document.ok() ? *document : encode_error(document.status())) + "\n",
                       "application/json");
}

}  // namespace ecvol
