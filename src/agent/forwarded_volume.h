// Forwards the requests of a process's connections to one volume, over one connection to its active controller.
//
// Invariants:
//   F1  A request is sent on a new connection only after it has ended on the previous one. The controller's handshake
//       waits for the requests of that connection, so the original never takes effect after the repetition.
//   F2  A handshake and an answer to a probe tell the controller that the authors of this connection's writes are
//       connected. No write of a client that had closed before either is sent after it, or is unanswered at it.
//   F3  Unanswered writes do not overlap, so a repetition cannot undo another write. A read is not sent while another
//       client has an overlapping, unanswered write: the controller sees one connection, and cannot order the two.
//   F4  EIO reaches the client only if its controller serves, or no other controller is able to. A controller cannot
//       tell its own isolation from an outage of the set, and the agent may be the only one that reaches both.
//   F5  A write that may have taken effect is *unsettled*. It is sent again only if repetition_rule.h finds that it has
//       not, or if the volume has no other writer. No other request of a client is sent while a write is unsettled.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <list>

#include "agent/controllers.h"
#include "agent/repetition_rule.h"
#include "base/notifier.h"

namespace ecvol::agent {

// A connection of the client process.
struct LocalClient {
  std::function<bool()> poll_closed;
  bool is_closed = false;  // poll_closed() has returned true.
};

// Belongs to one EventLoop. It connects only while a request or a handshake waits.
class ForwardedVolume : public std::enable_shared_from_this<ForwardedVolume> {
 public:
  // The caller sets the fields of NbdRequest, and awaits it. The result is the controller's answer, kUnavailable after
  // the request timeout, kPermissionDenied if the attachment is revoked, or kAborted if the client has closed.
  class Request final : public NbdRequest {
   public:
    Request(ForwardedVolume& volume, LocalClient& client) : volume_(volume), client_(client) {}
    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> continuation);
    Status await_resume() { return std::move(result_); }

   private:
    friend class ForwardedVolume;
    void complete(Status status) override;
    void record_progress() override {
      if (!is_check_) volume_.progress_time_ = get_time();
    }
    bool is_write() const { return command == NbdCommand::kWrite || command == NbdCommand::kWriteZeroes; }

    ForwardedVolume& volume_;
    LocalClient& client_;
    std::list<Request*>::iterator position_;  // In `waiting_` or `sent_`.
    uint64_t window_bytes_ = 0;
    bool is_check_ = false;  // It examines an unsettled write.
    BootTime send_time_;
    std::coroutine_handle<> continuation_;
    Status result_;
  };

  // `volume` is NAME@IDENTITY[/SNAPSHOT@NONCE].
  ForwardedVolume(Controllers& controllers, std::string volume, std::string attachment_id, std::string bitmap_name = {})
      : controllers_(controllers),
        volume_(std::move(volume)),
        set_uuid_(get_set_uuid(volume_)),
        attachment_id_(std::move(attachment_id)),
        bitmap_name_(std::move(bitmap_name)) {}

  // Another connection to the same snapshot, whose block status is that of a dirty bitmap.
  std::shared_ptr<ForwardedVolume> open_bitmap(std::string bitmap_name) const {
    return std::make_shared<ForwardedVolume>(controllers_, volume_, attachment_id_, std::move(bitmap_name));
  }

  // Replaces the connection, which gives the volume's current size, and ends the requests of closed clients.
  Task<Result<nbd::NegotiatedExport>> renew_connection(TimePoint deadline);
  // A client is removed after its last request.
  void add_client(LocalClient& client) { clients_.push_back(&client); }
  void remove_client(LocalClient& client) { std::erase(clients_, &client); }

 private:
  using RequestList = std::list<Request*>;

  bool is_idle() const {
    return waiting_.empty() && sent_.empty() && handshake_waiter_count_ == 0 && unsettled_count_ == 0;
  }
  bool is_outdated() const { return connection_generation_ < required_generation_; }
  bool is_stalled() const;
  TimePoint get_request_deadline() const;
  void record_activity();
  uint64_t count_window_bytes(const Request& request) const;
  bool can_send(const Request& request) const;
  void send_requests();
  void remove_sent_request(Request& request);
  void finish_request(Request& request, Status status);
  void hold_error(Request& request, Status error);
  DetachedTask resolve_held_errors();
  void repeat_requests(RequestList requests);
  DetachedTask settle_write(Request& write);
  Task<Result<RepetitionVerdict>> judge_write(const Request& write);
  void fail_waiting_requests(const Status& error);
  bool confirm_clients();

  DetachedTask maintain_connection();
  std::optional<std::string_view> find_close_reason();
  Task<> close_connection(std::string_view reason);
  Task<Result<ControllerConnection>> search_controller(SearchOptions search);
  Task<> connect_to_controller();
  Task<> try_other_controllers();
  void use_connection(ControllerConnection connection, uint64_t generation);

  Controllers& controllers_;
  const std::string volume_;
  const std::string set_uuid_;
  const std::string attachment_id_;
  const std::string bitmap_name_;
  std::vector<LocalClient*> clients_;

  RequestList waiting_;                                    // In the order of arrival.
  RequestList sent_;                                       // Unanswered, and older than the waiting ones.
  size_t submitted_count_ = 0;                             // Of `sent_`: those that the NbdClient has not completed.
  absl::btree_map<uint64_t, const Request*> sent_writes_;  // By offset.
  uint64_t window_bytes_ = 0;  // Of the requests in `sent_` that were sent behind an unanswered write.
  // Of `sent_`: those that the controller has answered with EIO (F4).
  std::deque<Request*> held_;
  bool is_resolving_errors_ = false;
  size_t unsettled_count_ = 0;  // Such a write is in neither list (F5).
  // Until then errors pass at once, because the last poll has found an outage of the set.
  TimePoint set_outage_end_time_ = TimePoint::min();

  ControllerConnection connection_;
  // A search has its connection before the previous one is closed, whose writes may then become unsettled.
  uint64_t last_search_id_ = 0;
  uint64_t connection_search_id_ = 0;
  // A local handshake, and a write to a read-only export, need a connection whose search began after them.
  uint64_t required_generation_ = 0;
  uint64_t connection_generation_ = 0;
  uint64_t refused_generation_ = 0;
  size_t handshake_waiter_count_ = 0;
  nbd::NegotiatedExport export_;
  Status error_;  // Of the last search, unless it succeeded.

  bool is_maintained_ = false;
  TimePoint progress_time_;  // Of the last reply, or the end of the idle state.
  TimePoint connect_time_;
  Duration reconnect_delay_{};  // Grows with each connection that ends without a reply.
  uint32_t segment_count_ = 0;
  TimePoint segment_time_;  // When `segment_count_` was seen to change.
  Notifier changed_;
};

}  // namespace ecvol::agent
