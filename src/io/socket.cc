#include "io/socket.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "io/host_resolver.h"
#include "io/readiness_waiter.h"

namespace ecvol {
namespace {

using AddressList = std::vector<SocketAddress>;

template <typename T = sockaddr>
const T* view_address(const SocketAddress& address) {
  return reinterpret_cast<const T*>(&address.storage);
}

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

std::string& get_congestion_control() {
  static std::string& name = *new std::string(kDefaultCongestionControl);
  return name;
}

// Returns an errno, or zero.
int apply_congestion_control(int socket, const std::string& name) {
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0 ? 0 : errno;
}

FileDescriptor create_socket(const SocketAddress& address) {
  return FileDescriptor(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

bool is_host_character(char character) {
  return absl::ascii_isalnum(character) || std::string_view(".-_:%").find(character) != std::string_view::npos;
}

Result<AddressList> look_up_address(const HostPort& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int result = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries);
  if (result != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': {}", address.host, gai_strerror(result));
  }
  AddressList addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& resolved = addresses.emplace_back();
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
    resolved.length = entry->ai_addrlen;
  }
  freeaddrinfo(entries);
  // IPv4 first, so that "localhost" means the same to a listener on every system.
  std::ranges::partition(addresses, [](const SocketAddress& item) { return item.storage.ss_family == AF_INET; });
  return addresses;
}

Task<Result<AddressList>> resolve_without_blocking(HostPort address, TimePoint deadline) {
  if (address.is_unix_socket()) {
    const Result<SocketAddress> path = make_unix_address(address.host);
    if (!path.ok()) co_return path.status();
    co_return AddressList{*path};
  }
  if (Result<AddressList> numeric = look_up_address(address, AI_NUMERICHOST); numeric.ok()) co_return numeric;
  static HostResolver& resolver = *new HostResolver(resolve_address);
  co_return co_await resolver.resolve_host(std::move(address), deadline);
}

// Returns the errno of a connection attempt that is in progress, or zero.
Task<int> finish_connecting(int socket, TimePoint deadline) {
  EventLoop& loop = EventLoop::get_current();
  ReadinessWaiter waiter;
  if (!loop.watch_descriptor(socket, waiter).ok()) co_return ENOMEM;
  pollfd entry{.fd = socket, .events = POLLOUT};
  while (poll(&entry, 1, 0) <= 0 && get_time() < deadline) co_await waiter.wait_for_event(deadline);
  loop.unwatch_descriptor(socket);
  int error_number = ETIMEDOUT;
  socklen_t length = sizeof(error_number);
  if (entry.revents != 0) getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &length);
  co_return error_number;
}

void remove_stale_socket(const SocketAddress& address) {
  const char* const path = view_address<sockaddr_un>(address)->sun_path;
  struct stat file_status{};
  if (lstat(path, &file_status) != 0 || !S_ISSOCK(file_status.st_mode)) return;
  const FileDescriptor probe = create_socket(address);
  if (connect(probe.get(), view_address(address), address.length) != 0 && errno == ECONNREFUSED) unlink(path);
}

}  // namespace

Result<HostPort> parse_host_port(std::string_view text) {
  const auto reject = [text](std::string_view reason) {
    return make_error(ErrorCode::kInvalidArgument, "invalid address '{}': {}", absl::CHexEscape(std::string(text)),
                      reason);
  };
  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos || text.ends_with(']')) return reject("expected HOST:PORT");
  std::string_view host = text.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return reject("expected HOST:PORT, with an IPv6 address in brackets");
  }
  if (host.empty() || !std::ranges::all_of(host, is_host_character)) {
    return reject("the host must be a host name or an IP address");
  }
  HostPort address{.host = std::string(host)};
  const char* const end = text.data() + text.size();
  const std::from_chars_result parsed = std::from_chars(text.data() + separator + 1, end, address.port);
  if (parsed.ec != std::errc() || parsed.ptr != end) return reject("the port must be a number from 0 to 65535");
  return address;
}

Result<HostPort> parse_endpoint(std::string_view text) {
  if (!text.starts_with('/')) return parse_host_port(text);
  ECVOL_RETURN_IF_ERROR(make_unix_address(std::string(text)).status());
  return HostPort{.host = std::string(text)};
}

std::string format_host_port(const HostPort& address) {
  if (address.is_unix_socket()) return address.host;
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

Result<AddressList> resolve_address(const HostPort& address) {
  return look_up_address(address, 0);
}

Result<SocketAddress> make_unix_address(const std::string& path) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(unix_address.sun_path)) {
    return make_error(ErrorCode::kInvalidArgument, "socket path '{}' must have 1 to {} bytes", path,
                      sizeof(unix_address.sun_path) - 1);
  }
  path.copy(unix_address.sun_path, path.size());
  SocketAddress address{.length = sizeof(unix_address)};
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  return address;
}

