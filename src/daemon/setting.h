// One configuration key, bound to the variable that holds its value.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <functional>
#include <limits>
#include <string>
#include <vector>

#include "admin/json.h"
#include "configuration/toml_file.h"

namespace ecvol {

struct Setting {
  std::string key;
  std::function<Status(const SettingValue&)> store_value;
  std::function<std::string()> format_value;  // In TOML syntax. Empty for an optional value that is not set.
};

// Converts between a value and its text.
template <typename T>
struct Codec {
  std::function<Result<T>(const std::string&)> parse_text;
  std::function<std::string(const T&)> format_value;
};

Codec<std::string> make_text_codec();
Codec<std::string> make_address_codec(bool is_empty_allowed);
Codec<bool> make_boolean_codec();
Codec<uint64_t> make_count_codec(uint64_t minimum, uint64_t maximum);
Codec<uint64_t> make_size_codec(uint64_t minimum, uint64_t maximum = std::numeric_limits<int64_t>::max());
Codec<uint64_t> make_rate_codec();
Codec<Duration> make_duration_codec(Duration minimum, Duration maximum);
// The syntax is that of parse_short_duration().
Codec<Duration> make_short_duration_codec(Duration minimum, Duration maximum);

template <typename T>
Codec<T> make_choice_codec(std::map<std::string, T> choices) {
  const auto parse_text = [=](const std::string& text) -> Result<T> {
    if (const auto choice = choices.find(absl::AsciiStrToLower(text)); choice != choices.end()) return choice->second;
    const auto append_name = [](std::string* names, const auto& choice) { *names += choice.first; };
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of: {}", text,
                      absl::StrJoin(choices, ", ", append_name));
  };
  const auto format_value = [=](const T& value) {
    return format_json(std::ranges::find(choices, value, &std::pair<const std::string, T>::second)->first);
  };
  return {parse_text, format_value};
}

// `Variable` is T, a narrower integer that the codec's range fits, or std::optional<T>.
template <typename Variable, typename T>
Setting bind_setting(std::string key, Variable& variable, Codec<T> codec) {
  const auto store_value = [&variable, codec](const SettingValue& value) -> Status {
    const auto* const text = std::get_if<std::string>(&value);
    if (text == nullptr) return make_error(ErrorCode::kInvalidArgument, "the value is a list; expected a single value");
    Result<T> parsed = codec.parse_text(*text);
    if (parsed.ok()) variable = *parsed;
    return parsed.status();
  };
  const auto format_value = [&variable, codec] {
    const std::optional<T> value = variable;
    return value ? codec.format_value(*value) : std::string();
  };
  return {std::move(key), store_value, format_value};
}

// Also accepts one text with commas between the elements.
Setting bind_list_setting(std::string key, std::vector<std::string>& variable);

}  // namespace ecvol
