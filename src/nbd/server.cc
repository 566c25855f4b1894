#include "nbd/server.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <list>

#include "io/acceptor.h"
#include "io/connection_log.h"
#include "nbd/transmission.h"

namespace ecvol {
namespace {

enum class StopMode : uint8_t { kNone, kDrain, kClose };

// The part of a connection that other threads can reach. It moves from the handshake loop to the export's loop.
struct Connection : std::enable_shared_from_this<Connection> {
  explicit Connection(FileDescriptor socket)
      : local_address(query_address(socket.get(), getsockname)),
        peer_address(query_address(socket.get(), getpeername)),
        channel(std::move(socket), &is_suspended) {}

  // Thread-safe. Makes the connection act on stop_mode and on changes of the server's state. It does nothing while the
  // connection is between two loops, because it checks both when it arrives.
  void post_notification() {
    EventLoop* const target = loop.load();
    if (target == nullptr) return;
    target->post([self = shared_from_this(), target] {
      if (self->loop.load() != target) return;
      self->apply_stop_mode();
      self->channel.notify_watcher();
    });
  }

  void apply_stop_mode() {
    const StopMode mode = stop_mode.load();
    if (mode == StopMode::kNone) return;
    if (transmission == nullptr) {
      channel.close();
    } else if (mode == StopMode::kDrain) {
      transmission->drain();
    } else {
      transmission->close();
    }
  }

  const SocketAddress local_address;
  const SocketAddress peer_address;
  std::atomic<bool> is_suspended = false;
  std::atomic<EventLoop*> loop = nullptr;
  std::atomic<StopMode> stop_mode = StopMode::kNone;
  // Used on `loop` only.
  nbd::Channel channel;
  nbd::Transmission* transmission = nullptr;
  // Guarded by the server's mutex.
  std::optional<NbdConnectionInfo> info;  // Set after the handshake.
  const NbdExport* export_handle = nullptr;
};

NbdClientInfo describe_peer(const SocketAddress& address) {
  return {.peer_address = address.storage.ss_family == AF_UNIX ? "unix socket" : format_address(address),
          .is_loopback = is_loopback(address)};
}

}  // namespace

class NbdServer::Implementation {
 public:
  using ConnectionFilter = std::function<bool(const Connection&)>;

  Implementation(EventLoop& handshake_loop, NbdExportProvider& provider, NbdServerOptions options,
                 std::shared_ptr<const nbd::TlsCredentials> tls_credentials)
      : handshake_loop_(handshake_loop),
        provider_(provider),
        options_(std::move(options)),
        memory_budget_(options_.max_total_bytes, options_.max_bytes_per_export, options_.guaranteed_bytes_per_export),
        tls_credentials_(std::move(tls_credentials)),
        is_tls_required_(options_.tls.is_required) {}

  void set_tls_credentials(std::shared_ptr<const nbd::TlsCredentials> credentials, bool is_required) {
    handshake_loop_.post([this, credentials = std::move(credentials), is_required] {
      tls_credentials_ = credentials;
      is_tls_required_ = is_required;
    });
  }

  void set_max_connection_count(size_t count) { max_connection_count_ = count; }

  void add_listener(Listener listener) {
    handshake_loop_.post([this, listener = std::move(listener)]() mutable {
      if (is_draining_) return;
      acceptors_.emplace_back(std::move(listener), [this](FileDescriptor socket) { serve_socket(std::move(socket)); });
    });
  }

  void add_connection(FileDescriptor socket) {
    handshake_loop_.post([this, socket = std::move(socket)]() mutable {
      if (!is_draining_) serve_socket(std::move(socket));
    });
  }

  std::vector<NbdConnectionInfo> list_connections() const {
    const std::lock_guard lock(mutex_);
    std::vector<NbdConnectionInfo> infos;
    for (const auto& [serial, connection] : connections_) {
      if (connection->info) infos.push_back(*connection->info);
    }
    return infos;
  }

  Task<bool> has_responsive_peer(Duration max_silence) const {
    std::vector<std::shared_ptr<Connection>> connections;
    {
      const std::lock_guard lock(mutex_);
      for (const auto& [serial, connection] : connections_) {
        if (connection->info) connections.push_back(connection);
      }
    }
    for (const std::shared_ptr<Connection>& connection : connections) {
      EventLoop* const loop = connection->loop.load();
      const auto is_responsive = [&] {
        return connection->loop.load() == loop && connection->channel.is_open() &&
               connection->channel.query_peer_silence() <= max_silence;
      };
      if (loop != nullptr && co_await call_on(*loop, is_responsive)) co_return true;
    }
    co_return false;
  }

