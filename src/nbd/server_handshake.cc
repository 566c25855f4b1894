#include "nbd/server_handshake.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "nbd/protocol.h"

namespace ecvol::nbd {
namespace {

constexpr size_t kExportNamePaddingLength = 124;

// Runs `task`, which may finish on another executor, and returns to the caller's.
template <typename T>
Task<T> await_and_return(Task<T> task) {
  Executor& origin = Executor::get_current();
  T result = co_await task;
  co_await switch_to(origin);
  co_return result;
}

// A protocol string is UTF-8 without NUL, but `text` may quote arbitrary bytes of an export name.
std::string make_protocol_string(std::string_view text) {
  std::string escaped;
  for (const char byte : text) {
    escaped += absl::ascii_isprint(byte) ? std::string(1, byte) : fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
  }
  return escaped.substr(0, kMaxStringLength);
}

// Option handlers append their replies to output_, and return an error to end the connection after those are sent.
class Handshake {
 public:
  Handshake(Channel& channel, NbdClientInfo client, HandshakeOptions options)
      : channel_(channel), options_(std::move(options)), session_{.client = std::move(client)} {}

  Task<Result<Session>> run() {
    ECVOL_CO_RETURN_IF_ERROR(co_await exchange_flags());
    while (true) {
      ECVOL_CO_RETURN_IF_ERROR(co_await receive_option());
      const Status status = co_await handle_option();
      if (session_.export_handle != nullptr) break;
      ECVOL_CO_RETURN_IF_ERROR(co_await send_output());
      ECVOL_CO_RETURN_IF_ERROR(status);
    }
    session_.final_reply = std::move(output_);
    co_return std::move(session_);
  }

 private:
  Task<Status> exchange_flags() {
    constexpr uint16_t kSupportedFlags = kFlagFixedNewstyle | kFlagNoZeroes;
    output_ = encode_messages(Greeting{.flags = kSupportedFlags});
    ECVOL_CO_RETURN_IF_ERROR(co_await send_output());
    ECVOL_CO_RETURN_IF_ERROR(co_await channel_.receive_all(view_mutable_bytes(client_flags_), options_.deadline));
    if ((client_flags_ & ~uint32_t{kSupportedFlags}) != 0) {
      co_return make_error(ErrorCode::kInvalidArgument, "unknown client flags {:#x}", uint32_t{client_flags_});
    }
    if (!options_.is_tls_required || can_start_tls()) co_return Status();
    co_return report_refusal(
        {ErrorCode::kPermissionDenied, "TLS is required, but the client lacks the fixed newstyle handshake"});
  }

  Status report_refusal(Status reason) const {
    options_.provider->report_refusal(session_.client, reason);
    return reason;
  }

  Task<Status> receive_option() {
    // A client that pipelines options never makes the channel wait.
    co_await yield_execution();
    if (get_time() >= options_.deadline) co_return Status(ErrorCode::kUnavailable, "timeout during the NBD handshake");
    OptionHeader header;
    ECVOL_CO_RETURN_IF_ERROR(co_await channel_.receive_all(view_mutable_bytes(header), options_.deadline));
    if (header.magic != kOptionMagic || header.length > kMaxOptionLength) {
      co_return make_error(ErrorCode::kInvalidArgument, "malformed option: magic={:#x} length={}",
                           uint64_t{header.magic}, uint32_t{header.length});
    }
    option_ = header.option;
    data_.resize(header.length);
    co_return co_await channel_.receive_all(view_mutable_bytes(data_), options_.deadline);
  }

  Task<Status> send_output() {
    const std::string output = std::exchange(output_, {});
    co_return co_await channel_.send_all(view_bytes(output), options_.deadline);
  }

  void add_reply(uint32_t type, std::string_view payload = {}) {
    output_ += encode_messages(OptionReplyHeader{.option = option_, .type = type, .length = payload.size()});
    output_ += payload;
  }

