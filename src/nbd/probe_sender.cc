#include "nbd/probe_sender.h"

#include "nbd/server_request.h"

namespace ecvol::nbd {

bool ProbeSender::try_send_probe() {
  if (session_.answers_probes) {
    while (!queued_probes_.empty() && queued_probes_.front().end_position <= output_.get_sent_position())
      queued_probes_.pop_front();
    queued_probes_.push_back({{.token = ++last_token_}, output_.get_end_position() + sizeof(Probe)});
    output_.append_bytes(make_iovec(view_bytes(queued_probes_.back().probe)));
    return true;
  }
  // Output that is already queued serves the same purpose.
  const auto has_output = [this] { return output_.has_unsent_bytes(channel_); };
  const Bytes prefix = ServerRequest::get_reply_prefix(session_);
  if (!has_output() && prefix_length_ == prefix.size()) return false;
  // Linux delays the acknowledgement of one small packet for 40 ms, but not that of two.
  for (int packet_count = 0; packet_count < 2 && !has_output() && prefix_length_ < prefix.size(); ++packet_count) {
    output_.append_bytes(make_iovec(prefix.subspan(prefix_length_++, 1)));
    output_.send_to(channel_, 1);
  }
  return true;
}

bool ProbeSender::try_take_answer(const RequestHeader& header) {
  if (!session_.answers_probes || header.get_command() != kCommandProbeAnswer) return false;
  if (header.cookie > last_token_) return true;
  answered_token_ = std::max<uint64_t>(answered_token_, header.cookie);
  if ((header.flags & kCmdFlagUnsettled) == 0) settled_token_ = std::max<uint64_t>(settled_token_, header.cookie);
  return true;
}

}  // namespace ecvol::nbd
