#include "agent/configuration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <systemd/sd-id128.h>
#include <toml++/toml.h>

#include <algorithm>
#include <climits>
#include <filesystem>

#include "base/units.h"
#include "process/process.h"

namespace ecvol::agent {
namespace {

constexpr uint64_t kMaxConfigurationSize = kMiB;
constexpr std::string_view kHostNameKey = "host_name";

struct Assignment {
  std::string origin;  // "FILE:LINE" or "command line".
  std::string key;
  std::vector<std::string> values;
};

struct Settings {
  Configuration configuration;
  NbdClientTlsOptions tls;
};

Status store_controllers(const std::vector<std::string>& values, std::vector<HostPort>& controllers) {
  controllers.clear();
  for (const std::string& value : values) {
    const Result<HostPort> address = parse_host_port(std::string(absl::StripAsciiWhitespace(value)));
    ECVOL_RETURN_IF_ERROR(address.status());
    if (std::ranges::count(controllers, format_host_port(*address), format_host_port) > 0)
      return make_error(ErrorCode::kInvalidArgument, "{} is listed twice", format_host_port(*address));
    controllers.push_back(*address);
  }
  return {};
}

Status store_timeout(const std::string& value, Duration& timeout) {
  const Result<Duration> duration = parse_duration(value);
  ECVOL_RETURN_IF_ERROR(duration.status());
  if (*duration < 1s || *duration > 24h)
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not between 1s and 24h", value);
  timeout = *duration;
  return {};
}

Status store_value(const Assignment& assignment, Settings& settings) {
  const std::map<std::string_view, std::string*> text_settings = {
      {"congestion_control", &settings.configuration.congestion_control},
      {kHostNameKey, &settings.configuration.host.name},
      {"tls_psk_file", &settings.tls.psk_file},
      {"tls_user", &settings.tls.user_name},
      {"tls_ca_file", &settings.tls.ca_file},
      {"tls_key_file", &settings.tls.key_file},
      {"tls_certificate_file", &settings.tls.certificate_file}};
  if (assignment.key == "controllers") return store_controllers(assignment.values, settings.configuration.controllers);
  const auto text_setting = text_settings.find(assignment.key);
  if (text_setting == text_settings.end() && assignment.key != "request_timeout") {
    const auto append_key = [](std::string* text, const auto& setting) { *text += setting.first; };
    return make_error(ErrorCode::kInvalidArgument, "unknown key; expected one of: controllers, request_timeout, {}",
                      absl::StrJoin(text_settings, ", ", append_key));
  }
  if (assignment.values.size() != 1) return {ErrorCode::kInvalidArgument, "expected a single value"};
  if (text_setting == text_settings.end())
    return store_timeout(assignment.values[0], settings.configuration.request_timeout);
  const Result<std::string> value =
      assignment.key == "congestion_control" ? parse_congestion_control(assignment.values[0]) : assignment.values[0];
  if (value.ok()) *text_setting->second = *value;
  return value.status();
}

Status apply_assignment(const Assignment& assignment, Settings& settings) {
  const Status status = store_value(assignment, settings);
  if (status.ok()) return {};
  return make_error(status.code(), "{}: {}: {}", assignment.origin, assignment.key, get_message(status));
}

Status apply_node(const std::string& path, std::string_view key, const toml::node& node, Settings& settings) {
  Assignment assignment{.origin = fmt::format("{}:{}", path, node.source().begin.line), .key = std::string(key)};
  if (node.is_string()) {
    assignment.values = {**node.as_string()};
  } else if (node.is_number()) {
    assignment.values = {fmt::format("{}", node.value_or(0.0))};
  } else if (node.is_array() && node.is_homogeneous(toml::node_type::string)) {
    for (const toml::node& element : *node.as_array()) assignment.values.push_back(**element.as_string());
  } else {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}: expected a string, or a list of one or more strings",
                      assignment.origin, key);
  }
  return apply_assignment(assignment, settings);
}

// The keys before the first table apply to every socket.
Status apply_document(const toml::table& document, const ConfigurationSource& source, Settings& settings) {
  for (const auto& [key, node] : document) {
    if (key == "sockets" && node.is_table()) continue;
    if (node.is_table() || key == "sockets") {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: expected tables named [sockets.NAME]",
                        source.file_path, node.source().begin.line, key.str());
    }
    ECVOL_RETURN_IF_ERROR(apply_node(source.file_path, key.str(), node, settings));
  }
  const std::string name = std::filesystem::path(source.socket_path).stem();
  const toml::table* const table = document["sockets"][name].as_table();
  if (table == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no table [sockets.{}] for the socket {}", source.file_path,
                      name, source.socket_path);
  }
  for (const auto& [key, node] : *table) ECVOL_RETURN_IF_ERROR(apply_node(source.file_path, key.str(), node, settings));
  return {};
}

Status apply_file(const ConfigurationSource& source, Settings& settings) {
  const std::string& path = source.file_path;
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "cannot read '{}': {}", path, error.message());
  if (file_size > kMaxConfigurationSize) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' has {} bytes; the limit is {}", path, file_size,
                      kMaxConfigurationSize);
  }
  try {
    return apply_document(toml::parse_file(path), source, settings);
  } catch (const toml::parse_error& exception) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path, exception.source().begin.line,
                      exception.description());
  }
}

// machine-id(5) asks programs to send only a keyed hash over the network. A machine without an id is a new host after
// each boot, so that it never removes the attachments of another one.
nbd::HostIdentity read_host_identity() {
  char name[HOST_NAME_MAX + 1] = "";
  gethostname(name, HOST_NAME_MAX);
  constexpr sd_id128_t kApplicationId{
      .bytes = {0x6f, 0x1c, 0x52, 0xe3, 0x9a, 0x47, 0x4b, 0x0d, 0x8e, 0x35, 0xc1, 0x7b, 0x24, 0xd9, 0xa0, 0x66}};
  sd_id128_t machine_id{};
  char text[SD_ID128_STRING_MAX];
  if (sd_id128_get_machine_app_specific(kApplicationId, &machine_id) < 0) return {name, read_boot_id()};
  return {name, sd_id128_to_string(machine_id, text)};
}

}  // namespace

Result<Configuration> load_configuration(const ConfigurationSource& source) {
  Settings settings{.configuration = {.host = read_host_identity()}};
  if (!source.file_path.empty()) ECVOL_RETURN_IF_ERROR(apply_file(source, settings));
  for (const auto& [key, values] : source.overrides)
    ECVOL_RETURN_IF_ERROR(apply_assignment({"command line", key, values}, settings));
  Configuration& configuration = settings.configuration;
  ECVOL_RETURN_IF_ERROR(nbd::check_attachment_field("host name", configuration.host.name));
  if (configuration.controllers.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no --controller, and no `controllers` for the socket {} in {}",
                      source.socket_path, source.file_path);
  }
  const Result<std::shared_ptr<const nbd::TlsCredentials>> credentials = nbd::load_client_tls_credentials(settings.tls);
  ECVOL_RETURN_IF_ERROR(credentials.status());
  configuration.tls_credentials = *credentials;
  return configuration;
}

}  // namespace ecvol::agent
