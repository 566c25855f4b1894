#include "nbd/transmission.h"

#include <sys/epoll.h>

#include <algorithm>

#include "io/connection_log.h"

namespace ecvol::nbd {
namespace {

// What a request counts toward NbdServerOptions::max_bytes_per_turn, besides its payload.
constexpr size_t kRequestTurnCost = 512;
// Nobody serves during a drain, and a client repeats the requests whose replies it misses.
constexpr Duration kDrainReplyTimeout = 250ms;
// A reply that takes longer frees its memory in steps of this size. That costs page faults at the buffer's next use.
constexpr Duration kSlowReplyTime = 250ms;
constexpr uint64_t kMinReleasedBytes = 128 * kKiB;
constexpr Duration kRateSampleInterval = 100ms;

// The connections that write to an export have a share of memory beside that of its readers, which may be slow.
constexpr char kWriterShareSuffix[] = "\nwriters";

// A busy volume's connection must get a backlog of single blocks through in one turn, or it falls behind for good.
size_t get_payload_turn_cost(size_t length) {
  return length <= kBlockSize ? kRequestTurnCost : length;
}

template <typename T>
T take_front(std::deque<T>& queue) {
  T front = std::move(queue.front());
  queue.pop_front();
  return front;
}

}  // namespace

Transmission::Transmission(Channel& channel, const Session& session, TransmissionContext context)
    : BatchHandler(session.export_handle->get_properties().is_background),
      channel_(channel),
      session_(session),
      context_(std::move(context)),
      reads_{.memory_waiter = {.export_name = session.export_name, .on_granted = context_.post_notification}},
      writes_{.memory_waiter = {.export_name = session.export_name + kWriterShareSuffix,
                                .on_granted = context_.post_notification}} {
  channel_.set_watcher(*this);
}

Task<> Transmission::run() {
  if (std::shared_ptr<RequestOrder> order = session_.export_handle->handle_open(*this)) {
    order_.emplace(std::move(order), static_cast<PeerTransport&>(*this));
  }
  if (order_ || session_.export_handle->get_properties().uses_keepalives) channel_.enable_frequent_keepalives();
  if (!is_closed_) output_.append_bytes(make_iovec(view_bytes(session_.final_reply)));
  // Attaching makes the loop report the socket's current state.
  if (!is_closed_ && !channel_.attach().ok()) close();
  co_await finished_.wait_until([this] { return is_closed_ && running_operation_count_ == 0; });
  session_.export_handle->handle_close(close_cause_);
}

void Transmission::stop_receiving() {
  if (!std::exchange(is_receiving_, false)) return;
  cancel_memory_wait(writes_);
  if (std::exchange(is_payload_suspended_, false)) context_.slow_payload_budget.cancel_wait(slow_payload_waiter_);
  if (incoming_request_ != nullptr) release_request(std::move(incoming_request_));
  loop_.schedule_batch(*this);
}

void Transmission::cancel_memory_wait(Direction& direction) {
  if (std::exchange(direction.is_waiting_for_memory, false))
    context_.memory_budget.cancel_wait(direction.memory_waiter);
}

void Transmission::discard_waiting_reads() {
  cancel_memory_wait(reads_);
  release_requests(waiting_reads_);
}

void Transmission::close() {
  if (is_closed_) return;
  const bool is_lost = channel_.has_peer_closed() || !channel_.is_open();
  // A client that exits with unread replies resets the connection right after the command.
  if (is_lost && is_receiving_ && has_queued_disconnect_command()) close_cause_ = NbdCloseCause::kDisconnectCommand;
  stop_receiving();
  abandon_pending_requests();
  is_closed_ = true;
  if (is_lost && close_cause_ == NbdCloseCause::kServer)
    close_cause_ = channel_.is_peer_unreachable() ? NbdCloseCause::kTimeout : NbdCloseCause::kClientClose;
  channel_.close();
  release_backlog_memory();
  output_.clear();
  release_requests(finished_reads_);
  release_requests(replying_requests_);
  loop_.cancel_batch(*this);
  if (transfer_timer_) loop_.cancel_timer(*transfer_timer_);
  if (drain_timer_) loop_.cancel_timer(*drain_timer_);
  // A client that has sent NBD_CMD_DISC and left still expects its requests to run, but the server may end them.
  if (!is_lost || close_cause_ != NbdCloseCause::kDisconnectCommand) session_.export_handle->cancel_long_requests();
  if (running_operation_count_ != 0) session_.export_handle->abandon_requests();
  finished_.notify_all();
}

void Transmission::handle_events(uint32_t events) {
  if (is_closed_) return;
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) abandon_pending_requests();
  is_blocked_ = false;
  check_peer_closed();
  if (!is_background()) {
    receive_requests();
    has_received_this_turn_ = true;
  }
  loop_.schedule_batch(*this);
}

