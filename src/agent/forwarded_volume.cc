#include "agent/forwarded_volume.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ecvol::agent {
namespace {

// Without a reply for this long, the other controllers are tried. They refuse unless one has become active.
constexpr Duration kStallTimeout = 500ms;
// Both ends send a keepalive after each second of silence, so a server that sends no packet for this long is gone.
// TCP_USER_TIMEOUT would also end the connection of a throttled volume, whose window stays closed.
constexpr Duration kSilenceTimeout = 3s;
constexpr Duration kMinReconnectDelay = 5ms;
constexpr Duration kMaxReconnectDelay = 500ms;
constexpr Duration kReadinessPollInterval = 250ms;
// It exceeds a poll, which a silent standby prolongs. Each batch of errors would otherwise wait for one (P4).
constexpr Duration kSetOutageLifetime = 2s;
// A search ends after this time, so that the next one uses the current configuration.
constexpr Duration kMaxSearchDuration = 10s;
// The rest of the protocol's limit is left for the answers to probes.
constexpr uint64_t kMaxWindowBytes = nbd::kMaxBytesBeforeProbeAnswer - 64 * kKiB;
// The part of an unsettled write that is read at a time.
constexpr uint64_t kMaxComparedBytes = 256 * kKiB;
// A slow answer dates an overwrite too roughly, and the next one may be faster.
constexpr int kMaxJudgementCount = 3;

bool check_closed(LocalClient& client) {
  client.is_closed = client.is_closed || client.poll_closed();
  return client.is_closed;
}

}  // namespace

void ForwardedVolume::Request::await_suspend(std::coroutine_handle<> continuation) {
  continuation_ = continuation;
  volume_.record_activity();
  // A connection stays read-only when its volume has become writable again.
  if (is_write() && (volume_.export_.flags & nbd::kFlagReadOnly) != 0) ++volume_.required_generation_;
  position_ = volume_.waiting_.insert(is_check_ ? volume_.waiting_.begin() : volume_.waiting_.end(), this);
  volume_.send_requests();
}

void ForwardedVolume::Request::complete(Status status) {
  --volume_.submitted_count_;
  if (absl::IsUnavailable(status)) return volume_.changed_.notify_all();
  if (absl::IsDataLoss(status)) return volume_.hold_error(*this, std::move(status));
  volume_.finish_request(*this, std::move(status));
}

// Precedes every addition of a request or a handshake.
void ForwardedVolume::record_activity() {
  if (is_idle()) progress_time_ = get_time();
  if (!std::exchange(is_maintained_, true)) maintain_connection();
}

Task<Result<nbd::NegotiatedExport>> ForwardedVolume::renew_connection(TimePoint deadline) {
  record_activity();
  const uint64_t generation = ++required_generation_;
  ++handshake_waiter_count_;
  changed_.notify_all();
  const bool has_answer = co_await changed_.wait_until(
      [&] { return std::max(connection_generation_, refused_generation_) >= generation; }, deadline);
  --handshake_waiter_count_;
  if (connection_generation_ >= generation) co_return export_;
  if (has_answer && !error_.ok()) co_return error_;
  co_return make_error(ErrorCode::kDeadlineExceeded, "no active controller answers for volume '{}'", volume_);
}

uint64_t ForwardedVolume::count_window_bytes(const Request& request) const {
  if (sent_writes_.empty()) return 0;
  return sizeof(nbd::RequestHeader) + (request.command == NbdCommand::kWrite ? request.length : 0);
}

bool ForwardedVolume::can_send(const Request& request) const {
  if (unsettled_count_ != 0 && !request.is_check_) return false;
  if (window_bytes_ + count_window_bytes(request) > kMaxWindowBytes) return false;
  if (!request.is_write() && clients_.size() == 1) return true;
  for (auto item = sent_writes_.lower_bound(request.offset + request.length); item != sent_writes_.begin();) {
    const Request& write = *(--item)->second;
    if (write.offset + write.length <= request.offset) break;
    if (request.is_write() || &write.client_ != &request.client_) return false;
  }
  return true;
}

