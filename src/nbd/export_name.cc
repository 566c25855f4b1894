#include "nbd/export_name.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace ecvol {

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
  const size_t index = text.find('@');
  export_name.name = text.substr(0, index);
  if (index == std::string_view::npos) return export_name;
  export_name.identity = text.substr(index + 1);
  // No name contains a colon, so this text cannot be taken for one.
  if (export_name.identity.find(':') != std::string::npos) return export_name;
  return make_error(ErrorCode::kInvalidArgument, "volume identity '{:.64}' is not SET_UUID:NUMBER",
                    export_name.identity);
}

std::string format_export_name(const ExportName& export_name) {
  return export_name.name + (export_name.identity.empty() ? "" : "@" + export_name.identity) +
         (export_name.attachment_id.empty() ? "" : "+" + export_name.attachment_id);
}

}  // namespace ecvol