  // The last reply to an option after which the handshake continues.
  Status add_final_reply(uint32_t type, std::string_view payload = {}) {
    add_reply(type, payload);
    return {};
  }

  Status add_provider_error(const Status& error) {
    if (error.code() == ErrorCode::kUnavailable || error.code() == ErrorCode::kAborted) return error;
    const std::string message = make_protocol_string(get_message(error));
    if (absl::IsUnimplemented(error)) return add_final_reply(kRepErrUnsup, message);
    if (absl::IsFailedPrecondition(error) || absl::IsResourceExhausted(error))
      return add_final_reply(kRepErrPolicy, message);
    if (error.code() != ErrorCode::kPermissionDenied) return add_final_reply(kRepErrUnknown, message);
    // Only an identity can give this client access, so the export is TLS-only. NBD_OPT_LIST must not get that reply.
    const bool needs_tls = can_start_tls() && !channel_.is_encrypted() && option_ != kOptList;
    return add_final_reply(needs_tls ? kRepErrTlsReqd : kRepErrPolicy, message);
  }

  // The protocol allows TLS only with the fixed newstyle handshake.
  bool can_start_tls() const {
    return options_.tls_credentials != nullptr && (client_flags_ & kFlagFixedNewstyle) != 0;
  }

  Task<Status> handle_option() {
    if (options_.is_tls_required && !channel_.is_encrypted() && option_ != kOptStartTls && option_ != kOptAbort) {
      const Status reason = report_refusal({ErrorCode::kPermissionDenied, "the client did not start TLS"});
      // NBD_OPT_EXPORT_NAME has no error reply.
      if (option_ == kOptExportName) co_return reason;
      co_return add_final_reply(kRepErrTlsReqd, "this server requires TLS");
    }
    const bool takes_no_data = option_ == kOptList || option_ == kOptStartTls || option_ == kOptStructuredReply ||
                               option_ == kOptProbes || option_ == kOptReadiness || option_ == kOptController;
    if (takes_no_data && !data_.empty()) co_return add_final_reply(kRepErrInvalid, "this option takes no data");
    switch (option_) {
      case kOptExportName:
        co_return co_await handle_export_name();
      case kOptAbort:
        add_reply(kRepAck);
        co_return Status(ErrorCode::kCancelled, "the client ended the handshake");
      case kOptList:
        co_return co_await handle_list();
      case kOptStartTls:
        co_return co_await handle_start_tls();
      case kOptInfo:
      case kOptGo:
        co_return co_await handle_info_or_go();
      case kOptStructuredReply:
        session_.uses_structured_replies = true;
        co_return add_final_reply(kRepAck);
      case kOptListMetaContext:
      case kOptSetMetaContext:
        co_return co_await handle_meta_context();
      case kOptAttachment:
        co_return co_await handle_attachment_request();
      case kOptReadiness:
        co_return handle_readiness();
      case kOptController:
        co_return handle_controller_query();
      case kOptProbes:
        session_.answers_probes = true;
        co_return add_final_reply(kRepAck);
      default:
        co_return add_final_reply(kRepErrUnsup, fmt::format("option {} is not supported", option_));
    }
  }

  Task<Status> handle_list() {
    const Result<std::vector<std::string>> names =
        co_await await_and_return(options_.provider->list_exports(session_.client));
    if (!names.ok()) co_return add_provider_error(report_refusal(names.status()));
    for (const std::string& name : *names) add_reply(kRepServer, encode_string(name));
    co_return add_final_reply(kRepAck);
  }

  Status handle_readiness() {
    const Result<Readiness> readiness = options_.provider->get_readiness(session_.client);
    if (!readiness.ok()) return add_provider_error(report_refusal(readiness.status()));
    add_reply(kRepReadiness, std::string(1, static_cast<char>(*readiness)));
    return add_final_reply(kRepAck);
  }

  Status handle_controller_query() {
    const Result<ControllerIdentity> identity = options_.provider->get_controller_identity();
    if (!identity.ok()) return add_provider_error(identity.status());
    add_reply(kRepController, encode_controller_identity(*identity));
    return add_final_reply(kRepAck);
  }

