#include "engine/session/channels.h"

#include <algorithm>

#include "engine/disk/split_request.h"

namespace ecvol {
namespace {

// A member that was late is avoided for this multiple of the latency that it showed.
constexpr int kPenaltyFactor = 4;
constexpr uint64_t kMaxUnreportedBytes = 256 * kKiB;
// A read of this superblock, which no caller reads through these connections, shows whether a connection works.
constexpr uint64_t kProbeOffset = 0;
// The timeout of a read of one block, in absence timeouts. It is longer on a disk that has recently answered a hung
// read, and stays below stuck_request_timeout.
constexpr int kBlockTimeoutFactor = 2;
constexpr int kSlowBlockTimeoutFactor = 3;

}  // namespace

Channels::Channels(Context& context, Sessions& sessions, DiskConnector& connector, Executor& executor,
                   TrafficClass traffic_class)
    : context_(context),
      sessions_(sessions),
      connector_(connector),
      executor_(executor),
      traffic_class_(traffic_class),
      pause_detector_(PauseDetector::make_for_thread(context.timeouts.silence_check_interval)),
      channels_(context.layout.get_slot_count()) {}

Task<> Channels::run() {
  while (true) {
    const uint64_t ticket = sessions_.session_changed.get_ticket();
    const bool is_stopped = context_.scope.is_stopped();
    const TimePoint now = get_time();
    for (uint32_t slot = 0; slot < channels_.size(); ++slot) {
      report_bytes(slot);
      follow_session(slot);
    }
    if (is_stopped) co_return;
    const auto is_starved = [now](const Channels* channels) { return channels->pause_detector_.is_paused(now); };
    if (std::ranges::none_of(thread_channels_, is_starved)) pause_detector_.record_heartbeat(now);
    sessions_.pause_detector.record_heartbeat(now);
    for (uint32_t slot = 0; slot < channels_.size(); ++slot) {
      if (channels_[slot].session_id == kNoSession) continue;
      report_activity(slot, now);
      check_hung_reads(slot, now);
      if (const std::optional<std::string> failure = find_failure(slot, now))
        end_session(slot, channels_[slot].session_id, *failure, /*is_timeout=*/true);
    }
    co_await sessions_.session_changed.wait(ticket, now + context_.timeouts.silence_check_interval);
  }
}

void Channels::report_bytes(uint32_t slot) {
  Channel& channel = channels_[slot];
  const uint64_t read_bytes = std::exchange(channel.read_bytes, 0);
  const uint64_t written_bytes = std::exchange(channel.written_bytes, 0);
  // After the end of the session, the statistics may describe another disk.
  if (channel.session_id != sessions_.get_session_id(slot)) return;
  sessions_.get_statistics(slot).read_bytes += read_bytes;
  sessions_.get_statistics(slot).written_bytes += written_bytes;
}

void Channels::follow_session(uint32_t slot) {
  Channel& channel = channels_[slot];
  const bool is_stopped = context_.scope.is_stopped();
  if (channel.session_id == (is_stopped ? kNoSession : sessions_.get_session_id(slot))) return;
  Session session = is_stopped ? Session{} : sessions_.get_session(slot);
  channel.connection.reset();
  for (Request& request : channel.requests) {
    if (!request.is_sent) fail_request(request);
  }
  channel.session_id = session.id;
  channel.progress_time = get_time();
  channel.penalty_end_time = {};
  channel.latencies = {};
  channel.isolated_read = nullptr;
  if (session.id == kNoSession) return;
  sessions_.get_activity(slot).failed_reads.set_disk(session.disk_uuid);
  context_.scope.get_tasks().spawn_on(executor_, connect_channel(slot, std::move(session)));
}

Task<> Channels::connect_channel(uint32_t slot, Session session) {
  const Duration timeout = context_.options.absence_timeout;
  Channel& channel = channels_[slot];
  Result<std::unique_ptr<DiskConnection>> connection;
  // A handshake takes several turns of this thread. If the disk answers others, find_failure() bounds the attempts.
  for (bool has_timed_out = true; has_timed_out;) {
    const TimePoint start_time = get_time();
    connection = co_await connector_.connect_disk(
        session.address, {DiskAccess::kJoin, session.reservation_key, traffic_class_, timeout});
    if (channel.session_id != session.id) co_return;
    has_timed_out = absl::IsUnavailable(connection.status()) && get_time() >= start_time + timeout;
  }
  if (!connection.ok()) {
    sessions_.end_session(slot, session.id, get_message(connection.status()));
    co_return;
  }
  channel.connection = *std::move(connection);
  for (Request& request : channel.requests) {
    if (!request.is_sent) send_request(request);
  }
}

void Channels::submit(uint32_t slot, SessionId session_id, MemberIo io, Completion completion, bool is_repeated) {
  Channel& channel = channels_[slot];
  follow_session(slot);
  scope_entry_.add_user();
  if (spare_requests_.empty()) spare_requests_.emplace_back();
  Request& request = spare_requests_.front();
  request.position = spare_requests_.begin();
  request.start_time = request.progress_time = executor_.get_time();
  request.has_progress = false;
  if (channel.requests.empty()) channel.progress_time = request.start_time;
  channel.requests.splice(channel.requests.end(), spare_requests_, request.position);
  request.owner = this;
  request.slot = slot;
  request.session_id = session_id;
  request.is_sent = request.is_refused = request.is_hung = false;
  request.is_repeated = is_repeated;
  request.io = std::move(io);
  request.completion = std::move(completion);
  if (session_id == kNoSession || session_id != channel.session_id) {
    fail_request(request);
  } else if (channel.connection) {
    send_request(request);
  }
}

void Channels::submit_through(Channels& sender, uint32_t slot, SessionId session_id, MemberIo io,
                              Completion completion) {
  if (&sender == this) {
    submit(slot, session_id, std::move(io), std::move(completion));
    return;
  }
  scope_entry_.add_user();
  Completion relay = [this, completion = std::move(completion)](const Status& status, MemberIo& finished_io) mutable {
    executor_.post([this, status, io = std::move(finished_io), completion = std::move(completion)]() mutable {
      completion(status, io);
      scope_entry_.remove_user();
    });
  };
  sender.executor_.post([&sender, slot, session_id, io = std::move(io), relay = std::move(relay)]() mutable {
    sender.submit(slot, session_id, std::move(io), std::move(relay));
  });
}

absl::InlinedVector<ByteRange, 1> Channels::Request::list_ranges() const {
  if (!io.ranges.empty()) return io.ranges;
  return {ByteRange{io.offset, static_cast<uint32_t>(io.length)}};
}

bool Channels::try_admit_read(Request& request) {
  FailedReads& failed_reads = sessions_.get_activity(request.slot).failed_reads;
  if (failed_reads.is_empty()) return true;
  if (request.io.length == kBlockSize) {
    failed_reads.take_free_turn(request.list_ranges().front().offset, executor_.get_time(),
                                context_.timeouts.failed_read_retry_interval);
  }
  FailedReads::State state = FailedReads::State::kNormal;
  for (const ByteRange& range : request.list_ranges())
    state = std::max(state, failed_reads.get_state(range, executor_.get_time()));
  if (state == FailedReads::State::kNormal) return true;
  // Every reader splits a request that has had a media error.
  if (state == FailedReads::State::kUnreadable || request.io.length > kBlockSize) {
    request.is_sent = request.is_refused = true;
    executor_.post(
        [&request] { request.complete(absl::DataLossError("reads of this range hang or end the session")); });
    return false;
  }
  request.is_repeated = true;
  if (state == FailedReads::State::kSplit) return true;
  const Request*& isolated_read = channels_[request.slot].isolated_read;
  if (isolated_read == nullptr) isolated_read = &request;
  return isolated_read == &request;
}

void Channels::end_session(uint32_t slot, SessionId session_id, const std::string& reason, bool is_timeout) {
  if (session_id == kNoSession || sessions_.get_session_id(slot) != session_id) return;
  std::vector<ByteRange> ranges;
  for (const Request& request : channels_[slot].requests) {
    if (request.io.operation != DiskOperation::kRead || request.session_id != session_id || !request.is_sent ||
        request.is_refused) {
      continue;
    }
    std::ranges::copy_if(request.list_ranges(), std::back_inserter(ranges),
                         [this](ByteRange range) { return range.offset >= context_.layout.get_segment_offset(0); });
  }
  sessions_.get_activity(slot).failed_reads.record_failure(ranges, get_time(),
                                                           context_.timeouts.failed_read_retry_interval,
                                                           context_.timeouts.failed_read_history_duration, is_timeout);
  sessions_.end_session(slot, session_id, reason);
}

void Channels::add_penalty(Channel& channel, Duration latency, TimePoint now) const {
  if (latency <= get_hedge_delay() || (now < channel.penalty_end_time && latency < channel.penalty_latency)) return;
  channel.penalty_latency = latency;
  channel.penalty_end_time = now + std::min(kPenaltyFactor * latency, context_.options.absence_timeout);
}

void Channels::send_request(Request& request) {
  if (request.io.operation == DiskOperation::kRead && !try_admit_read(request)) return;
  request.is_sent = true;
  request.operation = request.io.operation;
  request.force_unit_access = request.io.force_unit_access;
  request.prevents_merging = request.is_repeated;
  request.retain_buffers = request.io.retain_buffers ? &request.io.retain_buffers : nullptr;
  request.offset = request.io.offset;
  request.length = request.io.length;
  DiskConnection& connection = *channels_[request.slot].connection;
  request.consumer = request.io.consumer && connection.can_stream_reads() ? &request.io.consumer : nullptr;
  request.leased_parts = request.io.accepts_leases ? &request.io.leased_parts : nullptr;
  if (request.io.consumer && request.consumer == nullptr) {
    request.consumer_buffer = spare_buffers_.take_buffer(request.length);
    request.io.buffers = {{request.consumer_buffer.data(), request.length}};
  }
  request.buffers = {request.io.buffers.data(), request.io.buffers.size()};
  request.ranges = {request.io.ranges.data(), request.io.ranges.size()};
  if (request.ranges.empty() || connection.can_scatter()) {
    connection.submit(request);
  } else {
    submit_ranges(connection, request);
  }
}

void Channels::fail_request(Request& request) {
  request.is_sent = true;
  executor_.post([&request] { request.complete(absl::UnavailableError("the disk is disconnected")); });
}

void Channels::finish_request(Request& request, const Status& status) {
  if (request.is_hung) return finish_hung_read(request, status);
  Channel& channel = channels_[request.slot];
  SlotStatistics& statistics = sessions_.get_statistics(request.slot);
  const DiskOperation operation = request.io.operation;
  const TimePoint now = executor_.get_time();
  if (!request.is_refused) channel.progress_time = now;
  if (status.ok() || (absl::IsDataLoss(status) && !request.is_refused)) {
    add_penalty(channel, now - request.start_time, now);
    channel.answer_time = now;
    channel.answer_latency = now - request.start_time;
    if (status.ok() && channel.answer_latency > context_.options.absence_timeout / 8)
      sessions_.get_activity(request.slot).record_late_answer(request.start_time, now);
    channel.answered_start_time = std::max(channel.answered_start_time, request.start_time);
  }
  if (status.ok()) {
    const Duration latency = now - request.start_time;
    if (traffic_class_ == TrafficClass::kForeground) channel.latencies.add_sample(request.io.length, latency);
    mean_latency_ += (std::min(latency, get_hedge_delay()) - mean_latency_) / 64;
    if (FailedReads& failed_reads = sessions_.get_activity(request.slot).failed_reads; !failed_reads.is_empty()) {
      for (const ByteRange& range : request.list_ranges())
        failed_reads.record_success(range, operation == DiskOperation::kRead);
    }
    if (operation == DiskOperation::kRead) channel.read_bytes += request.io.length;
    if (operation == DiskOperation::kWrite) channel.written_bytes += request.io.length;
    if (operation == DiskOperation::kRead || operation == DiskOperation::kWrite)
      transferred_bytes_.store(get_transferred_bytes() + request.io.length, std::memory_order_relaxed);
    if (channel.read_bytes + channel.written_bytes >= kMaxUnreportedBytes) report_bytes(request.slot);
  } else if (operation == DiskOperation::kRead && absl::IsDataLoss(status)) {
    if (request.io.counts_media_error && (!request.is_refused || request.io.length == kBlockSize)) {
      ++statistics.media_error_count;
      context_.counters.media_errors.add();
    }
    // Media errors come in runs, which the next windows would meet too.
    if (traffic_class_ == TrafficClass::kBulk && request.io.counts_media_error)
      add_penalty(channel, context_.options.absence_timeout, now);
  } else if (operation != DiskOperation::kRead && !absl::IsUnavailable(status)) {
    sessions_.get_activity(request.slot).write_refusal_time = now;
    // The disk has refused a write, so the outstanding reads have not caused the end of the session (S6).
    sessions_.end_session(request.slot, request.session_id, get_message(status));
  } else {
    end_session(request.slot, request.session_id, get_message(status), /*is_timeout=*/false);
  }
  if (request.consumer_buffer.data() != nullptr) {
    if (status.ok()) request.io.consumer(0, request.consumer_buffer.get_bytes().first(request.length));
    spare_buffers_.put_buffer(std::exchange(request.consumer_buffer, {}));
  }
  call_completion(request, status, std::move(request.io), spare_requests_);
  scope_entry_.remove_user();
}

void Channels::call_completion(Request& request, const Status& status, MemberIo io, std::list<Request>& next_list) {
  Channel& channel = channels_[request.slot];
  if (channel.isolated_read == &request) {
    channel.isolated_read = nullptr;
    for (Request& next : channel.requests) {
      if (!next.is_sent && sessions_.get_session_id(next.slot) == next.session_id) send_request(next);
    }
  }
  Completion completion = std::move(request.completion);
  next_list.splice(next_list.begin(), channel.requests, request.position);
  completion(status, io);
}

// Only an answer on the same connection tells a hung read from a stalled connection (A5).
void Channels::check_hung_reads(uint32_t slot, TimePoint now) {
  Channel& channel = channels_[slot];
  const Timeouts& timeouts = context_.timeouts;
  const bool has_slow_blocks =
      now < sessions_.get_activity(slot).slow_read_time.load() + timeouts.failed_read_history_duration;
  const Duration block_timeout =
      (has_slow_blocks ? kSlowBlockTimeoutFactor : kBlockTimeoutFactor) * context_.options.absence_timeout;
  std::vector<Request*> hung_reads;
  bool needs_probe = false;
  DiskActivity& activity = sessions_.get_activity(slot);
  for (Request& request : channel.requests) {
    if (std::exchange(request.has_progress, false)) request.progress_time = now;
    const MemberIo& io = request.io;
    if (io.operation == DiskOperation::kWrite && request.is_sent && request.session_id == channel.session_id &&
        activity.has_answered_request_after(request.progress_time + context_.options.absence_timeout)) {
      activity.held_write_time = now;
    }
    const bool is_probe = io.ranges.empty() && io.offset == kProbeOffset;
    if (io.operation != DiskOperation::kRead || is_probe || !request.is_sent || request.is_refused ||
        request.session_id != channel.session_id) {
      continue;
    }
    // Any other read is only split or repeated, which marks nothing.
    const Duration first_timeout = context_.options.absence_timeout / (io.length == kBlockSize ? 1 : 2);
    const Duration timeout = request.is_repeated ? block_timeout : first_timeout;
    const Duration age = pause_detector_.get_running_duration(request.progress_time, now);
    // A read is not hung while the disk is answering earlier ones, even if a probe can overtake that queue.
    const auto has_backlog = [&](Duration duration) {
      return age >= timeout / 2 && activity.has_backlog_before(request.start_time, now - duration);
    };
    // The probe precedes the end of that wait, so that the verdict needs no further one.
    if (has_backlog(timeouts.stuck_request_timeout - context_.options.absence_timeout)) continue;
    const TimePoint overtaking_time = request.progress_time + timeout / 2;
    if (channel.answered_start_time < overtaking_time) {
      needs_probe |= age >= timeout / 2 && channel.probe_time < overtaking_time;
    } else if (age >= timeout && !has_backlog(timeouts.stuck_request_timeout)) {
      hung_reads.push_back(&request);
    }
  }
  if (needs_probe) {
    channel.probe_time = now;
    submit_probe(slot, kProbeOffset);
  }
  for (Request* request : hung_reads) {
    if (request->io.length == kBlockSize && !request->is_repeated) {
      repeat_read(*request);
    } else if (request->io.length != kBlockSize ||
               activity.held_write_time.load() < now - 2 * timeouts.silence_check_interval) {
      // A disk that holds a write too says nothing about this block. Its session ends if that lasts (S1).
      abandon_read(*request, now);
    }
  }
}

bool Channels::has_hung_read(uint32_t slot, uint64_t offset) const {
  return std::ranges::any_of(channels_[slot].hung_reads, [&](const Request& request) {
    return request.io.length == kBlockSize && request.list_ranges().front().offset == offset;
  });
}

// A disk may hold any request, so one hung read says nothing about its block (S6).
void Channels::repeat_read(Request& request) {
  MemberIo& io = request.io;
  MemberIo next_io{.counts_media_error = io.counts_media_error, .offset = io.offset, .ranges = io.ranges};
  if (io.consumer) {
    next_io.length = io.length;
    next_io.consumer = std::exchange(io.consumer, [](uint64_t, MutableBytes) {});
  } else {
    ECVOL_CHECK(io.blocks.size() == 1, io.blocks.size());
    next_io.add_block(Block::allocate());
  }
  request.is_hung = true;
  Channel& channel = channels_[request.slot];
  channel.hung_reads.splice(channel.hung_reads.begin(), channel.requests, request.position);
  submit(request.slot, request.session_id, std::move(next_io), std::move(request.completion), /*is_repeated=*/true);
}

// The request keeps its buffers until the connection completes it.
void Channels::abandon_read(Request& request, TimePoint now) {
  MemberIo& io = request.io;
  ECVOL_CHECK(io.consumer || io.blocks.size() == io.buffers.size());
  request.is_hung = true;
  if (io.consumer) io.consumer = [](uint64_t, MutableBytes) {};
  sessions_.get_activity(request.slot)
      .failed_reads.record_hung_read(request.list_ranges(), now, context_.timeouts.failed_read_retry_interval);
  if (io.counts_media_error && io.length == kBlockSize) {
    ++sessions_.get_statistics(request.slot).media_error_count;
    context_.counters.media_errors.add();
  }
  call_completion(request, absl::DataLossError("no answer to a read, although later requests are answered"),
                  {.offset = io.offset, .length = io.length, .ranges = io.ranges}, channels_[request.slot].hung_reads);
}

void Channels::finish_hung_read(Request& request, const Status& status) {
  if (status.ok()) {
    DiskActivity& activity = sessions_.get_activity(request.slot);
    activity.record_late_answer(request.start_time, executor_.get_time());
    if (request.io.length == kBlockSize) activity.slow_read_time = executor_.get_time();
    for (const ByteRange& range : request.list_ranges()) activity.failed_reads.record_success(range, /*is_read=*/true);
  } else if (!absl::IsDataLoss(status)) {
    end_session(request.slot, request.session_id, get_message(status), /*is_timeout=*/false);
  }
  request.io = {};
  request.consumer_buffer = {};
  spare_requests_.splice(spare_requests_.begin(), channels_[request.slot].hung_reads, request.position);
  scope_entry_.remove_user();
}

Task<Status> Channels::execute(uint32_t slot, SessionId session_id, MemberIo io) {
  std::vector<MemberIo> ios;
  ios.push_back(std::move(io));
  co_return (co_await execute_all(slot, session_id, std::move(ios))).front();
}

Task<std::vector<Status>> Channels::execute_all(uint32_t slot, SessionId session_id, std::vector<MemberIo> ios) {
  std::vector<Status> results(ios.size());
  size_t remaining_count = ios.size();
  Notifier finished;
  for (size_t index = 0; index < ios.size(); ++index) {
    submit(slot, session_id, std::move(ios[index]), [&, index](const Status& status, MemberIo&) {
      results[index] = status;
      if (--remaining_count == 0) finished.notify_all();
    });
  }
  if (remaining_count != 0) co_await finished.wait(finished.get_ticket());
  co_return results;
}

BitMask Channels::get_responsive_members(TimePoint now, Duration late_latency) const {
  const TimePoint late_time = now - late_latency;
  BitMask responsive;
  for (const uint32_t member : sessions_.get_connected_members()) {
    const Channel& channel = channels_[member];
    if (channel.connection && (now >= channel.penalty_end_time || channel.penalty_latency <= late_latency) &&
        (channel.requests.empty() || channel.requests.front().start_time > late_time)) {
      responsive.insert(member);
    }
  }
  return responsive;
}

BitMask Channels::get_answering_members(TimePoint now, Duration late_latency) const {
  BitMask answering;
  for (const uint32_t member : sessions_.get_connected_members()) {
    const Channel& channel = channels_[member];
    if (channel.connection && (channel.requests.empty() || channel.requests.front().start_time > now - late_latency))
      answering.insert(member);
  }
  return answering;
}

Duration Channels::estimate_decode_latency(TimePoint now) const {
  absl::InlinedVector<Duration, kMaxMemberCount> latencies;
  for (const uint32_t member : sessions_.get_connected_members()) {
    const Channel& channel = channels_[member];
    const Duration request_age = channel.requests.empty() ? Duration() : now - channel.requests.front().start_time;
    // The queue that delayed the last answer may still hold the requests of other threads.
    const TimePoint drain_time = std::max(now, channel.answer_time + channel.answer_latency);
    latencies.push_back(std::max(request_age, drain_time - now));
  }
  if (latencies.size() < context_.layout.data_count) return {};
  auto* const kth_latency = latencies.begin() + context_.layout.data_count - 1;
  std::ranges::nth_element(latencies, kth_latency);
  return *kth_latency;
}

void Channels::probe_latency(uint32_t member, uint64_t offset, TimePoint now) {
  const Channel& channel = channels_[member];
  if (traffic_class_ != TrafficClass::kForeground || !channel.requests.empty() ||
      now < channel.answer_time + context_.timeouts.silence_check_interval) {
    return;
  }
  submit_probe(member, offset);
}

void Channels::submit_probe(uint32_t slot, uint64_t offset) {
  MemberIo io{.counts_media_error = false, .offset = offset};
  io.add_block(Block::allocate());
  submit(slot, channels_[slot].session_id, std::move(io), [](const Status&, MemberIo&) {});
}

void Channels::report_activity(uint32_t slot, TimePoint now) {
  Channel& channel = channels_[slot];
  if (std::exchange(channel.has_partial_progress, false)) channel.answer_time = channel.progress_time = now;
  DiskActivity& activity = sessions_.get_activity(slot);
  activity.record_answer(channel.answered_start_time, channel.answer_time);
  if (channel.latencies.count != 0) activity.add_latencies(std::exchange(channel.latencies, {}));
}

// Only the time in which this thread ran counts, because the answers may be waiting in the socket.
std::optional<std::string> Channels::find_failure(uint32_t slot, TimePoint now) {
  Channel& channel = channels_[slot];
  if (channel.requests.empty()) {
    // Otherwise the next request would end the session, possibly when another member is lost.
    if (channel.connection && channel.connection->is_lost()) return "the connection is lost";
    return std::nullopt;
  }
  const Duration timeout = context_.options.absence_timeout;
  const DiskActivity& activity = sessions_.get_activity(slot);
  const Duration silence = pause_detector_.get_running_duration(channel.progress_time, now);
  if (silence > timeout && !activity.has_answered_since(now - timeout))
    return fmt::format("no answer in {} s", to_seconds(timeout));

  // A queue that is served in order overtakes no request, however deep it is.
  const Duration stuck_timeout = context_.timeouts.stuck_request_timeout;
  const Request& oldest = channel.requests.front();
  const bool is_request_stuck = channel.answered_start_time > oldest.progress_time + timeout &&
                                pause_detector_.get_running_duration(oldest.progress_time, now) > stuck_timeout;
  const bool is_connection_stuck =
      silence > stuck_timeout && activity.has_answered_request_after(channel.progress_time + timeout);
  if (!is_request_stuck && !is_connection_stuck) return std::nullopt;
  // A disk may answer writes and cached blocks at once, while its other reads wait in a long queue.
  if (activity.has_backlog_before(oldest.start_time, now - stuck_timeout)) return std::nullopt;
  return fmt::format("no answer to a request in {} s, although later ones are answered", to_seconds(stuck_timeout));
}

}  // namespace ecvol
