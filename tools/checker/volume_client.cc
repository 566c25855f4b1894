#include "tools/checker/volume_client.h"

#include <algorithm>

namespace ecvol::history {
namespace {

constexpr Duration kConnectRetryDelay = 150ms;
constexpr Duration kHandshakeTimeout = 8s;
constexpr Duration kProbeInterval = 400ms;
constexpr size_t kMaxProbeCount = 64;
constexpr Duration kMeanConnectionDuration = 20s;
constexpr uint32_t kAbandonPercent = 10;  // Of the planned reconnects, which leave their requests in flight.
constexpr Duration kMaxStallDelay = 1s;
constexpr uint64_t kMaxStalledWriteSize = 32 * kKiB;  // It must fit the socket's send buffer.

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

}  // namespace

VolumeClient::VolumeClient(HistoryWriter& writer, ClientOptions options, std::string name)
    : writer_(writer),
      options_(std::move(options)),
      name_(std::move(name)),
      random_(options_.seed ^ std::hash<std::string>{}(name_)) {
  for (uint32_t index = 0; index < options_.addresses.size(); ++index) connections_.push_back({.address_index = index});
}

Status VolumeClient::create_connections(std::stop_token stop_token) {
  ConnectionWait connection_wait(size_, options_.timeout, std::move(stop_token));
  run_source(connection_wait);
  if (size_ == 0) return make_error(ErrorCode::kUnavailable, "cannot open volume {}: {}", name_, last_error_);
  if (!supports_multiple_connections_) options_.queue_depth *= std::exchange(options_.connection_count, 1);
  connections_.clear();
  for (uint32_t index = 0; index < options_.addresses.size() * options_.connection_count; ++index) {
    connections_.push_back({.address_index = index / options_.connection_count});
  }
  return Status{};
}

Status VolumeClient::open_volume(InitialContent initial_content, std::stop_token stop_token) {
  ECVOL_RETURN_IF_ERROR(create_connections(std::move(stop_token)));
  if (initial_content != InitialContent::kAssumeZeros) {
    const bool is_overwriting = initial_content == InitialContent::kOverwrite;
    SequentialPass pass(is_overwriting ? RequestType::kWriteZeroes : RequestType::kRead, size_, options_.timeout);
    ECVOL_RETURN_IF_ERROR(run_pass(pass));
    if (pass.has_read_nonzero_data()) {
      return make_error(ErrorCode::kFailedPrecondition, "volume {} holds data; --overwrite destroys it", name_);
    }
  }
  volume_index_ = label_index_ = writer_.append_volume({.size = size_, .name = name_});
  return Status{};
}

Status VolumeClient::open_copy(RecordedCopy copy, std::stop_token stop_token) {
  volume_index_ = copy.volume_index;
  label_index_ = copy.label_index;
  return create_connections(std::move(stop_token));
}

RecordedCopy VolumeClient::record_copy(std::string name) const {
  const uint32_t index = writer_.append_volume({.size = size_, .name = std::move(name)});
  writer_.append_event(CopyEvent{index, get_volume_index()});
  return {index, label_index_};
}

Status VolumeClient::fill_volume() {
  SequentialPass pass(RequestType::kWrite, size_, options_.timeout);
  return run_pass(pass);
}

void VolumeClient::run_workload(std::stop_token stop_token) {
  MixedWorkload workload(options_.workload, size_, random_.draw_bits(), is_large_write_due_, std::move(stop_token));
  stale_read_probe_ = PlannedRequest{RequestType::kRead, 0, kBlockSize};
  writer_.append_event(LoadEvent{*volume_index_, true});
  if (options_.workload.stall_interval > Duration::zero()) {
    stall_time_ = std::chrono::steady_clock::now() + draw_interval(options_.workload.stall_interval);
  }
  run_source(workload);
  stall_time_ = TimePoint::max();
  delayed_reads_.clear();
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
      plan_stall(now);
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
    connection.id = ++last_connection_id_;
    if (volume_index_) writer_.append_event(ConnectEvent{*volume_index_, connection.id});
    connection.session = std::make_unique<NbdSession>(options_.addresses[connection.address_index], name_);
    connection.should_stall = false;
    connection.stall_delay.reset();
    connection.connect_time = now;
    connection.reconnect_time = now + 1s + draw_interval(kMeanConnectionDuration);
    return;
  }
  NbdSession& session = *connection.session;
  if (!session.is_ready()) {
    if (now > connection.connect_time + kHandshakeTimeout) session.close_connection(Outcome::kAbandoned);
    return;
  }
  if (size_ == 0) {
    size_ = std::min(session.get_export_size(), options_.max_span) / kBlockSize * kBlockSize;
    supports_multiple_connections_ = session.supports_multiple_connections();
  }
  const auto& commands = session.get_commands();
  const bool has_timed_out = !commands.empty() && now > commands.begin()->second.submit_time + options_.timeout;
  if (has_timed_out) {
    session.close_connection(Outcome::kAbandoned);
  } else if (commands.empty() && now > connection.reconnect_time) {
    end_connection(connection, now);
  } else if (const std::optional<PlannedRequest> request = std::exchange(connection.first_request, std::nullopt)) {
    submit_request(connection, *request, now);
  }
}

