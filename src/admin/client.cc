#include "admin/client.h"

#include <fcntl.h>
#include <httplib.h>
#include <openssl/ssl.h>

#include <csignal>
#include <thread>

#include "admin/health.h"
#include "credentials/credential_files.h"
#include "io/socket.h"

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;
// httplib::Client takes a URL, and reads most IPv6 literals in it as host names.
using HttpClient = std::unique_ptr<httplib::ClientImpl>;

// Remembers the members that were being synchronized, so that an abandoned rebuild does not pass for a complete one.
class RebuildWatcher {
 public:
  // Returns what is still awaited, or an empty text.
  Result<std::string> describe_pending_work(const SetStatus& status) {
    if (!is_serving(status) || status.state == SetState::kUnavailable) {
      return "the set's state is " + get_name(status.state);
    }
    std::string pending;
    for (const MemberStatus& member : status.members) {
      const bool is_syncing =
          member.rebuild || member.state == MemberState::kRebuilding || member.state == MemberState::kCatchingUp;
      if (is_syncing) {
        std::string& target = incoming_addresses_[member.index];
        if (!member.incoming_address.empty() || target == member.address) target = member.incoming_address;
      }
      const auto entry = incoming_addresses_.find(member.index);
      if (entry == incoming_addresses_.end()) continue;
      if (member.state == MemberState::kFailed && member.incoming_address.empty()) {
        return make_error(ErrorCode::kFailedPrecondition, "member {} failed before it was in sync: {}", member.index,
                          member.reason);
      }
      if (is_syncing || member.state != MemberState::kInSync) {
        pending = fmt::format("member {} is {}", member.index,
                              member.incoming_address.empty() ? get_name(member.state) : "being copied");
      } else if (!entry->second.empty() && entry->second != member.address) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the copy of member {} to {} was abandoned; {} is still in use", member.index, entry->second,
                          member.address);
      } else {
        incoming_addresses_.erase(entry);
      }
    }
    if (pending.empty() && status.state == SetState::kRebuilding) pending = "damaged blocks are being repaired";
    const auto source = std::ranges::find_if(status.members, &MemberStatus::has_abandoned_copy);
    if (!pending.empty() || source == status.members.end()) return pending;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the copy of member {0} was abandoned; {1} is still in use. Repeat 'ecvol disk replace {0}', or "
                      "keep the disk with 'ecvol disk cancel {0}'",
                      source->index, source->address);
  }

 private:
  std::map<uint32_t, std::string> incoming_addresses_;  // By member index; empty unless a working disk is copied.
};

// Short only when the end is near, so that a wait of hours costs little CPU.
Duration choose_poll_interval(const SetStatus& status) {
  const bool is_end_distant = std::ranges::any_of(status.members, [&](const MemberStatus& member) {
    return member.rebuild &&
           (member.rebuild->eta_seconds > 5 || status.pacer_limit == "paused" || !member.is_reachable);
  });
  return is_end_distant ? 50ms : 2ms;
}

bool is_url(const std::string& endpoint) {
  return endpoint.starts_with("http://") || endpoint.starts_with("https://");
}

// httplib sends every host as the server name, where RFC 6066 forbids literals. GnuTLS refuses those of IPv6.
void omit_server_name(SSL_CTX* context) {
  SSL_CTX_set_info_callback(context, [](const SSL* session, int event, int /*result*/) {
    if (event == SSL_CB_HANDSHAKE_START) SSL_set_tlsext_host_name(const_cast<SSL*>(session), nullptr);
  });
}