void ForwardedVolume::send_requests() {
  while (!waiting_.empty()) {
    if (connection_.client == nullptr || !connection_.client->is_connected() || is_outdated())
      return changed_.notify_all();
    Request& request = *waiting_.front();
    // The process may have repeated this write on another connection, which was read first.
    if (request.is_write() && clients_.size() > 1) check_closed(request.client_);
    if (request.client_.is_closed) {
      waiting_.pop_front();
      request.result_ = {ErrorCode::kAborted, "the client has closed its connection"};
      Executor::get_current().post(request.continuation_);
      continue;
    }
    if (!can_send(request)) return;
    window_bytes_ += request.window_bytes_ = count_window_bytes(request);
    if (request.is_write()) sent_writes_.emplace(request.offset, &request);
    request.send_time_ = get_boot_time();
    ++submitted_count_;
    sent_.splice(sent_.end(), waiting_, request.position_);
    connection_.client->submit(request);
  }
}

void ForwardedVolume::remove_sent_request(Request& request) {
  sent_.erase(request.position_);
  window_bytes_ -= request.window_bytes_;
  if (request.is_write()) sent_writes_.erase(request.offset);
}

void ForwardedVolume::finish_request(Request& request, Status status) {
  remove_sent_request(request);
  // Otherwise a write that ends every connection would never time out.
  if (!request.is_check_) {
    progress_time_ = get_time();
    reconnect_delay_ = {};
  }
  if (is_outdated() || connection_.client == nullptr) changed_.notify_all();
  send_requests();
  request.result_ = std::move(status);
  request.continuation_.resume();
}

void ForwardedVolume::hold_error(Request& request, Status error) {
  if (!controllers_.has_standbys(set_uuid_)) return finish_request(request, std::move(error));
  if (!std::exchange(is_resolving_errors_, true)) resolve_held_errors();
  if (get_time() < set_outage_end_time_) return finish_request(request, std::move(error));
  request.result_ = std::move(error);
  held_.push_back(&request);
  // close_connection() may be waiting for this answer.
  changed_.notify_all();
}

// The held requests stall the volume, so maintain_connection() moves them to the successor once it serves.
DetachedTask ForwardedVolume::resolve_held_errors() {
  const std::shared_ptr<ForwardedVolume> self = shared_from_this();
  co_await yield_execution();
  bool is_error_outdated = false;
  do {
    const TimePoint connect_time = connect_time_;
    const ErrorScope scope = co_await controllers_.find_error_scope(set_uuid_, connection_.address);
    set_outage_end_time_ = scope == ErrorScope::kSet ? get_time() + kSetOutageLifetime : TimePoint::min();
    if (scope == ErrorScope::kController) {
      if (!std::exchange(is_error_outdated, true))
        spdlog::info("{}: holding the errors of {}, because another controller is able to serve", volume_,
                     connection_.address);
      co_await sleep_for(kReadinessPollInterval);
      continue;
    }
    if (connect_time_ != connect_time) continue;
    // The controller has got its disks back before the takeover.
    const bool should_repeat = std::exchange(is_error_outdated, false) && scope == ErrorScope::kRequest;
    RequestList repeated_requests;
    for (size_t count = held_.size(); count != 0 && !held_.empty(); --count) {
      Request& request = *held_.front();
      held_.pop_front();
      if (should_repeat) {
        remove_sent_request(request);
        request.position_ = repeated_requests.insert(repeated_requests.end(), &request);
      } else {
        finish_request(request, std::move(request.result_));
      }
    }
    repeat_requests(std::move(repeated_requests));
    if (scope == ErrorScope::kSet) co_await sleep_for(kReadinessPollInterval);
  } while (!held_.empty());
  is_resolving_errors_ = false;
}