  // Returns when the selected connections have ended, or at `deadline`.
  Task<> stop_connections(ConnectionFilter filter, StopMode mode, TimePoint deadline = kNoDeadline) {
    std::vector<uint64_t> serials;
    {
      const std::lock_guard lock(mutex_);
      for (const auto& [serial, connection] : connections_) {
        if (!filter(*connection)) continue;
        serials.push_back(serial);
        connection->stop_mode.store(std::max(connection->stop_mode.load(), mode));
        connection->post_notification();
      }
    }
    co_await connection_ended_.wait_until(
        [this, &serials] {
          const std::lock_guard lock(mutex_);
          while (!serials.empty() && !connections_.contains(serials.back())) serials.pop_back();
          return serials.empty();
        },
        deadline);
  }

  Task<> drain(Duration timeout) {
    // Runs after the listeners and connections that were added before.
    Executor& origin = Executor::get_current();
    co_await switch_to(handshake_loop_);
    is_draining_ = true;
    acceptors_.clear();
    const ConnectionFilter select_all = [](const Connection&) { return true; };
    co_await stop_connections(select_all, StopMode::kDrain, get_time() + timeout);
    co_await stop_connections(select_all, StopMode::kClose);
    co_await switch_to(origin);
  }

  void set_traffic_suspended(bool is_suspended, NbdPeerFilter peer_filter) {
    const std::lock_guard lock(mutex_);
    is_suspended_ = is_suspended;
    peer_filter_ = std::move(peer_filter);
    for (const auto& [serial, connection] : connections_) {
      update_suspension(*connection);
      connection->post_notification();
    }
  }

 private:
  // Requires the mutex.
  void update_suspension(Connection& connection) const {
    connection.is_suspended =
        is_suspended_ || (peer_filter_ && peer_filter_(connection.local_address, connection.peer_address));
  }

  DetachedTask serve_socket(FileDescriptor socket) {
    configure_stream_socket(socket.get());
    const auto connection = std::make_shared<Connection>(std::move(socket));
    const NbdClientInfo client = describe_peer(connection->peer_address);
    const uint64_t serial = next_serial_++;
    if (!register_connection(serial, connection)) {
      provider_.report_refusal(client,
                               make_error(ErrorCode::kResourceExhausted, "the limit of {} connections is reached",
                                          max_connection_count_.load()));
      co_return;
    }
    if (Result<nbd::Session> session = co_await negotiate(serial, *connection, client); session.ok()) {
      co_await transmit(*connection, *session);
    } else {
      get_connection_log()->debug("the NBD handshake of {} ended: {}", client.peer_address,
                                  get_message(session.status()));
      connection->channel.close();
    }
    // The server may be destroyed as soon as the mutex is released.
    const std::lock_guard lock(mutex_);
    connections_.erase(serial);
    connection_ended_.notify_all();
  }

  // At the limit, the oldest unfinished handshake is closed, so that idle sockets cannot lock clients out.
  bool register_connection(uint64_t serial, const std::shared_ptr<Connection>& connection) {
    const std::lock_guard lock(mutex_);
    if (connections_.size() >= max_connection_count_) {
      const auto oldest = std::ranges::find_if(
          handshakes_, [](const auto& entry) { return entry.second->stop_mode.load() == StopMode::kNone; });
      if (oldest == handshakes_.end()) return false;
      oldest->second->stop_mode.store(StopMode::kClose);
      oldest->second->post_notification();
      handshakes_.erase(oldest);
    }
    update_suspension(*connection);
    connection->loop.store(&handshake_loop_);
    connections_.emplace(serial, connection);
    handshakes_.emplace(serial, connection.get());
    return true;
  }

  Task<Result<nbd::Session>> negotiate(uint64_t serial, Connection& connection, NbdClientInfo client) {
    Result<nbd::Session> session;
    if (const Status status = connection.channel.attach(); status.ok()) {
      session = co_await nbd::negotiate_session(connection.channel, std::move(client),
                                                {.provider = &provider_,
                                                 .tls_credentials = tls_credentials_,
                                                 .is_tls_required = is_tls_required_,
                                                 .deadline = get_time() + options_.handshake_timeout});
    } else {
      session = status;
    }
    handshakes_.erase(serial);
    connection.loop.store(nullptr);
    connection.channel.detach();
    co_return session;
  }

