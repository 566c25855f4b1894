#include "daemon/http_server.h"

#include <fcntl.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <vector>

namespace ecvol {
namespace {

constexpr size_t kMaxRequestBodySize = 64 * kKiB;
constexpr time_t kIdleTimeoutSeconds = 2;

// Starts a thread only when all others are busy, and keeps it until shutdown(). A thread's start and exit change the
// address space, which interrupts the pinned threads with TLB shootdowns. cpp-httplib calls it from the accepting
// thread only.
class ConnectionThreadPool final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve_connection) override {
    std::unique_lock lock(mutex_);
    connection_closed_.wait(lock, [this] { return connection_count_ < HttpServer::kMaxConnectionCount; });
    queued_connections_.push_back(std::move(serve_connection));
    if (++connection_count_ > threads_.size()) threads_.emplace_back([this] { serve_connections(); });
    connection_queued_.notify_one();
  }

  void shutdown() override {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    connection_queued_.notify_all();
    for (std::thread& thread : threads_) thread.join();
    threads_.clear();
  }

 private:
  void serve_connections() {
    std::unique_lock lock(mutex_);
    while (true) {
      connection_queued_.wait(lock, [this] { return is_stopping_ || !queued_connections_.empty(); });
      if (queued_connections_.empty()) return;
      const std::function<void()> serve_connection = std::move(queued_connections_.front());
      queued_connections_.pop_front();
      lock.unlock();
      serve_connection();
      lock.lock();
      --connection_count_;
      connection_closed_.notify_one();
    }
  }

  std::mutex mutex_;
  std::condition_variable connection_queued_;
  std::condition_variable connection_closed_;
  std::deque<std::function<void()>> queued_connections_;
  size_t connection_count_ = 0;  // Queued or being served.
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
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
  new_task_queue = [] { return new ConnectionThreadPool; };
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
