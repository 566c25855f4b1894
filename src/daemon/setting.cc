#include "daemon/setting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include "base/units.h"
#include "io/socket.h"

namespace ecvol {
namespace {

std::string format_exact_size(uint64_t byte_count) {
  for (const auto& [unit_size, unit] : {std::pair{kGiB, "GiB"}, {kMiB, "MiB"}, {1'000'000, "MB"}, {kKiB, "KiB"}}) {
    if (byte_count != 0 && byte_count % unit_size == 0) return fmt::format("\"{}{}\"", byte_count / unit_size, unit);
  }
  return std::to_string(byte_count);
}

template <typename T>
Codec<T> limit_range(Codec<T> codec, T minimum, T maximum) {
  const auto parse_text = [=](const std::string& text) -> Result<T> {
    Result<T> value = codec.parse_text(text);
    if (!value.ok() || (*value >= minimum && *value <= maximum)) return value;
    return make_error(ErrorCode::kInvalidArgument, "{} is {}", codec.format_value(*value),
                      *value < minimum ? "below the minimum of " + codec.format_value(minimum)
                                       : "above the maximum of " + codec.format_value(maximum));
  };
  return {parse_text, codec.format_value};
}

}  // namespace

Codec<std::string> make_text_codec() {
  return {[](const std::string& text) { return text; }, [](const std::string& text) { return format_json(text); }};
}

Codec<std::string> make_address_codec(bool is_empty_allowed) {
  const auto parse_text = [=](const std::string& text) -> Result<std::string> {
    if (text.empty() && is_empty_allowed) return text;
    const Result<HostPort> address = parse_host_port(text);
    ECVOL_RETURN_IF_ERROR(address.status());
    return format_host_port(*address);
  };
  return {parse_text, make_text_codec().format_value};
}

Codec<bool> make_boolean_codec() {
  const auto parse_text = [](const std::string& text) -> Result<bool> {
    bool value = false;
    if (absl::SimpleAtob(text, &value)) return value;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not true or false", text);
  };
  return {parse_text, [](bool value) { return value ? "true" : "false"; }};
}

Codec<uint64_t> make_count_codec(uint64_t minimum, uint64_t maximum) {
  return limit_range<uint64_t>({parse_count, [](uint64_t value) { return std::to_string(value); }}, minimum, maximum);
}

Codec<uint64_t> make_size_codec(uint64_t minimum, uint64_t maximum) {
  return limit_range<uint64_t>({parse_size, format_exact_size}, minimum, maximum);
}

Codec<uint64_t> make_rate_codec() {
  const auto format_value = [](uint64_t rate) {
    return rate == 0 || rate >= kMinRateWithoutUnit ? format_exact_size(rate) : fmt::format("\"{}B\"", rate);
  };
  return {parse_rate_limit, format_value};
}

Codec<Duration> make_duration_codec(Duration minimum, Duration maximum) {
  const auto format_value = [](Duration value) { return format_json(absl::FormatDuration(absl::FromChrono(value))); };
  return limit_range<Duration>({parse_duration, format_value}, minimum, maximum);
}

Codec<Duration> make_short_duration_codec(Duration minimum, Duration maximum) {
  return limit_range<Duration>({parse_short_duration, make_duration_codec(minimum, maximum).format_value}, minimum,
                               maximum);
}

Setting bind_list_setting(std::string key, std::vector<std::string>& variable) {
  const auto store_value = [&variable](const SettingValue& value) {
    if (const auto* const text = std::get_if<std::string>(&value)) {
      variable = absl::StrSplit(*text, ',', absl::SkipWhitespace());
    } else {
      variable = std::get<std::vector<std::string>>(value);
    }
    for (std::string& element : variable) absl::StripAsciiWhitespace(&element);
    return Status();
  };
  return {std::move(key), store_value, [&variable] { return format_json(variable); }};
}

}  // namespace ecvol