  Task<Status> handle_attachment_request() {
    Result<AttachmentRequest> request = decode_attachment_request(data_);
    if (!request.ok()) co_return add_final_reply(kRepErrInvalid, make_protocol_string(get_message(request.status())));
    ECVOL_CO_RETURN_IF_ERROR(check_client_waiting());
    const Result<std::vector<AttachmentEntry>> entries =
        co_await await_and_return(options_.provider->run_attachment_request(session_.client, *std::move(request)));
    if (!entries.ok()) co_return add_provider_error(report_refusal(entries.status()));
    for (const AttachmentEntry& entry : *entries) add_reply(kRepAttachment, encode_attachment_entry(entry));
    co_return add_final_reply(kRepAck);
  }

  Task<Status> handle_start_tls() {
    if (!can_start_tls()) co_return add_final_reply(kRepErrPolicy, "TLS is not available on this connection");
    if (channel_.is_encrypted()) co_return add_final_reply(kRepErrInvalid, "TLS is already active");
    add_reply(kRepAck);
    ECVOL_CO_RETURN_IF_ERROR(co_await send_output());
    Result<std::optional<std::string>> identity =
        co_await channel_.accept_tls(options_.tls_credentials, options_.deadline);
    if (!identity.ok()) co_return report_refusal(identity.status());
    session_.client.identity = std::move(*identity);
    session_.client.role = channel_.get_client_role();
    session_.client.is_encrypted = true;
    // Nothing that was negotiated in plain text may carry over.
    session_.uses_structured_replies = session_.answers_probes = false;
    session_.meta_contexts.clear();
    co_return Status();
  }

  Task<Status> handle_meta_context() {
    const bool is_list = option_ == kOptListMetaContext;
    if (!is_list) session_.meta_contexts.clear();
    FieldReader reader(data_);
    const std::string name = reader.read_string();
    std::set<std::string> queries;
    for (uint32_t count = reader.read_field<Uint32>(); count > 0 && reader.is_valid(); --count)
      queries.insert(reader.read_string());
    if (!reader.is_complete()) co_return add_final_reply(kRepErrInvalid, "malformed metadata context query");
    if (!is_list && !session_.uses_structured_replies)
      co_return add_final_reply(kRepErrInvalid, "metadata contexts need structured replies");
    if (is_list && queries.empty()) queries = {"base:", "qemu:"};

    std::vector<std::string> contexts;
    if (queries.contains(std::string(kAllocationContext)) || (is_list && queries.contains("base:")))
      contexts.emplace_back(kAllocationContext);
    if (std::ranges::any_of(queries, [](const std::string& query) { return query.starts_with("qemu:"); })) {
      NbdOpenRequest request{.name = name, .client = session_.client, .is_query = true};
      const Result<std::vector<std::string>> bitmaps =
          co_await await_and_return(options_.provider->list_bitmaps(std::move(request)));
      if (!bitmaps.ok()) co_return add_provider_error(report_refusal(bitmaps.status()));
      const std::string prefix(kBitmapContextPrefix);
      const bool selects_all = is_list && (queries.contains("qemu:") || queries.contains(prefix));
      for (const std::string& bitmap : *bitmaps) {
        if (selects_all || queries.contains(prefix + bitmap)) contexts.push_back(prefix + bitmap);
      }
    }
    for (size_t index = 0; index < contexts.size(); ++index)
      add_reply(kRepMetaContext, encode_messages(Uint32(is_list ? 0 : index + 1)) + contexts[index]);
    if (!is_list) {
      session_.meta_contexts = std::move(contexts);
      context_export_name_ = name;
    }
    co_return add_final_reply(kRepAck);
  }