void Transmission::process_batch() {
  if (!std::exchange(has_received_this_turn_, false)) receive_requests();
  if (order_ && !output_.is_empty()) order_->record_transmission();
  append_read_replies();
  if (!is_background() && !output_.is_empty()) return loop_.add_shared_task(*this);
  run_on_any_thread();
  finish_on_owner_thread();
}

void Transmission::finish_on_owner_thread() {
  while (!replying_requests_.empty() &&
         replying_requests_.front()->output_end_position <= output_.get_sent_position()) {
    release_request(take_front(replying_requests_));
  }
  if (!replying_requests_.empty()) release_sent_memory(*replying_requests_.front());
  append_read_replies();
  finish_turn();
}

void Transmission::finish_turn() {
  start_reads();
  if (is_closed_) return;
  release_backlog_memory();
  if (channel_.is_input_finished()) stop_receiving();
  const bool has_output = output_.has_unsent_bytes(channel_);
  if (!channel_.is_open() ||
      (!is_receiving_ && running_operation_count_ == 0 && waiting_reads_.empty() && !has_output)) {
    close();
    return;
  }
  if (!can_receive()) {
    if (!input_stall_time_) input_stall_time_ = get_time();
  } else if (incoming_request_ == nullptr && !channel_.is_readable()) {
    input_stall_time_.reset();
  }
  const bool has_unadmitted_request = incoming_request_ != nullptr && !incoming_request_->is_admitted;
  if ((can_receive() && (channel_.is_readable() || has_unadmitted_request)) || (has_output && channel_.is_writable())) {
    loop_.schedule_batch(*this);
  } else {
    loop_.cancel_batch(*this);
  }
  if (!transfer_timer_ && (has_output || is_receiving_payload())) start_transfer_timer();
}

// A client that has given up on a connection repeats its requests on another, so the originals must not start late.
// Only a client that ended its requests with NBD_CMD_DISC still expects them to run.
void Transmission::check_peer_closed() {
  if (!channel_.has_peer_closed() || std::exchange(has_checked_peer_close_, true)) return;
  if (!is_receiving_ || has_queued_disconnect_command()) return;
  session_.export_handle->cancel_long_requests();
  stop_receiving();
  abandon_pending_requests();
}

bool Transmission::has_queued_disconnect_command() {
  channel_.buffer_input(channel_.query_input_capacity());
  return scan_buffered_input();
}

bool Transmission::poll_peer_closed() {
  if (is_closed_) return true;
  if (!channel_.poll_peer_closed()) return false;
  return channel_.poll_hangup() ||
         (close_cause_ != NbdCloseCause::kDisconnectCommand && !(is_receiving_ && has_queued_disconnect_command()));
}

// Takes the answers to probes from the buffered input, which continues the header or the payload that is being
// received. Returns whether that input has NBD_CMD_DISC.
bool Transmission::scan_buffered_input() {
  Bytes input = channel_.get_buffered_input();
  RequestHeader header = header_;
  size_t header_offset = incoming_request_ == nullptr ? received_length_ : 0;
  size_t payload_length = incoming_request_ == nullptr ? 0 : incoming_request_->get_payload_length() - received_length_;
  while (true) {
    const MutableBytes missing_bytes = view_mutable_bytes(header).subspan(std::exchange(header_offset, 0));
    if (payload_length + missing_bytes.size() > input.size()) return false;
    std::ranges::copy(input.subspan(payload_length, missing_bytes.size()), missing_bytes.begin());
    input = input.subspan(payload_length + missing_bytes.size());
    if (header.magic != kRequestMagic) return false;
    if (header.get_command() == Command::kDisconnect) return true;
    probes_.try_take_answer(header);
    payload_length = header.get_command() == Command::kWrite ? uint32_t{header.length} : 0;
  }
}

