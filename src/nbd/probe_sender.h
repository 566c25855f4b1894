// Makes the client of a connection show that it is still connected (C1 of admission/request_order.h).
#pragma once

#include <deque>

#include "nbd/output_queue.h"
#include "nbd/server_handshake.h"

namespace ecvol::nbd {

// A client that has negotiated kOptProbes answers Probe messages, and positions count those. For any other, positions
// count the bytes that TCP acknowledges. NBD has no message that a server may send unasked, so its probe is the first
// bytes of whichever reply comes next, which are the same for all replies.
class ProbeSender {
 public:
  ProbeSender(Channel& channel, OutputQueue& output, const Session& session)
      : channel_(channel), output_(output), session_(session) {}

  uint64_t get_sent_position() const { return session_.answers_probes ? last_token_ : channel_.get_sent_position(); }
  uint64_t query_acknowledged_position() const {
    return session_.answers_probes ? answered_token_ : channel_.query_acknowledged_position();
  }
  // `output` ends with a whole reply. Returns false if the bytes that the next reply may send early are used up.
  bool try_send_probe();
  // How many bytes of the reply that is appended next have been sent as probes.
  size_t take_prefix_length() { return std::exchange(prefix_length_, 0); }

  bool is_awaiting_answer() const { return answered_token_ < last_token_; }
  uint64_t get_settled_token() const { return settled_token_; }
  // Returns false if `header` is that of a request. It may be called several times for one answer.
  bool try_take_answer(const RequestHeader& header);

 private:
  struct QueuedProbe {
    Probe probe;
    uint64_t end_position = 0;  // In `output_`, which does not copy.
  };

  Channel& channel_;
  OutputQueue& output_;
  const Session& session_;
  size_t prefix_length_ = 0;
  uint64_t last_token_ = 0;
  uint64_t answered_token_ = 0;
  uint64_t settled_token_ = 0;  // Of the last answer without kCmdFlagUnsettled.
  std::deque<QueuedProbe> queued_probes_;
};

}  // namespace ecvol::nbd
