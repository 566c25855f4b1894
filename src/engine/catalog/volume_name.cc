#include "engine/catalog/volume_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "engine/catalog/catalog_format.h"

namespace ecvol {

std::string quote_name(const std::string& name) {
  return "'" + absl::CHexEscape(name.substr(0, 2 * kMaxVolumeNameLength)) + "'";
}

Status check_name(const std::string& name, std::string_view kind) {
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!name.empty() && name.size() <= kMaxVolumeNameLength && std::ranges::all_of(name, is_allowed) && name != "." &&
      name != "..") {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{} name {} is not 1 to {} letters, digits, '.', '_' and '-'", kind,
                    quote_name(name), kMaxVolumeNameLength);
}

}  // namespace ecvol
