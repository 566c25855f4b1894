#include "daemon/http_server.h"

#include <absl/strings/match.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <vector>

#include "daemon/http_stream.h"
#include "io/connection_log.h"

namespace ecvol {
namespace {

constexpr size_t kMaxRequestBodySize = 64 * kKiB;
constexpr size_t kMaxRequestHeaderSize = 16 * kKiB;

// Of the connection that this thread serves. cpp-httplib passes no state of a connection to its routes.
thread_local AdminCaller current_caller;

AdminCaller identify_peer(int socket) {
  SocketAddress address{.length = sizeof(sockaddr_storage)};
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.length) != 0) return {};
  if (address.storage.ss_family != AF_UNIX) return {.origin = format_address(address)};
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return {};
  return {fmt::format("uid {}", peer.uid), Role::kOperator, fmt::format("process {}", peer.pid)};
}

// Starts a thread only when all others are busy, and keeps it until shutdown(). A thread's start and exit change the
// address space, which interrupts the pinned threads with TLB shootdowns. Only the accepting thread calls it.
class ConnectionThreadPool {
 public:
  ConnectionThreadPool(size_t max_thread_count, int thread_needed_event)
      : max_thread_count_(max_thread_count), thread_needed_event_(thread_needed_event) {
    start_thread();
  }

  void enqueue(std::function<void()> serve_connection) {
    std::unique_lock lock(mutex_);
    if (connection_count_ == threads_.size() && threads_.size() < max_thread_count_) {
      try {
        start_thread();
      } catch (const std::system_error& error) {
        spdlog::debug("an HTTP connection waits, because no thread can be started: {}", error.what());
      }
    }
    if (connection_count_ == threads_.size()) {
      eventfd_t count = 1;
      eventfd_write(thread_needed_event_, count);
      connection_closed_.wait(lock, [this] { return connection_count_ < threads_.size(); });
      eventfd_read(thread_needed_event_, &count);
    }
    ++connection_count_;
    queued_connections_.push_back(std::move(serve_connection));
    connection_queued_.notify_one();
  }

  void shutdown() {
    eventfd_write(thread_needed_event_, 1);
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    connection_queued_.notify_all();
    for (std::thread& thread : threads_) thread.join();
    threads_.clear();
  }

 private:
  void start_thread() {
    threads_.emplace_back([this] { serve_connections(); });
  }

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

  const size_t max_thread_count_;
  const int thread_needed_event_;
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

HttpServer::HttpServer(size_t max_connection_count)
    : max_connection_count_(max_connection_count),
      thread_needed_event_(eventfd(0, EFD_CLOEXEC)),
      stop_event_(eventfd(0, EFD_CLOEXEC)) {
  ECVOL_CHECK(thread_needed_event_ && stop_event_);
  set_error_handler([](const httplib::Request& request, httplib::Response& response) {
    if (response.status != 404 || !response.body.empty()) return;
    set_json_response(response,
                      make_error(ErrorCode::kNotFound, "no route for {} {:.100}", request.method, request.path));
  });
  set_payload_max_length(kMaxRequestBodySize);
  set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
    if (const Status status = authorizer_ ? authorizer_(request, current_caller) : Status(); !status.ok()) {
      set_json_response(response, status);
      response.status = 403;
      return HandlerResponse::Handled;
    }
    // cpp-httplib decompresses a body without a limit.
    if (!request.has_header("Content-Encoding")) return HandlerResponse::Unhandled;
    set_json_response(response, absl::InvalidArgumentError("a request must have no Content-Encoding"));
    response.status = 415;
    return HandlerResponse::Handled;
  });
}

HttpServer::~HttpServer() {
  if (!acceptor_.joinable()) return;
  eventfd_write(stop_event_.get(), 1);
  acceptor_.join();
}

Status HttpServer::set_tls_options(NbdTlsOptions options) {
  ECVOL_CHECK(!options.ca_file.empty());
  options.psk_file.clear();
  Result<std::shared_ptr<const nbd::TlsCredentials>> credentials = nbd::load_tls_credentials(options);
  ECVOL_RETURN_IF_ERROR(credentials.status());
  const std::scoped_lock lock(tls_mutex_);
  tls_credentials_ = *std::move(credentials);
  return {};
}

const AdminCaller& HttpServer::get_caller() {
  return current_caller;
}

void HttpServer::start_serving(Listener listener) {
  acceptor_ = std::thread([this, listener = std::move(listener)] { accept_connections(listener); });
}

// cpp-httplib's own loop closes the listener after most errors of accept().
void HttpServer::accept_connections(const Listener& listener) {
  constexpr int kRetryDelayMilliseconds = 250;
  ConnectionThreadPool pool(max_connection_count_, thread_needed_event_.get());
  std::array<pollfd, 2> entries{
      {{.fd = stop_event_.get(), .events = POLLIN}, {.fd = listener.socket.get(), .events = POLLIN}}};
  while (poll(entries.data(), entries.size(), -1) < 0 || entries[0].revents == 0) {
    const int socket = accept4(listener.socket.get(), nullptr, nullptr, SOCK_CLOEXEC);
    if (socket >= 0) {
      pool.enqueue([this, socket] { serve_connection(FileDescriptor(socket)); });
    } else if (errno != EAGAIN && errno != ECONNABORTED && errno != EINTR) {
      const std::string reason = std::generic_category().message(errno);
      get_connection_log()->warn("cannot accept a connection on {}: {}", format_address(listener.address), reason);
      poll(entries.data(), 1, kRetryDelayMilliseconds);
    }
  }
  pool.shutdown();
}

void HttpServer::serve_connection(FileDescriptor socket) {
  current_caller = identify_peer(socket.get());
  configure_stream_socket(socket.get());
  HttpStream stream(std::move(socket), kMaxRequestHeaderSize + kMaxRequestBodySize, thread_needed_event_.get());
  std::unique_lock lock(tls_mutex_);
  const std::shared_ptr<const nbd::TlsCredentials> credentials = tls_credentials_;
  lock.unlock();
  if (credentials != nullptr) {
    const Result<const nbd::TlsSession*> session = stream.accept_tls(credentials);
    if (absl::IsPermissionDenied(session.status()))
      get_connection_log()->warn("refused the admin client at {}: {}", current_caller.origin,
                                 get_message(session.status()));
    if (!session.ok()) return;
    current_caller.name = (*session)->get_identity().value_or("");
    current_caller.role = (*session)->get_role();
  }
  bool is_closed = false;
  process_request(stream, /*close_connection=*/true, is_closed, [](httplib::Request& request) {
    // Each range would copy the response, and Brotli's encoder takes tens of MiB.
    request.ranges.clear();
    const bool accepts_gzip = absl::StrContains(request.get_header_value("Accept-Encoding"), "gzip");
    request.headers.erase("Accept-Encoding");
    if (accepts_gzip) request.set_header("Accept-Encoding", "gzip");
  });
  stream.close_tls();
}

void set_json_response(httplib::Response& response, const Result<Json>& document) {
  response.status = get_http_status(document.status().code());
  response.set_content(format_json(document.ok() ? *document : encode_error(document.status())) + "\n",
                       "application/json");
}

}  // namespace ecvol
