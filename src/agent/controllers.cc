#include "agent/controllers.h"

#include <spdlog/spdlog.h>

#include "agent/set_memory.h"
#include "base/task_group.h"
#include "nbd/export_name.h"

namespace ecvol::agent {
namespace {

using Replies = std::vector<std::string>;

constexpr Duration kHandshakeTimeout = 5s;
// When one set has answered, the others get this long to list their volumes.
constexpr Duration kOtherSetsTimeout = 1s;
// When one address has named its set, the others get this long to contradict it.
constexpr Duration kOtherAddressesTimeout = 1s;
constexpr Duration kReloadInterval = 1s;
// It fits between the expiry of a blocked request and the bound of P4.
constexpr Duration kReadinessTimeout = 1s;

Status check_search_end(const SearchOptions& search, const std::vector<Candidate>& candidates) {
  const auto has_failed_tls = [](const Candidate& candidate) {
    return candidate.error && absl::IsUnauthenticated(*candidate.error);
  };
  ErrorCode code = ErrorCode::kDeadlineExceeded;
  if (!candidates.empty() && std::ranges::all_of(candidates, has_failed_tls)) {
    code = ErrorCode::kUnauthenticated;
  } else if (get_time() < search.deadline && !(search.is_cancelled && search.is_cancelled())) {
    return {};
  }
  return make_error(code, "no active controller answers ({})", format_candidates(candidates));
}

// Lowers `end_time` when `listing` has succeeded.
Task<Result<Replies>> limit_other_sets(Task<Result<Replies>> listing, TimePoint& end_time) {
  Result<Replies> replies = co_await listing;
  if (replies.ok()) end_time = std::min(end_time, get_time() + kOtherSetsTimeout);
  co_return replies;
}

template <typename T>
using Exchange = std::function<Task<Result<T>>(nbd::ClientHandshake&)>;

// Runs a handshake that ends without a transmission phase.
template <typename T>
Task<Result<T>> run_handshake(FileDescriptor socket, nbd::ClientTls tls, ControllerCheck check, Exchange<T> exchange) {
  nbd::Channel channel(std::move(socket));
  ECVOL_CO_RETURN_IF_ERROR(channel.attach());
  nbd::ClientHandshake handshake(channel, get_time() + kHandshakeTimeout);
  ECVOL_CO_RETURN_IF_ERROR(co_await handshake.start(std::move(tls)));
  Status status;
  if (check) status = co_await check(handshake);
  Result<T> result = status.ok() ? Result<T>() : status;
  if (status.ok()) result = co_await exchange(handshake);
  handshake.abort();
  co_return result;
}

template <typename T>
typename ControllerSearch<T>::Attempt make_attempt(Exchange<T> exchange) {
  return [exchange = std::move(exchange)](FileDescriptor socket, nbd::ClientTls tls, ControllerCheck check) {
    return run_handshake<T>(std::move(socket), std::move(tls), std::move(check), exchange);
  };
}

struct ReadinessPoll {
  std::string set_uuid;  // Empty if the answers do not matter.
  std::optional<nbd::Readiness> failed_controller;
  bool has_able_successor = false;
  size_t pending_count = 0;
  Notifier changed;
};

Task<Status> check_set(nbd::ClientHandshake& handshake, std::string set_uuid) {
  const Result<nbd::ControllerIdentity> identity = co_await query_controller_identity(handshake);
  co_return identity.ok() ? check_controller({.set_uuid = std::move(set_uuid)}, *identity) : identity.status();
}

Task<Result<Replies>> exchange_readiness(nbd::ClientHandshake& handshake) {
  handshake.queue_option(nbd::kOptReadiness, "");
  return handshake.receive_replies(nbd::kOptReadiness, nbd::kRepReadiness);
}

DetachedTask query_readiness(std::shared_ptr<ReadinessPoll> poll, HostPort address, bool has_failed,
                             std::shared_ptr<const nbd::TlsCredentials> credentials) {
  auto readiness = nbd::Readiness::kUnable;
  if (Result<FileDescriptor> socket = co_await connect_to(address, get_time() + kReadinessTimeout); socket.ok()) {
    nbd::ClientTls tls{std::move(credentials), address.host};
    ControllerCheck check;
    if (!poll->set_uuid.empty())
      check = [&poll](nbd::ClientHandshake& handshake) { return check_set(handshake, poll->set_uuid); };
    const Result<Replies> replies =
        co_await run_handshake<Replies>(*std::move(socket), std::move(tls), std::move(check), exchange_readiness);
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

std::string get_set_uuid(const std::string& export_name) {
  const std::string identity = parse_export_name(export_name).value_or(ExportName()).identity;
  return identity.substr(0, identity.find(':'));
}

// A worker runs as long as its guest, so it reads changed addresses and renewed certificates again.
void Controllers::reload_configuration() {
  if (get_time() < load_time_ + kReloadInterval) return;
  load_time_ = get_time();
  Result<Configuration> loaded = load_configuration(source_);
  if (std::exchange(load_status_, loaded.status()) != loaded.status() && !loaded.ok())
    spdlog::warn("keeping the previous configuration: {}", get_message(loaded.status()));
  if (!loaded.ok()) return;
  loaded->host = configuration_.host;  // The existing attachments are stored under it.
  if (loaded->sets.contains("") || !has_fleet()) set_names_.clear();
  // A file that is being rewritten may lack a set, whose volumes would then seem deleted.
  for (const auto& [uuid, name] : set_names_) loaded->sets.try_emplace(name, configuration_.sets[name]);
  configuration_ = *std::move(loaded);
}

std::vector<std::string> Controllers::list_set_names() {
  reload_configuration();
  std::vector<std::string> names;
  names.reserve(configuration_.sets.size());
  for (const auto& [name, controllers] : configuration_.sets) names.push_back(name);
  return names;
}

std::vector<HostPort> Controllers::find_controllers(const std::string& set_uuid) {
  reload_configuration();
  if (const auto name = set_names_.find(set_uuid); name != set_names_.end() && !silent_set_uuids_.contains(set_uuid))
    return configuration_.sets.at(name->second);
  std::vector<HostPort> addresses;
  for (const auto& [name, controllers] : configuration_.sets)
    addresses.insert(addresses.end(), controllers.begin(), controllers.end());
  return addresses;
}

Task<Result<std::set<std::string>>> Controllers::identify_sets(SearchOptions search, std::vector<HostPort> addresses) {
  const SetMemory memory(source_.socket_path, addresses);
  std::set<std::string> uuids;
  if (std::string uuid = memory.read_uuid(); !uuid.empty()) {
    uuids.insert(std::move(uuid));
    co_return uuids;
  }
  TimePoint end_time = kNoDeadline;
  const auto check_end = [&](const std::vector<Candidate>& candidates) {
    size_t identified_count = 0;
    for (const Candidate& candidate : candidates) {
      if (candidate.identity.set_uuid.empty()) continue;
      uuids.insert(candidate.identity.set_uuid);
      ++identified_count;
    }
    if (uuids.empty()) return check_search_end(search, candidates);
    if (uuids.size() == 1 && identified_count == candidates.size()) memory.store_uuid(*uuids.begin());
    end_time = std::min(end_time, get_time() + kOtherAddressesTimeout);
    const auto has_ended = [](const Candidate& candidate) { return candidate.error.has_value(); };
    return get_time() >= end_time || std::ranges::all_of(candidates, has_ended) ? absl::CancelledError() : Status();
  };
  const auto state =
      std::make_shared<ControllerSearch<Replies>>(addresses, ExpectedController(), configuration_.tls_credentials);
  const Status status = (co_await state->run_attempts(make_attempt<Replies>(nullptr), check_end)).status();
  if (uuids.empty()) co_return status;
  co_return uuids;
}

template <typename T>
Task<Result<Controllers::Answer<T>>> Controllers::ask_addresses(SearchOptions search, std::vector<HostPort> addresses,
                                                                typename ControllerSearch<T>::Attempt attempt) {
  const std::string& uuid = search.set_uuid;
  ECVOL_CHECK(!uuid.empty());
  std::erase_if(addresses,
                [&](const HostPort& address) { return format_host_port(address) == search.excluded_address; });
  const auto state = std::make_shared<ControllerSearch<T>>(addresses, ExpectedController{uuid, search.excluded_term},
                                                           configuration_.tls_credentials);
  const auto check_end = [&](const std::vector<Candidate>& candidates) {
    const auto is_of_other_set = [&](const Candidate& candidate) { return candidate.is_of_other_set(uuid); };
    if (search.may_be_unknown && std::ranges::all_of(candidates, is_of_other_set))
      return make_error(ErrorCode::kFailedPrecondition, "no listed controller serves the set {:.64}", uuid);
    Status status = check_search_end(search, candidates);
    // The silent addresses may still serve the remembered set, so only the operator can tell that it is gone.
    if (status.ok() || std::ranges::none_of(candidates, is_of_other_set) ||
        SetMemory(source_.socket_path, addresses).read_uuid() != uuid) {
      return status;
    }
    return make_error(status.code(), "{}; if the set was adopted or formatted again, remove the files in {}",
                      get_message(status), get_set_directory(source_.socket_path));
  };
  Result<T> result = co_await state->run_attempts(std::move(attempt), check_end);
  const Candidate* const winner = state->get_winner();
  if (winner == nullptr) {
    // A search beside a connected controller is expected to find no other.
    const bool has_missed_deadline = get_time() >= search.deadline && search.excluded_address.empty();
    if (has_missed_deadline || absl::IsFailedPrecondition(result.status())) silent_set_uuids_.insert(uuid);
    co_return result.status();
  }
  const std::string address = format_host_port(winner->address);
  silent_set_uuids_.erase(uuid);
  for (const auto& [name, controllers] : configuration_.sets) {
    if (std::ranges::count(controllers, address, format_host_port) != 0) set_names_[uuid] = name;
  }
  ECVOL_CO_RETURN_IF_ERROR(result.status());
  co_return Answer<T>{*std::move(result), address, winner->identity.active_term};
}

template <typename T>
Task<Result<Controllers::Answer<T>>> Controllers::ask_controllers(SearchOptions search,
                                                                  typename ControllerSearch<T>::Attempt attempt) {
  std::vector<HostPort> addresses = find_controllers(search.set_uuid);
  Result<Answer<T>> answer = co_await ask_addresses<T>(std::move(search), std::move(addresses), std::move(attempt));
  if (!absl::IsFailedPrecondition(answer.status())) co_return answer;
  co_return make_error(ErrorCode::kNotFound, "the volume does not exist: {}", get_message(answer.status()));
}

Task<Result<Replies>> Controllers::ask_configured_set(SearchOptions search,
                                                      ControllerSearch<Replies>::Attempt attempt) {
  search.may_be_unknown = true;
  while (true) {
    reload_configuration();
    const auto set = configuration_.sets.find(search.set_name);
    if (set == configuration_.sets.end())
      co_return make_error(ErrorCode::kDeadlineExceeded, "the fleet no longer has set {}", search.set_name);
    const std::vector<HostPort> addresses = set->second;
    const Result<std::set<std::string>> uuids = co_await identify_sets(search, addresses);
    ECVOL_CO_RETURN_IF_ERROR(uuids.status());
    Result<Replies> replies = absl::NotFoundError("");
    for (const std::string& uuid : *uuids) {
      search.set_uuid = uuid;
      const Result<Answer<Replies>> answer = co_await ask_addresses<Replies>(search, addresses, attempt);
      if (answer.ok()) {
        if (!replies.ok()) replies = Replies();
        replies->insert(replies->end(), answer->value.begin(), answer->value.end());
      } else if (!replies.ok() || !absl::IsNotFound(answer.status())) {
        replies = answer.status();
        if (!absl::IsNotFound(answer.status())) break;
      }
    }
    if (!absl::IsFailedPrecondition(replies.status())) co_return replies;
    // The set was formatted again or adopted.
    SetMemory(source_.socket_path, addresses).remove_uuid();
    if (get_time() >= search.deadline) co_return absl::DeadlineExceededError(replies.status().message());
  }
}

Task<Result<ControllerConnection>> Controllers::connect_to_export(SearchOptions search, NbdClientOptions options) {
  using Client = std::unique_ptr<NbdClient>;
  options.timeout = kHandshakeTimeout;
  const auto attempt = [options](FileDescriptor socket, nbd::ClientTls tls, ControllerCheck check) {
    NbdClientOptions attempt_options = options;
    attempt_options.tls = std::move(tls);
    attempt_options.check_server = std::move(check);
    return NbdClient::negotiate(std::move(socket), std::move(attempt_options));
  };
  Result<Answer<Client>> answer = co_await ask_controllers<Client>(std::move(search), attempt);
  ECVOL_CO_RETURN_IF_ERROR(answer.status());
  co_return ControllerConnection{std::move(answer->value), answer->address, answer->term};
}

Task<Result<nbd::NegotiatedExport>> Controllers::query_export(SearchOptions search, std::string export_name) {
  search.set_uuid = get_set_uuid(export_name);
  const auto exchange = [export_name](nbd::ClientHandshake& handshake) {
    handshake.queue_export_option(nbd::kOptInfo, export_name);
    return handshake.receive_export(nbd::kOptInfo);
  };
  const Result<Answer<nbd::NegotiatedExport>> answer =
      co_await ask_controllers<nbd::NegotiatedExport>(std::move(search), make_attempt<nbd::NegotiatedExport>(exchange));
  ECVOL_CO_RETURN_IF_ERROR(answer.status());
  co_return answer->value;
}

Task<Result<Replies>> Controllers::exchange_option(SearchOptions search, Option option) {
  const auto exchange = [option](nbd::ClientHandshake& handshake) {
    handshake.queue_option(option.option, option.data);
    return handshake.receive_replies(option.option, option.reply_type);
  };
  if (search.set_uuid.empty())
    co_return co_await ask_configured_set(std::move(search), make_attempt<Replies>(exchange));
  Result<Answer<Replies>> answer =
      co_await ask_controllers<Replies>(std::move(search), make_attempt<Replies>(exchange));
  ECVOL_CO_RETURN_IF_ERROR(answer.status());
  co_return std::move(answer->value);
}

Task<Result<Replies>> Controllers::list_exports(SearchOptions search) {
  TimePoint end_time = kNoDeadline;
  search.is_cancelled = [&end_time] { return get_time() >= end_time; };
  std::vector<Task<Result<Replies>>> listings;
  for (const std::string& name : list_set_names()) {
    search.set_name = name;
    listings.push_back(limit_other_sets(exchange_option(search, {nbd::kOptList, "", nbd::kRepServer}), end_time));
  }
  const std::vector<Result<Replies>> results = co_await run_all(std::move(listings));
  if (end_time == kNoDeadline) co_return results.front();
  std::vector<std::string> names;
  for (const Result<Replies>& replies : results) {
    for (const std::string& reply : replies.value_or(Replies())) names.push_back(nbd::FieldReader(reply).read_string());
  }
  co_return names;
}

Task<Result<Replies>> Controllers::list_bitmaps(SearchOptions search, std::string export_name) {
  search.set_uuid = get_set_uuid(export_name);
  Option option{.option = nbd::kOptListMetaContext,
                .data = nbd::encode_string(export_name) + nbd::encode_messages(nbd::Uint32(1)) +
                        nbd::encode_string(nbd::kBitmapContextPrefix),
                .reply_type = nbd::kRepMetaContext};
  Result<Replies> names = co_await exchange_option(std::move(search), std::move(option));
  if (!names.ok()) co_return names;
  for (std::string& name : *names) name.erase(0, sizeof(nbd::Uint32) + nbd::kBitmapContextPrefix.size());
  co_return names;
}

Task<Result<std::vector<nbd::AttachmentEntry>>> Controllers::run_operation(SearchOptions search,
                                                                           nbd::AttachmentRequest request) {
  request.host = configuration_.host;
  if (std::string uuid = get_set_uuid(request.volume); !uuid.empty()) search.set_uuid = std::move(uuid);
  Option option{nbd::kOptAttachment, nbd::encode_attachment_request(request), nbd::kRepAttachment};
  const Result<Replies> replies = co_await exchange_option(std::move(search), std::move(option));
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

Task<ErrorScope> Controllers::find_error_scope(std::string set_uuid, std::string failed_address) {
  const std::vector<HostPort> addresses = find_controllers(set_uuid);
  const auto poll = std::make_shared<ReadinessPoll>();
  poll->set_uuid = std::move(set_uuid);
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
