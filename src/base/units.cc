#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <limits>

namespace ecvol {
namespace {

constexpr std::string_view kPrefixes = "kmgtp";

std::string normalize_text(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
}

// Returns 0 for an unknown unit.
uint64_t get_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t prefix_index = kPrefixes.find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (prefix_index == std::string_view::npos || (!suffix.empty() && suffix != "i" && suffix != "ib" && suffix != "b")) {
    return 0;
  }
  uint64_t multiplier = 1;
  for (size_t index = 0; index <= prefix_index; ++index) multiplier *= suffix == "b" ? 1000 : 1024;
  return multiplier;
}

}  // namespace

Result<uint64_t> parse_count(std::string_view text) {
  uint64_t count = 0;
  if (absl::SimpleAtoi(std::string(text), &count)) return count;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a non-negative integer", text);
}

Result<uint64_t> parse_size(std::string_view text) {
  const std::string normalized = normalize_text(text);
  const size_t number_length = std::min(normalized.find_first_not_of("0123456789."), normalized.size());
  const uint64_t multiplier = get_multiplier(normalize_text(normalized.substr(number_length)));
  std::string digits = normalized.substr(0, number_length);
  size_t decimal_count = 0;
  if (const size_t point = digits.find('.'); point != std::string::npos) {
    digits.erase(point, 1);
    decimal_count = digits.size() - point;
  }
  uint64_t mantissa = 0;
  if (multiplier == 0 || !absl::SimpleAtoi(digits, &mantissa)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size '{}' is not a byte count or a number with a unit, such as 4GiB", text);
  }
  __uint128_t value = static_cast<__uint128_t>(mantissa) * multiplier;
  for (; decimal_count > 0; --decimal_count, value /= 10) {
    if (value % 10 != 0)
      return make_error(ErrorCode::kInvalidArgument, "size '{}' is not a whole number of bytes", text);
  }
  if (value > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "size '{}' is 8 EiB or more", text);
  }
  return static_cast<uint64_t>(value);
}

Result<uint64_t> parse_rate(std::string_view text) {
  std::string size(absl::StripAsciiWhitespace(std::string(text)));
  const bool has_suffix = size.ends_with("/s") || size.ends_with("/S");
  if (has_suffix) size.resize(size.size() - 2);
  if (has_suffix && size.size() >= 2 && size.back() == 'b' && absl::ascii_isupper(size[size.size() - 2])) {
    return make_error(ErrorCode::kInvalidArgument, "rate '{}' may mean bits; give bytes per second, such as 500MB/s",
                      text);
  }
  Result<uint64_t> rate = parse_size(size);
  if (rate.ok()) return rate;
  return make_error(ErrorCode::kInvalidArgument, "rate '{}' is not a whole number of bytes per second, such as 500MB/s",
                    text);
}

Result<uint64_t> parse_rate_limit(std::string_view text) {
  Result<uint64_t> rate = parse_rate(text);
  if (!rate.ok() || *rate == 0 || *rate >= kMinRateWithoutUnit || std::ranges::any_of(text, absl::ascii_isalpha))
    return rate;
  return make_error(ErrorCode::kInvalidArgument, "rate '{0}' needs a unit, such as {1}MB/s or {1}B/s", text, *rate);
}

Result<Duration> parse_duration(std::string_view text) {
  std::string normalized = absl::StrReplaceAll(normalize_text(text), {{" ", ""}, {"min", "m"}, {"µ", "u"}});
  if (!normalized.empty() && absl::ascii_isdigit(normalized.back())) normalized += 's';
  uint32_t day_count = 0;
  if (const size_t index = normalized.find('d');
      index != std::string::npos && absl::SimpleAtoi(normalized.substr(0, index), &day_count)) {
    normalized = fmt::format("{}h{}", uint64_t{24} * day_count, normalized.substr(index + 1));
  }
  absl::Duration duration;
  if (!absl::ParseDuration(normalized, &duration) || duration < absl::ZeroDuration() ||
      duration > absl::Hours(24 * 365 * 10)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "duration '{}' is not a number of seconds or a number with a unit, such as 500ms, of at most ten years", text);
  }
  return absl::ToChronoNanoseconds(duration);
}

Result<Duration> parse_short_duration(std::string_view text) {
  Result<Duration> duration = parse_duration(text);
  if (!duration.ok() || *duration < 1s || std::ranges::any_of(text, absl::ascii_isalpha)) return duration;
  return make_error(ErrorCode::kInvalidArgument, "duration '{0}' needs a unit, such as {0}ms or {0}s",
                    normalize_text(text));
}

std::string format_size(uint64_t byte_count) {
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB", "PiB"};
  if (byte_count < 1024) return fmt::format("{} B", byte_count);
  double value = static_cast<double>(byte_count) / 1024;
  size_t unit_index = 0;
  for (; value >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) value /= 1024;
  return fmt::format("{:.2f} {}", value, kUnits[unit_index]);
}

std::string format_size_with_bytes(uint64_t byte_count) {
  return fmt::format("{} ({} bytes)", format_size(byte_count), byte_count);
}

}  // namespace ecvol
