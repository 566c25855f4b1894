// Command-line options whose text a function of this project parses, such as parse_size().
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <string_view>

#include "base/status.h"

namespace ecvol {

// Passes the parsed value to `store_value`. An error of `parse_text` is a usage error.
template <typename T, std::invocable<T> StoreValue>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Result<T> (*parse_text)(std::string_view),
                               StoreValue store_value, const std::string& description) {
  const auto handle_text = [name, parse_text, store_value](const std::string& text) {
    const Result<T> value = parse_text(text);
    if (!value.ok()) throw CLI::ValidationError(name, get_message(value.status()));
    store_value(*value);
  };
  return command.add_option_function<std::string>(name, handle_text, description);
}

// Assigns the parsed value to `target`, which must outlive the parsing.
template <typename T, typename Target>
CLI::Option* bind_parsed_option(CLI::App& command, const std::string& name, Result<T> (*parse_text)(std::string_view),
                                Target& target, const std::string& description) {
  return add_parsed_option(command, name, parse_text, [&target](T value) { target = value; }, description);
}

}  // namespace ecvol
