#include "nbd/export_name.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "nbd/attachment_option.h"

namespace ecvol {
namespace {

constexpr size_t kNonceLength = 16;

// `text` is SNAPSHOT[@NONCE].
Status parse_snapshot_selector(std::string_view text, ExportName& export_name) {
  if (!export_name.attachment_id.empty() && export_name.attachment_id != nbd::kReadOnlyAttachmentId) {
    return make_error(ErrorCode::kInvalidArgument, "a snapshot has no attachments; remove '+{}' from the name",
                      export_name.attachment_id);
  }
  const size_t index = text.find('@');
  export_name.snapshot_name = text.substr(0, index);
  if (export_name.snapshot_name.empty()) return absl::InvalidArgumentError("the snapshot's name after '/' is empty");
  if (index == std::string_view::npos) return {};
  const std::string_view digits = text.substr(index + 1);
  if (digits.size() != kNonceLength || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot nonce '{:.64}' is not {} hexadecimal digits", digits,
                      kNonceLength);
  }
  std::from_chars(digits.data(), digits.data() + digits.size(), export_name.snapshot_nonce.emplace(), 16);
  return {};
}

}  // namespace

Status check_attachment_id(std::string_view attachment_id) {
  constexpr size_t kMaxIdLength = 40;
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!attachment_id.empty() && attachment_id.size() <= kMaxIdLength && std::ranges::all_of(attachment_id, is_allowed))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "attachment id '{:.64}' is not 1 to {} letters, digits, '.', '_' and '-'", attachment_id,
                    kMaxIdLength);
}

Result<ExportName> parse_export_name(std::string_view text) {
  ExportName export_name;
  if (const size_t index = text.find('+'); index != std::string_view::npos) {
    export_name.attachment_id = text.substr(index + 1);
    ECVOL_RETURN_IF_ERROR(check_attachment_id(export_name.attachment_id));
    text = text.substr(0, index);
  }
  if (const size_t index = text.find('/'); index != std::string_view::npos) {
    ECVOL_RETURN_IF_ERROR(parse_snapshot_selector(text.substr(index + 1), export_name));
    text = text.substr(0, index);
  }
  const size_t index = text.find('@');
  export_name.name = text.substr(0, index);
  if (index == std::string_view::npos) return export_name;
  export_name.identity = text.substr(index + 1);
  // No name contains a colon, so this text cannot be taken for one.
  if (export_name.identity.find(':') != std::string::npos) return export_name;
  return make_error(ErrorCode::kInvalidArgument, "volume identity '{:.64}' is not SET_UUID:NUMBER",
                    export_name.identity);
}

std::string format_snapshot_nonce(uint64_t nonce) {
  return fmt::format("{:0{}x}", nonce, kNonceLength);
}

std::string format_export_name(const ExportName& export_name) {
  return export_name.name + (export_name.identity.empty() ? "" : "@" + export_name.identity) +
         (export_name.snapshot_name.empty() ? "" : "/" + export_name.snapshot_name) +
         (export_name.snapshot_nonce ? "@" + format_snapshot_nonce(*export_name.snapshot_nonce) : "") +
         (export_name.attachment_id.empty() ? "" : "+" + export_name.attachment_id);
}

}  // namespace ecvol