void Transmission::buffer_backlog() {
  if (!channel_.has_unbuffered_input()) return;
  const size_t capacity = channel_.query_input_capacity();
  if (capacity > backlog_bytes_ && context_.backlog_budget.try_acquire(session_.export_name, capacity - backlog_bytes_))
    backlog_bytes_ = capacity;
  channel_.buffer_input(backlog_bytes_);
}

void Transmission::release_backlog_memory() {
  if (backlog_bytes_ == 0 || !channel_.get_buffered_input().empty()) return;
  context_.backlog_budget.release(session_.export_name, std::exchange(backlog_bytes_, 0));
}

void Transmission::receive_requests() {
  std::optional<TimePoint> turn_start_time;
  for (size_t cost = 0; cost < get_turn_size() && can_receive();) {
    release_backlog_memory();
    if (incoming_request_ == nullptr) {
      if (!channel_.is_readable()) return;
      if (!turn_start_time) turn_start_time = get_time();
      receive_header(*turn_start_time);
      cost += kRequestTurnCost;
      if (incoming_request_ == nullptr) continue;
    }
    if ((!incoming_request_->is_admitted && !admit_request(*incoming_request_)) || !try_continue_payload()) {
      is_blocked_ = true;
      read_ahead_length_ = std::min(read_ahead_length_, kShortReadAheadLength);
      return;
    }
    if (received_length_ < incoming_request_->get_payload_length()) {
      if (!channel_.is_readable()) return;
      cost += get_payload_turn_cost(receive_payload());
    }
    if (received_length_ == incoming_request_->get_payload_length()) {
      if (received_length_ == 0) cost += get_payload_turn_cost(incoming_request_->get_buffer_size());
      received_length_ = 0;
      ++started_request_count_;
      if (incoming_request_->is_read()) {
        waiting_reads_.push_back(std::move(incoming_request_));
        if (waiting_reads_.size() == 1) start_reads();
        continue;
      }
      const PayloadBuffer payload = incoming_request_->take_short_lived_buffer();
      execute_request(std::move(incoming_request_));
    }
  }
}

void Transmission::receive_header(TimePoint turn_start_time) {
  const iovec buffer = make_iovec(view_mutable_bytes(header_));
  received_length_ += channel_.receive({&buffer, 1}, received_length_, sizeof(header_), read_ahead_length_);
  if (received_length_ < sizeof(header_)) return;
  received_length_ = 0;
  if (header_.magic != kRequestMagic) {
    get_connection_log()->debug("closing the NBD connection of {}: invalid request magic {:#x}",
                                session_.client.peer_address, uint32_t{header_.magic});
    close();
  } else if (header_.get_command() == Command::kDisconnect) {
    close_cause_ = NbdCloseCause::kDisconnectCommand;
    stop_receiving();
  } else if (!probes_.try_take_answer(header_)) {
    incoming_request_ = std::make_unique<Request>(header_, session_, !channel_.is_encrypted());
    incoming_request_->arrival_time = input_stall_time_.value_or(turn_start_time);
    read_ahead_length_ = choose_read_ahead_length(incoming_request_->get_payload_length(), sizeof(header_));
  }
}

bool Transmission::admit_request(Request& request) {
  Direction& direction = get_direction(request);
  if (direction.request_count >= options_.max_requests_per_connection) return false;
  if (!request.is_read()) {
    if (!reserve_memory(request)) return false;
    request.allocate_buffer();
  }
  ++direction.request_count;
  request.is_admitted = true;
  return true;
}

// Returns false while the request waits. A refused one is refused again when it starts.
bool Transmission::try_admit_early(Request& request) {
  Direction& direction = get_direction(request);
  if (!direction.early_admission_result) {
    if (request.is_rejected() || request.get_buffer_size() <= options_.guaranteed_bytes_per_connection ||
        !session_.export_handle->is_rate_limited()) {
      return true;
    }
    cancel_memory_wait(direction);
    wait_for_early_admission(direction, request.get_demand());
  }
  request.is_admitted_by_export = direction.early_admission_result.value_or(false);
  return direction.early_admission_result.has_value();
}

