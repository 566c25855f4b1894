#include "nbd/transmission.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ecvol::nbd {
namespace {

// What a request counts toward NbdServerOptions::max_bytes_per_turn, besides its payload.
constexpr size_t kRequestTurnCost = 512;

// A busy volume's connection must get a backlog of single blocks through in one turn, or it falls behind for good.
size_t get_payload_turn_cost(size_t length) {
  return length <= kBlockSize ? kRequestTurnCost : length;
}

}  // namespace

Transmission::Transmission(Channel& channel, const Session& session, TransmissionContext context)
    : BatchHandler(session.export_handle->get_properties().is_background),
      channel_(channel),
      session_(session),
      context_(std::move(context)),
      writer_state_(session.export_handle->get_properties().is_single_writer ? WriterState::kMustCloseOthers
                                                                             : WriterState::kMayWrite),
      memory_waiter_{.export_name = session.export_name, .on_granted = context_.post_notification} {
  channel_.set_watcher(*this);
}

Task<> Transmission::run() {
  // Attaching makes the loop report the socket's current state.
  if (!is_closed_ && !channel_.attach().ok()) close();
  co_await finished_.wait_until([this] { return is_closed_ && running_operation_count_ == 0; });
}

void Transmission::stop_receiving() {
  if (!std::exchange(is_receiving_, false)) return;
  if (is_waiting_for_memory_) context_.memory_budget.cancel_wait(memory_waiter_);
  if (incoming_request_ != nullptr) release_request(std::move(incoming_request_));
  loop_.schedule_batch(*this);
}

void Transmission::close() {
  if (is_closed_) return;
  stop_receiving();
  is_closed_ = true;
  channel_.close();
  output_.clear();
  for (std::unique_ptr<Request>& request : replying_requests_) release_request(std::move(request));
  replying_requests_.clear();
  loop_.cancel_batch(*this);
  if (transfer_timer_) loop_.cancel_timer(*transfer_timer_);
  finished_.notify_all();
}

void Transmission::handle_events(uint32_t /*events*/) {
  if (is_closed_) return;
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
  send_replies();
  finish_turn();
}

void Transmission::finish_turn() {
  if (is_closed_) return;
  if (channel_.is_input_finished()) stop_receiving();
  const bool has_output = !output_.is_empty() || channel_.has_unsent_ciphertext();
  if (!channel_.is_open() || (!is_receiving_ && running_operation_count_ == 0 && !has_output)) {
    close();
    return;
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
  if (is_receiving_ && !has_disconnect_command(channel_.buffer_remaining_input())) stop_receiving();
}

// `input` continues the header or the payload that is being received.
bool Transmission::has_disconnect_command(Bytes input) const {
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
    payload_length = header.get_command() == Command::kWrite ? uint32_t{header.length} : 0;
  }
}

void Transmission::receive_requests() {
  for (size_t cost = 0; cost < get_turn_size() && can_receive();) {
    if (incoming_request_ == nullptr) {
      if (!channel_.is_readable()) return;
      receive_header();
      cost += kRequestTurnCost;
      if (incoming_request_ == nullptr) continue;
    }
    if (!incoming_request_->is_admitted && !admit_request(*incoming_request_)) {
      is_blocked_ = true;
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
      const PayloadBuffer payload = incoming_request_->take_short_lived_buffer();
      execute_request(std::move(incoming_request_));
    }
  }
}

void Transmission::receive_header() {
  const iovec buffer = make_iovec(view_mutable_bytes(header_));
  received_length_ += channel_.receive({&buffer, 1}, received_length_, sizeof(header_), read_ahead_length_);
  if (received_length_ < sizeof(header_)) return;
  received_length_ = 0;
  if (header_.magic != kRequestMagic) {
    spdlog::debug("closing the NBD connection of {}: invalid request magic {:#x}", session_.client.peer_address,
                  uint32_t{header_.magic});
    close();
  } else if (header_.get_command() == Command::kDisconnect) {
    stop_receiving();
  } else {
    incoming_request_ = std::make_unique<Request>(header_, session_, !channel_.is_encrypted());
    read_ahead_length_ = choose_read_ahead_length(incoming_request_->get_payload_length(), sizeof(header_));
  }
}

