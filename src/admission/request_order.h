// Orders the requests of a volume's connections, so that a write of an abandoned connection takes effect before every
// conflicting request of another connection, or never. journal/abandoned-connections.md has the reasoning.
//
// The end of a closed connection arrives after its data, so the server cannot wait for it. Two rules replace it:
//   C1  A write that overlaps a request of another connection starts only if its own connection is confirmed to have
//       been open after that request started. A closed socket answers new data with a reset, so the acknowledgement of
//       any byte confirms that the connection was open when the byte was sent. ecvol-agent answers probes instead.
//   C2  A read waits for the overlapping writes that other connections started before it.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/notifier.h"

namespace ecvol {

// The bytes of a volume that one request uses.
struct RequestRange {
  bool overlaps(uint64_t other_begin, uint64_t other_end) const { return begin < other_end && other_begin < end; }

  uint64_t begin = 0;
  uint64_t end = 0;
  bool is_write = false;
};

// The sending side of a connection. Positions count what the peer acknowledges: bytes, or else probes.
class PeerTransport {
 public:
  virtual ~PeerTransport() = default;
  virtual uint64_t get_sent_position() const = 0;
  // Never passes a position that was sent after the client closed its socket.
  virtual uint64_t query_acknowledged_position() = 0;
  // The last acknowledged position at which the peer had no write that it might repeat after an error or a lost reply.
  virtual uint64_t get_settled_position() const { return 0; }
  // Makes the sent position advance. Returns false if that is impossible before the waiting write's reply.
  virtual bool send_probe() = 0;
  // No write needs a confirmation yet. A peer that acknowledges replies needs no probe for this.
  virtual void send_early_probe() {}
  // Whether the connection has ended, unless the peer awaits its replies after NBD_CMD_DISC. It asks the kernel.
  virtual bool poll_peer_closed() { return false; }
};

// One request from its start to its end. It must not move meanwhile.
class OrderedRequest {
  friend class OrderedConnection;
  RequestRange range_;
  uint64_t connection_id_ = 0;
  uint64_t serial_ = 0;
  size_t index_ = 0;                    // Of a write, in RequestOrder::running_writes_.
  std::shared_ptr<Notifier> finished_;  // Of a write for which reads wait.
};

// What the connections of one volume share. It belongs to their executor.
class RequestOrder {
 public:
  // A write is assumed to overlap the requests that have left the history.
  static constexpr size_t kHistoryLength = 8192;

 private:
  friend class OrderedConnection;

  struct HistoryEntry {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t connection_id = 0;
  };
  // Holds back the requests that overlap a write while that is being confirmed, because they would void the result.
  // A request that has waited long for reservations holds back the later ones too, and they wait in that order.
  struct Reservation {
    RequestRange range;
    uint64_t id = 0;
    TimePoint expiry_time;
    bool holds_reads = false;  // Only during the confirmation. A read causes no refusal, and starves no write.
  };

  void add_history_entry(const HistoryEntry& entry);
  // Of the last history entry that is not of this connection.
  uint64_t get_last_foreign_sequence(uint64_t connection_id) const {
    return connection_id == last_entry_connection_id_ ? other_connection_sequence_ : last_sequence_;
  }

  size_t connection_count_ = 0;
  uint64_t last_connection_id_ = 0;
  uint64_t last_serial_ = 0;
  // A ring of the requests that started while several connections existed, indexed by their sequence numbers.
  std::vector<HistoryEntry> history_;
  uint64_t last_sequence_ = 0;
  uint64_t last_entry_connection_id_ = 0;
  uint64_t other_connection_sequence_ = 0;
  std::vector<OrderedRequest*> running_writes_;
  std::vector<Reservation> reservations_;  // In the order of their ids.
  uint64_t last_reservation_id_ = 0;
  Notifier changed_;
};

// It must exist before the client can send a request, and until its last request has ended.
class OrderedConnection {
 public:
  OrderedConnection(std::shared_ptr<RequestOrder> order, PeerTransport& transport);
  OrderedConnection(const OrderedConnection&) = delete;
  ~OrderedConnection() { --order_->connection_count_; }

  bool can_start(RequestRange range) { return !find_reservation_expiry(range, UINT64_MAX) && is_confirmed(range); }
  // Returns true when the request can start, and false if the connection must be closed instead: it cannot be confirmed
  // before `deadline`, or cancel_wait() was called. One read and one write wait at a time.
  Task<bool> wait_until_startable(RequestRange range, TimePoint deadline);
  // Also applies to later calls.
  void cancel_wait();

  // Requires that one of those two has returned true, with no suspension since. A write must reach the volume without
  // one, too.
  void start_request(OrderedRequest& request, RequestRange range);
  // A read may reach the volume once this is false.
  bool has_earlier_write(const OrderedRequest& read) const { return find_earlier_write(read) != nullptr; }
  Task<> wait_for_earlier_writes(const OrderedRequest& read);
  void finish_request(OrderedRequest& request);

  // Call it before sending replies: their acknowledgement then saves a probe.
  void record_transmission();

 private:
  // The acknowledgement of `position` confirms the connection up to `sequence`.
  struct Transmission {
    uint64_t position = 0;
    uint64_t sequence = 0;
  };

  // The last to have started.
  OrderedRequest* find_earlier_write(const OrderedRequest& read) const;
  uint64_t get_last_foreign_sequence() const { return order_->get_last_foreign_sequence(id_); }
  uint64_t count_unconfirmed_entries() const { return order_->last_sequence_ - confirmed_sequence_; }
  bool needs_confirmation(RequestRange range) const;
  bool is_confirmed(RequestRange range);
  // The earliest time at which an overlapping reservation can expire. Ignores the reservations from `own_id` on.
  std::optional<TimePoint> find_reservation_expiry(RequestRange range, uint64_t own_id) const;
  void collect_acknowledgements();
  Task<bool> confirm_connection(TimePoint deadline);

  const std::shared_ptr<RequestOrder> order_;
  PeerTransport& transport_;
  const uint64_t id_;
  // The connection was open after the requests up to this one started.
  uint64_t confirmed_sequence_;
  std::deque<Transmission> transmissions_;
  bool is_cancelled_ = false;
};

}  // namespace ecvol