DetachedTask Transmission::wait_for_early_admission(Direction& direction, RequestDemand demand) {
  ++running_operation_count_;
  direction.is_start_pending = true;
  const Status status = co_await session_.export_handle->wait_for_admission(demand);
  direction.early_admission_result = status.ok();
  direction.is_start_pending = is_blocked_ = false;
  --running_operation_count_;
  if (is_closed_) {
    finished_.notify_all();
  } else {
    loop_.schedule_batch(*this);
  }
}

// If this fails, release_memory(), the admission or the budget's notification leads to another attempt.
bool Transmission::reserve_memory(Request& request) {
  if (!try_admit_early(request)) return false;
  Direction& direction = get_direction(request);
  std::string& share_name = direction.memory_waiter.export_name;
  if (has_written_ && direction.shared_bytes == 0 && !direction.is_waiting_for_memory &&
      share_name != writes_.memory_waiter.export_name) {
    share_name = writes_.memory_waiter.export_name;
  }
  const uint64_t byte_count = PayloadBuffer::get_allocation_size(request.get_buffer_size());
  if (direction.guaranteed_bytes + byte_count <= options_.guaranteed_bytes_per_connection) {
    direction.guaranteed_bytes += request.guaranteed_bytes = byte_count;
    return true;
  }
  if (direction.shared_bytes + byte_count > options_.max_bytes_per_connection) return false;
  if (!direction.is_waiting_for_memory && !context_.memory_budget.try_acquire(share_name, byte_count)) {
    // A request that fits the guarantee waits for this connection's own requests, never for other connections.
    if (byte_count <= options_.guaranteed_bytes_per_connection) return false;
    direction.memory_waiter.byte_count = byte_count;
    direction.is_waiting_for_memory = true;
  }
  if (direction.is_waiting_for_memory && !context_.memory_budget.acquire_or_wait(direction.memory_waiter)) return false;
  direction.is_waiting_for_memory = false;
  direction.early_admission_result.reset();
  direction.shared_bytes += request.shared_bytes = byte_count;
  return true;
}

// Whether the whole payload would take longer than the stall timeout at its recent rate.
bool Transmission::detect_slow_payload() {
  const TimePoint now = get_time();
  if (received_length_ != 0 && now < rate_sample_time_ + kRateSampleInterval) return false;
  const Duration duration = now - std::exchange(rate_sample_time_, now);
  const size_t previous_length = std::exchange(rate_sample_length_, received_length_);
  if (received_length_ <= previous_length) return false;
  const double fraction =
      static_cast<double>(received_length_ - previous_length) / incoming_request_->get_payload_length();
  return to_seconds(duration) / fraction > to_seconds(options_.stall_timeout);
}

// Moves a slow payload whose memory others wait for to the slow payload budget, and returns false while that is full.
// It then keeps only what it has received. The holders of that budget wait for no memory, so no deadlock is possible.
bool Transmission::try_continue_payload() {
  Request& request = *incoming_request_;
  if (!is_payload_suspended_) {
    if (request.shared_bytes == 0 || !detect_slow_payload() ||
        !context_.memory_budget.is_delaying_others(reads_.memory_waiter, writes_.memory_waiter)) {
      return true;
    }
    is_payload_suspended_ = true;
    transfer_.request_index.reset();  // The wait does not count toward the transfer timeout.
    slow_payload_waiter_.byte_count = request.shared_bytes;
    request.discard_unreceived_pages(received_length_);
    shrink_shared_memory(request, received_length_);
  }
  if (!context_.slow_payload_budget.acquire_or_wait(slow_payload_waiter_)) return false;
  is_payload_suspended_ = false;
  request.slow_payload_bytes = slow_payload_waiter_.byte_count;
  shrink_shared_memory(request, 0);
  return true;
}

size_t Transmission::receive_payload() {
  const size_t max_length =
      std::min<size_t>(incoming_request_->get_payload_length() - received_length_, get_turn_size());
  const bool is_discarded = incoming_request_->is_rejected();
  const PayloadBuffer discarded_data(is_discarded ? std::min<size_t>(max_length, 64 * kKiB) : 0);
  const iovec buffer = make_iovec(is_discarded ? discarded_data.get_bytes() : incoming_request_->get_buffer());
  const size_t length =
      channel_.receive({&buffer, 1}, is_discarded ? 0 : received_length_, max_length, read_ahead_length_);
  received_length_ += length;
  payload_byte_count_ += length;
  return length;
}

