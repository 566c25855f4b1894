#include "daemon/configuration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "daemon/setting.h"
#include "disk/system_connector.h"

namespace ecvol {
namespace {

constexpr uint64_t kMaxFileSize = 16 * kMiB;
constexpr std::string_view kAnonymousKey = "access.anonymous";

struct Assignment {
  std::string origin;  // "FILE:LINE" or "command line".
  std::string key;
  SettingValue value;
};

// The settings that take effect only at the start.
std::vector<Setting> bind_fixed_settings(Configuration& configuration) {
  EngineOptions& engine = configuration.engine;
  ResourceOptions& resources = configuration.resources;
  NbdServerOptions& nbd = configuration.nbd;
  const auto timeout = make_duration_codec(1ms, 1h);
  const auto delay = make_duration_codec(0s, 10s);
  const auto thread_count = make_count_codec(1, 64);
  const auto payload_limit = make_size_codec(kNbdMaxPayloadSize);
  const auto policy = make_choice_codec<SchedulingPolicy>(
      {{"normal", SchedulingPolicy::kNormal}, {"batch", SchedulingPolicy::kBatch}, {"idle", SchedulingPolicy::kIdle}});
  return {
      bind_list_setting("disks", configuration.disks),
      bind_setting("listen", configuration.listen_address, make_address_codec(/*is_empty_allowed=*/false)),
      bind_setting("socket", configuration.socket_path, make_text_codec()),
      bind_setting("http_listen", configuration.http_address, make_address_codec(/*is_empty_allowed=*/true)),

      bind_setting("engine.io_timeout", engine.io_timeout, timeout),
      bind_setting("engine.absence_timeout", engine.absence_timeout, timeout),
      bind_setting("engine.reconnect_grace", engine.reconnect_grace, make_duration_codec(0s, 1h)),
      bind_setting("engine.spare_timeout", engine.spare_timeout, make_duration_codec(0s, 8760h)),
      bind_setting("engine.lease_duration", engine.lease_duration, make_duration_codec(10ms, 1min)),
      bind_setting("engine.checkpoint_interval", engine.checkpoint_interval, make_duration_codec(1ms, 10s)),
      bind_setting("engine.min_hedge_delay", engine.min_hedge_delay, make_duration_codec(10us, 1h)),
      bind_setting("engine.group_commit_delay", engine.group_commit_delay, delay),
      bind_setting("engine.destage_delay", engine.destage_delay, make_duration_codec(0s, 1h)),
      bind_setting("engine.max_mirrored_block_count", engine.max_mirrored_block_count, make_count_codec(0, 8192)),
      bind_setting("engine.destage_batch_row_count", engine.destage_batch_row_count, make_count_codec(1, 8192)),
      bind_setting("engine.max_dirty_bytes", engine.max_dirty_bytes, make_size_codec(kMiB)),
      bind_setting("engine.max_journal_bytes", engine.max_journal_bytes, make_size_codec(kMiB)),
      bind_setting("engine.rebuild_window_size", engine.rebuild_window_size,
                   make_size_codec(kBlockSize, 64 * kMiB, kBlockSize)),

      bind_setting("resources.foreground_thread_count", resources.foreground_thread_count, thread_count),
      bind_setting("resources.destage_thread_count", resources.destage_thread_count, thread_count),
      bind_setting("resources.rebuild_thread_count", resources.rebuild_thread_count, thread_count),
      bind_setting("resources.foreground_cpu_count", resources.foreground_cpu_count, make_count_codec(0, 4096)),
      bind_setting("resources.foreground_poll_duration", resources.foreground_poll_duration, delay),
      bind_setting("resources.background_poll_duration", resources.background_poll_duration, delay),
      bind_setting("resources.destage_policy", resources.destage_policy, policy),
      bind_setting("resources.rebuild_policy", resources.rebuild_policy, policy),
      bind_setting("resources.reserved_pool_bytes", resources.reserved_pool_bytes, make_size_codec(0, 16 * kGiB)),

      bind_setting("nbd.max_connection_count", nbd.max_connection_count, make_count_codec(1, 1'000'000)),
      bind_setting("nbd.handshake_timeout", nbd.handshake_timeout, timeout),
      bind_setting("nbd.transfer_timeout", nbd.transfer_timeout, timeout),
      bind_setting("nbd.max_requests_per_connection", nbd.max_requests_per_connection, make_count_codec(1, 65536)),
      bind_setting("nbd.max_bytes_per_connection", nbd.max_bytes_per_connection, payload_limit),
      bind_setting("nbd.max_bytes_per_export", nbd.max_bytes_per_export, payload_limit),
      bind_setting("nbd.max_total_bytes", nbd.max_total_bytes, payload_limit),
  };
}

std::vector<Setting> bind_reloadable_settings(Configuration& configuration) {
  PacerOptions& pacer = configuration.engine.pacer;
  NbdTlsOptions& tls = configuration.nbd.tls;
  return {
      bind_setting("log_level", configuration.log_level,
                   make_choice_codec<spdlog::level::level_enum>({{"debug", spdlog::level::debug},
                                                                 {"info", spdlog::level::info},
                                                                 {"warning", spdlog::level::warn},
                                                                 {"error", spdlog::level::err}})),
      bind_setting("tls.psk_file", tls.psk_file, make_text_codec()),
      bind_setting("tls.certificate_file", tls.certificate_file, make_text_codec()),
      bind_setting("tls.key_file", tls.key_file, make_text_codec()),
      bind_setting("tls.ca_file", tls.ca_file, make_text_codec()),
      bind_setting("tls.required", tls.is_required, make_boolean_codec()),
      bind_setting("hook.program", configuration.hook.program, make_text_codec()),
      bind_setting("hook.timeout", configuration.hook.timeout, make_duration_codec(1ms, 1h)),
      bind_setting("pacer.min_bytes_per_second", pacer.min_bytes_per_second, make_size_codec(0)),
      bind_setting("pacer.max_bytes_per_second", pacer.max_bytes_per_second, make_size_codec(0)),
      bind_setting("pacer.latency_goal", pacer.latency_goal, make_duration_codec(1us, 1min)),
      bind_setting(std::string(kAnonymousKey), configuration.access.anonymous,
                   make_choice_codec<AnonymousAccess>({{"none", AnonymousAccess::kNone},
                                                       {"loopback", AnonymousAccess::kLoopback},
                                                       {"all", AnonymousAccess::kAll}})),
  };
}

std::vector<Setting> bind_all_settings(Configuration& configuration) {
  std::vector<Setting> settings = bind_fixed_settings(configuration);
  std::ranges::move(bind_reloadable_settings(configuration), std::back_inserter(settings));
  return settings;
}

std::vector<Setting> bind_rule_settings(const std::string& prefix, IdentityRule& rule) {
  return {bind_list_setting(prefix + "volumes", rule.volumes),
          bind_list_setting(prefix + "read_only_volumes", rule.read_only_volumes)};
}

std::vector<Setting> bind_rule_settings(const std::string& prefix, VolumeRule& rule) {
  return {bind_setting(prefix + "read_only", rule.read_only, make_boolean_codec()),
          bind_setting(prefix + "single_writer", rule.single_writer, make_boolean_codec()),
          bind_setting(prefix + "max_iops", rule.max_iops, make_count_codec(0, 1'000'000'000)),
          bind_setting(prefix + "max_bytes_per_second", rule.max_bytes_per_second, make_size_codec(0))};
}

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

Status flatten_table(const toml::table& table, const std::string& path, const std::string& prefix,
                     std::vector<Assignment>& assignments) {
  constexpr std::ptrdiff_t kMaxKeyDepth = 16;
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    const std::string origin = fmt::format("{}:{}", path, node.source().begin.line);
    if (node.is_table() && std::ranges::count(key, '.') < kMaxKeyDepth) {
      ECVOL_RETURN_IF_ERROR(flatten_table(*node.as_table(), path, key + ".", assignments));
    } else if (std::optional<SettingValue> value = convert_node(node)) {
      assignments.push_back({origin, key, *std::move(value)});
    } else {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}: expected a string, number, boolean or list of strings",
                        origin, key);
    }
  }
  return {};
}

Status read_assignments(const std::string& path, std::vector<Assignment>& assignments) {
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error) return make_error(ErrorCode::kNotFound, "cannot read '{}': {}", path, error.message());
  if (file_size > kMaxFileSize) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' has {} bytes; the limit is {}", path, file_size, kMaxFileSize);
  }
  try {
    return flatten_table(toml::parse_file(path), path, "", assignments);
  } catch (const toml::parse_error& exception) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path, exception.source().begin.line,
                      exception.description());
  }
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

