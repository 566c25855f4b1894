#include "drivers/nbd_disk/export_name.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace ecvol {
namespace {

// In the order of the enumerations.
constexpr std::array<std::string_view, 3> kAccessNames = {"read-only", "reserve", "join"};
constexpr std::array<std::string_view, 3> kClassNames = {"foreground", "destage", "bulk"};

template <typename Enumeration>
bool parse_enumeration(const std::array<std::string_view, 3>& names, std::string_view text, Enumeration& value) {
  const auto* const position = std::ranges::find(names, text);
  if (position == names.end()) return false;
  value = static_cast<Enumeration>(position - names.begin());
  return true;
}

}  // namespace

std::string format_export_name(const DiskConnectOptions& options) {
  const std::string name = fmt::format("{}/{}", kAccessNames[static_cast<size_t>(options.access)],
                                       kClassNames[static_cast<size_t>(options.traffic_class)]);
  return options.access == DiskAccess::kReadOnly ? name : fmt::format("{}/{}", name, options.reservation_key);
}

Result<DiskConnectOptions> parse_export_name(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '/');
  DiskConnectOptions options;
  if (parts.size() >= 2 && parse_enumeration(kAccessNames, parts[0], options.access) &&
      parse_enumeration(kClassNames, parts[1], options.traffic_class)) {
    const bool has_key =
        parts.size() == 3 && absl::SimpleAtoi(parts[2], &options.reservation_key) && options.reservation_key != 0;
    if (options.access == DiskAccess::kReadOnly ? parts.size() == 2 : has_key) return options;
  }
  return make_error(ErrorCode::kNotFound,
                    "invalid export name '{}': expected read-only/CLASS, reserve/CLASS/KEY or join/CLASS/KEY",
                    absl::CHexEscape(name));
}

std::string format_decoder_name(const DecodedMember& member) {
  return fmt::format("{}{}/{}/{}/{}/{}", kDecoderNamePrefix, member.member, member.parity_count,
                     member.strip_block_count, member.stripe_area_offset,
                     absl::StrJoin(member.source_addresses, ",", absl::PairFormatter("=")));
}

Result<DecodedMember> parse_decoder_name(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, absl::MaxSplits('/', 5));
  DecodedMember member;
  bool is_valid = parts.size() == 6 && absl::SimpleAtoi(parts[1], &member.member) &&
                  absl::SimpleAtoi(parts[2], &member.parity_count) &&
                  absl::SimpleAtoi(parts[3], &member.strip_block_count) &&
                  absl::SimpleAtoi(parts[4], &member.stripe_area_offset);
  for (const absl::string_view source : absl::StrSplit(parts.back(), ',')) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(source, absl::MaxSplits('=', 1));
    uint32_t index = 0;
    is_valid &= absl::SimpleAtoi(entry.first, &index) && member.source_addresses.emplace(index, entry.second).second;
  }
  if (is_valid) return member;
  return make_error(ErrorCode::kNotFound, "invalid export name '{}' of a decoded member", absl::CHexEscape(name));
}

}  // namespace ecvol
