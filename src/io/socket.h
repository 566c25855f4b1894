// Socket addresses, listening and connecting. All sockets are non-blocking and close on exec.
#pragma once

#include <sys/socket.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "io/file_descriptor.h"

namespace ecvol {

struct HostPort {
  std::string host;  // A host name, or an IPv4 or IPv6 address without brackets.
  uint16_t port = 0;

  bool is_unix_socket() const { return host.starts_with('/'); }
};

// Accepts HOST:PORT and [IPV6]:PORT. Port 0 lets the kernel choose when listening.
Result<HostPort> parse_host_port(std::string_view text);
// Also accepts the absolute path of a Unix socket, which becomes the host. Only connect_to() can use that.
Result<HostPort> parse_endpoint(std::string_view text);
std::string format_host_port(const HostPort& address);

// An IPv4, IPv6 or Unix socket address.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = 0;
};

// Returns at least one address. Blocks while a host name is looked up.
Result<std::vector<SocketAddress>> resolve_address(const HostPort& address);
Result<SocketAddress> make_unix_address(const std::string& path);
// HOST:PORT with a numeric host, or the path of a Unix socket.
std::string format_address(const SocketAddress& address);
// True for 127.0.0.0/8, ::1 and Unix sockets; false for the wildcard addresses.
bool is_loopback(const SocketAddress& address);
// `query` is getsockname or getpeername.
SocketAddress query_address(int socket, decltype(getsockname)* query);
uint16_t get_port(const SocketAddress& address);

struct Listener {
  FileDescriptor socket;
  SocketAddress address;  // With the actual port.
};

// A Unix socket is accessible to its owner only, and replaces a socket file on which nothing listens.
Result<Listener> listen_on(const SocketAddress& address);
// Parses and resolves HOST:PORT and listens on its first address. Unless `allow_remote` is set, an address other than
// loopback fails with kPermissionDenied before anything is bound.
Result<Listener> listen_on(std::string_view host_port, bool allow_remote);

// Runs on an EventLoop and never blocks it. Fails with kUnavailable, at the latest at `deadline`.
Task<Result<FileDescriptor>> connect_to(HostPort address, TimePoint deadline);

// Reno moves 50% more bulk data than BBR on a local network, whose pacing also adds to the tail latency.
inline constexpr char kDefaultCongestionControl[] = "reno";
// Fails unless the kernel lets this process use the TCP congestion control `name`.
Result<std::string> parse_congestion_control(std::string_view name);
// Applies to the whole process. Call it before any thread that opens a socket starts.
void set_congestion_control(std::string name);

// Sets TCP_NODELAY, keepalive, TCP_USER_TIMEOUT and the congestion control. Does nothing on a Unix socket.
void configure_stream_socket(int socket);

// Raises the soft limit on open files to the hard limit.
void raise_descriptor_limit();

}  // namespace ecvol