void Transmission::start_reads() {
  while (!waiting_reads_.empty() && !reads_.is_start_pending && reserve_memory(*waiting_reads_.front())) {
    waiting_reads_.front()->allocate_buffer();
    execute_request(take_front(waiting_reads_));
  }
}

DetachedTask Transmission::execute_request(std::unique_ptr<Request> request) {
  ++running_operation_count_;
  if (!request->is_rejected()) {
    const RequestRange range = request->get_range();
    const bool has_range = range.begin != range.end;
    const bool is_admitted = !has_range || request->is_admitted_by_export ||
                             session_.export_handle->try_admit_request(request->get_demand());
    const bool is_ordered = has_range && order_;
    Status status;
    if (!is_admitted || (is_ordered && !order_->can_start(range)))
      status = co_await wait_for_start(*request, is_admitted);
    if (status.ok()) {
      if (is_ordered) order_->start_request(request->order, range);
      if (is_ordered && order_->has_earlier_write(request->order))
        co_await order_->wait_for_earlier_writes(request->order);
      session_.export_handle->set_arrival_time(request->arrival_time);
      status = co_await request->execute();
      if (is_ordered) order_->finish_request(request->order);
      has_written_ |= range.is_write && status.ok();
    }
    ECVOL_CHECK(&Executor::get_current() == &loop_);
    request->set_result(status);
    if (status.code() == ErrorCode::kAborted) close();
  }
  --running_operation_count_;
  ++finished_request_count_;
  if (is_closed_) {
    release_request(std::move(request));
    finished_.notify_all();
    co_return;
  }
  if (request->is_read()) {
    finished_reads_.push_back(std::move(request));
    append_read_replies();
  } else {
    release_memory(*request);
    append_reply(std::move(request));
  }
  loop_.schedule_batch(*this);
}

void Transmission::append_reply(std::unique_ptr<Request> request) {
  request->append_reply(output_, probes_.take_prefix_length());
  request->output_end_position = output_.get_end_position();
  if (request->shared_bytes > 0) request->reply_time = get_time();
  replying_requests_.push_back(std::move(request));
}

void Transmission::append_read_replies() {
  while (!finished_reads_.empty() && output_.get_end_position() - output_.get_sent_position() <= get_turn_size())
    append_reply(take_front(finished_reads_));
}

Task<Status> Transmission::wait_for_start(const Request& request, bool is_admitted_by_export) {
  get_direction(request).is_start_pending = true;
  if (!request.is_read()) read_ahead_length_ = std::min(read_ahead_length_, kShortReadAheadLength);
  Status status;
  if (!is_admitted_by_export) status = co_await session_.export_handle->wait_for_admission(request.get_demand());
  const TimePoint admission_time = get_time();
  if (status.ok() && !is_abandoned_ && order_ &&
      !co_await order_->wait_until_startable(request.get_range(), admission_time + options_.transfer_timeout)) {
    is_abandoned_ = true;
  }
  session_.export_handle->record_order_wait(get_time() - admission_time);
  get_direction(request).is_start_pending = false;
  if (is_abandoned_) co_return Status(ErrorCode::kAborted, "the connection ended before the request could start");
  loop_.schedule_batch(*this);
  co_return status;
}

void Transmission::abandon_pending_requests() {
  discard_waiting_reads();
  if (count_pending_starts() == 0) return;
  is_abandoned_ = true;
  session_.export_handle->cancel_admission();
  if (order_) order_->cancel_wait();
}

uint64_t Transmission::query_acknowledged_position() {
  // The connection is not read while a write waits, and the answer follows the requests behind that write.
  if (probes_.is_awaiting_answer() && writes_.is_start_pending && is_receiving_) {
    buffer_backlog();
    scan_buffered_input();
  }
  return probes_.query_acknowledged_position();
}

bool Transmission::send_probe() {
  if (is_closed_) return false;
  loop_.schedule_batch(*this);
  // One running operation is the write that asks for the probe. The reply of any other can serve as one.
  return probes_.try_send_probe() || running_operation_count_ > 1;
}

void Transmission::send_early_probe() {
  if (session_.answers_probes && !probes_.is_awaiting_answer()) send_probe();
}

