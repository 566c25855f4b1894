// An NBD server: fixed newstyle negotiation, STARTTLS, simple and structured replies, and base:allocation.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "io/socket.h"
#include "nbd/export.h"
#include "nbd/tls.h"

namespace ecvol {

struct NbdServerOptions {
  NbdTlsOptions tls;
  size_t max_connection_count = 8192;
  Duration handshake_timeout = 10s;
  // Closes a connection that takes longer to send one write payload or to receive one reply.
  Duration transfer_timeout = 60s;
  // Closes a connection that transfers nothing for this long, while it holds memory that another one waits for.
  Duration stall_timeout = 2s;
  // A connection yields its event loop after it has received or sent this much. A request of one block counts as 1 KiB.
  uint64_t max_bytes_per_turn = 128 * kKiB;
  // The limits of a connection apply to its reads and to its other requests separately. It is not read while it is at
  // this one, or while a write waits for memory.
  size_t max_requests_per_connection = 1024;
  // Payload memory. Each connection may always use guaranteed_bytes_per_connection, whatever the others hold; what it
  // uses beyond that counts toward its export name's limit and the total. Each limit is at least kNbdMaxPayloadSize.
  uint64_t guaranteed_bytes_per_connection = 256 * kKiB;
  uint64_t max_bytes_per_connection = 64 * kMiB;
  uint64_t max_bytes_per_export = 128 * kMiB;
  uint64_t max_total_bytes = kGiB;
  // An export may use this much beyond its connections' guarantees even when the total is reached.
  uint64_t guaranteed_bytes_per_export = 2 * kMiB;
};

using NbdPeerFilter = std::function<bool(const SocketAddress& local, const SocketAddress& peer)>;

struct NbdConnectionInfo {
  std::string export_name;
  NbdClientInfo client;
};

// Thread-safe; the tasks may be awaited on any executor. Await drain() before destroying the server or the provider, or
// stopping an event loop that they use.
class NbdServer {
 public:
  // `handshake_loop` accepts connections and negotiates, TLS included. Fails for unusable TLS files.
  static Result<std::unique_ptr<NbdServer>> create(EventLoop& handshake_loop, NbdExportProvider& provider,
                                                   NbdServerOptions options = {});
  ~NbdServer();

  // Reads the files again, for connections that are accepted later. An error changes nothing.
  Status set_tls_options(const NbdTlsOptions& options);

  // Replaces the option of this name. Connections beyond it stay open.
  void set_max_connection_count(size_t count);

  void add_listener(Listener listener);
  // Serves a connected, non-blocking socket.
  void add_connection(FileDescriptor socket);

  // Connections that have completed the handshake.
  std::vector<NbdConnectionInfo> list_connections() const;
  // Whether the peer of one of those has sent a packet within `max_silence`.
  Task<bool> has_responsive_peer(Duration max_silence) const;
  // Closes the current connections without further replies, and keeps listening. Returns when
  // their started requests have finished and their export handles are released.
  Task<> close_connections();
  // The same for the connections whose handles are revoked.
  Task<> close_revoked_connections();
  // For SIGTERM: stops listening and reading, answers the started requests and closes. After `timeout` it closes the
  // remaining connections without replies. Returns when every export handle is released.
  Task<> drain(Duration timeout = 5s);
  // Fault injection: while suspended, connections stay open but nothing is received or sent, as in a network partition.
  // A `peer_filter` also suspends the current and later connections that it selects.
  void set_traffic_suspended(bool is_suspended, NbdPeerFilter peer_filter = nullptr);

 private:
  class Implementation;
  explicit NbdServer(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ecvol
