#include "nbd/attachment_option.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace ecvol::nbd {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostIdentity, name, machine_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessIdentity, boot_id, pid, start_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttachmentEntry, volume, id, process, guest, is_revoked, is_read_only, is_inherited)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ControllerIdentity, set_uuid, active_term)
NLOHMANN_JSON_SERIALIZE_ENUM(NameUse, {{NameUse::kNone, "none"},
                                       {NameUse::kCurrent, "current"},
                                       {NameUse::kInherited, "inherited"}})

namespace {

// Indexed by AttachmentOperation.
constexpr std::array<std::string_view, 4> kOperationNames = {"attach", "detach", "list", "find"};

std::string format_document(const nlohmann::json& document) {
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <typename T>
Result<T> decode_reply(std::string_view description, std::string_view data) {
  try {
    return nlohmann::json::parse(data).get<T>();
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {}: {}", description, exception.what());
  }
}

bool has_process(AttachmentOperation operation) {
  return operation == AttachmentOperation::kAttach || operation == AttachmentOperation::kFind;
}

Status check_attachment_request(const AttachmentRequest& request) {
  ECVOL_RETURN_IF_ERROR(check_attachment_field("host name", request.host.name));
  ECVOL_RETURN_IF_ERROR(check_attachment_field("machine id", request.host.machine_id));
  if (request.operation != AttachmentOperation::kAttach) return {};
  if (request.id.size() != kAttachmentIdLength || !std::ranges::all_of(request.id, absl::ascii_isxdigit))
    return make_error(ErrorCode::kInvalidArgument, "the id must be {} hexadecimal digits", kAttachmentIdLength);
  ECVOL_RETURN_IF_ERROR(check_attachment_field("boot id", request.process.boot_id));
  return request.guest.empty() ? Status() : check_attachment_field("guest", request.guest);
}

}  // namespace

Status check_attachment_field(std::string_view field_name, std::string_view value) {
  if (!value.empty() && value.size() <= kMaxAttachmentFieldLength && std::ranges::all_of(value, absl::ascii_isgraph))
    return {};
  return make_error(ErrorCode::kInvalidArgument, "the {} must be 1 to {} printable ASCII characters without spaces",
                    field_name, kMaxAttachmentFieldLength);
}

// Bit 0 is set, bit 1 is `is_certain`, and the others have the age.
uint32_t encode_overwrite_state(OverwriteAge overwrite) {
  constexpr int64_t kMaxAge = UINT32_MAX >> 2;
  const int64_t age = std::max<int64_t>(overwrite.cutoff_age / kOverwriteAgeUnit, 0);
  return static_cast<uint32_t>(std::min(age, kMaxAge)) << 2 | (overwrite.is_certain && age <= kMaxAge ? 3 : 1);
}

std::optional<OverwriteAge> decode_overwrite_state(uint32_t state) {
  if (state == 0) return std::nullopt;
  return OverwriteAge{(state >> 2) * kOverwriteAgeUnit, (state & 2) != 0};
}

std::string encode_attachment_request(const AttachmentRequest& request) {
  nlohmann::json document = {{"operation", kOperationNames[static_cast<size_t>(request.operation)]},
                             {"host", request.host}};
  if (request.operation != AttachmentOperation::kList) {
    document["volume"] = request.volume;
    document["id"] = request.id;
  }
  if (has_process(request.operation)) {
    document["process"] = request.process;
    document["guest"] = request.guest;
  }
  if (request.operation == AttachmentOperation::kFind) document["is_only_set"] = request.is_only_set;
  if (request.operation == AttachmentOperation::kDetach) document["keeps_revoked"] = request.keeps_revoked;
  if (request.operation == AttachmentOperation::kAttach) {
    document["name_use"] = request.name_use;
    document["is_incoming"] = request.is_incoming;
    document["is_read_only"] = request.is_read_only;
  }
  return format_document(document);
}

Result<AttachmentRequest> decode_attachment_request(std::string_view data) {
  AttachmentRequest request;
  try {
    const nlohmann::json document = nlohmann::json::parse(data);
    const auto operation_name = document.at("operation").get<std::string>();
    const auto* const name = std::ranges::find(kOperationNames, operation_name);
    if (name == kOperationNames.end())
      return make_error(ErrorCode::kInvalidArgument, "unknown attachment operation '{}'", operation_name);
    request.operation = static_cast<AttachmentOperation>(name - kOperationNames.begin());
    document.at("host").get_to(request.host);
    if (request.operation != AttachmentOperation::kList) {
      document.at("volume").get_to(request.volume);
      document.at("id").get_to(request.id);
    }
    request.process = document.value("process", ProcessIdentity());
    request.guest = document.value("guest", "");
    request.is_incoming = document.value("is_incoming", false);
    request.is_read_only = document.value("is_read_only", false);
    request.name_use = document.value("name_use", NameUse::kNone);
    request.is_only_set = document.value("is_only_set", false);
    request.keeps_revoked = document.value("keeps_revoked", false);
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "malformed attachment request: {}", exception.what());
  }
  ECVOL_RETURN_IF_ERROR(check_attachment_request(request));
  return request;
}

std::string encode_attachment_entry(const AttachmentEntry& entry) {
  return format_document(entry);
}

Result<AttachmentEntry> decode_attachment_entry(std::string_view data) {
  return decode_reply<AttachmentEntry>("attachment entry", data);
}

std::string encode_controller_identity(const ControllerIdentity& identity) {
  return format_document(identity);
}

Result<ControllerIdentity> decode_controller_identity(std::string_view data) {
  return decode_reply<ControllerIdentity>("controller identity", data);
}

}  // namespace ecvol::nbd