bool Transmission::admit_request(Request& request) {
  if (writer_state_ != WriterState::kMayWrite && request.modifies_export() && !request.is_rejected()) {
    if (writer_state_ == WriterState::kMustCloseOthers) become_writer();
    if (writer_state_ != WriterState::kMayWrite) return false;
  }
  if (admitted_request_count_ >= options_.max_requests_per_connection || !reserve_memory(request)) return false;
  ++admitted_request_count_;
  request.is_admitted = true;
  request.allocate_buffer();
  return true;
}

// If this fails, release_request() or the budget's notification leads to another attempt.
bool Transmission::reserve_memory(Request& request) {
  const uint64_t byte_count = PayloadBuffer::get_allocation_size(request.get_buffer_size());
  if (guaranteed_bytes_ + byte_count <= options_.guaranteed_bytes_per_connection) {
    guaranteed_bytes_ += request.guaranteed_bytes = byte_count;
    return true;
  }
  if (shared_bytes_ + byte_count > options_.max_bytes_per_connection) return false;
  if (!is_waiting_for_memory_ && !context_.memory_budget.try_acquire(session_.export_name, byte_count)) {
    // A request that fits the guarantee waits for this connection's own requests, never for other connections.
    if (byte_count <= options_.guaranteed_bytes_per_connection) return false;
    memory_waiter_.byte_count = byte_count;
    is_waiting_for_memory_ = true;
  }
  if (is_waiting_for_memory_ && !context_.memory_budget.acquire_or_wait(memory_waiter_)) return false;
  is_waiting_for_memory_ = false;
  shared_bytes_ += request.shared_bytes = byte_count;
  return true;
}

DetachedTask Transmission::become_writer() {
  writer_state_ = WriterState::kClosingOthers;
  ++running_operation_count_;
  co_await context_.close_older_connections();
  writer_state_ = WriterState::kMayWrite;
  is_blocked_ = false;
  finish_operation();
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
  return length;
}

DetachedTask Transmission::execute_request(std::unique_ptr<Request> request) {
  ++running_operation_count_;
  if (!request->is_rejected()) {
    const Status status = co_await request->execute();
    ECVOL_CHECK(&Executor::get_current() == &loop_);
    request->set_result(status);
    if (status.code() == ErrorCode::kAborted) close();
  }
  if (is_closed_) {
    release_request(std::move(request));
  } else {
    request->append_reply(output_);
    request->output_end_position = output_.get_end_position();
    replying_requests_.push_back(std::move(request));
  }
  finish_operation();
}

void Transmission::finish_operation() {
  --running_operation_count_;
  if (is_closed_) {
    finished_.notify_all();
  } else {
    loop_.schedule_batch(*this);
  }
}

void Transmission::send_replies() {
  output_.send_to(channel_, get_turn_size());
  while (!replying_requests_.empty() &&
         replying_requests_.front()->output_end_position <= output_.get_sent_position()) {
    release_request(std::move(replying_requests_.front()));
    replying_requests_.pop_front();
  }
}

void Transmission::release_request(std::unique_ptr<Request> request) {
  if (!request->is_admitted) return;
  --admitted_request_count_;
  guaranteed_bytes_ -= request->guaranteed_bytes;
  shared_bytes_ -= request->shared_bytes;
  if (request->shared_bytes > 0) context_.memory_budget.release(session_.export_name, request->shared_bytes);
  is_blocked_ = false;
}

// Closes the connection if the payload or the reply that is in transfer now still is after the timeout.
void Transmission::start_transfer_timer() {
  const std::optional<uint64_t> request_index =
      is_receiving_payload() ? std::optional(started_request_count_) : std::nullopt;
  const uint64_t reply_end_position = replying_requests_.empty() ? 0 : replying_requests_.front()->output_end_position;
  transfer_timer_ =
      loop_.start_timer(get_time() + options_.transfer_timeout, [this, request_index, reply_end_position] {
        transfer_timer_.reset();
        const bool is_stalled = (is_receiving_payload() && request_index == started_request_count_) ||
                                output_.get_sent_position() < reply_end_position;
        if (is_stalled && !channel_.is_suspended()) {
          spdlog::warn("closing the NBD connection of {}: a transfer took more than {} s", session_.client.peer_address,
                       to_seconds(options_.transfer_timeout));
          close();
        }
        finish_turn();
      });
}

}  // namespace ecvol::nbd