Result<HttpClient> make_tls_client(const std::string& url, const std::string& credentials_directory) {
  if (credentials_directory.empty())
    return make_error(ErrorCode::kInvalidArgument, "'{}' needs --credentials or $ECVOL_CREDENTIALS", url);
  const Result<HostPort> address = parse_host_port(url.substr(url.find("//") + 2));
  ECVOL_RETURN_IF_ERROR(address.status());
  const CredentialFiles files(credentials_directory);
  for (const std::string& path : {files.ca_file, files.certificate_file, files.key_file}) {
    if (access(path.c_str(), R_OK) != 0)
      return make_system_error(ErrorCode::kUnauthenticated, errno, fmt::format("cannot read '{}'", path));
  }
  auto client =
      std::make_unique<httplib::SSLClient>(address->host, address->port, files.certificate_file, files.key_file);
  if (!client->is_valid()) {
    return make_error(ErrorCode::kUnauthenticated, "'{}' and '{}' are not a certificate and its key",
                      files.certificate_file, files.key_file);
  }
  if (address->host.find(':') != std::string::npos) omit_server_name(client->ssl_context());
  client->set_ca_cert_path(files.ca_file);
  client->set_tcp_nodelay(true);
  return HttpClient(std::move(client));
}

Result<HttpClient> make_http_client(const std::string& endpoint, const std::string& credentials_directory) {
  const std::string url = endpoint.substr(0, endpoint.find_last_not_of('/') + 1);
  if (endpoint.starts_with("https://")) return make_tls_client(url, credentials_directory);
  if (is_url(endpoint)) {
    const std::string authority = url.substr(std::min(url.size(), endpoint.find("//") + 2));
    const HostPort address = parse_host_port(authority).value_or(HostPort{authority, 80});
    return std::make_unique<httplib::ClientImpl>(address.host, address.port);
  }
  auto client = std::make_unique<httplib::ClientImpl>(endpoint, 80);
  client->set_address_family(AF_UNIX);
  client->set_default_headers({{"Host", "localhost"}});
  return client;
}

Status make_exchange_error(const std::string& endpoint, httplib::Error error) {
  if (error == httplib::Error::Connection) {
    if (!is_url(endpoint) && parse_host_port(endpoint).ok() && endpoint.find('/') == std::string::npos)
      return make_error(ErrorCode::kUnavailable, "'{0}' is no admin socket; a remote one is https://{0}", endpoint);
    const bool is_inaccessible = !is_url(endpoint) && access(endpoint.c_str(), W_OK) != 0;
    return make_error(ErrorCode::kUnavailable, "cannot connect to ecvold at '{}': {}", endpoint,
                      is_inaccessible ? std::strerror(errno) : "no process accepts connections there");
  }
  if (error == httplib::Error::SSLServerVerification || error == httplib::Error::SSLLoadingCerts) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the certificate at '{}' is of another authority, has expired or lacks that address", endpoint);
  }
  // In TLS 1.3 the server's refusal follows the end of the client's handshake.
  return make_error(ErrorCode::kUnavailable, "ecvold at '{}' closed the connection without an answer{}", endpoint,
                    endpoint.starts_with("https://") ? "; it does so for a foreign or expired client certificate" : "");
}

}  // namespace

AdminClient::AdminClient(std::string endpoint, Duration timeout, std::string credentials_directory)
    : endpoint_(std::move(endpoint)), timeout_(timeout), credentials_directory_(std::move(credentials_directory)) {
  std::signal(SIGPIPE, SIG_IGN);
}

AdminClient AdminClient::copy_with_deadline(TimePoint deadline) const {
  AdminClient client = *this;
  client.deadline_ = deadline;
  return client;
}

