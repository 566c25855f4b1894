// A tenant's connection, as the order between connections sees it.
#pragma once

#include "admission/request_order.h"

namespace ecvol::simulator {

// Its client acknowledges every byte at once, until it closes its socket.
class ClientConnection final : private PeerTransport {
 public:
  explicit ClientConnection(std::shared_ptr<RequestOrder> order) : connection_(std::move(order), *this) {}

  // Returns false if the request must never start.
  Task<bool> wait_until_startable(RequestRange range) {
    if (connection_.can_start(range)) co_return true;
    while (is_waiting_) co_await sleep_for(100us);
    is_waiting_ = true;
    const bool can_start = co_await connection_.wait_until_startable(range, kNoDeadline);
    is_waiting_ = false;
    co_return can_start;
  }
  // Requires that wait_until_startable() has just returned true.
  template <typename T>
  Task<T> run_request(RequestRange range, Task<T> task) {
    OrderedRequest request;
    connection_.start_request(request, range);
    co_await connection_.wait_for_earlier_writes(request);
    T result = co_await task;
    connection_.finish_request(request);
    connection_.record_transmission();
    ++sent_position_;
    co_return result;
  }
  // The next byte is answered with a reset.
  void close_socket() { end_position_ = sent_position_; }

 private:
  uint64_t get_sent_position() const override { return sent_position_; }
  uint64_t query_acknowledged_position() override { return std::min(sent_position_, end_position_); }
  bool send_probe() override {
    if (++sent_position_ > end_position_) connection_.cancel_wait();
    return true;
  }

  OrderedConnection connection_;
  uint64_t sent_position_ = 0;
  uint64_t end_position_ = UINT64_MAX;
  bool is_waiting_ = false;
};

}  // namespace ecvol::simulator