  Task<> transmit(Connection& connection, const nbd::Session& session) {
    {
      const std::lock_guard lock(mutex_);
      connection.info = {.export_name = session.export_name, .client = session.client};
      connection.export_handle = session.export_handle.get();
    }
    co_await switch_to(session.export_handle->get_executor());
    nbd::Transmission transmission(connection.channel, session,
                                   {.options = options_,
                                    .memory_budget = memory_budget_,
                                    .backlog_budget = backlog_budget_,
                                    .slow_payload_budget = slow_payload_budget_,
                                    .post_notification = [&connection] { connection.post_notification(); }});
    connection.transmission = &transmission;
    connection.loop.store(&EventLoop::get_current());
    connection.apply_stop_mode();
    co_await transmission.run();
    connection.loop.store(nullptr);
    const std::lock_guard lock(mutex_);
    connection.export_handle = nullptr;
  }

  EventLoop& handshake_loop_;
  NbdExportProvider& provider_;
  const NbdServerOptions options_;
  nbd::MemoryBudget memory_budget_;
  nbd::MemoryBudget backlog_budget_{options_.max_total_bytes / 2, options_.max_bytes_per_export, 0};
  nbd::MemoryBudget slow_payload_budget_{std::max<uint64_t>(options_.max_total_bytes / 2, kNbdMaxPayloadSize),
                                         options_.max_bytes_per_export, options_.guaranteed_bytes_per_export};
  std::atomic<size_t> max_connection_count_ = options_.max_connection_count;

  // Used on the handshake loop only.
  std::shared_ptr<const nbd::TlsCredentials> tls_credentials_;
  bool is_tls_required_;
  std::list<Acceptor> acceptors_;
  bool is_draining_ = false;
  uint64_t next_serial_ = 0;
  absl::btree_map<uint64_t, Connection*> handshakes_;  // The unfinished ones, by serial.

  mutable std::mutex mutex_;
  bool is_suspended_ = false;
  NbdPeerFilter peer_filter_;
  absl::btree_map<uint64_t, std::shared_ptr<Connection>> connections_;
  Notifier connection_ended_;
};

NbdServer::NbdServer(std::unique_ptr<Implementation> implementation) : implementation_(std::move(implementation)) {}

NbdServer::~NbdServer() = default;

Result<std::unique_ptr<NbdServer>> NbdServer::create(EventLoop& handshake_loop, NbdExportProvider& provider,
                                                     NbdServerOptions options) {
  ECVOL_CHECK(std::min({options.max_bytes_per_connection, options.max_bytes_per_export, options.max_total_bytes}) >=
              kNbdMaxPayloadSize);
  Result<std::shared_ptr<const nbd::TlsCredentials>> credentials = nbd::load_tls_credentials(options.tls);
  if (!credentials.ok()) return credentials.status();
  return std::unique_ptr<NbdServer>(
      new NbdServer(std::make_unique<Implementation>(handshake_loop, provider, std::move(options), *credentials)));
}

Status NbdServer::set_tls_options(const NbdTlsOptions& options) {
  Result<std::shared_ptr<const nbd::TlsCredentials>> credentials = nbd::load_tls_credentials(options);
  if (credentials.ok()) implementation_->set_tls_credentials(*credentials, options.is_required);
  return credentials.status();
}

void NbdServer::set_max_connection_count(size_t count) {
  implementation_->set_max_connection_count(count);
}

void NbdServer::add_listener(Listener listener) {
  implementation_->add_listener(std::move(listener));
}

void NbdServer::add_connection(FileDescriptor socket) {
  implementation_->add_connection(std::move(socket));
}

std::vector<NbdConnectionInfo> NbdServer::list_connections() const {
  return implementation_->list_connections();
}

Task<bool> NbdServer::has_responsive_peer(Duration max_silence) const {
  return implementation_->has_responsive_peer(max_silence);
}

Task<> NbdServer::close_connections() {
  return implementation_->stop_connections([](const Connection&) { return true; }, StopMode::kClose);
}

Task<> NbdServer::close_revoked_connections() {
  return implementation_->stop_connections(
      [](const Connection& connection) {
        return connection.export_handle != nullptr && connection.export_handle->is_revoked();
      },
      StopMode::kClose);
}

Task<> NbdServer::drain(Duration timeout) {
  return implementation_->drain(timeout);
}

void NbdServer::set_traffic_suspended(bool is_suspended, NbdPeerFilter peer_filter) {
  implementation_->set_traffic_suspended(is_suspended, std::move(peer_filter));
}

}  // namespace ecvol
