#include "tools/checker/volume_client.h"

#include <algorithm>

namespace ecvol::history {
namespace {

constexpr Duration kConnectRetryDelay = 150ms;
constexpr Duration kHandshakeTimeout = 8s;
constexpr Duration kProbeInterval = 400ms;
constexpr size_t kMaxProbeCount = 64;
constexpr double kMeanConnectionSeconds = 20;
constexpr double kAbandonProbability = 0.1;  // That a planned reconnect leaves its requests in flight.

// Sends nothing, so that run_source() only connects.
class ConnectionWait : public RequestSource {
 public:
  ConnectionWait(const uint64_t& size, Duration timeout, std::stop_token stop_token)
      : size_(size), deadline_(std::chrono::steady_clock::now() + timeout), stop_token_(std::move(stop_token)) {}
  std::optional<PlannedRequest> take_request(TimePoint /*now*/) override { return std::nullopt; }
  void handle_reply(const PlannedRequest& /*request*/, const ReplyEvent& /*reply*/) override {}
  bool is_finished(TimePoint now) const override {
    return size_ != 0 || now > deadline_ || stop_token_.stop_requested();
  }

 private:
  const uint64_t& size_;
  TimePoint deadline_;
  std::stop_token stop_token_;
};

// An abandoned zeroing request would excuse zeros in its range for the rest of the history.
bool has_zeroing_request(const NbdSession& session) {
  return std::any_of(session.get_commands().begin(), session.get_commands().end(),
                     [](const auto& entry) { return is_zeroing_type(entry.second.request.type); });
}

}  // namespace

VolumeClient::VolumeClient(HistoryWriter& writer, ClientOptions options, std::string name)
    : writer_(writer),
      options_(std::move(options)),
      name_(std::move(name)),
      random_(options_.seed ^ std::hash<std::string>{}(name_)) {
  for (uint32_t index = 0; index < options_.addresses.size() * options_.connection_count; ++index) {
    connections_.push_back({.address_index = index / options_.connection_count});
  }
}

Status VolumeClient::open_volume(InitialContent initial_content, std::stop_token stop_token) {
  ConnectionWait connection_wait(size_, options_.timeout, std::move(stop_token));
  run_source(connection_wait);
  if (size_ == 0) return make_error(ErrorCode::kUnavailable, "cannot open volume {}: {}", name_, last_error_);
  if (initial_content != InitialContent::kAssumeZeros) {
    const bool is_overwriting = initial_content == InitialContent::kOverwrite;
    SequentialPass pass(is_overwriting ? RequestType::kWriteZeroes : RequestType::kRead, size_, options_.timeout);
    ECVOL_RETURN_IF_ERROR(run_pass(pass));
    if (pass.has_read_nonzero_data()) {
      return make_error(ErrorCode::kFailedPrecondition, "volume {} holds data; --overwrite destroys it", name_);
    }
  }
  volume_index_ = writer_.append_volume({.size = size_, .name = name_});
  return Status{};
}

Status VolumeClient::fill_volume() {
  SequentialPass pass(RequestType::kWrite, size_, options_.timeout);
  return run_pass(pass);
}

void VolumeClient::run_workload(std::stop_token stop_token) {
  MixedWorkload workload(options_.workload, size_, random_(), is_large_write_due_, std::move(stop_token));
  stale_read_probe_ = PlannedRequest{RequestType::kRead, 0, kBlockSize};
  writer_.append_event(LoadEvent{*volume_index_, true});
  run_source(workload);
  writer_.append_event(LoadEvent{*volume_index_, false});
  stale_read_probe_.reset();
}

void VolumeClient::read_back_volume(std::stop_token stop_token) {
  SequentialPass pass(RequestType::kRead, size_, options_.timeout, stop_token);
  run_source(pass);
  if (!stop_token.stop_requested()) writer_.append_event(ReadBackEvent{*volume_index_, pass.get_remaining_bytes()});
}

Status VolumeClient::run_pass(SequentialPass& pass) {
  run_source(pass);
  if (pass.get_remaining_bytes() == 0) return Status{};
  return make_error(ErrorCode::kUnavailable, "requests for {} bytes of volume {} keep failing: {}",
                    pass.get_remaining_bytes(), name_, last_error_);
}

void VolumeClient::run_source(RequestSource& source) {
  while (true) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (source.is_finished(now)) {
      if (outstanding_count_ == 0) break;
    } else {
      submit_due_requests(source, now);
    }
    poll_connections();
    for (Connection& connection : connections_) {
      maintain_connection(connection, now);
      record_replies(connection, source);
    }
  }
  for (Connection& connection : connections_) connection = {.address_index = connection.address_index};
}