Result<Json> AdminClient::exchange_json(const std::string& operation, const Json* arguments) const {
  const Duration timeout =
      std::min<Duration>(timeout_, std::chrono::ceil<std::chrono::milliseconds>(deadline_ - Clock::now()));
  if (timeout <= Duration::zero()) return absl::DeadlineExceededError("the timeout has expired");
  const TimePoint deadline = Clock::now() + timeout;
  const Result<HttpClient> new_client = make_http_client(endpoint_, credentials_directory_);
  ECVOL_RETURN_IF_ERROR(new_client.status());
  const HttpClient& client = *new_client;
  client->set_connection_timeout(timeout);
  client->set_read_timeout(timeout);
  client->set_write_timeout(timeout);
  // Client::stop() would wait for a running connect or TLS handshake.
  FileDescriptor duplicate;
  std::optional<std::stop_callback<std::function<void()>>> stop_callback;
  if (stop_token_.stop_possible()) {
    client->set_socket_options([&](int socket) {
      stop_callback.reset();
      duplicate = FileDescriptor(fcntl(socket, F_DUPFD_CLOEXEC, 0));
      stop_callback.emplace(stop_token_, [&] { shutdown(duplicate.get(), SHUT_RDWR); });
    });
  }
  if (stop_token_.stop_requested()) return absl::CancelledError("the request was cancelled");
  const std::string path = "/v1/" + operation;
  const httplib::Result response =
      arguments != nullptr ? client->Post(path, format_json(*arguments), "application/json") : client->Get(path);
  if (!response) {
    if (Clock::now() >= deadline - 1ms) {
      return make_error(ErrorCode::kDeadlineExceeded, "ecvold at '{}' did not answer within {} s{}", endpoint_,
                        to_seconds(timeout), arguments != nullptr ? "; the request may still take effect" : "");
    }
    return make_exchange_error(endpoint_, response.error());
  }
  Json document = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) {
    return make_error(ErrorCode::kUnimplemented, "'{}' answered {} with HTTP status {} and no JSON document", endpoint_,
                      path, response->status);
  }
  if (response->status != 200) return decode_error(document);
  return document;
}

std::optional<std::string> AdminClient::get_remote_host() const {
  constexpr std::string_view kScheme = "https://";
  if (!endpoint_.starts_with(kScheme)) return std::nullopt;
  const Result<HostPort> address =
      parse_host_port(endpoint_.substr(kScheme.size(), endpoint_.find('/', kScheme.size()) - kScheme.size()));
  return address.ok() ? std::optional(address->host) : std::nullopt;
}

Result<Json> AdminClient::get_status_json() const {
  return exchange_json("status", nullptr);
}

Result<SetStatus> AdminClient::get_status() const {
  return decode_json<SetStatus>(get_status_json());
}

Result<Json> AdminClient::send_request(const std::string& operation, const Json& arguments) const {
  return exchange_json(operation, &arguments);
}

Result<std::vector<VolumeInfo>> AdminClient::list_volumes() const {
  return decode_json<std::vector<VolumeInfo>>(send_request("volume/list"));
}

Status AdminClient::create_volume(const std::string& name, uint64_t size) const {
  return send_request("volume/create", {{"name", name}, {"size_bytes", size}}).status();
}

Status AdminClient::resize_volume(const std::string& name, uint64_t size) const {
  return send_request("volume/resize", {{"name", name}, {"size_bytes", size}}).status();
}

Status AdminClient::delete_volume(const std::string& name) const {
  return send_request("volume/delete", {{"name", name}}).status();
}

Status AdminClient::replace_disk(uint32_t index, const std::string& address, bool force, bool accept_data_loss) const {
  const Json arguments = {{"index", index},
                          {"address", address},
                          {"force", force},
                          {"accept_data_loss", accept_data_loss},
                          {"is_confirmed", true}};
  return send_request("disk/replace", arguments).status();
}

Status AdminClient::wait_for_rebuild(Duration timeout) const {
  const TimePoint deadline = Clock::now() + timeout;
  const AdminClient poll_client(endpoint_, std::min(timeout_, std::max<Duration>(timeout, 1s)), credentials_directory_);
  RebuildWatcher watcher;
  while (true) {
    const Result<SetStatus> status = poll_client.get_status();
    ECVOL_RETURN_IF_ERROR(status.status());
    const Result<std::string> pending = watcher.describe_pending_work(*status);
    if (!pending.ok() || pending->empty()) return pending.status();
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kDeadlineExceeded, "timeout after {} s: {}", to_seconds(timeout), *pending);
    }
    std::this_thread::sleep_until(std::min<TimePoint>(Clock::now() + choose_poll_interval(*status), deadline));
  }
}

}  // namespace ecvol
