#include "daemon/configuration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "daemon/configuration_keys.h"
#include "daemon/drive_assignment.h"
#include "drivers/system/system_connector.h"

namespace ecvol {
namespace {

struct Assignment {
  std::string origin;  // "FILE:LINE" or "command line".
  std::string key;
  SettingValue value;
};

// "a.b." for "a.b.c", and "" for "a".
std::string get_table_prefix(const std::string& key) {
  return key.substr(0, key.rfind('.') + 1);
}

// In "identity.NAME.key" and "volume.PATTERN.key" the middle part may contain dots.
std::vector<Setting> bind_candidate_settings(Configuration& configuration, const std::string& key) {
  const std::string prefix = get_table_prefix(key);
  const std::pair<std::string, std::string> parts = absl::StrSplit(prefix, absl::MaxSplits('.', 1));
  if (parts.second.size() > 1) {
    const std::string name = parts.second.substr(0, parts.second.size() - 1);
    if (parts.first == "identity") return bind_rule_settings(prefix, configuration.access.identities[name]);
    if (parts.first == "volume") return bind_rule_settings(prefix, configuration.access.volume_rules[name]);
  }
  return bind_all_settings(configuration);
}

Status make_unknown_key_error(const Assignment& assignment, const std::vector<Setting>& settings) {
  const std::string prefix = get_table_prefix(assignment.key);
  const std::string name = assignment.key.substr(prefix.size());
  std::vector<std::string> sibling_names;
  std::string hint = "`ecvold --print-config` lists the keys";
  for (const Setting& setting : settings) {
    if (get_table_prefix(setting.key) == prefix) sibling_names.push_back(setting.key.substr(prefix.size()));
  }
  if (!sibling_names.empty()) hint = "expected one of: " + absl::StrJoin(sibling_names, ", ");
  for (const Setting& setting : settings) {
    if (setting.key == name || setting.key.ends_with("." + name)) hint = fmt::format("did you mean '{}'?", setting.key);
  }
  return make_error(ErrorCode::kInvalidArgument, "{}: unknown key '{}'; {}", assignment.origin, assignment.key, hint);
}

Status apply_assignment(Configuration& configuration, const Assignment& assignment) {
  const std::vector<Setting> settings = bind_candidate_settings(configuration, assignment.key);
  const auto setting = std::ranges::find(settings, assignment.key, &Setting::key);
  if (setting == settings.end()) return make_unknown_key_error(assignment, settings);
  const Status status = setting->store_value(assignment.value);
  if (status.ok()) return {};
  return make_error(status.code(), "{}: {}: {}", assignment.origin, assignment.key, get_message(status));
}

Status read_assignments(const std::string& path, std::vector<Assignment>& assignments) {
  Result<TomlFile> file = read_toml_file(path, /*max_size=*/16 * kMiB);
  ECVOL_RETURN_IF_ERROR(file.status());
  for (TomlEntry& entry : file->entries) {
    entry.tables.push_back(entry.key);
    assignments.push_back({entry.origin, absl::StrJoin(entry.tables, "."), std::move(entry.value)});
  }
  return {};
}

Result<Assignment> parse_override(const std::string& text) {
  const size_t separator_index = text.find('=');
  if (separator_index == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "--set '{}' is not KEY=VALUE", text);
  }
  const auto strip_spaces = [](const std::string& part) { return std::string(absl::StripAsciiWhitespace(part)); };
  return Assignment{"command line", strip_spaces(text.substr(0, separator_index)),
                    strip_spaces(text.substr(separator_index + 1))};
}

Status validate_pod(const PodOptions& pod) {
  for (const std::string& text : pod.drives) {
    if (const Status status = parse_pod_drive(text).status(); !status.ok())
      return make_error(status.code(), "pod.drives: {}", get_message(status));
  }
  for (const std::string& address : pod.controllers) {
    if (const Status status = parse_host_port(address).status(); !status.ok())
      return make_error(status.code(), "pod.controllers: {}", get_message(status));
  }
  return {};
}

Status validate_configuration(const Configuration& configuration) {
  const NbdTlsOptions& tls = configuration.nbd.tls;
  const EngineOptions& engine = configuration.engine;
  const bool has_credentials = has_client_credentials(tls);
  const std::pair<bool, const char*> violations[] = {
      {configuration.socket_path.empty(), "socket is empty"},
      {tls.certificate_file.empty() != tls.key_file.empty(),
       "set both tls.certificate_file and tls.key_file, or neither"},
      {!tls.ca_file.empty() && tls.certificate_file.empty(), "tls.ca_file needs tls.certificate_file"},
      {!configuration.admin_address.empty() && tls.ca_file.empty(),
       "admin_listen needs tls.ca_file, the authority of the callers' certificates"},
      {tls.is_required && !has_tls(tls), "tls.required needs tls.psk_file or tls.certificate_file"},
      {!configuration.access.identities.empty() && !has_credentials,
       "identity rules need tls.psk_file or tls.ca_file, without which no client has an identity"},
      {configuration.access.anonymous == AnonymousAccess::kNone && !has_credentials,
       "access.anonymous = \"none\" needs tls.psk_file or tls.ca_file, without which no client is admitted"},
      {engine.rank >= engine.controller_count, "rank must be this controller's index in controllers, from 0"},
      {!configuration.controllers.empty() && configuration.http_address.empty(),
       "controllers needs http_listen, where the other controllers read this one's status"},
      {engine.checkpoint_interval * 2 > engine.lease_duration,
       "engine.checkpoint_interval must be at most half of engine.lease_duration, because checkpoints renew the lease"},
  };
  for (const auto& [is_violated, message] : violations) {
    if (is_violated) return {ErrorCode::kInvalidArgument, message};
  }
  for (const std::string& address : configuration.disks) {
    if (!address.starts_with('/')) ECVOL_RETURN_IF_ERROR(parse_nbd_disk_address(address).status());
  }
  for (const std::string& address : configuration.controllers) {
    if (const Status status = parse_host_port(address).status(); !status.ok())
      return make_error(status.code(), "controllers: {}", get_message(status));
    if (std::ranges::count(configuration.controllers, address) > 1)
      return make_error(ErrorCode::kInvalidArgument, "controllers: {} is listed twice", address);
  }
  ECVOL_RETURN_IF_ERROR(validate_pod(configuration.pod));
  const std::string& program = configuration.hook.program;
  if (!program.empty() && access(program.c_str(), X_OK) != 0) {
    return make_system_error(ErrorCode::kInvalidArgument, errno, fmt::format("hook.program '{}'", program));
  }
  return {};
}

// Appends `table_name`'s header and the settings whose keys start with `prefix`.
void append_table(std::string& text, const std::string& table_name, const std::string& prefix,
                  const std::vector<Setting>& settings) {
  if (!table_name.empty()) text += fmt::format("\n[{}]\n", table_name);
  for (const Setting& setting : settings) {
    const std::string value = get_table_prefix(setting.key) == prefix ? setting.format_value() : "";
    if (!value.empty()) text += fmt::format("{} = {}\n", setting.key.substr(prefix.size()), value);
  }
}

}  // namespace

