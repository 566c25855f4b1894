// Orders the requests of a volume's connections, so that a write of an abandoned connection takes effect before every
// conflicting request that the client sent afterwards, or never. journal/abandoned-connections.md has the reasoning.
//
// The end of a closed connection arrives after its data, so the server cannot wait for it. Four rules replace it:
//   C1  A write that overlaps a request of another connection starts only if its own connection is confirmed to have
//       been open after that request started. A closed socket answers new data with a reset, so the acknowledgement of
//       any byte confirms that the connection was open when the byte was sent.
//   C2  A read waits for the overlapping writes that other connections started before it.
//   C3  A client with a label or behind a declared proxy writes on one connection. A write on a connection that it has
//       replaced never starts. Behind a declared proxy, C1 orders its writes after the reads of other clients
//       only while the connection is suspect: a read began when it was silent, a client with its label began to read,
//       or any client began to read while its request was in transit. One confirmation ends that state.
//   C6  A proxy acknowledges bytes for a closed client, so only a handshake proves that a client behind it is alive. A
//       write never starts if it overlaps one that another connection started after its own connection's handshake.
//       On a shared volume this applies only behind a declared proxy. On any other, a direct client is exempt for the
//       writes of clients with its label: the destination of a migration may not reconnect, and C1 confirms it.
//       allow_reconnection() ends that exemption.
// A claim, by which a client replaces a writer with its label, is ordered like a write to the whole volume.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admission/write_history.h"
#include "base/notifier.h"

namespace ecvol {

// The bytes of a volume that one request uses.
struct RequestRange {
  bool operator==(const RequestRange&) const = default;
  bool overlaps(uint64_t other_begin, uint64_t other_end) const { return begin < other_end && other_begin < end; }

  uint64_t begin = 0;
  uint64_t end = 0;
  bool is_write = false;
};

struct OrderedClient {
  std::string name;  // The same for all its connections.
  std::string label;
  bool has_one_connection = false;  // C3 applies.
  bool is_proxied = false;          // A declared proxy acknowledges its bytes.
};

// The sending side of a connection. Positions count bytes from its start.
class PeerTransport {
 public:
  // The number of probe bytes that send_probe() can send between two replies, at least.
  static constexpr size_t kProbeCapacity = 6;

  virtual ~PeerTransport() = default;
  virtual uint64_t get_sent_position() const = 0;
  // Never passes a byte that was sent after the peer closed its socket.
  virtual uint64_t query_acknowledged_position() = 0;
  // Sends one byte that has no meaning for the client, in a packet of its own. Returns false if the capacity is used up
  // and no reply is due that could serve as a probe.
  virtual bool send_probe() = 0;
  // The time since the last packet from the peer, which answers a keepalive every second. Duration::max() once
  // the connection is closed.
  virtual Duration query_silence() const { return {}; }
  // False if the input so far ends within a request, as it does while the sender has a backlog. With `may_buffer`, the
  // input is moved to memory, so that the backlog can flow.
  virtual bool is_input_complete(bool may_buffer) = 0;
  // Whether a write is being received, or waits for its start.
  virtual bool has_unstarted_write() const { return false; }
  // The cookie of the last request other than NBD_CMD_DISC, or zero.
  virtual uint64_t get_last_cookie() const { return 0; }
  // See these two functions of OrderedConnection.
  virtual void allow_reconnection() {}
  virtual Task<bool> confirm_claim() { co_return true; }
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

class OrderedConnection;

// What the connections of one volume share. It belongs to the volume's executor, as they do.
class RequestOrder {
 public:
  // A write is assumed to overlap the requests that have left the history. A confirmation after a reconnection takes
  // about 100 ms, and the history must cover that time on a busy volume.
  static constexpr size_t kHistoryLength = 8192;

  // Thread-safe.
  void set_single_writer(bool is_single_writer) { is_single_writer_ = is_single_writer; }

 private:
  friend class OrderedConnection;

  struct HistoryEntry {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t connection_id = 0;
    uint32_t client_id = 0;
    bool is_write = false;
  };
  // Finds the last of a series of history entries that is not of a given connection.
  class ForeignSequence {
   public:
    void add_entry(uint64_t connection_id, uint64_t sequence);
    uint64_t get_last(uint64_t connection_id) const {
      return connection_id == last_connection_id_ ? other_sequence_ : last_sequence_;
    }

   private:
    uint64_t last_connection_id_ = 0;
    uint64_t last_sequence_ = 0;
    uint64_t other_sequence_ = 0;
  };
  struct ClientState {
    uint32_t id = 0;
    size_t connection_count = 0;
    uint64_t newest_connection_id = 0;
    uint64_t current_connection_id = 0;  // The last to open or to start a write.
  };
  // Holds back the requests that overlap a write while that is being confirmed, because they would void the result.
  // A request that has waited long for reservations holds back the later ones too, and they wait in that order.
  struct Reservation {
    RequestRange range;
    uint64_t id = 0;
    TimePoint expiry_time;
    bool holds_reads = false;  // Only during the confirmation. A read causes no refusal, and starves no write.
    // Of a retry. From `idle_expiry_time` on, it ends as soon as `holder` is found to have no unstarted write.
    const PeerTransport* holder = nullptr;
    TimePoint idle_expiry_time{};
  };
  // A write that C6 has refused. The client's next connection holds `reservation` from its handshake until it repeats
  // the write, or for `duration`, so that no other write makes C6 refuse it again.
  struct WriteRetry {
    RequestRange range;
    Reservation reservation;  // It keeps its id over consecutive refusals, and covers all of them.
    Duration duration{};
  };

