#include "admin/client.h"

#include <httplib.h>

#include <csignal>
#include <thread>

#include "admin/health.h"

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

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
  const Json arguments = {{"index", index},
                          {"address", address},
                          {"force", force},
                          {"accept_data_loss", accept_data_loss},
                          {"is_confirmed", true}};
  return send_request("disk/replace", arguments).status();
}

Status AdminClient::wait_for_rebuild(Duration timeout) const {
  const TimePoint deadline = Clock::now() + timeout;
  const AdminClient poll_client(endpoint_, std::min(timeout_, std::max<Duration>(timeout, 1s)));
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
