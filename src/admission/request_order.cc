#include "admission/request_order.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/status.h"

namespace ecvol {
namespace {

// Scanning this many entries takes about as long as asking the kernel for acknowledgements.
constexpr uint64_t kMaxUnconfirmedEntryCount = 128;
constexpr size_t kMaxTransmissionCount = 64;
// An unreachable client delays the requests that overlap its write for this long, once.
constexpr Duration kFirstReservationDuration = 250ms;
// For a client that has just answered, but too late.
constexpr Duration kRepeatedReservationDuration = 2s;
// The reservation for a repeated write doubles up to this time while the write arrives too late.
constexpr Duration kMaxRetryDuration = 16s;
// Beyond this time, it lasts only while its connection has an unstarted write, which may be the repeated one.
constexpr Duration kMaxIdleRetryDuration = 2s;
// A client that has neither reconnected nor repeated a refused write for this long has given it up.
constexpr Duration kRetryTimeout = 20s;
// The kernel reports no event for an acknowledgement. Thousands of connections may poll at once.
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 20ms;
// A peer that is silent for this long has missed a keepalive.
constexpr Duration kSuspectSilence = 2s;
constexpr Duration kSilenceCheckInterval = 100ms;
constexpr RequestRange kClaimRange{0, UINT64_MAX, /*is_write=*/true};

static_assert(2 * size_t{OrderedConnection::kProxyStepCount} <= PeerTransport::kProbeCapacity);

}  // namespace

void RequestOrder::ForeignSequence::add_entry(uint64_t connection_id, uint64_t sequence) {
  if (std::exchange(last_connection_id_, connection_id) != connection_id) other_sequence_ = last_sequence_;
  last_sequence_ = sequence;
}

void RequestOrder::add_history_entry(const HistoryEntry& entry) {
  history_[++last_sequence_ % kHistoryLength] = entry;
  foreign_requests_.add_entry(entry.connection_id, last_sequence_);
  if (entry.is_write) foreign_writes_.add_entry(entry.connection_id, last_sequence_);
}

OrderedConnection::OrderedConnection(std::shared_ptr<RequestOrder> order, PeerTransport& transport,
                                     OrderedClient client)
    : order_(std::move(order)),
      transport_(transport),
      client_(std::move(client)),
      client_state_(order_->clients_[client_.name]),
      id_(++order_->last_connection_id_),
      confirmed_sequence_(order_->last_sequence_),
      proxy_confirmed_sequence_(order_->last_sequence_),
      confirmed_connection_id_(id_) {
  if (++client_state_.connection_count == 1) client_state_.id = ++order_->last_client_id_;
  client_state_.newest_connection_id = client_state_.current_connection_id = id_;
  if (client_.is_proxied) order_->proxied_connections_.push_back(this);
  if (++order_->connection_count_ > 1) order_->history_.resize(RequestOrder::kHistoryLength);
  begin_retry();
}

OrderedConnection::~OrderedConnection() {
  end_retry();
  if (--order_->connection_count_ == 0) order_->write_history_.clear_writes();
  std::erase(order_->proxied_connections_, this);
  if (--client_state_.connection_count == 0) order_->clients_.erase(client_.name);
}

void OrderedConnection::release_reservation(uint64_t reservation_id) {
  std::vector<RequestOrder::Reservation>& reservations = order_->reservations_;
  reservations.erase(std::ranges::lower_bound(reservations, reservation_id, {}, &RequestOrder::Reservation::id));
  order_->changed_.notify_all();
}

void OrderedConnection::begin_retry() {
  std::erase_if(order_->retries_,
                [](const auto& entry) { return get_time() >= entry.second.reservation.expiry_time + kRetryTimeout; });
  const auto node = order_->retries_.extract(client_.name);
  if (node.empty()) return;
  retry_ = node.mapped();
  RequestOrder::Reservation& reservation = retry_->reservation;
  reservation.expiry_time = get_time() + retry_->duration;
  reservation.holder = &transport_;
  reservation.idle_expiry_time = get_time() + kMaxIdleRetryDuration;
  std::vector<RequestOrder::Reservation>& reservations = order_->reservations_;
  reservations.insert(std::ranges::lower_bound(reservations, reservation.id, {}, &RequestOrder::Reservation::id),
                      reservation);
}

void OrderedConnection::end_retry() {
  if (retry_) release_reservation(std::exchange(retry_, std::nullopt)->reservation.id);
}

void OrderedConnection::record_refused_write(RequestRange range) {
  RequestOrder::WriteRetry retry{range, {range, ++order_->last_reservation_id_, get_time()}, kFirstReservationDuration};
  if (retry_ && get_time() < retry_->reservation.expiry_time + kRetryTimeout) {
    const RequestOrder::Reservation& previous = retry_->reservation;
    retry.reservation.range = {std::min(range.begin, previous.range.begin), std::max(range.end, previous.range.end)};
    retry.reservation.id = previous.id;
    retry.duration = std::min(retry_->duration * (get_time() < previous.expiry_time ? 1 : 2), kMaxRetryDuration);
  }
  end_retry();
  order_->retries_.insert_or_assign(client_.name, retry);
}

// Call it when this connection has started a read.
void OrderedConnection::mark_suspect_connections() {
  const bool is_first_read = !std::exchange(has_read_, true);
  if (!is_first_read && get_time() < next_silence_check_time_) return;
  // The interval grows with the connections, so that the volume's rate of system calls stays linear in their number.
  next_silence_check_time_ = get_time() + kSilenceCheckInterval * std::ssize(order_->proxied_connections_);
  for (OrderedConnection* other : order_->proxied_connections_) {
    if (other->client_.name == client_.name) continue;
    const bool is_successor = !client_.label.empty() && client_.label == other->client_.label;
    if (other->transport_.query_silence() >= kSuspectSilence ||
        (is_first_read && (is_successor || !other->transport_.is_input_complete(/*may_buffer=*/false)))) {
      other->suspect_sequence_ = order_->last_sequence_;
    }
  }
}

bool OrderedConnection::ignores_reads() const {
  return client_.is_proxied && proxy_confirmed_sequence_ >= suspect_sequence_;
}

uint64_t OrderedConnection::get_last_foreign_sequence() const {
  return (ignores_reads() ? order_->foreign_writes_ : order_->foreign_requests_).get_last(id_);
}

bool OrderedConnection::has_unconfirmed_successor() const {
  return (client_.is_proxied || confirmed_connection_id_ < client_state_.newest_connection_id) &&
         proxy_confirmed_sequence_ < get_last_foreign_sequence();
}

OrderedConnection::Confirmation OrderedConnection::get_needed_confirmation(RequestRange range) const {
  // C6 and the fences order it after the other clients' writes.
  if (client_.is_proxied && ignores_reads()) return Confirmation::kNone;
  const bool has_successor = has_unconfirmed_successor();
  const uint64_t begin_sequence =
      has_successor ? std::min(proxy_confirmed_sequence_, confirmed_sequence_) : confirmed_sequence_;
  const uint64_t end_sequence = get_last_foreign_sequence();
  if (end_sequence <= begin_sequence) return Confirmation::kNone;
  if (order_->last_sequence_ - begin_sequence > RequestOrder::kHistoryLength) {
    const bool is_proxy_history_lost =
        order_->last_sequence_ - proxy_confirmed_sequence_ > RequestOrder::kHistoryLength;
    return has_successor && is_proxy_history_lost ? Confirmation::kThroughProxy : Confirmation::kDirect;
  }
  Confirmation confirmation = Confirmation::kNone;
  for (uint64_t sequence = begin_sequence + 1; sequence <= end_sequence; ++sequence) {
    const RequestOrder::HistoryEntry& entry = order_->history_[sequence % RequestOrder::kHistoryLength];
    if (!range.overlaps(entry.begin, entry.end) || entry.connection_id == id_) continue;
    if (ignores_reads() && !entry.is_write) continue;
    if (client_.is_proxied || (entry.client_id == client_state_.id && entry.connection_id > confirmed_connection_id_))
      return Confirmation::kThroughProxy;
    if (sequence > confirmed_sequence_) confirmation = Confirmation::kDirect;
  }
  return confirmation;
}

std::optional<TimePoint> OrderedConnection::find_reservation_expiry(RequestRange range, uint64_t own_id) {
  // The repeated write may be queued behind any other request of this connection.
  if (retry_ && get_time() < retry_->reservation.expiry_time) own_id = std::min(own_id, retry_->reservation.id);
  for (RequestOrder::Reservation& reservation : order_->reservations_) {
    if (reservation.id >= own_id) break;
    if (!range.is_write && !reservation.holds_reads) continue;
    const TimePoint now = get_time();
    if (!reservation.range.overlaps(range.begin, range.end) || now >= reservation.expiry_time) continue;
    if (reservation.holder == nullptr) return reservation.expiry_time;
    if (now < reservation.idle_expiry_time || reservation.holder->has_unstarted_write())
      return std::min(reservation.expiry_time, std::max(reservation.idle_expiry_time, now + kMaxPollInterval));
    reservation.expiry_time = now;
  }
  return std::nullopt;
}

bool OrderedConnection::needs_new_connection(RequestRange range) const {
  if (!range.is_write) return false;
  if (is_replaced()) return true;
  if (range == kClaimRange && !can_reconnect_) return false;
  // A direct client's claim is itself in `foreign_writes_`, so `write_history_` decides for it.
  if (range == kClaimRange && client_.is_proxied) return order_->foreign_writes_.get_last(id_) > handshake_sequence_;
  if (!order_->is_single_writer_ && !client_.is_proxied) return false;
  return order_->write_history_.has_write(range.begin, range.end, [&](const WriteHistory::Origin& origin) {
    return origin.connection_id != id_ && origin.epoch >= id_ &&
           (can_reconnect_ || label_hash_ == 0 || origin.label_hash != label_hash_);
  });
}

bool OrderedConnection::is_confirmed(RequestRange range) {
  if (needs_new_connection(range)) return false;
  if (!client_.is_proxied && confirmed_connection_id_ == client_state_.newest_connection_id)
    proxy_confirmed_sequence_ = order_->last_sequence_;
  if (!range.is_write) return true;
  const bool is_collection_due =
      has_unconfirmed_successor() ||
      (!transmissions_.empty() &&
       (order_->connection_count_ == 1 || order_->last_sequence_ - confirmed_sequence_ > kMaxUnconfirmedEntryCount));
  if (!is_collection_due && get_needed_confirmation(range) == Confirmation::kNone) return true;
  collect_acknowledgements();
  return get_needed_confirmation(range) == Confirmation::kNone;
}

Task<bool> OrderedConnection::wait_until_startable(RequestRange range, TimePoint deadline) {
  std::vector<RequestOrder::Reservation>& reservations = order_->reservations_;
  uint64_t own_id = UINT64_MAX;
  const auto reserve_range = [&](RequestRange reserved_range, TimePoint expiry_time) {
    if (own_id == UINT64_MAX) reservations.push_back({.id = own_id = ++order_->last_reservation_id_});
    *std::ranges::lower_bound(reservations, own_id, {}, &RequestOrder::Reservation::id) = {
        reserved_range, own_id, expiry_time, /*holds_reads=*/expiry_time != kNoDeadline};
  };
  const auto release_range = [&] {
    if (own_id != UINT64_MAX) release_reservation(std::exchange(own_id, UINT64_MAX));
  };
  const absl::Cleanup release_at_return = [&] { release_range(); };
  const TimePoint starvation_time = get_time() + kFirstReservationDuration;
  Duration reservation_duration = kFirstReservationDuration;
  while (!is_cancelled_ && !needs_new_connection(range) && get_time() < deadline) {
    if (const std::optional<TimePoint> expiry_time = find_reservation_expiry(range, own_id)) {
      if (own_id == UINT64_MAX && get_time() >= starvation_time) reserve_range(range, kNoDeadline);
      co_await order_->changed_.wait(order_->changed_.get_ticket(), *expiry_time);
      continue;
    }
    if (is_confirmed(range)) co_return true;
    // Without the history of the time until the confirmation, every request would void it.
    const bool is_history_short = order_->last_sequence_ - confirmed_sequence_ > RequestOrder::kHistoryLength &&
                                  reservation_duration == kRepeatedReservationDuration;
    // Those that wait for its former reservation have to learn the expiry.
    if (own_id != UINT64_MAX) order_->changed_.notify_all();
    reserve_range(is_history_short ? RequestRange{0, UINT64_MAX} : range, get_time() + reservation_duration);
    is_confirming_ = true;
    const bool had_probes = co_await confirm_connection(get_needed_confirmation(range), deadline);
    is_confirming_ = false;
    if (!had_probes) break;
    // It precedes the reservations that were made meanwhile.
    if (!is_cancelled_ && !find_reservation_expiry(range, own_id) && is_confirmed(range))
      co_return get_time() < deadline;
    release_range();
    reservation_duration = kRepeatedReservationDuration;
  }
  if (!is_cancelled_ && !is_replaced() && needs_new_connection(range)) record_refused_write(range);
  co_return false;
}

Task<bool> OrderedConnection::confirm_claim(TimePoint deadline) {
  if (!client_.is_proxied) {
    // Only a claim overlaps this entry, so C1 requires an acknowledgement even if the writer is idle.
    order_->history_.resize(RequestOrder::kHistoryLength);
    order_->add_history_entry({.begin = kClaimRange.end - 1, .end = kClaimRange.end, .is_write = true});
  }
  if (!co_await wait_until_startable(kClaimRange, deadline)) co_return false;
  if (retry_ && retry_->range == kClaimRange) end_retry();
  co_return true;
}

void OrderedConnection::cancel_wait() {
  is_cancelled_ = true;
  order_->changed_.notify_all();
}

// Confirms the connection up to the requests that have started so far. Returns false if no probe is left.
Task<bool> OrderedConnection::confirm_connection(Confirmation confirmation, TimePoint deadline) {
  const bool is_direct = confirmation == Confirmation::kDirect;
  const uint64_t sequence = get_last_foreign_sequence();
  const uint64_t start_position = transport_.get_sent_position();
  if (!is_direct) proxy_round_.reset();
  record_transmission();
  bool has_probed = false;
  for (Duration interval = kMinPollInterval; !is_cancelled_ && get_time() < deadline;) {
    collect_acknowledgements();
    if (is_direct ? confirmed_sequence_ >= sequence : proxy_confirmed_sequence_ >= sequence || !proxy_round_) break;
    if (transport_.get_sent_position() == (is_direct ? start_position : proxy_round_->position)) {
      if (!transport_.send_probe()) co_return false;
      // Linux delays the acknowledgement of one small packet for 40 ms, but not that of two.
      if (is_direct) transport_.send_probe();
      // Over loopback it has arrived already.
      if (!std::exchange(has_probed, true)) continue;
    }
    const bool is_between_steps = !is_direct && !proxy_round_->position;
    co_await sleep_until(
        std::max(get_time() + interval, is_between_steps ? proxy_round_->next_step_time : TimePoint()));
    interval = std::min(interval * 2, kMaxPollInterval);
  }
  co_return true;
}

void OrderedConnection::record_transmission() {
  if (get_last_foreign_sequence() <= (transmissions_.empty() ? confirmed_sequence_ : transmissions_.back().sequence)) {
    return;
  }
  if (transmissions_.size() == kMaxTransmissionCount) collect_acknowledgements();
  if (transmissions_.size() == kMaxTransmissionCount) transmissions_.pop_back();
  transmissions_.push_back({transport_.get_sent_position(), order_->last_sequence_});
}

void OrderedConnection::collect_acknowledgements() {
  const uint64_t position = transport_.query_acknowledged_position();
  for (; !transmissions_.empty() && transmissions_.front().position < position; transmissions_.pop_front()) {
    confirmed_sequence_ = std::max(confirmed_sequence_, transmissions_.front().sequence);
  }
  if (has_unconfirmed_successor()) advance_proxy_round(position);
}

void OrderedConnection::advance_proxy_round(uint64_t acknowledged_position) {
  const TimePoint now = get_time();
  if (!proxy_round_) {
    proxy_round_ = {
        .sequence = order_->last_sequence_, .connection_id = order_->last_connection_id_, .next_step_time = now};
  }
  ProxyRound& round = *proxy_round_;
  if (!round.position) {
    if (now < round.next_step_time) return;
    // The proxy's backlog must have ended, before and after a delay, because one part can end with a request by chance.
    if (round.step_count == kProxyStepCount - 1) {
      if (!transport_.is_input_complete(/*may_buffer=*/is_confirming_)) return;
      round.next_step_time = now + kProxyDelay;
      if (++round.complete_input_count < 2) return;
    }
    round.position = transport_.get_sent_position();
  } else if (*round.position < acknowledged_position) {
    round.position.reset();
    if (++round.step_count < kProxyStepCount - 1) round.next_step_time = now + kProxyDelay;
    if (round.step_count < kProxyStepCount) return;
    proxy_confirmed_sequence_ = round.sequence;
    confirmed_sequence_ = std::max(confirmed_sequence_, round.sequence);
    confirmed_connection_id_ = round.connection_id;
    proxy_round_.reset();
  }
}

void OrderedConnection::start_request(OrderedRequest& request, RequestRange range) {
  RequestOrder& order = *order_;
  request.range_ = range;
  request.connection_id_ = id_;
  request.serial_ = ++order.last_serial_;
  if (range.is_write) {
    client_state_.current_connection_id = id_;
    request.index_ = order.running_writes_.size();
    order.running_writes_.push_back(&request);
    if (retry_ && retry_->range == range) end_retry();
  }
  // A later connection sends its requests after this one has started.
  if (order.connection_count_ == 1) return;
  order.add_history_entry({range.begin, range.end, id_, client_state_.id, range.is_write});
  if (range.is_write) {
    order.write_history_.record_write(range.begin, range.end, {id_, label_hash_, order.last_connection_id_});
  } else {
    mark_suspect_connections();
  }
}

OrderedRequest* OrderedConnection::find_earlier_write(const OrderedRequest& read) const {
  if (read.range_.is_write || order_->connection_count_ == 1) return nullptr;
  OrderedRequest* last_write = nullptr;
  for (OrderedRequest* write : order_->running_writes_) {
    if (write->range_.overlaps(read.range_.begin, read.range_.end) && write->connection_id_ != id_ &&
        write->serial_ < read.serial_ && (last_write == nullptr || write->serial_ > last_write->serial_)) {
      last_write = write;
    }
  }
  return last_write;
}

// Writes finish in about the order of their start, so a read seldom searches more than twice.
Task<> OrderedConnection::wait_for_earlier_writes(const OrderedRequest& read) {
  while (OrderedRequest* const write = find_earlier_write(read)) {
    if (write->finished_ == nullptr) write->finished_ = std::make_shared<Notifier>();
    const std::shared_ptr<Notifier> finished = write->finished_;
    co_await finished->wait(finished->get_ticket());
  }
}

void OrderedConnection::finish_request(OrderedRequest& request) {
  if (!request.range_.is_write) return;
  std::vector<OrderedRequest*>& writes = order_->running_writes_;
  ECVOL_CHECK(writes[request.index_] == &request);
  writes.back()->index_ = request.index_;
  writes[request.index_] = writes.back();
  writes.pop_back();
  if (request.finished_ != nullptr) request.finished_->notify_all();
}

}  // namespace ecvol