// `requests` have ended on their connection, and precede the waiting ones of the clients.
void ForwardedVolume::repeat_requests(RequestList requests) {
  std::vector<Request*> writes;
  std::ranges::copy_if(requests, std::back_inserter(writes), &Request::is_write);
  requests.remove_if(std::mem_fn(&Request::is_write));
  waiting_.splice(waiting_.begin(), requests);
  unsettled_count_ += writes.size();
  // The sort is stable.
  waiting_.sort([](const Request* first, const Request* second) { return first->is_check_ && !second->is_check_; });
  for (Request* const write : writes) settle_write(*write);
  send_requests();
}

DetachedTask ForwardedVolume::settle_write(Request& write) {
  const std::shared_ptr<ForwardedVolume> self = shared_from_this();
  const auto is_undecided = [](const Result<RepetitionVerdict>& result) {
    return result.ok() && *result == RepetitionVerdict::kFail;
  };
  Result<RepetitionVerdict> verdict = RepetitionVerdict::kFail;
  for (int attempt = 0; attempt < kMaxJudgementCount && is_undecided(verdict); ++attempt)
    verdict = co_await judge_write(write);
  --unsettled_count_;
  if (verdict.ok() && *verdict == RepetitionVerdict::kRepeat) {
    write.position_ = waiting_.insert(std::ranges::find_if_not(waiting_, &Request::is_check_), &write);
  } else {
    write.result_ = verdict.status();
    if (is_undecided(verdict)) {
      write.result_ = make_error(ErrorCode::kDataLoss,
                                 "the write of {} bytes at offset {} is not repeated, because it may have taken effect "
                                 "before another client's write",
                                 write.length, write.offset);
      spdlog::error("{}: {}", volume_, get_message(write.result_));
    }
    if (verdict.ok()) progress_time_ = get_time();
    Executor::get_current().post(write.continuation_);
  }
  changed_.notify_all();
  send_requests();
}

Task<Result<RepetitionVerdict>> ForwardedVolume::judge_write(const Request& write) {
  std::vector<nbd::BlockDescriptor> descriptors;
  Request check(*this, write.client_);
  check.is_check_ = true;
  check.descriptors = &descriptors;
  const auto prepare_check = [&check](NbdCommand command, uint64_t length, bool lists_overwrites = false) -> Request& {
    check.command = command;
    check.length = length;
    check.lists_overwrites = lists_overwrites;
    return check;
  };
  const auto judge_error = [](const Status& error) -> Result<RepetitionVerdict> {
    // The volume has no other writer.
    if (absl::IsInvalidArgument(error)) return RepetitionVerdict::kRepeat;
    return error;
  };
  check.offset = write.offset;
  if (const Status status = co_await prepare_check(NbdCommand::kBlockStatus, 1, /*lists_overwrites=*/true);
      !status.ok())
    co_return judge_error(status);

  const bool has_payload = write.command == NbdCommand::kWrite;
  ECVOL_CHECK(write.buffers.size() == (has_payload ? 1 : 0), write.buffers.size());
  const uint64_t end = write.offset + write.length;
  auto verdict = RepetitionVerdict::kSucceed;
  while (check.offset < end) {
    if (!has_payload) {
      ECVOL_CO_RETURN_IF_ERROR(co_await prepare_check(NbdCommand::kBlockStatus, end - check.offset));
      if ((descriptors.front().state & nbd::kStateZero) != 0) {
        check.offset += descriptors.front().length;
        continue;
      }
    }
    std::vector<uint8_t> stored_data(std::min(end - check.offset, kMaxComparedBytes));
    const iovec buffer = nbd::make_iovec(MutableBytes(stored_data));
    check.buffers = {&buffer, 1};
    ECVOL_CO_RETURN_IF_ERROR(co_await prepare_check(NbdCommand::kRead, stored_data.size()));
    check.buffers = {};
    const Status status =
        co_await prepare_check(NbdCommand::kBlockStatus, stored_data.size(), /*lists_overwrites=*/true);
    if (!status.ok()) co_return judge_error(status);
    const RepetitionTimes times{write.send_time_, check.send_time_, get_boot_time()};
    Bytes remaining_data = stored_data;
    for (const nbd::BlockDescriptor& descriptor : descriptors) {
      const Bytes part = remaining_data.first(std::min<size_t>(descriptor.length, remaining_data.size()));
      const auto* const payload = has_payload ? static_cast<const uint8_t*>(write.buffers.front().iov_base) : nullptr;
      const bool has_written_data = has_payload
                                        ? std::equal(part.begin(), part.end(), payload + (check.offset - write.offset))
                                        : std::ranges::all_of(part, [](uint8_t byte) { return byte == 0; });
      verdict = std::max(verdict, judge_written_part(has_written_data, descriptor.state, times));
      if (verdict == RepetitionVerdict::kRepeat) co_return verdict;
      remaining_data = remaining_data.subspan(part.size());
      check.offset += part.size();
    }
  }
  co_return verdict;
}

