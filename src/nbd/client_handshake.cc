#include "nbd/client_handshake.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "nbd/attachment_option.h"

namespace ecvol::nbd {
namespace {

// The replies to one option, with their headers.
constexpr size_t kMaxTotalReplyLength = 16 * kMiB;

Status make_protocol_error(std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "invalid NBD handshake: {}", reason);
}

Status make_refusal_error(uint32_t reply_type, std::string message) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (reply_type == kRepErrUnknown) code = ErrorCode::kNotFound;
  if (reply_type == kRepErrPolicy || reply_type == kRepErrTlsReqd) code = ErrorCode::kPermissionDenied;
  std::ranges::replace_if(message, absl::ascii_iscntrl, '?');
  return {code, message};
}

}  // namespace

Task<Status> ClientHandshake::start(ClientTls tls) {
  Greeting greeting;
  ECVOL_CO_RETURN_IF_ERROR(co_await channel_.receive_all(view_mutable_bytes(greeting), deadline_));
  if (greeting.initial_magic != kInitialMagic || greeting.option_magic != kOptionMagic ||
      (greeting.flags & kFlagFixedNewstyle) == 0) {
    co_return make_protocol_error("the peer is not a fixed newstyle NBD server");
  }
  output_ = encode_messages(Uint32(kFlagFixedNewstyle));
  if (tls.credentials == nullptr) co_return Status();
  queue_option(kOptStartTls);
  Status status = (co_await receive_replies(kOptStartTls)).status();
  if (status.ok()) status = co_await channel_.start_tls(tls.credentials, tls.server_name, deadline_);
  co_return status.ok() || absl::IsUnavailable(status) ? status : Status(ErrorCode::kUnauthenticated, status.message());
}

void ClientHandshake::queue_option(uint32_t option, std::string_view data) {
  output_ += encode_messages(OptionHeader{.option = option, .length = data.size()}).append(data);
}

Task<Result<std::vector<std::string>>> ClientHandshake::receive_replies(uint32_t option, uint32_t reply_type) {
  const std::string output = std::exchange(output_, {});
  ECVOL_CO_RETURN_IF_ERROR(co_await channel_.send_all(view_bytes(output), deadline_));
  std::vector<std::string> payloads;
  for (size_t total_length = 0; get_time() < deadline_;) {
    OptionReplyHeader header;
    ECVOL_CO_RETURN_IF_ERROR(co_await channel_.receive_all(view_mutable_bytes(header), deadline_));
    total_length += sizeof(header) + header.length;
    if (header.magic != kOptionReplyMagic || header.option != option || header.length > kMaxOptionLength ||
        total_length > kMaxTotalReplyLength) {
      co_return make_protocol_error("malformed option reply");
    }
    std::string payload(header.length, '\0');
    ECVOL_CO_RETURN_IF_ERROR(co_await channel_.receive_all(view_mutable_bytes(payload), deadline_));
    if (header.type == kRepErrUnsup && option == kOptController)
      co_return absl::UnauthenticatedError("the server is older than this agent; upgrade the controllers first");
    if ((header.type & kRepErrorBit) != 0) co_return make_refusal_error(header.type, std::move(payload));
    if (header.type == kRepAck) co_return payloads;
    if (header.type != reply_type) co_return make_protocol_error("unexpected option reply");
    payloads.push_back(std::move(payload));
    co_await yield_execution();
  }
  co_return make_protocol_error("timeout");
}

void ClientHandshake::queue_export_option(uint32_t option, std::string_view export_name) {
  queue_option(option, encode_string(export_name) + encode_messages(Uint16(1), Uint16(kInfoDescription)));
}

Task<Result<NegotiatedExport>> ClientHandshake::receive_export(uint32_t option) {
  const Result<std::vector<std::string>> payloads = co_await receive_replies(option, kRepInfo);
  if (!payloads.ok()) co_return payloads.status();
  std::optional<ExportDescription> description;
  std::string description_text;
  for (const std::string& payload : *payloads) {
    FieldReader reader(payload);
    const uint16_t information_type = reader.read_field<Uint16>();
    if (!reader.is_valid()) co_return make_protocol_error("malformed NBD_REP_INFO");
    if (information_type == kInfoDescription) description_text = payload.substr(sizeof(Uint16));
    if (information_type == kInfoExport) {
      description = reader.read_field<ExportDescription>();
      if (!reader.is_complete()) co_return make_protocol_error("malformed NBD_INFO_EXPORT");
    }
  }
  if (!description) co_return make_protocol_error("NBD_INFO_EXPORT is missing");
  co_return NegotiatedExport{.size = description->size, .flags = description->flags, .description = description_text};
}

void ClientHandshake::abort() {
  const OptionHeader header{.option = kOptAbort};
  const iovec buffer = make_iovec(view_bytes(header));
  channel_.send({&buffer, 1}, false);
}

}  // namespace ecvol::nbd