  void add_history_entry(const HistoryEntry& entry);

  std::atomic<bool> is_single_writer_ = false;
  std::map<std::string, ClientState> clients_;  // Those with a connection, by name.
  uint32_t last_client_id_ = 0;
  size_t connection_count_ = 0;
  uint64_t last_connection_id_ = 0;
  uint64_t last_serial_ = 0;
  // A ring of the requests that started while several connections existed, indexed by their sequence numbers.
  std::vector<HistoryEntry> history_;
  uint64_t last_sequence_ = 0;
  ForeignSequence foreign_requests_;
  ForeignSequence foreign_writes_;
  WriteHistory write_history_;  // Of the writes that started while several connections existed.
  std::vector<OrderedRequest*> running_writes_;
  std::vector<Reservation> reservations_;  // In the order of their ids.
  uint64_t last_reservation_id_ = 0;
  std::map<std::string, WriteRetry> retries_;  // Of the clients that have yet to reconnect, by name.
  std::vector<OrderedConnection*> proxied_connections_;
  Notifier changed_;
};

// It must exist before the client can send a request, and until its last request has ended.
class OrderedConnection {
 public:
  // A client without a label may be behind an undeclared proxy, which acknowledges bytes itself. That learns of a
  // closed client by forwarding one, fails to forward a second, and resets a third once it has sent what it holds. This
  // is the time that it gets for each step, once after each new connection of the client.
  static constexpr Duration kProxyDelay = 20ms;
  static constexpr int kProxyStepCount = 3;

  OrderedConnection(std::shared_ptr<RequestOrder> order, PeerTransport& transport, OrderedClient client = {});
  OrderedConnection(const OrderedConnection&) = delete;
  ~OrderedConnection();

  // Whether C3 keeps every further write from starting.
  bool is_replaced() const { return client_.has_one_connection && client_state_.current_connection_id != id_; }
  // Whether C3 or C6 keeps this request from ever starting on this connection.
  bool needs_new_connection(RequestRange range) const;
  bool can_start(RequestRange range) { return !find_reservation_expiry(range, UINT64_MAX) && is_confirmed(range); }
  // Returns true when the request can start, and false if the connection must be closed instead: the request needs a
  // new one, it cannot be confirmed before `deadline`, or cancel_wait() was called. One call waits at a time.
  Task<bool> wait_until_startable(RequestRange range, TimePoint deadline);
  // The same for a claim. It returns true once the client is known to have been alive after every write of another
  // connection, and for a direct client also after this call began.
  Task<bool> confirm_claim(TimePoint deadline);
  // The client is known to repeat a write on a new connection, so C6 has no exemption for it.
  void allow_reconnection() { can_reconnect_ = true; }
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
  enum class Confirmation : uint8_t { kNone, kDirect, kThroughProxy };
  // The acknowledgement of the byte at `position` confirms the connection up to `sequence`.
  struct Transmission {
    uint64_t position = 0;
    uint64_t sequence = 0;
  };
  struct ProxyRound {
    uint64_t sequence = 0;
    uint64_t connection_id = 0;
    int step_count = 0;
    int complete_input_count = 0;
    std::optional<uint64_t> position;  // Of the byte that the current step awaits.
    TimePoint next_step_time;
  };

  // The last to have started.
  OrderedRequest* find_earlier_write(const OrderedRequest& read) const;
  void mark_suspect_connections();
  bool ignores_reads() const;
  uint64_t get_last_foreign_sequence() const;
  bool has_unconfirmed_successor() const;
  Confirmation get_needed_confirmation(RequestRange range) const;
  bool is_confirmed(RequestRange range);
  // The earliest time at which an overlapping reservation can expire. Ignores the reservations from `own_id` on.
  std::optional<TimePoint> find_reservation_expiry(RequestRange range, uint64_t own_id);
  void release_reservation(uint64_t reservation_id);
  void begin_retry();
  void end_retry();
  void record_refused_write(RequestRange range);
  void collect_acknowledgements();
  void advance_proxy_round(uint64_t acknowledged_position);
  Task<bool> confirm_connection(Confirmation confirmation, TimePoint deadline);

  const std::shared_ptr<RequestOrder> order_;
  PeerTransport& transport_;
  const OrderedClient client_;
  RequestOrder::ClientState& client_state_;
  const uint64_t id_;
  const uint64_t label_hash_ = client_.label.empty() ? 0 : std::hash<std::string>()(client_.label);
  const uint64_t handshake_sequence_ = order_->last_sequence_;
  // The connection was open after the requests up to this one started.
  uint64_t confirmed_sequence_;
  // The same for the client's end of a connection through a proxy. Without a declared one, it is only established for
  // the requests of successors: the client's connections after confirmed_connection_id_, which may replace this one.
  uint64_t proxy_confirmed_sequence_;
  uint64_t confirmed_connection_id_;
  std::deque<Transmission> transmissions_;
  std::optional<ProxyRound> proxy_round_;
  std::optional<RequestOrder::WriteRetry> retry_;
  uint64_t suspect_sequence_ = 0;  // The connection is suspect until it is confirmed up to this request.
  TimePoint next_silence_check_time_;
  bool can_reconnect_ = client_.is_proxied;
  bool has_read_ = false;
  bool is_confirming_ = false;
  bool is_cancelled_ = false;
};

}  // namespace ecvol