void ForwardedVolume::fail_waiting_requests(const Status& error) {
  for (Request* const request : std::exchange(waiting_, {})) {
    request->result_ = error;
    Executor::get_current().post(request->continuation_);
  }
}

// F2. Returns false if the connection must be reset, because it has a write of a closed client.
bool ForwardedVolume::confirm_clients() {
  for (LocalClient* const client : clients_) check_closed(*client);
  return std::ranges::none_of(sent_writes_, [](const auto& item) { return item.second->client_.is_closed; });
}

bool ForwardedVolume::is_stalled() const {
  return !is_idle() && get_time() >= std::max(progress_time_, connect_time_) + kStallTimeout;
}

TimePoint ForwardedVolume::get_request_deadline() const {
  return progress_time_ + controllers_.get_configuration().request_timeout;
}

DetachedTask ForwardedVolume::maintain_connection() {
  const std::shared_ptr<ForwardedVolume> self = shared_from_this();
  co_await yield_execution();
  while (!is_idle()) {
    if (connection_.client == nullptr) {
      co_await connect_to_controller();
    } else if (const std::optional<std::string_view> reason = find_close_reason()) {
      co_await close_connection(*reason);
    } else if (is_stalled()) {
      co_await try_other_controllers();
    } else {
      co_await changed_.wait(changed_.get_ticket(), std::max(progress_time_, connect_time_) + kStallTimeout);
    }
  }
  is_maintained_ = false;
}

// The reason is empty for a replacement that is no fault.
std::optional<std::string_view> ForwardedVolume::find_close_reason() {
  if (!connection_.client->is_connected()) return "the connection was lost";
  if (is_outdated() && (sent_.empty() || is_stalled())) return "";
  // Under a rate limit, the requests of a closed client would be answered for a long time without a stall.
  const auto has_closed_client = [](const Request* request) { return request->client_.is_closed; };
  if (!confirm_clients() || std::ranges::any_of(sent_, has_closed_client)) return "a client has closed its connection";
  if (!is_stalled()) return std::nullopt;
  if (get_time() >= get_request_deadline()) return "the request timeout has expired";
  const uint32_t segment_count = connection_.client->query_received_segment_count();
  if (std::exchange(segment_count_, segment_count) != segment_count) segment_time_ = get_time();
  if (get_time() >= std::max(segment_time_, connect_time_) + kSilenceTimeout) return "the server sends no packets";
  return std::nullopt;
}

Task<> ForwardedVolume::close_connection(std::string_view reason) {
  if (!reason.empty()) {
    spdlog::info("{}: leaving the controller {} with {} unanswered requests: {}", volume_, connection_.address,
                 sent_.size(), reason);
  }
  connection_.client.reset();
  connection_search_id_ = 0;
  co_await changed_.wait_until([this] { return submitted_count_ == 0; });
  held_.clear();
  sent_writes_.clear();
  window_bytes_ = 0;
  repeat_requests(std::exchange(sent_, {}));
}

