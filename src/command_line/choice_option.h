// A command-line option whose value is one of several names.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

namespace ecvol {

// `target` must outlive the parsing.
template <typename T>
CLI::Option* add_choice_option(CLI::App& app, const std::string& name, T& target, std::map<std::string, T> choices,
                               const std::string& description) {
  const auto store_value = [&target, choices](const std::string& text) { target = choices.at(text); };
  return app.add_option_function<std::string>(name, store_value, description)->check(CLI::IsMember(choices));
}

}  // namespace ecvol
