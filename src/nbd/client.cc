#include "nbd/client.h"

#include <absl/container/inlined_vector.h>

#include <deque>

#include "nbd/attachment_option.h"
#include "nbd/output_queue.h"

namespace ecvol {
namespace {

// A connection yields its event loop after it has received or sent this much.
constexpr size_t kMaxBytesPerTurn = 512 * kKiB;
// A streamed read passes through a buffer of this size, which stays in the processor's cache.
constexpr size_t kStreamPartSize = 128 * kKiB;
// The protocol's limit of 2^20 descriptors.
constexpr size_t kMaxBlockStatusLength = 8 * kMiB;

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
  if (request.command == NbdCommand::kBlockStatus) return request.descriptors != nullptr && request.ranges.empty();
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

// The length of the field that follows the header of a structured reply chunk: an offset, a context id or an error.
size_t get_chunk_field_length(uint16_t type) {
  if (type == nbd::kReplyTypeOffsetData) return sizeof(nbd::Uint64);
  return type == nbd::kReplyTypeBlockStatus || type == nbd::kReplyTypeError ? sizeof(nbd::Uint32) : 0;
}

Task<Result<nbd::NegotiatedExport>> request_export(nbd::ClientHandshake& handshake, const NbdClientOptions& options) {
  if (options.check_server) ECVOL_CO_RETURN_IF_ERROR(co_await options.check_server(handshake));
  if (options.confirm_probe) handshake.queue_option(nbd::kOptProbes);
  if (options.uses_block_status) {
    handshake.queue_option(nbd::kOptStructuredReply);
    const std::string context = options.bitmap_name.empty()
                                    ? std::string(nbd::kAllocationContext)
                                    : std::string(nbd::kBitmapContextPrefix) + options.bitmap_name;
    handshake.queue_option(
        nbd::kOptSetMetaContext,
        nbd::encode_string(options.export_name) + nbd::encode_messages(nbd::Uint32(1)) + nbd::encode_string(context));
  }
  handshake.queue_export_option(nbd::kOptGo, options.export_name);
  if (options.confirm_probe) ECVOL_CO_RETURN_IF_ERROR((co_await handshake.receive_replies(nbd::kOptProbes)).status());
  if (options.uses_block_status) {
    ECVOL_CO_RETURN_IF_ERROR((co_await handshake.receive_replies(nbd::kOptStructuredReply)).status());
    const Result<std::vector<std::string>> contexts =
        co_await handshake.receive_replies(nbd::kOptSetMetaContext, nbd::kRepMetaContext);
    ECVOL_CO_RETURN_IF_ERROR(contexts.status());
    if (contexts->empty() && !options.bitmap_name.empty())
      co_return make_error(ErrorCode::kNotFound, "it has no bitmap '{}'", options.bitmap_name);
  }
  co_return co_await handshake.receive_export(nbd::kOptGo);
}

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

}  // namespace

// Shared with the callbacks that run after the NbdClient is destroyed.
class NbdClient::Connection final : public std::enable_shared_from_this<Connection>,
                                    private DescriptorWatcher,
                                    private BatchHandler {
 public:
  Connection(FileDescriptor socket, bool is_background)
      : BatchHandler(is_background, /*sends_requests=*/true), channel_(std::move(socket)) {}

  Task<Status> negotiate(NbdClientOptions options) {
    ECVOL_CO_RETURN_IF_ERROR(channel_.attach());
    nbd::ClientHandshake handshake(channel_, get_time() + options.timeout);
    ECVOL_CO_RETURN_IF_ERROR(co_await handshake.start(options.tls));
    const Result<nbd::NegotiatedExport> negotiated = co_await request_export(handshake, options);
    if (!negotiated.ok()) {
      handshake.abort();
      co_return make_error(negotiated.status().code(), "cannot open export '{}': {}", options.export_name,
                           get_message(negotiated.status()));
    }
    export_ = *negotiated;
    uses_structured_replies_ = options.uses_block_status;
    confirm_probe_ = std::move(options.confirm_probe);
    is_unsettled_ = std::move(options.is_unsettled);
    channel_.set_watcher(*this);
    loop_.schedule_batch(*this);
    co_return Status();
  }

  const nbd::NegotiatedExport& get_export() const { return export_; }
  nbd::Channel& get_channel() { return channel_; }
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
      part.header.flags =
          (request.force_unit_access ? nbd::kCmdFlagFua : 0) | (request.lists_overwrites ? nbd::kCmdFlagOverwrites : 0);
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
    if (free_submission_indexes_.size() == submissions_.size() && !has_output()) {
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

  struct ProbeAnswer {
    nbd::RequestHeader header;
    uint64_t output_end_position = 0;
  };
  // A simple reply, a probe, or the header of a chunk with its first field. The cookie is at the same offset in each.
  struct MessageHeader {
    nbd::StructuredReplyHeader chunk;
    nbd::Uint64 field;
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

  bool has_output() const { return output_.has_unsent_bytes(channel_); }

  void finish_turn() {
    if (!channel_.is_open() || channel_.is_input_finished()) {
      close("the connection to the NBD server was lost");
    } else if (channel_.is_readable() || (channel_.is_writable() && has_output())) {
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

  // Every message begins with 16 bytes, which tell how many more belong to its header.
  size_t receive_header() {
    const iovec buffer = nbd::make_iovec(nbd::view_mutable_bytes(header_).first(header_length_));
    const size_t length = channel_.receive({&buffer, 1}, received_length_, header_length_, read_ahead_length_);
    received_length_ += length;
    if (received_length_ < header_length_) return length;
    header_length_ = get_header_length();
    if (received_length_ < header_length_) return length;
    received_length_ = 0;
    header_length_ = sizeof(nbd::SimpleReplyHeader);
    handle_header();
    return length;
  }

  bool is_chunk() const { return uses_structured_replies_ && header_.chunk.magic == nbd::kStructuredReplyMagic; }

  size_t get_header_length() const {
    return is_chunk() ? sizeof(header_.chunk) + get_chunk_field_length(header_.chunk.type)
                      : sizeof(nbd::SimpleReplyHeader);
  }

  template <nbd::WireMessage T>
  T read_header_field(size_t offset = 0) const {
    T field;
    std::ranges::copy(nbd::view_bytes(header_).subspan(offset, sizeof(T)), nbd::view_mutable_bytes(field).begin());
    return field;
  }

  void handle_header() {
    if (confirm_probe_ && header_.chunk.magic == nbd::kProbeMagic) return answer_probe();
    const uint64_t cookie = header_.chunk.cookie;
    const auto index = static_cast<uint32_t>(cookie);
    Submission* const submission = index < submissions_.size() ? &submissions_[index] : nullptr;
    const auto part_index = static_cast<uint16_t>(cookie >> 32);
    Part* const part =
        submission != nullptr && part_index < submission->parts.size() ? &submission->parts[part_index] : nullptr;
    if (part == nullptr || part->header.cookie != cookie ||
        part->output_end_position.value_or(UINT64_MAX) > output_.get_sent_position() ||
        !(is_chunk() ? decode_chunk(part->header) : decode_simple_reply(part->header))) {
      close("the NBD server sent a reply that matches no request");
      return;
    }
    part->output_end_position.reset();
    if (reply_error_ == nbd::kErrorShutdown) {
      close("the NBD server is shutting down");
    } else if (payload_length_ > 0) {
      payload_submission_ = submission;
      payload_part_ = part;
      read_ahead_length_ = nbd::choose_read_ahead_length(payload_length_, get_read_header_length());
    } else {
      // Replies without a payload come in runs as well.
      read_ahead_length_ = std::max<size_t>(read_ahead_length_, kBlockSize);
      complete_part(*submission);
    }
  }

  size_t get_read_header_length() const {
    return uses_structured_replies_ ? sizeof(header_) : sizeof(nbd::SimpleReplyHeader);
  }

  // These two set reply_error_ and payload_length_, and return false unless the header is a reply to `request`.
  bool decode_simple_reply(const nbd::RequestHeader& request) {
    const auto reply = read_header_field<nbd::SimpleReplyHeader>();
    reply_error_ = reply.error;
    payload_length_ = reply_error_ == 0 && request.get_command() == NbdCommand::kRead ? uint32_t{request.length} : 0;
    return reply.magic == nbd::kSimpleReplyMagic &&
           (reply_error_ != 0 || request.get_command() != NbdCommand::kBlockStatus);
  }

  bool decode_chunk(const nbd::RequestHeader& request) {
    const nbd::StructuredReplyHeader& chunk = header_.chunk;
    const size_t field_length = get_chunk_field_length(chunk.type);
    if (chunk.flags != nbd::kReplyFlagDone || chunk.length < field_length) return false;
    reply_error_ = 0;
    payload_length_ = chunk.length - field_length;
    const NbdCommand command = request.get_command();
    switch (chunk.type) {
      case nbd::kReplyTypeNone:
        return payload_length_ == 0 && command != NbdCommand::kBlockStatus &&
               (command != NbdCommand::kRead || request.length == 0);
      case nbd::kReplyTypeOffsetData:
        return command == NbdCommand::kRead && payload_length_ == request.length &&
               read_header_field<nbd::Uint64>(sizeof(chunk)) == request.offset;
      case nbd::kReplyTypeBlockStatus:
        return command == NbdCommand::kBlockStatus && payload_length_ > 0 && payload_length_ <= kMaxBlockStatusLength &&
               payload_length_ % sizeof(nbd::BlockDescriptor) == 0;
      case nbd::kReplyTypeError:
        reply_error_ = read_header_field<nbd::Uint32>(sizeof(chunk));
        return reply_error_ != 0 && payload_length_ <= sizeof(nbd::Uint16) + nbd::kMaxStringLength;
      default:
        return false;
    }
  }

  void answer_probe() {
    if (!confirm_probe_()) return close("the author of a write has closed its connection");
    while (!probe_answers_.empty() && probe_answers_.front().output_end_position <= output_.get_sent_position())
      probe_answers_.pop_front();
    ProbeAnswer& answer = probe_answers_.emplace_back();
    answer.header = {.flags = is_unsettled_ && is_unsettled_() ? nbd::kCmdFlagUnsettled : 0,
                     .type = static_cast<uint16_t>(nbd::kCommandProbeAnswer),
                     .cookie = read_header_field<nbd::Probe>().token};
    output_.append_bytes(nbd::make_iovec(nbd::view_bytes(answer.header)));
    answer.output_end_position = output_.get_end_position();
  }

  size_t receive_payload() {
    const NbdRequest& request = *payload_submission_->request;
    const Part& part = *payload_part_;
    size_t length = 0;
    if (reply_error_ != 0 || request.command == NbdCommand::kBlockStatus) {
      length = receive_chunk_data(request);
    } else if (request.consumer != nullptr) {
      length = stream_payload(request);
    } else {
      length = channel_.receive(request.buffers.subspan(part.first_buffer, part.buffer_count), received_length_,
                                get_turn_size(), read_ahead_length_);
    }
    received_length_ += length;
    if (received_length_ == payload_length_) {
      received_length_ = 0;
      complete_part(*std::exchange(payload_submission_, nullptr));
    } else if (length != 0) {
      payload_submission_->request->record_progress();
    }
    return length;
  }

  // Block descriptors, or the message of an error, which is discarded.
  size_t receive_chunk_data(const NbdRequest& request) {
    iovec buffer{.iov_len = payload_length_};
    if (reply_error_ == 0) {
      request.descriptors->resize(payload_length_ / sizeof(nbd::BlockDescriptor));
      buffer.iov_base = request.descriptors->data();
    } else {
      error_message_.resize(payload_length_);
      buffer.iov_base = error_message_.data();
    }
    return channel_.receive({&buffer, 1}, received_length_, get_turn_size(), read_ahead_length_);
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
    if (submission.error == 0) submission.error = reply_error_;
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
  bool uses_structured_replies_ = false;
  std::function<bool()> confirm_probe_;
  std::function<bool()> is_unsettled_;
  std::deque<ProbeAnswer> probe_answers_;  // Their headers are in output_.

  MessageHeader header_;
  size_t header_length_ = sizeof(nbd::SimpleReplyHeader);  // As far as it is known.
  uint32_t reply_error_ = 0;
  uint32_t payload_length_ = 0;
  std::string error_message_;
  Submission* payload_submission_ = nullptr;  // The request whose payload is being received.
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
  ECVOL_CO_RETURN_IF_ERROR(co_await connection->negotiate(std::move(options)));
  co_return std::unique_ptr<NbdClient>(new NbdClient(std::move(connection)));
}

const nbd::NegotiatedExport& NbdClient::get_export() const {
  return connection_->get_export();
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

void NbdClient::enable_frequent_keepalives() {
  connection_->get_channel().enable_frequent_keepalives();
}

uint32_t NbdClient::query_received_segment_count() const {
  return connection_->get_channel().query_received_segment_count();
}

void NbdClient::submit(NbdRequest& request) {
  connection_->submit(request);
}

void NbdClient::close() {
  connection_->close("the NBD connection is closed");
}

Task<Status> execute_request(NbdClient& client, NbdCommand command, uint64_t offset, uint32_t length,
                             const void* buffer, bool force_unit_access) {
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

Task<Result<std::vector<nbd::BlockDescriptor>>> query_block_status(NbdClient& client, ByteRange range) {
  std::vector<nbd::BlockDescriptor> descriptors;
  AwaitedRequest request;
  request.client = &client;
  request.command = NbdCommand::kBlockStatus;
  request.offset = range.offset;
  request.length = range.length;
  request.descriptors = &descriptors;
  co_await request;
  ECVOL_CO_RETURN_IF_ERROR(request.result);
  co_return descriptors;
}

}  // namespace ecvol