Task<Result<ControllerConnection>> ForwardedVolume::search_controller(SearchOptions search) {
  search.set_uuid = set_uuid_;
  search.deadline = std::min(get_request_deadline(), get_time() + kMaxSearchDuration);
  const auto is_unsettled = [this, search_id = ++last_search_id_] {
    return search_id != connection_search_id_ || unsettled_count_ != 0 ||
           std::ranges::any_of(held_, &Request::is_write);
  };
  return controllers_.connect_to_export(std::move(search), {.export_name = volume_ + "+" + attachment_id_,
                                                            .uses_block_status = true,
                                                            .bitmap_name = bitmap_name_,
                                                            .confirm_probe = [this] { return confirm_clients(); },
                                                            .is_unsettled = is_unsettled});
}

Task<> ForwardedVolume::connect_to_controller() {
  const Duration delay =
      std::exchange(reconnect_delay_, std::clamp(2 * reconnect_delay_, kMinReconnectDelay, kMaxReconnectDelay));
  if (delay > 0s) co_await sleep_for(delay);
  const uint64_t generation = required_generation_;
  const auto is_abandoned = [this] {
    confirm_clients();
    return handshake_waiter_count_ == 0 &&
           std::ranges::all_of(waiting_, [](const Request* request) { return request->client_.is_closed; });
  };
  Result<ControllerConnection> connection = co_await search_controller({.is_cancelled = is_abandoned});
  if (connection.ok()) co_return use_connection(*std::move(connection), generation);
  if (is_abandoned()) co_return fail_waiting_requests({ErrorCode::kAborted, "the client has closed its connection"});
  if (std::exchange(error_, connection.status()) != connection.status())
    spdlog::warn("{}: {}", volume_, get_message(error_));
  if (!absl::IsDeadlineExceeded(error_)) {
    refused_generation_ = generation;
    changed_.notify_all();
  }
  if (absl::IsPermissionDenied(error_) || absl::IsNotFound(error_)) {
    fail_waiting_requests(error_);
    progress_time_ = get_time();
  } else if (get_time() >= get_request_deadline()) {
    spdlog::error("{}: failing {} requests after {} s without an answer", volume_, waiting_.size(),
                  to_seconds(controllers_.get_configuration().request_timeout));
    fail_waiting_requests({ErrorCode::kUnavailable, "the request timeout has expired"});
    progress_time_ = get_time();
  }
}

Task<> ForwardedVolume::try_other_controllers() {
  const uint64_t generation = required_generation_;
  const auto has_stall_ended = [this] { return !is_stalled() || find_close_reason(); };
  Result<ControllerConnection> connection = co_await search_controller(
      {.is_cancelled = has_stall_ended, .excluded_address = connection_.address, .excluded_term = connection_.term});
  if (connection.ok()) {
    co_await close_connection("another controller is active");
    use_connection(*std::move(connection), generation);
  } else if (absl::IsPermissionDenied(connection.status()) || absl::IsNotFound(connection.status())) {
    // The refusal counts only if a search among all controllers ends with it too.
    co_await close_connection("another controller refuses the attachment");
  } else if (!absl::IsDeadlineExceeded(connection.status())) {
    co_await changed_.wait(changed_.get_ticket(), get_time() + kStallTimeout);
  }
}

void ForwardedVolume::use_connection(ControllerConnection connection, uint64_t generation) {
  ECVOL_CHECK(sent_.empty() && submitted_count_ == 0, sent_.size(), submitted_count_);
  if (connection.address != connection_.address || !error_.ok())
    spdlog::info("{}: connected to the controller {}", volume_, connection.address);
  connection_ = std::move(connection);
  connection_search_id_ = last_search_id_;
  connection_.client->enable_frequent_keepalives();
  export_ = connection_.client->get_export();
  if (std::exchange(connection_generation_, generation) < generation) reconnect_delay_ = {};
  connect_time_ = get_time();
  error_ = {};
  changed_.notify_all();
  confirm_clients();
  send_requests();
}

}  // namespace ecvol::agent
