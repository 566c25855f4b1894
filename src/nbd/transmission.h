// The transmission phase of one connection on the server.
#pragma once

#include <deque>
#include <functional>

#include "base/notifier.h"
#include "nbd/memory_budget.h"
#include "nbd/probe_sender.h"
#include "nbd/server.h"
#include "nbd/server_request.h"

namespace ecvol::nbd {

struct TransmissionContext {
  const NbdServerOptions& options;
  MemoryBudget& memory_budget;
  // For input that is buffered behind a waiting request. It is separate because that input needs the other to proceed.
  MemoryBudget& backlog_budget;
  // For payloads that arrive slowly while other connections wait for `memory_budget`.
  MemoryBudget& slow_payload_budget;
  // Thread-safe: leads to Channel::notify_watcher() on the connection's event loop.
  std::function<void()> post_notification;
};

// Lives on the export's event loop. A request passes through: header, memory reservation, payload, the export's
// admission, the order between connections, execution, reply. Reads wait in a queue of their own, without a buffer, so
// that no write waits behind them (C5). Under a rate limit, a large request passes the admission before it gets memory.
class Transmission final : private DescriptorWatcher, private BatchHandler, private SharedTask, private PeerTransport {
 public:
  Transmission(Channel& channel, const Session& session, TransmissionContext context);

  ~Transmission() override { loop_.cancel_batch(*this); }

  // Returns when the connection is closed and its started requests have finished.
  Task<> run();
  // Starts no further request, and closes the connection when the started ones are answered, or soon after they have
  // finished if the client does not take the replies.
  void drain();
  // Closes the connection without further replies.
  void close();

 private:
  struct Request : ServerRequest, CachedFrame {
    using ServerRequest::ServerRequest;
    bool is_admitted = false;
    bool is_admitted_by_export = false;
    uint64_t guaranteed_bytes = 0;  // Its memory is charged to the connection's guarantee or to the shared budget.
    uint64_t shared_bytes = 0;
    uint64_t slow_payload_bytes = 0;  // They have replaced `shared_bytes`.
    uint64_t output_end_position = 0;
    TimePoint arrival_time;
    TimePoint reply_time;  // Set only if it still has `shared_bytes`.
    OrderedRequest order;
  };

  // The resources of the connection's reads, or of its other requests.
  struct Direction {
    MemoryBudget::Waiter memory_waiter;
    size_t request_count = 0;
    uint64_t guaranteed_bytes = 0;
    uint64_t shared_bytes = 0;
    bool is_waiting_for_memory = false;
    bool is_start_pending = false;               // A request is in wait_for_start() or wait_for_early_admission().
    std::optional<bool> early_admission_result;  // For the request that gets memory next.
  };
  using RequestQueue = std::deque<std::unique_ptr<Request>>;

  // The payload and the reply that were in transfer at `start_time`, and the bytes moved until the last check.
  struct TransferProgress {
    TimePoint start_time;
    std::optional<uint64_t> request_index;
    uint64_t reply_end_position = 0;
    uint64_t byte_count = 0;
  };
  // A connection that waits keeps what it has read ahead, so thousands of them must not hold the usual length each.
  static constexpr size_t kShortReadAheadLength = 16 * kKiB;

  void handle_events(uint32_t events) override;
  void process_batch() override;
  void run_on_any_thread() override { output_.send_to(channel_, get_turn_size()); }
  void finish_on_owner_thread() override;
  uint64_t get_sent_position() const override { return probes_.get_sent_position(); }
  uint64_t query_acknowledged_position() override;
  uint64_t get_settled_position() const override { return probes_.get_settled_token(); }
  bool send_probe() override;
  void send_early_probe() override;
  bool poll_peer_closed() override;
  void finish_turn();
  void stop_receiving();
  void cancel_memory_wait(Direction& direction);
  void discard_waiting_reads();
  void abandon_pending_requests();
  void check_peer_closed();
  bool has_queued_disconnect_command();
  bool scan_buffered_input();
  void buffer_backlog();
  void release_backlog_memory();