Status validate_configuration(const Configuration& configuration) {
  const NbdTlsOptions& tls = configuration.nbd.tls;
  const EngineOptions& engine = configuration.engine;
  const bool has_credentials = has_client_credentials(tls);
  const std::pair<bool, const char*> violations[] = {
      {configuration.socket_path.empty(), "socket is empty"},
      {tls.certificate_file.empty() != tls.key_file.empty(),
       "set both tls.certificate_file and tls.key_file, or neither"},
      {!tls.ca_file.empty() && tls.certificate_file.empty(), "tls.ca_file needs tls.certificate_file"},
      {tls.is_required && !has_tls(tls), "tls.required needs tls.psk_file or tls.certificate_file"},
      {!configuration.access.identities.empty() && !has_credentials,
       "identity rules need tls.psk_file or tls.ca_file, without which no client has an identity"},
      {configuration.access.anonymous == AnonymousAccess::kNone && !has_credentials,
       "access.anonymous = \"none\" needs tls.psk_file or tls.ca_file, without which no client is admitted"},
      {engine.checkpoint_interval * 2 > engine.lease_duration,
       "engine.checkpoint_interval must be at most half of engine.lease_duration, because checkpoints renew the lease"},
  };
  for (const auto& [is_violated, message] : violations) {
    if (is_violated) return {ErrorCode::kInvalidArgument, message};
  }
  for (const std::string& address : configuration.disks) {
    if (!address.starts_with('/')) ECVOL_RETURN_IF_ERROR(parse_nbd_disk_address(address).status());
  }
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

Result<Configuration> load_configuration(const ConfigurationSource& source) {
  std::vector<Assignment> assignments;
  if (!source.file_path.empty()) ECVOL_RETURN_IF_ERROR(read_assignments(source.file_path, assignments));
  for (const std::string& text : source.overrides) {
    Result<Assignment> assignment = parse_override(text);
    ECVOL_RETURN_IF_ERROR(assignment.status());
    assignments.push_back(*std::move(assignment));
  }
  Configuration configuration{.resources = source.default_resources};
  for (const Assignment& assignment : assignments) ECVOL_RETURN_IF_ERROR(apply_assignment(configuration, assignment));
  if (!source.disks.empty()) configuration.disks = source.disks;

  // Behind a local proxy every client comes from loopback, so configuring credentials ends anonymous access.
  if (std::ranges::count(assignments, kAnonymousKey, &Assignment::key) == 0 &&
      has_client_credentials(configuration.nbd.tls)) {
    configuration.access.anonymous = AnonymousAccess::kNone;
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