std::string format_address(const SocketAddress& address) {
  if (address.storage.ss_family == AF_UNIX) return view_address<sockaddr_un>(address)->sun_path;
  char host[NI_MAXHOST] = "unknown";
  getnameinfo(view_address(address), address.length, host, sizeof(host), nullptr, 0, NI_NUMERICHOST);
  return format_host_port({host, get_port(address)});
}

bool is_loopback(const SocketAddress& address) {
  switch (address.storage.ss_family) {
    case AF_INET:
      return ntohl(view_address<sockaddr_in>(address)->sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
    case AF_INET6: {
      const in6_addr& host = view_address<sockaddr_in6>(address)->sin6_addr;
      return IN6_IS_ADDR_LOOPBACK(&host) || (IN6_IS_ADDR_V4MAPPED(&host) && host.s6_addr[12] == IN_LOOPBACKNET);
    }
    default:
      return address.storage.ss_family == AF_UNIX;
  }
}

SocketAddress query_address(int socket, decltype(getsockname)* query) {
  SocketAddress address{.length = sizeof(sockaddr_storage)};
  query(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.length);
  return address;
}

uint16_t get_port(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET) return ntohs(view_address<sockaddr_in>(address)->sin_port);
  if (address.storage.ss_family == AF_INET6) return ntohs(view_address<sockaddr_in6>(address)->sin6_port);
  return 0;
}

Result<Listener> listen_on(const SocketAddress& address) {
  const std::string context = "cannot listen on " + format_address(address);
  Listener listener{.socket = create_socket(address), .address = {.length = sizeof(sockaddr_storage)}};
  if (!listener.socket) return make_system_error(ErrorCode::kUnavailable, errno, context);
  const int socket = listener.socket.get();
  if (address.storage.ss_family == AF_UNIX) {
    remove_stale_socket(address);
    fchmod(socket, S_IRUSR | S_IWUSR);  // bind() gives the socket file this mode.
  } else {
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    // A connection that starts with a pacing congestion control keeps pacing after a change.
    configure_stream_socket(socket);
  }
  if (bind(socket, view_address(address), address.length) != 0 || listen(socket, SOMAXCONN) != 0 ||
      getsockname(socket, reinterpret_cast<sockaddr*>(&listener.address.storage), &listener.address.length) != 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, context);
  }
  return listener;
}

Result<Listener> listen_on(std::string_view host_port, bool allow_remote) {
  const Result<HostPort> parsed = parse_host_port(host_port);
  if (!parsed.ok()) return parsed.status();
  const Result<AddressList> addresses = resolve_address(*parsed);
  if (!addresses.ok()) return addresses.status();
  if (!allow_remote && !is_loopback(addresses->front())) {
    return make_error(ErrorCode::kPermissionDenied, "{} is not a loopback address", host_port);
  }
  return listen_on(addresses->front());
}

Task<Result<FileDescriptor>> connect_to(HostPort address, TimePoint deadline) {
  const Result<AddressList> addresses = co_await resolve_without_blocking(address, deadline);
  if (!addresses.ok()) co_return addresses.status();
  int error_number = 0;
  for (const SocketAddress& candidate : *addresses) {
    FileDescriptor socket = create_socket(candidate);
    if (!socket) {
      error_number = errno;
      continue;
    }
    configure_stream_socket(socket.get());
    // Otherwise this connection's local port would keep a restarted server from binding the same port.
    set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    error_number = connect(socket.get(), view_address(candidate), candidate.length) == 0 ? 0 : errno;
    if (error_number == EINPROGRESS) error_number = co_await finish_connecting(socket.get(), deadline);
    if (error_number == 0) co_return socket;
  }
  co_return make_system_error(ErrorCode::kUnavailable, error_number, "cannot connect to " + format_host_port(address));
}

Result<std::string> parse_congestion_control(std::string_view name) {
  std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  const FileDescriptor probe = create_socket({.storage = {.ss_family = AF_INET}});
  const int error_number = probe ? apply_congestion_control(probe.get(), lowercase_name) : errno;
  if (error_number == 0) return lowercase_name;
  if (!probe) return make_system_error(ErrorCode::kUnavailable, error_number, "cannot create a TCP socket");
  return make_error(ErrorCode::kInvalidArgument, "the TCP congestion control '{}' is not in the sysctl net.ipv4.{}",
                    absl::CHexEscape(lowercase_name),
                    error_number == EPERM ? "tcp_allowed_congestion_control" : "tcp_available_congestion_control");
}

void set_congestion_control(std::string name) {
  get_congestion_control() = std::move(name);
}

void configure_stream_socket(int socket) {
  if (apply_congestion_control(socket, get_congestion_control()) == EOPNOTSUPP) return;
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Detects a vanished peer after 2 minutes. Keepalives do not run while data is unacknowledged.
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 120'000);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 6);
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace ecvol
