#include "agent/controllers.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/notifier.h"
#include "base/task_group.h"
#include "nbd/export_name.h"

namespace ecvol::agent {
namespace {

// Linux repeats a SYN after 1 s and 3 s. A new attempt finds a server that has returned sooner than the second would.
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kHandshakeTimeout = 5s;
// The delay between the attempts on one controller grows with the search's duration, within these limits.
constexpr Duration kMinAttemptDelay = 20ms;
constexpr Duration kMaxAttemptDelay = 500ms;
constexpr Duration kCancellationPollInterval = 50ms;
// When one set has answered, the others get this long to list their volumes.
constexpr Duration kOtherSetsTimeout = 1s;
constexpr Duration kReloadInterval = 1s;
// It fits between the expiry of a blocked request and the bound of P4.
constexpr Duration kReadinessTimeout = 1s;

// Empty if `volume` has no identity.
std::string get_set_uuid(const std::string& volume) {
  const std::string identity = parse_export_name(volume).value_or(ExportName()).identity;
  return identity.substr(0, identity.find(':'));
}

struct Candidate {
  HostPort address;
  FileDescriptor socket;  // A duplicate of the current attempt's socket, through which the search ends that attempt.
  Status error{ErrorCode::kUnavailable, "no answer"};
};

// Shared with the attempts, which can outlive the search.
template <typename T>
struct Search {
  std::vector<Candidate> candidates;
  std::optional<Result<T>> result;
  bool is_finished = false;
  Notifier changed;
};

template <typename T, typename Attempt>
DetachedTask try_candidate(std::shared_ptr<Search<T>> search, Candidate& candidate, Attempt attempt,
                           std::shared_ptr<const nbd::TlsCredentials> credentials) {
  const TimePoint start_time = get_time();
  while (!search->is_finished) {
    Result<FileDescriptor> socket = co_await connect_to(candidate.address, get_time() + kConnectTimeout);
    if (search->is_finished) break;
    Result<T> result = socket.ok() ? Result<T>() : socket.status();
    if (socket.ok()) {
      candidate.socket = FileDescriptor(fcntl(socket->get(), F_DUPFD_CLOEXEC, 0));
      result = co_await attempt(*std::move(socket), candidate.address, {credentials, candidate.address.host});
      candidate.socket = {};
    }
    if (search->is_finished) break;
    search->changed.notify_all();
    if (result.ok() || absl::IsNotFound(result.status()) || absl::IsPermissionDenied(result.status())) {
      search->result = std::move(result);
      search->is_finished = true;
      break;
    }
    candidate.error = result.status();
    co_await sleep_for(std::clamp((get_time() - start_time) / 10, kMinAttemptDelay, kMaxAttemptDelay));
  }
}

Status make_search_error(ErrorCode code, const std::vector<Candidate>& candidates) {
  const auto append_error = [](std::string* text, const Candidate& candidate) {
    *text += fmt::format("{}: {}", format_host_port(candidate.address), get_message(candidate.error));
  };
  return make_error(code, "no active controller answers ({})", absl::StrJoin(candidates, "; ", append_error));
}

Task<Result<ControllerConnection>> negotiate_export(FileDescriptor socket, HostPort address, NbdClientOptions options) {
  Result<std::unique_ptr<NbdClient>> client = co_await NbdClient::negotiate(std::move(socket), std::move(options));
  if (!client.ok()) co_return client.status();
  co_return ControllerConnection{*std::move(client), format_host_port(address)};
}

// Lowers `end_time` when `listing` has succeeded.
Task<Result<std::vector<std::string>>> limit_other_sets(Task<Result<std::vector<std::string>>> listing,
                                                        TimePoint& end_time) {
  Result<std::vector<std::string>> replies = co_await listing;
  if (replies.ok()) end_time = std::min(end_time, get_time() + kOtherSetsTimeout);
  co_return replies;
}

// Runs a handshake that ends without a transmission phase.
template <typename T>
Task<Result<T>> run_handshake(FileDescriptor socket, nbd::ClientTls tls,
                              std::function<Task<Result<T>>(nbd::ClientHandshake&)> exchange) {
  nbd::Channel channel(std::move(socket));
  ECVOL_CO_RETURN_IF_ERROR(channel.attach());
  nbd::ClientHandshake handshake(channel, get_time() + kHandshakeTimeout);
  ECVOL_CO_RETURN_IF_ERROR(co_await handshake.start(std::move(tls)));
  Result<T> result = co_await exchange(handshake);
  handshake.abort();
  co_return result;
}

struct ReadinessPoll {
  std::optional<nbd::Readiness> failed_controller;
  bool has_able_successor = false;
  size_t pending_count = 0;
  Notifier changed;
};

Task<Result<std::vector<std::string>>> exchange_readiness(nbd::ClientHandshake& handshake) {
  handshake.queue_option(nbd::kOptReadiness, "");
  return handshake.receive_replies(nbd::kOptReadiness, nbd::kRepReadiness);
}

DetachedTask query_readiness(std::shared_ptr<ReadinessPoll> poll, HostPort address, bool has_failed,
                             std::shared_ptr<const nbd::TlsCredentials> credentials) {
  auto readiness = nbd::Readiness::kUnable;
  if (Result<FileDescriptor> socket = co_await connect_to(address, get_time() + kReadinessTimeout); socket.ok()) {
    nbd::ClientTls tls{std::move(credentials), address.host};
    const Result<std::vector<std::string>> replies =
        co_await run_handshake<std::vector<std::string>>(*std::move(socket), std::move(tls), exchange_readiness);
    if (replies.ok() && replies->size() == 1 && replies->front().size() == 1)
      readiness = static_cast<nbd::Readiness>(replies->front().front());
  }
  if (has_failed) {
    poll->failed_controller = readiness;
  } else {
    poll->has_able_successor |= readiness != nbd::Readiness::kUnable;
  }
  --poll->pending_count;
  poll->changed.notify_all();
}

}  // namespace

// A worker runs as long as its guest, so it reads changed addresses and renewed certificates again.
void Controllers::reload_configuration() {
  if (get_time() < load_time_ + kReloadInterval) return;
  load_time_ = get_time();
  Result<Configuration> loaded = load_configuration(source_);
  if (std::exchange(load_status_, loaded.status()) != loaded.status() && !loaded.ok())
    spdlog::warn("keeping the previous configuration: {}", get_message(loaded.status()));
  if (loaded.ok()) {
    loaded->host = configuration_.host;  // The existing attachments are stored under it.
    // A file that is being rewritten may lack a set, whose volumes would then seem deleted.
    for (const auto& [uuid, name] : set_names_) loaded->sets.try_emplace(name, configuration_.sets[name]);
    configuration_ = *std::move(loaded);
  }
}

std::vector<std::string> Controllers::list_set_names() {
  reload_configuration();
  std::vector<std::string> names;
  names.reserve(configuration_.sets.size());
  for (const auto& [name, controllers] : configuration_.sets) names.push_back(name);
  return names;
}

std::optional<std::string> Controllers::get_known_set(const std::string& volume) const {
  if (configuration_.sets.contains("")) return "";
  const auto entry = set_names_.find(get_set_uuid(volume));
  return entry == set_names_.end() ? std::nullopt : std::optional(entry->second);
}

std::string Controllers::get_set_key(const std::string& set_name) const {
  for (const auto& [uuid, name] : set_names_) {
    if (name == set_name) return uuid;
  }
  return set_name;
}

std::vector<HostPort> Controllers::find_controllers(const std::string& volume) {
  reload_configuration();
  const std::optional<std::string> set_name = get_known_set(volume);
  return set_name ? configuration_.sets.at(*set_name) : std::vector<HostPort>();
}

struct Controllers::VolumeLookup {
  std::map<std::string, std::string> matches;  // The names of the sets, by their UUIDs.
  bool has_found_identity = false;
};

Task<Status> Controllers::ask_set_for_volume(SearchOptions search, VolumeLookup& lookup) {
  search.is_cancelled = [&lookup, is_cancelled = std::move(search.is_cancelled)] {
    return lookup.has_found_identity || (is_cancelled && is_cancelled());
  };
  const std::string set_name = search.set_name.value_or("");
  const nbd::AttachmentRequest request{
      .operation = nbd::AttachmentOperation::kFind, .volume = search.volume, .process = process_};
  const Result<std::vector<nbd::AttachmentEntry>> entries = co_await run_operation(std::move(search), request);
  if (!entries.ok())
    co_return make_error(entries.status().code(), "set {}: {}", set_name, get_message(entries.status()));
  if (entries->empty()) co_return Status();
  lookup.matches.emplace(get_set_uuid(entries->front().volume), set_name);
  lookup.has_found_identity |=
      !get_set_uuid(request.volume).empty() || entries->front().volume.ends_with("@" + request.volume);
  co_return Status();
}

Task<Result<std::string>> Controllers::find_set(SearchOptions search) {
  const std::vector<std::string> names = list_set_names();
  if (!search.set_name) search.set_name = get_known_set(search.volume);
  if (search.set_name) co_return *search.set_name;
  VolumeLookup lookup;
  std::vector<Task<Status>> questions;
  search.excluded_address.clear();
  for (const std::string& name : names) {
    search.set_name = name;
    questions.push_back(ask_set_for_volume(search, lookup));
  }
  const Status status = co_await run_all_checked(std::move(questions));
  if (lookup.matches.empty()) {
    if (status.ok())
      co_return make_error(ErrorCode::kNotFound, "no set has a volume '{:.200}' for this host", search.volume);
    co_return status;
  }
  // A set that has not answered may have the intended volume of that name.
  if (!status.ok() && !lookup.has_found_identity) {
    co_return make_error(
        status.code(), "{}{}", get_message(status),
        absl::IsPermissionDenied(status) ? "" : "; unlike a name, NAME@IDENTITY needs only its own set");
  }
  const auto& [uuid, name] = *lookup.matches.begin();
  if (lookup.matches.size() > 1) {
    const std::string& other_name = lookup.matches.rbegin()->second;
    co_return make_error(
        ErrorCode::kPermissionDenied,
        "the sets {} and {} each have a volume '{:.200}'; open the NAME@IDENTITY of `ecvol volume show`",
        std::min(name, other_name), std::max(name, other_name), search.volume);
  }
  if (configuration_.sets.contains(name)) set_names_[uuid] = name;
  co_return name;
}

template <typename T>
Task<Result<T>> Controllers::ask_controllers(SearchOptions search, Attempt<T> attempt) {
  const Result<std::string> set_name = co_await find_set(search);
  if (!set_name.ok()) co_return set_name.status();
  const auto set = configuration_.sets.find(*set_name);
  if (set == configuration_.sets.end())
    co_return make_error(ErrorCode::kDeadlineExceeded, "the fleet no longer has set {}", *set_name);
  const auto state = std::make_shared<Search<T>>();
  std::vector<Candidate>& candidates = state->candidates;
  for (const HostPort& address : set->second) {
    if (format_host_port(address) != search.excluded_address) candidates.push_back({.address = address});
  }
  for (Candidate& candidate : candidates) try_candidate(state, candidate, attempt, configuration_.tls_credentials);
  const auto has_failed_tls = [](const Candidate& candidate) { return absl::IsUnauthenticated(candidate.error); };
  while (!state->result) {
    if (!candidates.empty() && std::ranges::all_of(candidates, has_failed_tls)) {
      state->result = make_search_error(ErrorCode::kUnauthenticated, candidates);
    } else if (get_time() >= search.deadline || (search.is_cancelled && search.is_cancelled())) {
      state->result = make_search_error(ErrorCode::kDeadlineExceeded, candidates);
    } else {
      co_await state->changed.wait(state->changed.get_ticket(), get_time() + kCancellationPollInterval);
    }
  }
  state->is_finished = true;
  for (const Candidate& candidate : candidates) {
    if (candidate.socket) shutdown(candidate.socket.get(), SHUT_RDWR);
  }
  co_return *std::move(state->result);
}

Task<Result<ControllerConnection>> Controllers::connect_to_export(SearchOptions search, NbdClientOptions options) {
  options.timeout = kHandshakeTimeout;
  return ask_controllers<ControllerConnection>(
      std::move(search), [options](FileDescriptor socket, HostPort address, nbd::ClientTls tls) mutable {
        options.tls = std::move(tls);
        return negotiate_export(std::move(socket), std::move(address), options);
      });
}

Task<Result<nbd::NegotiatedExport>> Controllers::query_export(SearchOptions search, std::string export_name) {
  const auto exchange = [name = std::move(export_name)](nbd::ClientHandshake& handshake) {
    handshake.queue_export_option(nbd::kOptInfo, name);
    return handshake.receive_export(nbd::kOptInfo);
  };
  return ask_controllers<nbd::NegotiatedExport>(
      std::move(search), [exchange](FileDescriptor socket, const HostPort& /*address*/, nbd::ClientTls tls) {
        return run_handshake<nbd::NegotiatedExport>(std::move(socket), std::move(tls), exchange);
      });
}

Task<Result<std::vector<std::string>>> Controllers::exchange_option(SearchOptions search, uint32_t option,
                                                                    std::string data, uint32_t reply_type) {
  const auto exchange = [option, data = std::move(data), reply_type](nbd::ClientHandshake& handshake) {
    handshake.queue_option(option, data);
    return handshake.receive_replies(option, reply_type);
  };
  return ask_controllers<std::vector<std::string>>(
      std::move(search), [exchange](FileDescriptor socket, const HostPort& /*address*/, nbd::ClientTls tls) {
        return run_handshake<std::vector<std::string>>(std::move(socket), std::move(tls), exchange);
      });
}

Task<Result<std::vector<std::string>>> Controllers::list_exports(SearchOptions search) {
  using Names = Result<std::vector<std::string>>;
  TimePoint end_time = kNoDeadline;
  search.is_cancelled = [&end_time] { return get_time() >= end_time; };
  std::vector<Task<Names>> listings;
  for (const std::string& name : list_set_names()) {
    search.set_name = name;
    listings.push_back(limit_other_sets(exchange_option(search, nbd::kOptList, "", nbd::kRepServer), end_time));
  }
  const std::vector<Names> results = co_await run_all(std::move(listings));
  if (end_time == kNoDeadline) co_return results.front();
  std::vector<std::string> names;
  for (const Names& replies : results) {
    for (const std::string& reply : replies.value_or(std::vector<std::string>()))
      names.push_back(nbd::FieldReader(reply).read_string());
  }
  co_return names;
}

Task<Result<std::vector<std::string>>> Controllers::list_bitmaps(SearchOptions search, std::string export_name) {
  std::string query = nbd::encode_string(export_name) + nbd::encode_messages(nbd::Uint32(1)) +
                      nbd::encode_string(nbd::kBitmapContextPrefix);
  Result<std::vector<std::string>> names =
      co_await exchange_option(std::move(search), nbd::kOptListMetaContext, std::move(query), nbd::kRepMetaContext);
  if (!names.ok()) co_return names;
  for (std::string& name : *names) name.erase(0, sizeof(nbd::Uint32) + nbd::kBitmapContextPrefix.size());
  co_return names;
}

Task<Result<std::vector<nbd::AttachmentEntry>>> Controllers::run_operation(SearchOptions search,
                                                                           nbd::AttachmentRequest request) {
  request.host = configuration_.host;
  search.volume = request.volume;
  const Result<std::vector<std::string>> replies = co_await exchange_option(
      std::move(search), nbd::kOptAttachment, nbd::encode_attachment_request(request), nbd::kRepAttachment);
  if (!replies.ok()) co_return replies.status();
  std::vector<nbd::AttachmentEntry> entries;
  for (const std::string& reply : *replies) {
    Result<nbd::AttachmentEntry> entry = nbd::decode_attachment_entry(reply);
    if (!entry.ok()) co_return entry.status();
    entries.push_back(*std::move(entry));
  }
  if (request.operation == nbd::AttachmentOperation::kAttach && entries.size() != 1)
    co_return make_error(ErrorCode::kInternal, "the controller answered `attach` with {} entries", entries.size());
  co_return entries;
}

void Controllers::announce_host() {
  reload_configuration();
  const auto poll = std::make_shared<ReadinessPoll>();
  for (const auto& [name, addresses] : configuration_.sets) {
    poll->pending_count += addresses.size();
    for (const HostPort& address : addresses)
      query_readiness(poll, address, /*has_failed=*/false, configuration_.tls_credentials);
  }
}

Task<ErrorScope> Controllers::find_error_scope(std::string volume, std::string failed_address) {
  const std::vector<HostPort> addresses = find_controllers(volume);
  const auto poll = std::make_shared<ReadinessPoll>();
  poll->pending_count = addresses.size();
  for (const HostPort& address : addresses)
    query_readiness(poll, address, format_host_port(address) == failed_address, configuration_.tls_credentials);
  const auto is_serving = [&] { return poll->failed_controller == nbd::Readiness::kServing; };
  const auto is_decided = [&] {
    return poll->pending_count == 0 || is_serving() || (poll->failed_controller && poll->has_able_successor);
  };
  co_await poll->changed.wait_until(is_decided, get_time() + kReadinessTimeout);
  if (is_serving()) co_return ErrorScope::kRequest;
  co_return poll->has_able_successor ? ErrorScope::kController : ErrorScope::kSet;
}

}  // namespace ecvol::agent
