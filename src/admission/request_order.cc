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
// The kernel reports no event for an acknowledgement. Thousands of connections may poll at once.
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 20ms;

}  // namespace

void RequestOrder::add_history_entry(const HistoryEntry& entry) {
  if (std::exchange(last_entry_connection_id_, entry.connection_id) != entry.connection_id)
    other_connection_sequence_ = last_sequence_;
  history_[++last_sequence_ % kHistoryLength] = entry;
}

OrderedConnection::OrderedConnection(std::shared_ptr<RequestOrder> order, PeerTransport& transport)
    : order_(std::move(order)),
      transport_(transport),
      id_(++order_->last_connection_id_),
      confirmed_sequence_(order_->last_sequence_) {
  if (++order_->connection_count_ > 1) order_->history_.resize(RequestOrder::kHistoryLength);
}

bool OrderedConnection::needs_confirmation(RequestRange range) const {
  const uint64_t end_sequence = get_last_foreign_sequence();
  if (end_sequence <= confirmed_sequence_) return false;
  if (count_unconfirmed_entries() > RequestOrder::kHistoryLength) return true;
  for (uint64_t sequence = confirmed_sequence_ + 1; sequence <= end_sequence; ++sequence) {
    const RequestOrder::HistoryEntry& entry = order_->history_[sequence % RequestOrder::kHistoryLength];
    if (range.overlaps(entry.begin, entry.end) && entry.connection_id != id_) return true;
  }
  return false;
}

std::optional<TimePoint> OrderedConnection::find_reservation_expiry(RequestRange range, uint64_t own_id) const {
  for (const RequestOrder::Reservation& reservation : order_->reservations_) {
    if (reservation.id >= own_id) break;
    if (!range.is_write && !reservation.holds_reads) continue;
    if (reservation.range.overlaps(range.begin, range.end) && get_time() < reservation.expiry_time)
      return reservation.expiry_time;
  }
  return std::nullopt;
}

bool OrderedConnection::is_confirmed(RequestRange range) {
  if (!range.is_write) return true;
  const auto is_collection_due = [this] {
    return !transmissions_.empty() &&
           (order_->connection_count_ == 1 || count_unconfirmed_entries() > kMaxUnconfirmedEntryCount);
  };
  if (!is_collection_due() && !needs_confirmation(range)) return true;
  collect_acknowledgements();
  if (is_collection_due()) transport_.send_early_probe();
  return !needs_confirmation(range);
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
    if (own_id == UINT64_MAX) return;
    reservations.erase(
        std::ranges::lower_bound(reservations, std::exchange(own_id, UINT64_MAX), {}, &RequestOrder::Reservation::id));
    order_->changed_.notify_all();
  };
  const absl::Cleanup release_at_return = [&] { release_range(); };
  const TimePoint starvation_time = get_time() + kFirstReservationDuration;
  Duration reservation_duration = kFirstReservationDuration;
  while (!is_cancelled_ && get_time() < deadline) {
    if (const std::optional<TimePoint> expiry_time = find_reservation_expiry(range, own_id)) {
      if (own_id == UINT64_MAX && get_time() >= starvation_time) reserve_range(range, kNoDeadline);
      co_await order_->changed_.wait(order_->changed_.get_ticket(), *expiry_time);
      continue;
    }
    if (is_confirmed(range)) co_return true;
    // Without the history of the time until the confirmation, every request would void it.
    const bool is_history_short = count_unconfirmed_entries() > RequestOrder::kHistoryLength &&
                                  reservation_duration == kRepeatedReservationDuration;
    // Those that wait for its former reservation have to learn the expiry.
    if (own_id != UINT64_MAX) order_->changed_.notify_all();
    reserve_range(is_history_short ? RequestRange{0, UINT64_MAX} : range, get_time() + reservation_duration);
    if (!co_await confirm_connection(deadline)) break;
    // It precedes the reservations that were made meanwhile.
    if (!is_cancelled_ && !find_reservation_expiry(range, own_id) && is_confirmed(range))
      co_return get_time() < deadline;
    release_range();
    reservation_duration = kRepeatedReservationDuration;
  }
  co_return false;
}

void OrderedConnection::cancel_wait() {
  is_cancelled_ = true;
  order_->changed_.notify_all();
}

// Confirms the connection up to the requests that have started so far. Returns false if no probe is left.
Task<bool> OrderedConnection::confirm_connection(TimePoint deadline) {
  const uint64_t sequence = get_last_foreign_sequence();
  const uint64_t start_position = transport_.get_sent_position();
  record_transmission();
  bool has_probed = false;
  for (Duration interval = kMinPollInterval; !is_cancelled_ && get_time() < deadline;) {
    collect_acknowledgements();
    if (confirmed_sequence_ >= sequence) break;
    if (transport_.get_sent_position() == start_position) {
      if (!transport_.send_probe()) co_return false;
      // Over loopback it has arrived already.
      if (!std::exchange(has_probed, true)) continue;
    }
    co_await sleep_for(interval);
    interval = std::min(interval * 2, kMaxPollInterval);
  }
  co_return true;
}

void OrderedConnection::record_transmission() {
  if (get_last_foreign_sequence() <= (transmissions_.empty() ? confirmed_sequence_ : transmissions_.back().sequence)) {
    return;
  }
  const uint64_t position = transport_.get_sent_position();
  if (!transmissions_.empty() && transmissions_.back().position == position) transmissions_.pop_back();
  if (transmissions_.size() == kMaxTransmissionCount) collect_acknowledgements();
  if (transmissions_.size() == kMaxTransmissionCount) transmissions_.pop_back();
  transmissions_.push_back({position, order_->last_sequence_});
}

void OrderedConnection::collect_acknowledgements() {
  const uint64_t position = transport_.query_acknowledged_position();
  for (; !transmissions_.empty() && transmissions_.front().position < position; transmissions_.pop_front()) {
    confirmed_sequence_ = std::max(confirmed_sequence_, transmissions_.front().sequence);
  }
}

void OrderedConnection::start_request(OrderedRequest& request, RequestRange range) {
  RequestOrder& order = *order_;
  request.range_ = range;
  request.connection_id_ = id_;
  request.serial_ = ++order.last_serial_;
  if (range.is_write) {
    request.index_ = order.running_writes_.size();
    order.running_writes_.push_back(&request);
  }
  // A later connection sends its requests after this one has started.
  if (order.connection_count_ > 1) order.add_history_entry({range.begin, range.end, id_});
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