void VolumeClient::maintain_connection(Connection& connection, TimePoint now) {
  if (!connection.session) {
    if (now < connection.connect_time) return;
    const double seconds = std::exponential_distribution<>(1 / kMeanConnectionSeconds)(random_);
    connection.session = std::make_unique<NbdSession>(options_.addresses[connection.address_index], name_);
    connection.id = ++last_connection_id_;
    connection.connect_time = now;
    connection.reconnect_time = now + 1s + Duration(static_cast<int64_t>(seconds * 1e9));
    return;
  }
  NbdSession& session = *connection.session;
  if (!session.is_ready()) {
    if (now > connection.connect_time + kHandshakeTimeout) session.close_connection(Outcome::kAbandoned);
    return;
  }
  if (size_ == 0) size_ = std::min(session.get_export_size(), options_.max_span) / kBlockSize * kBlockSize;
  const auto& commands = session.get_commands();
  const bool has_timed_out = !commands.empty() && now > commands.begin()->second.submit_time + options_.timeout;
  if (has_timed_out || (commands.empty() && now > connection.reconnect_time)) {
    session.close_connection(Outcome::kAbandoned);
  }
}

void VolumeClient::submit_due_requests(RequestSource& source, TimePoint now) {
  std::vector<Connection*> candidates;
  for (Connection& connection : connections_) {
    if (!connection.session || !connection.session->is_ready()) continue;
    const size_t command_count = connection.session->get_commands().size();
    if (command_count < options_.queue_depth && now <= connection.reconnect_time) {
      candidates.push_back(&connection);
    } else if (stale_read_probe_ && command_count > 0 && command_count < kMaxProbeCount &&
               now > connection.last_submit_time + kProbeInterval) {
      submit_request(connection, *stale_read_probe_, now);
    }
  }
  while (!candidates.empty()) {
    const std::optional<PlannedRequest> request = source.take_request(now);
    if (!request) return;
    Connection* connection = candidates[random_() % candidates.size()];
    NbdSession& session = *connection->session;
    submit_request(*connection, *request, now);
    if (stale_read_probe_ && now + 10ms > connection->reconnect_time && !has_zeroing_request(session) &&
        std::bernoulli_distribution(kAbandonProbability)(random_)) {
      session.close_connection(Outcome::kAbandoned);
    }
    if (!session.is_ready() || session.get_commands().size() >= options_.queue_depth)
      std::erase(candidates, connection);
  }
}

void VolumeClient::submit_request(Connection& connection, const PlannedRequest& planned_request, TimePoint now) {
  Command command{.request = {.type = planned_request.type,
                              .volume_index = volume_index_.value_or(0),
                              .offset = planned_request.offset,
                              .length = planned_request.length,
                              .address_index = connection.address_index,
                              .connection_id = connection.id},
                  .submit_time = now};
  RequestEvent& request = command.request;
  if (!is_zeroing_type(request.type)) command.words.resize(request.length / sizeof(uint64_t));
  if (volume_index_) request.request_id = writer_.append_request(request);
  if (request.type == RequestType::kWrite) {
    encode_sectors(get_sector_address(request.offset), request.request_id, command.words);
  }
  ++outstanding_count_;
  connection.last_submit_time = now;
  connection.session->submit_command(std::move(command));
}

void VolumeClient::poll_connections() {
  std::vector<pollfd> entries;
  entries.reserve(connections_.size());
  for (const Connection& connection : connections_) {
    entries.push_back(connection.session ? connection.session->get_poll_entry() : pollfd{.fd = -1});
  }
  if (poll(entries.data(), entries.size(), 2) <= 0) return;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (connections_[index].session) connections_[index].session->handle_poll_events(entries[index].revents);
  }
}

void VolumeClient::record_replies(Connection& connection, RequestSource& source) {
  if (!connection.session) return;
  for (const Command& command : connection.session->take_completed_commands()) {
    const RequestEvent& request = command.request;
    ReplyEvent reply{.request_id = request.request_id, .outcome = command.outcome};
    if (command.outcome == Outcome::kSuccess && request.type == RequestType::kRead) {
      reply.runs = decode_sectors(get_sector_address(request.offset), command.words);
    } else if (command.outcome == Outcome::kSuccess && stale_read_probe_) {
      stale_read_probe_ = PlannedRequest{RequestType::kRead, request.offset, std::min(request.length, kBlockSize)};
    }
    if (volume_index_) writer_.append_event(reply);
    --outstanding_count_;
    source.handle_reply({request.type, request.offset, request.length}, reply);
  }
  if (!connection.session->get_last_error().empty()) last_error_ = connection.session->get_last_error();
  if (!connection.session->is_closed()) return;
  connection.session.reset();
  connection.connect_time += kConnectRetryDelay;
}

SectorAddress VolumeClient::get_sector_address(uint64_t offset) const {
  return {writer_.get_recording_id(), volume_index_.value_or(0), offset / kHistorySectorSize};
}

}  // namespace ecvol::history
