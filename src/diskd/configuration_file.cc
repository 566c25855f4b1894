#include "diskd/configuration_file.h"

#include <absl/strings/str_replace.h>
#include <toml++/toml.h>

#include <filesystem>

#include "base/buffer.h"

namespace ecvol {
namespace {

constexpr uint64_t kMaxConfigurationSize = kMiB;

Status add_option_value(const toml::node& node, CLI::Option& option) {
  if (node.is_string()) {
    option.add_result(**node.as_string());
  } else if (node.is_integer()) {
    option.add_result(std::to_string(**node.as_integer()));
  } else {
    return {ErrorCode::kInvalidArgument, "expected a string or an integer"};
  }
  return {};
}

Status apply_key(const std::string& key, const toml::node& node, CLI::App& app) {
  CLI::Option* const option = app.get_option_no_throw("--" + absl::StrReplaceAll(key, {{"_", "-"}}));
  if (option == nullptr || !option->get_configurable())
    return {ErrorCode::kInvalidArgument, "unknown key; the keys are the options of `ecvol-diskd --help`"};
  if (!option->empty()) return {};
  if (node.is_array()) {
    for (const toml::node& element : *node.as_array()) ECVOL_RETURN_IF_ERROR(add_option_value(element, *option));
  } else {
    ECVOL_RETURN_IF_ERROR(add_option_value(node, *option));
  }
  try {
    option->run_callback();
  } catch (const CLI::Error& error) {
    return {ErrorCode::kInvalidArgument, error.what()};
  }
  return {};
}

Status apply_document(const toml::table& document, const std::string& path, const std::string& disk_name,
                      CLI::App& app) {
  const toml::table* const disk_table = document["disks"][disk_name].as_table();
  if (disk_table == nullptr)
    return make_error(ErrorCode::kInvalidArgument, "{} has no table [disks.{}]", path, disk_name);
  for (const toml::table* const table : {disk_table, &document}) {
    for (const auto& [key, node] : *table) {
      if (table == &document && key == "disks") continue;
      const Status status = apply_key(std::string(key.str()), node, app);
      if (status.ok()) continue;
      return make_error(status.code(), "{}:{}: {}: {}", path, node.source().begin.line, key.str(), get_message(status));
    }
  }
  return {};
}

}  // namespace

Status apply_configuration_file(const std::string& path, const std::string& disk_name, CLI::App& app) {
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "cannot read '{}': {}", path, error.message());
  if (file_size > kMaxConfigurationSize) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' has {} bytes; the limit is {}", path, file_size,
                      kMaxConfigurationSize);
  }
  try {
    return apply_document(toml::parse_file(path), path, disk_name, app);
  } catch (const toml::parse_error& exception) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path, exception.source().begin.line,
                      exception.description());
  }
}

}  // namespace ecvol
