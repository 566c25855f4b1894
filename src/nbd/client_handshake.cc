#include "nbd/client_handshake.h"

#include <absl/strings/escaping.h>

namespace ecvol::nbd {
namespace {

Status make_protocol_error(std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "invalid NBD handshake: {}", reason);
}

Status make_refusal_error(uint32_t reply_type, const std::string& export_name, const std::string& message) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (reply_type == kRepErrUnknown) code = ErrorCode::kNotFound;
  if (reply_type == kRepErrPolicy || reply_type == kRepErrTlsReqd) code = ErrorCode::kPermissionDenied;
  return make_error(code, "the server refused export '{}': {}", export_name, absl::Utf8SafeCHexEscape(message));
}

// Ends the handshake as the protocol requires. The reply to NBD_OPT_ABORT need not be awaited.
Status abort_handshake(Channel& channel, Status error) {
  const OptionHeader header{.option = kOptAbort};
  const iovec buffer = make_iovec(view_bytes(header));
  channel.send({&buffer, 1}, false);
  return error;
}

}  // namespace

Task<Result<NegotiatedExport>> request_export(Channel& channel, std::string export_name, TimePoint deadline) {
  Greeting greeting;
  ECVOL_CO_RETURN_IF_ERROR(co_await channel.receive_all(view_mutable_bytes(greeting), deadline));
  if (greeting.initial_magic != kInitialMagic || greeting.option_magic != kOptionMagic ||
      (greeting.flags & kFlagFixedNewstyle) == 0) {
    co_return make_protocol_error("the peer is not a fixed newstyle NBD server");
  }
  const std::string data = encode_string(export_name) + encode_messages(Uint16(1), Uint16(kInfoDescription));
  const std::string request =
      encode_messages(Uint32(kFlagFixedNewstyle), OptionHeader{.option = kOptGo, .length = data.size()}) + data;
  ECVOL_CO_RETURN_IF_ERROR(co_await channel.send_all(view_bytes(request), deadline));

  std::optional<ExportDescription> description;
  std::string description_text;
  while (get_time() < deadline) {
    OptionReplyHeader header;
    ECVOL_CO_RETURN_IF_ERROR(co_await channel.receive_all(view_mutable_bytes(header), deadline));
    if (header.magic != kOptionReplyMagic || header.option != kOptGo || header.length > kMaxOptionLength) {
      co_return make_protocol_error("malformed option reply");
    }
    std::string payload(header.length, '\0');
    ECVOL_CO_RETURN_IF_ERROR(co_await channel.receive_all(view_mutable_bytes(payload), deadline));
    if ((header.type & kRepErrorBit) != 0) {
      co_return abort_handshake(channel, make_refusal_error(header.type, export_name, payload));
    }
    if (header.type == kRepAck && description) {
      co_return NegotiatedExport{
          .size = description->size, .flags = description->flags, .description = description_text};
    }
    if (header.type != kRepInfo) co_return make_protocol_error("unexpected option reply");
    FieldReader reader(payload);
    const uint16_t information_type = reader.read_field<Uint16>();
    if (information_type == kInfoDescription) description_text = payload.substr(sizeof(Uint16));
    if (information_type == kInfoExport) {
      description = reader.read_field<ExportDescription>();
      if (!reader.is_complete()) co_return make_protocol_error("malformed NBD_INFO_EXPORT");
    }
    co_await yield_execution();
  }
  co_return make_protocol_error("timeout");
}

}  // namespace ecvol::nbd
