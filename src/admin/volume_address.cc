#include "admin/volume_address.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace ecvol {

Status check_client_label(std::string_view label) {
  constexpr size_t kMaxLabelLength = 40;
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!label.empty() && label.size() <= kMaxLabelLength && std::ranges::all_of(label, is_allowed)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "client label '{:.64}' is not 1 to {} letters, digits, '.', '_' and '-'", label, kMaxLabelLength);
}

Result<VolumeAddress> parse_volume_address(std::string_view export_name) {
  VolumeAddress address;
  if (const size_t index = export_name.find('+'); index != std::string_view::npos) {
    address.client_label = export_name.substr(index + 1);
    address.is_start_notification = address.client_label.ends_with(kStartSuffix);
    if (address.is_start_notification) address.client_label.resize(address.client_label.size() - kStartSuffix.size());
    ECVOL_RETURN_IF_ERROR(check_client_label(address.client_label));
    export_name = export_name.substr(0, index);
  }
  const size_t index = export_name.find('@');
  address.name = export_name.substr(0, index);
  if (index == std::string_view::npos) return address;
  address.identity = export_name.substr(index + 1);
  // No name contains a colon, so this text cannot be taken for one.
  if (address.identity.find(':') != std::string::npos) return address;
  return make_error(ErrorCode::kInvalidArgument, "volume identity '{:.64}' is not SET_UUID:NUMBER", address.identity);
}

std::string format_volume_address(const VolumeAddress& address) {
  return address.name + (address.identity.empty() ? "" : "@" + address.identity) +
         (address.client_label.empty() ? "" : "+" + address.client_label) +
         std::string(address.is_start_notification ? kStartSuffix : "");
}

}  // namespace ecvol
