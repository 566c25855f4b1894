#include "agent/configuration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <systemd/sd-id128.h>

#include <algorithm>
#include <climits>
#include <filesystem>

#include "base/units.h"
#include "credentials/credential_files.h"
#include "fleet/fleet.h"
#include "process/process.h"

namespace ecvol::agent {
namespace {

constexpr std::string_view kHostNameKey = "host_name";

struct Settings {
  Configuration configuration;
  NbdClientTlsOptions tls;
  std::vector<HostPort> controllers;
  std::string fleet_path;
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

Status store_value(const TomlEntry& entry, Settings& settings) {
  const std::map<std::string_view, std::string*> text_settings = {
      {"congestion_control", &settings.configuration.congestion_control},
      {kHostNameKey, &settings.configuration.host.name},
      {"fleet", &settings.fleet_path},
      {"tls_psk_file", &settings.tls.psk_file},
      {"tls_user", &settings.tls.user_name},
      {"tls_ca_file", &settings.tls.ca_file},
      {"tls_key_file", &settings.tls.key_file},
      {"tls_certificate_file", &settings.tls.certificate_file}};
  if (entry.key == "controllers") {
    const Result<std::vector<std::string>> texts = entry.get_texts();
    return texts.ok() ? store_controllers(*texts, settings.controllers) : texts.status();
  }
  const auto text_setting = text_settings.find(entry.key);
  if (text_setting == text_settings.end() && entry.key != "request_timeout") {
    const auto append_key = [](std::string* text, const auto& setting) { *text += setting.first; };
    return make_error(ErrorCode::kInvalidArgument, "unknown key; expected one of: controllers, request_timeout, {}",
                      absl::StrJoin(text_settings, ", ", append_key));
  }
  const Result<std::string> text = entry.get_text();
  ECVOL_RETURN_IF_ERROR(text.status());
  if (text_setting == text_settings.end()) return store_timeout(*text, settings.configuration.request_timeout);
  const Result<std::string> value = entry.key == "congestion_control" ? parse_congestion_control(*text) : *text;
  if (value.ok()) *text_setting->second = *value;
  return value.status();
}

Result<std::vector<TomlEntry>> list_entries(const ConfigurationSource& source) {
  Result<std::vector<TomlEntry>> entries = std::vector<TomlEntry>();
  if (!source.file_path.empty()) {
    const Result<TomlFile> file = read_toml_file(source.file_path);
    entries =
        file.ok() ? file->select_section("sockets", std::filesystem::path(source.socket_path).stem()) : file.status();
    ECVOL_RETURN_IF_ERROR(entries.status());
  }
  for (const auto& [key, values] : source.overrides)
    entries->push_back({.origin = "command line", .key = key, .value = values});
  return entries;
}

// The fleet's credentials apply unless the agent has its own.
Status apply_fleet(Settings& settings) {
  if (!settings.controllers.empty())
    return {ErrorCode::kInvalidArgument, "set either `controllers` or `fleet`, not both"};
  const Result<Fleet> fleet = load_fleet(settings.fleet_path);
  ECVOL_RETURN_IF_ERROR(fleet.status());
  if (fleet->sets.empty())
    return make_error(ErrorCode::kInvalidArgument, "{} has no table [sets.NAME]", settings.fleet_path);
  for (const FleetSet& set : fleet->sets) {
    for (const FleetController& controller : set.controllers)
      settings.configuration.sets[set.name].push_back(controller.address);
  }
  NbdClientTlsOptions& tls = settings.tls;
  if (!tls.psk_file.empty()) return {};
  const CredentialFiles files(fleet->get_credentials_directory(Role::kHost));
  if (tls.ca_file.empty()) tls.ca_file = files.ca_file;
  if (tls.certificate_file.empty()) tls.certificate_file = files.certificate_file;
  if (tls.key_file.empty()) tls.key_file = files.key_file;
  return {};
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
  const Result<std::vector<TomlEntry>> entries = list_entries(source);
  ECVOL_RETURN_IF_ERROR(entries.status());
  for (const TomlEntry& entry : *entries) ECVOL_RETURN_IF_ERROR(entry.add_origin(store_value(entry, settings)));
  Configuration& configuration = settings.configuration;
  ECVOL_RETURN_IF_ERROR(nbd::check_attachment_field("host name", configuration.host.name));
  if (!settings.fleet_path.empty()) {
    ECVOL_RETURN_IF_ERROR(apply_fleet(settings));
  } else if (!settings.controllers.empty()) {
    configuration.sets[""] = settings.controllers;
  } else {
    return make_error(ErrorCode::kInvalidArgument,
                      "no --controller or --fleet, and no `controllers` or `fleet` for the socket {} in {}",
                      source.socket_path, source.file_path);
  }
  const Result<std::shared_ptr<const nbd::TlsCredentials>> credentials = nbd::load_client_tls_credentials(settings.tls);
  ECVOL_RETURN_IF_ERROR(credentials.status());
  configuration.tls_credentials = *credentials;
  return configuration;
}

}  // namespace ecvol::agent