  size_t get_turn_size() const {
    return is_background() ? loop_.get_background_turn_size() : options_.max_bytes_per_turn;
  }
  bool can_receive() const {
    return is_receiving_ && !is_blocked_ && !writes_.is_start_pending && !channel_.is_suspended();
  }
  bool is_receiving_payload() const {
    return incoming_request_ != nullptr && incoming_request_->is_admitted && !is_payload_suspended_;
  }
  Direction& get_direction(const Request& request) { return request.is_read() ? reads_ : writes_; }
  size_t count_pending_starts() const { return (reads_.is_start_pending ? 1 : 0) + (writes_.is_start_pending ? 1 : 0); }
  void receive_requests();
  void receive_header(TimePoint turn_start_time);
  bool admit_request(Request& request);
  bool try_admit_early(Request& request);
  DetachedTask wait_for_early_admission(Direction& direction, RequestDemand demand);
  bool reserve_memory(Request& request);
  bool detect_slow_payload();
  bool try_continue_payload();
  size_t receive_payload();
  void start_reads();
  DetachedTask execute_request(std::unique_ptr<Request> request);
  Task<Status> wait_for_start(const Request& request, bool is_admitted_by_export);
  void append_reply(std::unique_ptr<Request> request);
  void append_read_replies();
  void release_sent_memory(Request& request);
  void shrink_shared_memory(Request& request, uint64_t byte_count);
  void release_memory(Request& request);
  void release_requests(RequestQueue& requests);
  void release_request(std::unique_ptr<Request> request);
  bool is_transfer_finished() const;
  void start_transfer_timer();
  void check_transfer();
  void start_drain_timer();

  EventLoop& loop_ = EventLoop::get_current();
  Channel& channel_;
  const Session& session_;
  const TransmissionContext context_;
  const NbdServerOptions& options_ = context_.options;

  bool is_receiving_ = true;
  bool is_blocked_ = false;  // incoming_request_ waits for admission.
  bool is_closed_ = false;
  bool has_received_this_turn_ = false;
  bool has_checked_peer_close_ = false;
  bool has_written_ = false;
  bool is_abandoned_ = false;  // The requests in wait_for_start() must not start.
  NbdCloseCause close_cause_ = NbdCloseCause::kServer;
  std::optional<OrderedConnection> order_;

  RequestHeader header_;
  std::unique_ptr<Request> incoming_request_;  // Its header is complete, and it has not started.
  uint64_t payload_byte_count_ = 0;            // Received in total.
  size_t received_length_ = 0;                 // Of the header or of the payload.
  size_t read_ahead_length_ = kShortReadAheadLength;
  std::optional<TimePoint> input_stall_time_;  // Since when requests may have been waiting in the socket.
  uint64_t started_request_count_ = 0;
  uint64_t finished_request_count_ = 0;

  Direction reads_;
  Direction writes_;
  MemoryBudget::Waiter slow_payload_waiter_{.export_name = session_.export_name,
                                            .on_granted = context_.post_notification};
  bool is_payload_suspended_ = false;  // incoming_request_ waits for the slow payload budget.
  TimePoint rate_sample_time_;         // When received_length_ was rate_sample_length_.
  size_t rate_sample_length_ = 0;
  RequestQueue waiting_reads_;
  size_t running_operation_count_ = 0;
  uint64_t backlog_bytes_ = 0;

  OutputQueue output_;
  RequestQueue finished_reads_;  // Their replies are not in output_ yet, so that others can overtake them.
  RequestQueue replying_requests_;
  ProbeSender probes_{channel_, output_, session_};
  std::optional<TimerId> transfer_timer_;
  TransferProgress transfer_;
  std::optional<TimerId> drain_timer_;
  Notifier finished_;
};

}  // namespace ecvol::nbd