  Task<Status> handle_export_name() {
    if (data_.size() > kMaxStringLength) co_return Status(ErrorCode::kInvalidArgument, "the export name is too long");
    Result<std::shared_ptr<NbdExport>> handle = co_await open_export(data_);
    if (!handle.ok()) co_return handle.status();
    output_ = encode_messages(describe_export(**handle));
    if ((client_flags_ & kFlagNoZeroes) == 0) output_.append(kExportNamePaddingLength, '\0');
    select_export(data_, std::move(*handle));
    co_return Status();
  }

  Task<Status> handle_info_or_go() {
    FieldReader reader(data_);
    const std::string name = reader.read_string();
    bool is_name_requested = false;
    bool is_description_requested = false;
    for (uint16_t count = reader.read_field<Uint16>(); count > 0 && reader.is_valid(); --count) {
      const uint16_t type = reader.read_field<Uint16>();
      if (type == kInfoName) is_name_requested = true;
      if (type == kInfoDescription) is_description_requested = true;
    }
    if (!reader.is_complete())
      co_return add_final_reply(kRepErrInvalid, "malformed export name or information requests");
    Result<std::shared_ptr<NbdExport>> handle = co_await open_export(name);
    if (!handle.ok()) co_return add_provider_error(handle.status());
    add_reply(kRepInfo, encode_messages(Uint16(kInfoExport), describe_export(**handle)));
    add_reply(kRepInfo,
              encode_messages(Uint16(kInfoBlockSize), Uint32(1), Uint32(kBlockSize), Uint32(kNbdMaxPayloadSize)));
    if (is_name_requested) add_reply(kRepInfo, encode_messages(Uint16(kInfoName)) + name);
    if (const std::string description = (*handle)->get_description();
        is_description_requested && !description.empty()) {
      add_reply(kRepInfo, encode_messages(Uint16(kInfoDescription)) + description);
    }
    if (option_ == kOptGo) select_export(name, std::move(*handle));
    co_return add_final_reply(kRepAck);
  }

  // An option can have effects, such as a reservation, which a client that has given up no longer expects.
  Status check_client_waiting() const {
    return channel_.poll_peer_closed() ? absl::UnavailableError("the client closed the connection") : Status();
  }

  Task<Result<std::shared_ptr<NbdExport>>> open_export(std::string name) {
    ECVOL_CO_RETURN_IF_ERROR(check_client_waiting());
    Result<std::shared_ptr<NbdExport>> handle = co_await await_and_return(options_.provider->open_export(
        {.name = std::move(name), .client = session_.client, .is_query = option_ == kOptInfo}));
    if (!handle.ok()) co_return report_refusal(handle.status());
    co_return handle;
  }

  ExportDescription describe_export(const NbdExport& handle) const {
    const NbdExportProperties properties = handle.get_properties();
    uint16_t flags = kFlagHasFlags | kFlagSendFlush | kFlagSendFua;
    flags |= properties.is_read_only ? kFlagReadOnly : kFlagSendTrim | kFlagSendWriteZeroes;
    if (session_.uses_structured_replies) flags |= kFlagSendDf;
    if (properties.supports_fast_zero && !properties.is_read_only) flags |= kFlagSendFastZero;
    if (properties.supports_multiple_connections) flags |= kFlagCanMultiConn;
    return {.size = handle.get_size(), .flags = flags};
  }

  void select_export(const std::string& name, std::shared_ptr<NbdExport> handle) {
    session_.export_name = handle->get_canonical_name().value_or(name);
    session_.export_handle = std::move(handle);
    if (context_export_name_ != name) session_.meta_contexts.clear();
  }

  Channel& channel_;
  const HandshakeOptions options_;
  Session session_;
  Uint32 client_flags_;
  std::string context_export_name_;  // The export for which the session's contexts were selected.
  uint32_t option_ = 0;
  std::string data_;
  std::string output_;
};

}  // namespace

Task<Result<Session>> negotiate_session(Channel& channel, NbdClientInfo client, HandshakeOptions options) {
  Handshake handshake(channel, std::move(client), std::move(options));
  co_return co_await handshake.run();
}

}  // namespace ecvol::nbd
