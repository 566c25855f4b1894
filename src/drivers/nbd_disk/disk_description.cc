#include "drivers/nbd_disk/disk_description.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace ecvol {
namespace {

constexpr char kFirstLine[] = "ecvol-disk";
constexpr size_t kMaxDomainNameLength = 64;  // As HOST_NAME_MAX.
constexpr std::array<std::pair<std::string_view, std::string DriveIdentity::*>, 5> kDescriptionFields = {{
    {"server", &DriveIdentity::server},
    {"rack", &DriveIdentity::rack},
    {"model", &DriveIdentity::model},
    {"serial_number", &DriveIdentity::serial_number},
    {"slot", &DriveIdentity::slot},
}};

}  // namespace

Result<std::string> parse_domain_name(std::string_view text) {
  const std::string name(absl::StripAsciiWhitespace(std::string(text)));
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxDomainNameLength && std::ranges::all_of(name, is_allowed))
    return absl::AsciiStrToLower(name);
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid name '{}': expected 1 to {} letters, digits, '.', '_' and '-'", absl::CHexEscape(name),
                    kMaxDomainNameLength);
}

std::string format_disk_description(const DriveIdentity& drive) {
  std::string description = kFirstLine;
  for (const auto& [key, field] : kDescriptionFields) {
    if (!(drive.*field).empty()) description += fmt::format("\n{}={}", key, absl::CEscape(drive.*field));
  }
  return description;
}

std::optional<DriveIdentity> parse_disk_description(const std::string& description) {
  const std::vector<std::string> lines = absl::StrSplit(description, '\n');
  if (lines.front() != kFirstLine) return std::nullopt;
  DriveIdentity drive;
  for (const std::string& line : lines) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(line, absl::MaxSplits('=', 1));
    for (const auto& [key, field] : kDescriptionFields) {
      if (entry.first == key && !absl::CUnescape(entry.second, &(drive.*field))) return std::nullopt;
    }
  }
  return drive;
}

}  // namespace ecvol
