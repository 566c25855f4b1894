// A TOML file as a list of its values. Every program's configuration is read through it.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"

namespace ecvol {

// A scalar as text, or a list.
using SettingValue = std::variant<std::string, std::vector<std::string>>;

struct TomlEntry {
  // A scalar gives one element. Fails for a boolean.
  Result<std::vector<std::string>> get_texts() const;
  // Fails for a boolean and for a list.
  Result<std::string> get_text() const;
  // Begins the message of an error with the origin and the key.
  Status add_origin(const Status& status) const;

  std::string origin;               // "FILE:LINE" or "command line".
  std::vector<std::string> tables;  // The names of the enclosing tables, the outermost first.
  std::string key;
  SettingValue value{};
  bool is_boolean = false;
};

struct TomlFile {
  // The entries of the table [`group`.`name`], and those before the first table that it does not override. Fails if
  // that table is missing, or if the file has a table that is not named [`group`.NAME].
  Result<std::vector<TomlEntry>> select_section(const std::string& group, const std::string& name) const;

  std::string path;
  // Both are in the order of their lines.
  std::vector<TomlEntry> entries{};
  std::vector<TomlEntry> tables{};  // Without values. `key` is the last part of the table's name.
};

// An error names the file and the line.
Result<TomlFile> read_toml_file(const std::string& path, uint64_t max_size = kMiB);
// In TOML syntax. A scalar becomes a string.
std::string format_toml_value(const SettingValue& value);
// Quotes `key` unless it is a bare key.
std::string format_toml_key(const std::string& key);

}  // namespace ecvol