bool has_tls(const NbdTlsOptions& tls) {
  return !tls.psk_file.empty() || !tls.certificate_file.empty();
}

bool has_client_credentials(const NbdTlsOptions& tls) {
  return !tls.psk_file.empty() || !tls.ca_file.empty();
}

Result<SocketAddress> resolve_listen_address(const Configuration& configuration) {
  const bool may_admit_remote_client =
      configuration.access.anonymous == AnonymousAccess::kAll || has_client_credentials(configuration.nbd.tls);
  const Result<HostPort> host_port = parse_host_port(configuration.listen_address);
  ECVOL_RETURN_IF_ERROR(host_port.status());
  const Result<std::vector<SocketAddress>> addresses = resolve_address(*host_port);
  ECVOL_RETURN_IF_ERROR(addresses.status());
  if (!may_admit_remote_client && !is_loopback(addresses->front())) {
    return make_error(ErrorCode::kPermissionDenied,
                      "listen address '{}' is not loopback, and clients have no credentials; set tls.psk_file or "
                      "tls.ca_file, or pass --allow-remote to give every client access to every volume",
                      configuration.listen_address);
  }
  return addresses->front();
}

Result<Configuration> load_configuration(const ConfigurationSource& source) {
  std::vector<Assignment> assignments;
  if (!source.file_path.empty()) ECVOL_RETURN_IF_ERROR(read_assignments(source.file_path, assignments));
  for (const std::string& text : source.overrides) {
    Result<Assignment> assignment = parse_override(text);
    ECVOL_RETURN_IF_ERROR(assignment.status());
    assignments.push_back(*std::move(assignment));
  }
  Configuration configuration{.resources = source.default_resources};
  configuration.engine.checksum_cache_size = source.memory_limit / 4 / kMiB * kMiB;
  for (const Assignment& assignment : assignments) ECVOL_RETURN_IF_ERROR(apply_assignment(configuration, assignment));
  if (!source.disks.empty()) configuration.disks = source.disks;

  configuration.engine.controller_count = std::max<size_t>(configuration.controllers.size(), 1);
  configuration.engine.is_light_standby = !configuration.controllers.empty();
  configuration.engine.shares_drives = !configuration.pod.drives.empty();
  configuration.access.requires_tls = configuration.nbd.tls.is_required;
  // Behind a local proxy every client comes from loopback, so configuring credentials ends anonymous access.
  if (std::ranges::count(assignments, kAnonymousKey, &Assignment::key) == 0 &&
      has_client_credentials(configuration.nbd.tls)) {
    configuration.access.anonymous = AnonymousAccess::kNone;
  }
  const auto is_local = [](const std::string& address) { return address.starts_with('/'); };
  if (!configuration.disks.empty() && std::ranges::all_of(configuration.disks, is_local)) {
    // That polling takes 3 us for each request and lowers no latency (journal/local-drives.md).
    if (std::ranges::count(assignments, kBackgroundPollKey, &Assignment::key) == 0)
      configuration.resources.background_poll_duration = {};
    const auto sets_thread_count = [](const Assignment& assignment) {
      return assignment.key.ends_with("_thread_count");
    };
    if (std::ranges::none_of(assignments, sets_thread_count)) divide_threads_for_local_drives(configuration.resources);
  }
  ECVOL_RETURN_IF_ERROR(validate_configuration(configuration));
  return configuration;
}

std::string format_configuration(Configuration configuration) {
  const std::vector<Setting> settings = bind_all_settings(configuration);
  std::set<std::string> prefixes;
  for (const Setting& setting : settings) prefixes.insert(get_table_prefix(setting.key));
  std::string text;
  for (const std::string& prefix : prefixes) append_table(text, prefix.substr(0, prefix.find('.')), prefix, settings);
  for (auto& [name, rule] : configuration.access.identities) {
    append_table(text, "identity." + format_json(name), "", bind_rule_settings("", rule));
  }
  for (auto& [pattern, rule] : configuration.access.volume_rules) {
    append_table(text, "volume." + format_json(pattern), "", bind_rule_settings("", rule));
  }
  return text;
}

std::vector<std::string> list_keys_needing_restart(Configuration running, Configuration loaded) {
  const std::vector<Setting> running_settings = bind_fixed_settings(running);
  const std::vector<Setting> loaded_settings = bind_fixed_settings(loaded);
  std::vector<std::string> keys;
  for (size_t index = 0; index < running_settings.size(); ++index) {
    if (running_settings[index].format_value() != loaded_settings[index].format_value()) {
      keys.push_back(running_settings[index].key);
    }
  }
  return keys;
}

}  // namespace ecvol
