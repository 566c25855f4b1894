#include "nbd/client.h"

#include <absl/container/inlined_vector.h>

#include <deque>

#include "nbd/client_handshake.h"
#include "nbd/output_queue.h"

namespace ecvol {
namespace {

// A connection yields its event loop after it has received or sent this much.
constexpr size_t kMaxBytesPerTurn = 512 * kKiB;
// A streamed read passes through a buffer of this size, which stays in the processor's cache.
constexpr size_t kStreamPartSize = 128 * kKiB;

Status decode_error(uint32_t error) {
  switch (error) {
    case 0:
      return {};
    case nbd::kErrorIo:
      return {ErrorCode::kDataLoss, "the NBD server replied EIO (input/output error)"};
    case nbd::kErrorNoSpace:
      return {ErrorCode::kResourceExhausted, "the NBD server replied ENOSPC (no space left)"};
    case nbd::kErrorPermission:
      return {ErrorCode::kPermissionDenied, "the NBD server replied EPERM (operation not permitted)"};
    default:
      return make_error(ErrorCode::kInvalidArgument, "the NBD server replied with error {}", error);
  }
}

bool has_valid_buffers(const NbdRequest& request) {
  if (request.command != NbdCommand::kRead && request.command != NbdCommand::kWrite) return true;
  if (request.consumer != nullptr) return request.command == NbdCommand::kRead && request.ranges.empty();
  uint64_t length = 0;
  for (const iovec& buffer : request.buffers) length += buffer.iov_len;
  return length == request.length && request.buffers.size() <= UINT16_MAX;
}

// The transmission flags that the server must have advertised before the client may send `request`.
uint16_t get_required_flags(const NbdRequest& request) {
  uint16_t flags = request.force_unit_access ? nbd::kFlagSendFua : 0;
  if (request.command == NbdCommand::kFlush) flags |= nbd::kFlagSendFlush;
  if (request.command == NbdCommand::kTrim) flags |= nbd::kFlagSendTrim;
  if (request.command == NbdCommand::kWriteZeroes) flags |= nbd::kFlagSendWriteZeroes;
  return flags;
}

}  // namespace

// Shared with the callbacks that run after the NbdClient is destroyed.
class NbdClient::Connection final : public std::enable_shared_from_this<Connection>,
                                    private DescriptorWatcher,
                                    private BatchHandler {
 public:
  Connection(FileDescriptor socket, bool is_background) : BatchHandler(is_background), channel_(std::move(socket)) {}

  Task<Status> negotiate(std::string export_name, TimePoint deadline) {
    ECVOL_CO_RETURN_IF_ERROR(channel_.attach());
    const Result<nbd::NegotiatedExport> negotiated =
        co_await nbd::request_export(channel_, std::move(export_name), deadline);
    if (!negotiated.ok()) co_return negotiated.status();
    export_ = *negotiated;
    channel_.set_watcher(*this);
    loop_.schedule_batch(*this);
    co_return Status();
  }

  const nbd::NegotiatedExport& get_export() const { return export_; }
  bool is_connected() const { return failure_.ok(); }

  void submit(NbdRequest& request) {
    ECVOL_CHECK(has_valid_buffers(request));
    if (Status status = check_request(request); !status.ok()) {
      post_failure(request, std::move(status));
      return;
    }
    const ByteRange whole_range{request.offset, request.length};
    const std::span<const ByteRange> ranges = request.ranges.empty() ? std::span(&whole_range, 1) : request.ranges;
    Submission& submission = allocate_submission(request, ranges.size());
    const uint64_t first_cookie = uint64_t{++request_serial_} << 48 | submission.index;
    uint16_t buffer_index = 0;
    for (const ByteRange& range : ranges) {
      Part& part = submission.parts.emplace_back();
      part.header.flags = request.force_unit_access ? nbd::kCmdFlagFua : 0;
      part.header.type = static_cast<uint16_t>(request.command);
      part.header.cookie = first_cookie | uint64_t{submission.parts.size() - 1} << 32;
      part.header.offset = range.offset;
      part.header.length = range.length;
      output_.append_bytes(nbd::make_iovec(nbd::view_bytes(part.header)));
      part.first_buffer = buffer_index;
      for (uint64_t length = 0; length < range.length && buffer_index < request.buffers.size(); ++buffer_index) {
        length += request.buffers[buffer_index].iov_len;
        if (request.command == NbdCommand::kWrite) output_.append_bytes(request.buffers[buffer_index]);
      }
      part.buffer_count = buffer_index - part.first_buffer;
      part.output_end_position = output_.get_end_position();
    }
    loop_.schedule_batch(*this);
  }

  void close(std::string_view reason) {
    if (!failure_.ok()) return;
    failure_ = make_error(ErrorCode::kUnavailable, "{}", reason);
    if (free_submission_indexes_.size() == submissions_.size()) {
      const nbd::RequestHeader header{.type = static_cast<uint16_t>(NbdCommand::kDisconnect)};
      const iovec buffer = nbd::make_iovec(nbd::view_bytes(header));
      channel_.send({&buffer, 1}, false);
      channel_.close();
    } else {
      channel_.reset();  // Abandoned writes that are still in the socket's buffer must not reach the server.
    }
    loop_.cancel_batch(*this);
    output_.clear();
    for (Submission& submission : submissions_) {
      if (submission.request != nullptr) post_failure(*std::exchange(submission.request, nullptr), failure_);
    }
  }

 private:
  // One NBD request. Its cookie is a serial number, its index in the submission and the submission's index: 16, 16 and
  // 32 bits.
  struct Part {
    nbd::RequestHeader header;
    uint16_t first_buffer = 0;
    uint16_t buffer_count = 0;
    std::optional<uint64_t> output_end_position;  // Absent once it is answered.
  };
  struct Submission {
    NbdRequest* request = nullptr;
    uint32_t index = 0;
    uint32_t unanswered_count = 0;
    uint32_t error = 0;
    absl::InlinedVector<Part, 1> parts;  // Never reallocated while their headers are in output_.
  };

  Submission& allocate_submission(NbdRequest& request, size_t part_count) {
    if (free_submission_indexes_.empty()) {
      free_submission_indexes_.push_back(submissions_.size());
      submissions_.emplace_back().index = free_submission_indexes_.back();
    }
    Submission& submission = submissions_[free_submission_indexes_.back()];
    free_submission_indexes_.pop_back();
    submission.request = &request;
    submission.unanswered_count = part_count;
    submission.error = 0;
    submission.parts.resize(0);
    submission.parts.reserve(part_count);
    return submission;
  }

  size_t get_turn_size() const { return is_background() ? loop_.get_background_turn_size() : kMaxBytesPerTurn; }

  Status check_request(const NbdRequest& request) const {
    const uint16_t missing_flags = get_required_flags(request) & ~export_.flags;
    if (!failure_.ok() || missing_flags == 0) return failure_;
    const bool is_read_only = (export_.flags & nbd::kFlagReadOnly) != 0;
    return make_error(is_read_only ? ErrorCode::kPermissionDenied : ErrorCode::kInvalidArgument,
                      "the NBD export lacks transmission flags {:#x}", missing_flags);
  }

  void post_failure(NbdRequest& request, Status error) {
    loop_.post([&request, status = std::move(error)] { request.complete(status); });
  }

  void handle_events(uint32_t /*events*/) override {
    if (is_background()) {
      loop_.schedule_batch(*this);
      return;
    }
    const std::shared_ptr<Connection> self = shared_from_this();
    receive_replies();
    finish_turn();
  }

  void process_batch() override {
    const std::shared_ptr<Connection> self = shared_from_this();
    receive_replies();
    output_.send_to(channel_, get_turn_size());
    finish_turn();
  }

  void finish_turn() {
    if (!channel_.is_open() || channel_.is_input_finished()) {
      close("the connection to the NBD server was lost");
    } else if (channel_.is_readable() || (channel_.is_writable() && !output_.is_empty())) {
      loop_.schedule_batch(*this);
    } else {
      loop_.cancel_batch(*this);
    }
  }

  // A streamed read gets one part in a turn. The reads of a rebuild window then advance together, and the sums that
  // they share stay in the processor's cache.
  void receive_replies() {
    size_t total_length = 0;
    while (channel_.is_readable()) {
      const bool is_streaming = payload_submission_ != nullptr && payload_submission_->request->consumer != nullptr;
      if (total_length >= std::min(get_turn_size(), is_streaming ? kStreamPartSize : SIZE_MAX)) return;
      total_length += payload_submission_ == nullptr ? receive_header() : receive_payload();
    }
  }

  size_t receive_header() {
    const iovec buffer = nbd::make_iovec(nbd::view_mutable_bytes(reply_));
    const size_t length = channel_.receive({&buffer, 1}, received_length_, sizeof(reply_), read_ahead_length_);
    received_length_ += length;
    if (received_length_ == sizeof(reply_)) handle_header();
    return length;
  }

  void handle_header() {
    received_length_ = 0;
    const auto index = static_cast<uint32_t>(reply_.cookie);
    Submission* const submission = index < submissions_.size() ? &submissions_[index] : nullptr;
    const auto part_index = static_cast<uint16_t>(reply_.cookie >> 32);
    Part* const part =
        submission != nullptr && part_index < submission->parts.size() ? &submission->parts[part_index] : nullptr;
    if (reply_.magic != nbd::kSimpleReplyMagic || part == nullptr || part->header.cookie != reply_.cookie ||
        part->output_end_position.value_or(UINT64_MAX) > output_.get_sent_position()) {
      close("the NBD server sent a reply that matches no request");
      return;
    }
    part->output_end_position.reset();
    if (reply_.error == nbd::kErrorShutdown) {
      close("the NBD server is shutting down");
    } else if (reply_.error == 0 && part->header.get_command() == NbdCommand::kRead && part->header.length > 0) {
      payload_submission_ = submission;
      payload_part_ = part;
      read_ahead_length_ = nbd::choose_read_ahead_length(part->header.length, sizeof(reply_));
    } else {
      // Replies without a payload come in runs as well.
      read_ahead_length_ = std::max<size_t>(read_ahead_length_, kBlockSize);
      complete_part(*submission);
    }
  }

  size_t receive_payload() {
    const NbdRequest& request = *payload_submission_->request;
    const Part& part = *payload_part_;
    const size_t length = request.consumer != nullptr
                              ? stream_payload(request)
                              : channel_.receive(request.buffers.subspan(part.first_buffer, part.buffer_count),
                                                 received_length_, get_turn_size(), read_ahead_length_);
    received_length_ += length;
    if (received_length_ == part.header.length) {
      received_length_ = 0;
      complete_part(*std::exchange(payload_submission_, nullptr));
    } else if (length != 0) {
      payload_submission_->request->record_progress();
    }
    return length;
  }

  size_t stream_payload(const NbdRequest& request) {
    // The buffer is shared by the thread's connections, so an incomplete block waits in `partial_block_`.
    const nbd::PayloadBuffer buffer(kStreamPartSize);
    const size_t kept_length = received_length_ % kBlockSize;
    const size_t offset = received_length_ - kept_length;
    const MutableBytes part = buffer.get_bytes().first(std::min(kStreamPartSize, request.length - offset));
    std::copy_n(partial_block_.begin(), kept_length, part.begin());
    const iovec target = nbd::make_iovec(part);
    const bool is_last_part = offset + part.size() == request.length;
    const size_t length =
        channel_.receive({&target, 1}, kept_length, part.size(), is_last_part ? read_ahead_length_ : 0);
    const size_t filled_length = kept_length + length;
    const size_t whole_length = filled_length == part.size() ? filled_length : filled_length / kBlockSize * kBlockSize;
    partial_block_.assign(part.begin() + whole_length, part.begin() + filled_length);
    if (whole_length > 0) (*request.consumer)(offset, part.first(whole_length));
    return length;
  }

  void complete_part(Submission& submission) {
    if (submission.error == 0) submission.error = reply_.error;
    if (--submission.unanswered_count != 0) {
      submission.request->record_progress();
      return;
    }
    free_submission_indexes_.push_back(submission.index);
    std::exchange(submission.request, nullptr)->complete(decode_error(submission.error));
  }

  EventLoop& loop_ = EventLoop::get_current();
  nbd::Channel channel_;
  nbd::NegotiatedExport export_;
  Status failure_;
  nbd::OutputQueue output_;
  std::deque<Submission> submissions_;  // Never moves its elements, whose headers are in output_.
  std::vector<uint32_t> free_submission_indexes_;
  uint16_t request_serial_ = 0;

  nbd::SimpleReplyHeader reply_;
  Submission* payload_submission_ = nullptr;  // The read whose payload is being received.
  const Part* payload_part_ = nullptr;
  size_t received_length_ = 0;  // Of the header or of the payload.
  std::vector<uint8_t> partial_block_;
  size_t read_ahead_length_ = nbd::choose_read_ahead_length(0, 0);
};

NbdClient::NbdClient(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

NbdClient::~NbdClient() {
  close();
}

Task<Result<std::unique_ptr<NbdClient>>> NbdClient::connect(HostPort address, NbdClientOptions options) {
  const TimePoint deadline = get_time() + options.timeout;
  Result<FileDescriptor> socket = co_await connect_to(address, deadline);
  if (!socket.ok()) co_return socket.status();
  options.timeout = deadline - get_time();
  Result<std::unique_ptr<NbdClient>> client = co_await negotiate(std::move(*socket), std::move(options));
  if (client.ok()) co_return client;
  co_return make_error(client.status().code(), "{}: {}", format_host_port(address), get_message(client.status()));
}

Task<Result<std::unique_ptr<NbdClient>>> NbdClient::negotiate(FileDescriptor socket, NbdClientOptions options) {
  auto connection = std::make_shared<Connection>(std::move(socket), options.is_background);
  ECVOL_CO_RETURN_IF_ERROR(
      co_await connection->negotiate(std::move(options.export_name), get_time() + options.timeout));
  co_return std::unique_ptr<NbdClient>(new NbdClient(std::move(connection)));
}

uint64_t NbdClient::get_size() const {
  return connection_->get_export().size;
}

const std::string& NbdClient::get_description() const {
  return connection_->get_export().description;
}

bool NbdClient::is_read_only() const {
  return (connection_->get_export().flags & nbd::kFlagReadOnly) != 0;
}

bool NbdClient::is_connected() const {
  return connection_->is_connected();
}

void NbdClient::submit(NbdRequest& request) {
  connection_->submit(request);
}

void NbdClient::close() {
  connection_->close("the NBD connection is closed");
}

Task<Status> execute_request(NbdClient& client, NbdCommand command, uint64_t offset, uint32_t length,
                             const void* buffer, bool force_unit_access) {
  struct AwaitedRequest final : NbdRequest, std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) {
      continuation = handle;
      client->submit(*this);
    }
    void complete(Status status) override {
      result = std::move(status);
      continuation.resume();
    }
    NbdClient* client = nullptr;
    std::coroutine_handle<> continuation;
    Status result;
  };
  const iovec payload{const_cast<void*>(buffer), length};
  AwaitedRequest request;
  request.client = &client;
  request.command = command;
  request.force_unit_access = force_unit_access;
  request.offset = offset;
  request.length = length;
  if (buffer != nullptr) request.buffers = {&payload, 1};
  co_await request;
  co_return std::move(request.result);
}

}  // namespace ecvol
