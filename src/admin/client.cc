#include "admin/client.h"

#include <httplib.h>

#include <csignal>
#include <set>
#include <thread>

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

// A status request costs about 0.2 ms of CPU. It is sent at the short interval only when the end is near.
constexpr Duration kShortPollInterval = 2ms;
constexpr Duration kLongPollInterval = 100ms;
constexpr uint64_t kShortPollEtaSeconds = 5;

httplib::Client make_http_client(const std::string& endpoint, Duration timeout) {
  const bool is_url = endpoint.starts_with("http://");
  httplib::Client client =
      is_url ? httplib::Client(endpoint.substr(0, endpoint.find_last_not_of('/') + 1)) : httplib::Client(endpoint, 80);
  if (!is_url) {
    client.set_address_family(AF_UNIX);
    client.set_default_headers({{"Host", "localhost"}});
  }
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  return client;
}

Status make_connect_error(const std::string& endpoint) {
  const bool is_inaccessible = !endpoint.starts_with("http://") && access(endpoint.c_str(), W_OK) != 0;
  return make_error(ErrorCode::kUnavailable, "cannot connect to ecvold at '{}': {}", endpoint,
                    is_inaccessible ? std::strerror(errno) : "no process accepts connections there");
}

}  // namespace

AdminClient::AdminClient(std::string endpoint, Duration timeout) : endpoint_(std::move(endpoint)), timeout_(timeout) {
  std::signal(SIGPIPE, SIG_IGN);
}

Result<Json> AdminClient::exchange_json(const std::string& operation, const Json* arguments) const {
  const TimePoint deadline = Clock::now() + timeout_;
  httplib::Client client = make_http_client(endpoint_, timeout_);
  const std::string path = "/v1/" + operation;
  const httplib::Result response =
      arguments != nullptr ? client.Post(path, format_json(*arguments), "application/json") : client.Get(path);
  if (!response) {
    if (Clock::now() >= deadline - 1ms) {
      return make_error(ErrorCode::kDeadlineExceeded, "ecvold at '{}' did not answer within {} s{}", endpoint_,
                        to_seconds(timeout_), arguments != nullptr ? "; the request may still take effect" : "");
    }
    if (response.error() == httplib::Error::Connection) return make_connect_error(endpoint_);
    return make_error(ErrorCode::kUnavailable, "ecvold at '{}' closed the connection without an answer", endpoint_);
  }
  Json document = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) {
    return make_error(ErrorCode::kUnimplemented, "'{}' answered {} with HTTP status {} and no JSON document", endpoint_,
                      path, response->status);
  }
  if (response->status != 200) return decode_error(document);
  return document;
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
  const Json arguments = {
      {"index", index}, {"address", address}, {"force", force}, {"accept_data_loss", accept_data_loss}};
  return send_request("disk/replace", arguments).status();
}

Status AdminClient::wait_for_rebuild(Duration timeout) const {
  const TimePoint deadline = Clock::now() + timeout;
  const AdminClient poll_client(endpoint_, std::min(timeout_, std::max<Duration>(timeout, 1s)));
  std::set<uint32_t> awaited_indexes;
  while (true) {
    const Result<SetStatus> status = poll_client.get_status();
    if (!status.ok()) return status.status();
    std::string pending;
    if (!status->is_active || status->state == SetState::kRecovering || status->state == SetState::kUnavailable) {
      pending = fmt::format("the set's state is {}", get_name(status->state));
    }
    Duration interval = kShortPollInterval;
    for (const MemberStatus& member : status->members) {
      const bool is_syncing =
          member.rebuild || member.state == MemberState::kRebuilding || member.state == MemberState::kCatchingUp;
      if (is_syncing) awaited_indexes.insert(member.index);
      if (!awaited_indexes.contains(member.index) || (!is_syncing && member.state == MemberState::kInSync)) continue;
      if (member.state == MemberState::kFailed) {
        return make_error(ErrorCode::kFailedPrecondition, "member {} failed before it was in sync: {}", member.index,
                          member.reason);
      }
      pending = fmt::format("member {} is {}", member.index,
                            member.incoming_address.empty() ? get_name(member.state) : "being copied");
      if (member.rebuild && member.rebuild->eta_seconds > kShortPollEtaSeconds) interval = kLongPollInterval;
    }
    if (pending.empty()) return {};
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kDeadlineExceeded, "timeout after {} s: {}", to_seconds(timeout), pending);
    }
    std::this_thread::sleep_until(std::min<TimePoint>(Clock::now() + interval, deadline));
  }
}

}  // namespace ecvol
