#include "diskd/configuration_file.h"

#include <absl/strings/str_replace.h>

#include "configuration/toml_file.h"

namespace ecvol {
namespace {

Status apply_entry(const TomlEntry& entry, CLI::App& app) {
  CLI::Option* const option = app.get_option_no_throw("--" + absl::StrReplaceAll(entry.key, {{"_", "-"}}));
  if (option == nullptr || !option->get_configurable())
    return {ErrorCode::kInvalidArgument, "unknown key; the keys are the options of `ecvol-diskd --help`"};
  if (!option->empty()) return {};
  const Result<std::vector<std::string>> texts = entry.get_texts();
  ECVOL_RETURN_IF_ERROR(texts.status());
  try {
    option->add_result(*texts)->run_callback();
  } catch (const CLI::Error& error) {
    return {ErrorCode::kInvalidArgument, error.what()};
  }
  return {};
}

}  // namespace

Status apply_configuration_file(const std::string& path, const std::string& disk_name, CLI::App& app) {
  const Result<TomlFile> file = read_toml_file(path);
  const Result<std::vector<TomlEntry>> entries = file.ok() ? file->select_section("disks", disk_name) : file.status();
  ECVOL_RETURN_IF_ERROR(entries.status());
  for (const TomlEntry& entry : *entries) ECVOL_RETURN_IF_ERROR(entry.add_origin(apply_entry(entry, app)));
  return {};
}

}  // namespace ecvol