void Transmission::release_sent_memory(Request& request) {
  const uint64_t unsent_length = request.output_end_position - output_.get_sent_position();
  if (unsent_length + kMinReleasedBytes > request.shared_bytes || get_time() < request.reply_time + kSlowReplyTime ||
      !request.discard_sent_data(unsent_length)) {
    return;
  }
  shrink_shared_memory(request, unsent_length);
}

void Transmission::shrink_shared_memory(Request& request, uint64_t byte_count) {
  if (request.shared_bytes == byte_count) return;
  Direction& direction = get_direction(request);
  const uint64_t released_bytes = std::exchange(request.shared_bytes, byte_count) - byte_count;
  direction.shared_bytes -= released_bytes;
  context_.memory_budget.release(direction.memory_waiter.export_name, released_bytes);
}

void Transmission::release_memory(Request& request) {
  Direction& direction = get_direction(request);
  request.release_buffer();
  shrink_shared_memory(request, 0);
  if (request.slow_payload_bytes > 0) {
    context_.slow_payload_budget.release(slow_payload_waiter_.export_name,
                                         std::exchange(request.slow_payload_bytes, 0));
  }
  direction.guaranteed_bytes -= std::exchange(request.guaranteed_bytes, 0);
  is_blocked_ = false;
}

void Transmission::release_request(std::unique_ptr<Request> request) {
  if (!request->is_admitted) return;
  --get_direction(*request).request_count;
  release_memory(*request);
}

void Transmission::release_requests(RequestQueue& requests) {
  while (!requests.empty()) release_request(take_front(requests));
}

bool Transmission::is_transfer_finished() const {
  return (!is_receiving_payload() || transfer_.request_index != started_request_count_) &&
         output_.get_sent_position() >= transfer_.reply_end_position;
}

void Transmission::start_transfer_timer() {
  if (is_transfer_finished()) {
    transfer_ = {
        .start_time = get_time(),
        .request_index = is_receiving_payload() ? std::optional(started_request_count_) : std::nullopt,
        .reply_end_position = replying_requests_.empty() ? 0 : replying_requests_.front()->output_end_position};
  }
  transfer_.byte_count = payload_byte_count_ + channel_.query_acknowledged_position();
  transfer_timer_ = loop_.start_timer(get_time() + std::min(options_.stall_timeout, options_.transfer_timeout), [this] {
    transfer_timer_.reset();
    check_transfer();
    finish_turn();
  });
}

void Transmission::check_transfer() {
  if (is_transfer_finished() || channel_.is_suspended()) return;
  const uint64_t shared_bytes = reads_.shared_bytes + writes_.shared_bytes;
  const uint64_t slow_payload_bytes = incoming_request_ == nullptr ? 0 : incoming_request_->slow_payload_bytes;
  const auto is_delaying_others = [&] {
    return (shared_bytes > 0 &&
            context_.memory_budget.is_delaying_others(reads_.memory_waiter, writes_.memory_waiter)) ||
           (slow_payload_bytes > 0 &&
            context_.slow_payload_budget.is_delaying_others(slow_payload_waiter_, slow_payload_waiter_));
  };
  if (get_time() >= transfer_.start_time + options_.transfer_timeout) {
    get_connection_log()->warn("closing the NBD connection of {}: a transfer took more than {} s",
                               session_.client.peer_address, to_seconds(options_.transfer_timeout));
    close();
  } else if (transfer_.byte_count == payload_byte_count_ + channel_.query_acknowledged_position() &&
             is_delaying_others()) {
    get_connection_log()->warn(
        "closing the NBD connection of {}: it has transferred nothing for {} s, and holds {} bytes of memory "
        "that other connections wait for",
        session_.client.peer_address, to_seconds(options_.stall_timeout), shared_bytes + slow_payload_bytes);
    close();
  }
}

void Transmission::drain() {
  stop_receiving();
  discard_waiting_reads();
  if (!is_closed_ && !drain_timer_) start_drain_timer();
}

void Transmission::start_drain_timer() {
  drain_timer_ = loop_.start_timer(get_time() + kDrainReplyTimeout, [this, finished_count = finished_request_count_] {
    drain_timer_.reset();
    if (finished_count == finished_request_count_ && running_operation_count_ == count_pending_starts()) {
      close();
    } else {
      start_drain_timer();
    }
  });
}

}  // namespace ecvol::nbd
