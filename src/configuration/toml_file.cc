#include "configuration/toml_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <sstream>

namespace ecvol {
namespace {

constexpr size_t kMaxTableDepth = 16;

struct EntriesByLine {
  std::multimap<uint32_t, TomlEntry> values;
  std::multimap<uint32_t, TomlEntry> tables;
};

std::optional<SettingValue> convert_node(const toml::node& node) {
  if (node.is_string()) return **node.as_string();
  if (node.is_integer()) return std::to_string(**node.as_integer());
  if (node.is_floating_point()) return fmt::format("{}", **node.as_floating_point());
  if (node.is_boolean()) return fmt::format("{}", **node.as_boolean());
  if (!node.is_array()) return std::nullopt;
  std::vector<std::string> elements;
  for (const toml::node& element : *node.as_array()) {
    if (!element.is_string()) return std::nullopt;
    elements.push_back(**element.as_string());
  }
  return elements;
}

Status flatten_table(const toml::table& table, const std::string& path, const std::vector<std::string>& table_names,
                     EntriesByLine& entries) {
  for (const auto& [name, node] : table) {
    const uint32_t line = node.source().begin.line;
    TomlEntry entry{.origin = fmt::format("{}:{}", path, line),
                    .tables = table_names,
                    .key = std::string(name.str()),
                    .is_boolean = node.is_boolean()};
    if (node.is_table() && table_names.size() < kMaxTableDepth) {
      entries.tables.emplace(line, entry);
      entry.tables.push_back(entry.key);
      ECVOL_RETURN_IF_ERROR(flatten_table(*node.as_table(), path, entry.tables, entries));
    } else if (std::optional<SettingValue> value = convert_node(node)) {
      entry.value = *std::move(value);
      entries.values.emplace(line, std::move(entry));
    } else {
      return entry.add_origin({ErrorCode::kInvalidArgument, "expected a string, number, boolean or list of strings"});
    }
  }
  return {};
}

std::string format_toml_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace

Result<std::vector<std::string>> TomlEntry::get_texts() const {
  if (is_boolean) return Status(ErrorCode::kInvalidArgument, "expected a string or a number");
  if (const auto* const text = std::get_if<std::string>(&value)) return std::vector{*text};
  return std::get<std::vector<std::string>>(value);
}

Result<std::string> TomlEntry::get_text() const {
  const Result<std::vector<std::string>> texts = get_texts();
  ECVOL_RETURN_IF_ERROR(texts.status());
  if (texts->size() != 1) return Status(ErrorCode::kInvalidArgument, "expected a single value");
  return texts->front();
}

Status TomlEntry::add_origin(const Status& status) const {
  return status.ok() ? status : make_error(status.code(), "{}: {}: {}", origin, key, get_message(status));
}

Result<std::vector<TomlEntry>> TomlFile::select_section(const std::string& group, const std::string& name) const {
  const Status table_error = make_error(ErrorCode::kInvalidArgument, "expected tables named [{}.NAME]", group);
  const std::vector<std::string> section = {group, name};
  bool has_section = false;
  for (const TomlEntry& table : tables) {
    if (table.tables.empty() ? table.key != group : table.tables.size() > 1) return table.add_origin(table_error);
    has_section |= table.tables.size() == 1 && table.key == name;
  }
  std::map<std::string, TomlEntry> entries_by_key;
  for (const TomlEntry& entry : entries) {
    if (entry.tables.empty() ? entry.key == group : entry.tables.size() == 1) return entry.add_origin(table_error);
    if (entry.tables.empty()) entries_by_key.emplace(entry.key, entry);
    if (entry.tables == section) entries_by_key.insert_or_assign(entry.key, entry);
  }
  if (!has_section) return make_error(ErrorCode::kInvalidArgument, "{} has no table [{}.{}]", path, group, name);
  std::vector<TomlEntry> selected;
  selected.reserve(entries_by_key.size());
  for (auto& [key, entry] : entries_by_key) selected.push_back(std::move(entry));
  return selected;
}

Result<TomlFile> read_toml_file(const std::string& path, uint64_t max_size) {
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error) return make_error(ErrorCode::kNotFound, "cannot read '{}': {}", path, error.message());
  if (file_size > max_size)
    return make_error(ErrorCode::kInvalidArgument, "'{}' has {} bytes; the limit is {}", path, file_size, max_size);
  EntriesByLine entries;
  try {
    ECVOL_RETURN_IF_ERROR(flatten_table(toml::parse_file(path), path, {}, entries));
  } catch (const toml::parse_error& exception) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path, exception.source().begin.line,
                      exception.description());
  }
  TomlFile file{.path = path};
  for (auto& [line, entry] : entries.values) file.entries.push_back(std::move(entry));
  for (auto& [line, entry] : entries.tables) file.tables.push_back(std::move(entry));
  return file;
}

std::string format_toml_value(const SettingValue& value) {
  if (const auto* const text = std::get_if<std::string>(&value)) return format_toml_string(*text);
  const auto append_element = [](std::string* text, const std::string& element) {
    *text += format_toml_string(element);
  };
  return "[" + absl::StrJoin(std::get<std::vector<std::string>>(value), ", ", append_element) + "]";
}

std::string format_toml_key(const std::string& key) {
  const auto is_bare = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  return !key.empty() && std::ranges::all_of(key, is_bare) ? key : format_toml_string(key);
}

}  // namespace ecvol