Duration VolumeClient::draw_interval(Duration mean_interval) {
  return std::chrono::duration_cast<Duration>(mean_interval * random_.draw_exponential(1));
}

void VolumeClient::plan_stall(TimePoint now) {
  if (now < stall_time_) return;
  Connection& connection = connections_[random_.draw_below(connections_.size())];
  if (!connection.session || !connection.session->is_ready() || connection.should_stall) return;
  connection.should_stall = true;
  connection.reconnect_time = now;
  stall_time_ = now + draw_interval(options_.workload.stall_interval);
}

// The connection has no request in flight. A reply that reached a closed socket would reset the connection and discard
// the stalled write, so the read that starts the stall is awaited.
void VolumeClient::end_connection(Connection& connection, TimePoint now) {
  if (!connection.should_stall) {
    connection.session->close_connection(Outcome::kAbandoned);
  } else if (!connection.stall_delay) {
    connection.stall_delay = kMaxStallDelay / random_.draw_between(1, 20);
    connection.session->stall_after_next_request(*connection.stall_delay);
    submit_request(connection, {RequestType::kRead, 0, kBlockSize}, now);
  } else {
    const uint64_t length = std::min(size_, kBlockSize * random_.draw_between(1, kMaxStalledWriteSize / kBlockSize));
    const uint64_t offset = kBlockSize * random_.draw_between(0, (size_ - length) / kBlockSize);
    const PlannedRequest request{random_.draw_one_in(4) ? RequestType::kWriteZeroes : RequestType::kWrite, offset,
                                 length};
    submit_request(connection, request, now);
    connection.session->delay_end_of_stream();
    abandon_connection(connection, request, now);
  }
}

void VolumeClient::abandon_connection(Connection& connection, const PlannedRequest& last_request, TimePoint now) {
  connection.session->close_connection(Outcome::kAbandoned);
  if (last_request.type == RequestType::kRead) return;
  const RequestType type = random_.draw_one_in(2) ? RequestType::kRead : RequestType::kWrite;
  connection.first_request = PlannedRequest{type, last_request.offset, last_request.length};
  const Duration delay = connection.stall_delay.value_or(Duration::zero());
  for (const Duration read_delay : {delay + 50ms, 2 * delay + 500ms}) {
    delayed_reads_.emplace(now + read_delay,
                           PlannedRequest{RequestType::kRead, last_request.offset, last_request.length});
  }
}

void VolumeClient::submit_due_requests(RequestSource& source, TimePoint now) {
  std::vector<Connection*> candidates;
  for (Connection& connection : connections_) {
    if (!connection.session || !connection.session->is_ready()) continue;
    const size_t command_count = connection.session->get_commands().size();
    if (command_count < options_.queue_depth && now <= connection.reconnect_time) {
      candidates.push_back(&connection);
    } else if (stale_read_probe_ && !connection.stall_delay && command_count > 0 && command_count < kMaxProbeCount &&
               now > connection.last_submit_time + kProbeInterval) {
      submit_request(connection, *stale_read_probe_, now);
    }
  }
  while (!candidates.empty()) {
    const bool is_read_due = !delayed_reads_.empty() && delayed_reads_.begin()->first <= now;
    const std::optional<PlannedRequest> request =
        is_read_due ? delayed_reads_.extract(delayed_reads_.begin()).mapped() : source.take_request(now);
    if (!request) return;
    Connection* connection = random_.draw_element(candidates);
    NbdSession& session = *connection->session;
    submit_request(*connection, *request, now);
    if (stale_read_probe_ && now + 10ms > connection->reconnect_time && random_.draw_chance(kAbandonPercent)) {
      abandon_connection(*connection, *request, now);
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
  return {writer_.get_recording_id(), label_index_, offset / kHistorySectorSize};
}

}  // namespace ecvol::history
