// The transmission phase of one connection on the server.
#pragma once

#include <deque>
#include <functional>

#include "base/notifier.h"
#include "nbd/memory_budget.h"
#include "nbd/server.h"
#include "nbd/server_request.h"

namespace ecvol::nbd {

struct TransmissionContext {
  const NbdServerOptions& options;
  MemoryBudget& memory_budget;
  // Thread-safe: leads to Channel::notify_watcher() on the connection's event loop.
  std::function<void()> post_notification;
  // Closes the export's older connections and waits for their requests.
  std::function<Task<>()> close_older_connections;
};

// Lives on the export's event loop. A request passes through: header, admission, payload, execution, reply.
class Transmission final : private DescriptorWatcher, private BatchHandler {
 public:
  Transmission(Channel& channel, const Session& session, TransmissionContext context);

  ~Transmission() override { loop_.cancel_batch(*this); }

  // Returns when the connection is closed and its started requests have finished.
  Task<> run();
  // Starts no further request, and closes the connection when the started ones are answered.
  void stop_receiving();
  // Closes the connection without further replies.
  void close();

 private:
  struct Request : ServerRequest, CachedFrame {
    using ServerRequest::ServerRequest;
    bool is_admitted = false;
    uint64_t guaranteed_bytes = 0;  // Its memory is charged to the connection's guarantee or to the shared budget.
    uint64_t shared_bytes = 0;
    uint64_t output_end_position = 0;
  };
  enum class WriterState : uint8_t { kMayWrite, kMustCloseOthers, kClosingOthers };

  void handle_events(uint32_t events) override;
  void process_batch() override;
  void finish_turn();
  void check_peer_closed();
  bool has_disconnect_command(Bytes input) const;

  size_t get_turn_size() const {
    return is_background() ? loop_.get_background_turn_size() : options_.max_bytes_per_turn;
  }
  bool can_receive() const { return is_receiving_ && !is_blocked_ && !channel_.is_suspended(); }
  bool is_receiving_payload() const { return incoming_request_ != nullptr && incoming_request_->is_admitted; }
  void receive_requests();
  void receive_header();
  bool admit_request(Request& request);
  bool reserve_memory(Request& request);
  DetachedTask become_writer();
  size_t receive_payload();
  DetachedTask execute_request(std::unique_ptr<Request> request);
  void finish_operation();
  void send_replies();
  void release_request(std::unique_ptr<Request> request);
  void start_transfer_timer();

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
  WriterState writer_state_;

  RequestHeader header_;
  std::unique_ptr<Request> incoming_request_;  // Its header is complete, and it has not started.
  size_t received_length_ = 0;                 // Of the header or of the payload.
  size_t read_ahead_length_ = choose_read_ahead_length(0, 0);
  uint64_t started_request_count_ = 0;

  size_t admitted_request_count_ = 0;
  size_t running_operation_count_ = 0;
  uint64_t guaranteed_bytes_ = 0;
  uint64_t shared_bytes_ = 0;
  MemoryBudget::Waiter memory_waiter_;
  bool is_waiting_for_memory_ = false;

  OutputQueue output_;
  std::deque<std::unique_ptr<Request>> replying_requests_;
  std::optional<TimerId> transfer_timer_;
  Notifier finished_;
};

}  // namespace ecvol::nbd
