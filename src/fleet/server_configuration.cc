#include "fleet/server_configuration.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>

#include "credentials/credential_files.h"

namespace ecvol {
namespace {

// A server's own name often resolves to a loopback address there.
std::string format_listen_address(const HostPort& address) {
  in6_addr bytes{};
  const bool is_numeric =
      inet_pton(AF_INET, address.host.c_str(), &bytes) == 1 || inet_pton(AF_INET6, address.host.c_str(), &bytes) == 1;
  return format_host_port({is_numeric ? address.host : "0.0.0.0", address.port});
}

size_t count_controllers(const Fleet& fleet, const std::string& server) {
  size_t count = 0;
  for (const FleetSet& set : fleet.sets) count += std::ranges::count(set.controllers, server, &FleetController::server);
  return count;
}

ControllerSettings list_pod_settings(const Fleet& fleet, const FleetSet& set) {
  std::vector<std::string> drives;
  for (const FleetServer& server : fleet.servers) {
    if (server.pod != set.pod) continue;
    for (const auto& [port, device] : server.drives)
      drives.push_back(server.name + "=" + server.format_disk_address(port));
  }
  std::vector<std::string> controllers;
  for (const FleetSet& other : fleet.sets) {
    if (other.pod != set.pod || other.name == set.name) continue;
    for (const FleetController& controller : other.controllers)
      controllers.push_back(format_host_port(controller.get_http_address()));
  }
  return {{"disk_psk_file", fleet.disk_psk_file.string()}, {"pod.drives", drives}, {"pod.controllers", controllers}};
}

std::string format_settings(const ControllerSettings& settings) {
  std::string text(kGeneratedFileHeader);
  const auto append_part = [](std::string* key, const std::string& part) { *key += format_toml_key(part); };
  for (const auto& [key, value] : settings) {
    const std::vector<std::string> parts = absl::StrSplit(key, '.');
    text += fmt::format("{} = {}\n", absl::StrJoin(parts, ".", append_part), format_toml_value(value));
  }
  return text;
}

}  // namespace

ControllerSettings list_controller_settings(const Fleet& fleet, const FleetSet& set, size_t rank) {
  const FleetController& controller = set.controllers.at(rank);
  const CredentialFiles credentials(fleet.get_credentials_directory(Role::kServer));
  std::vector<std::string> http_addresses;
  http_addresses.reserve(set.controllers.size());
  for (const FleetController& other : set.controllers)
    http_addresses.push_back(format_host_port(other.get_http_address()));
  ControllerSettings settings = {{"disks", set.disks},
                                 {"listen", format_listen_address(controller.address)},
                                 {"http_listen", format_listen_address(controller.get_http_address())},
                                 {"admin_listen", format_listen_address(controller.get_admin_address())},
                                 {"controllers", http_addresses},
                                 {"rank", std::to_string(rank)},
                                 {"tls.ca_file", credentials.ca_file},
                                 {"tls.certificate_file", credentials.certificate_file},
                                 {"tls.key_file", credentials.key_file}};
  if (!set.pod.empty()) settings.merge(list_pod_settings(fleet, set));
  if (count_controllers(fleet, controller.server) > 1) settings["resources.pin_threads"] = "false";
  for (const ControllerSettings* const overrides : {&fleet.settings, &set.settings}) {
    for (const auto& [key, value] : *overrides) settings[key] = value;
  }
  return settings;
}

ServerConfiguration configure_server(const Fleet& fleet, const FleetServer& server) {
  ServerConfiguration configuration;
  ControllerSettings disk_settings = {{"psk_file", fleet.disk_psk_file.string()}, {"server", server.name}};
  if (!server.rack.empty()) disk_settings["rack"] = server.rack;
  for (const auto& [port, device] : server.drives) {
    disk_settings[fmt::format("disks.{}.device", port)] = device;
    disk_settings[fmt::format("disks.{}.listen", port)] = format_listen_address({server.address, port});
    configuration.units.push_back(fmt::format("ecvol-diskd@{}", port));
  }
  if (!server.drives.empty()) configuration.files["diskd.toml"] = format_settings(disk_settings);
  for (const FleetSet& set : fleet.sets) {
    bool has_controller = false;
    for (size_t rank = 0; rank < set.controllers.size() && !set.disks.empty(); ++rank) {
      if (set.controllers[rank].server != server.name) continue;
      // No set's name has a colon.
      const std::string name = std::exchange(has_controller, true) ? fmt::format("{}:{}", set.name, rank) : set.name;
      configuration.files[name + ".toml"] = format_settings(list_controller_settings(fleet, set, rank));
      configuration.units.push_back("ecvold@" + name);
    }
  }
  return configuration;
}

}  // namespace ecvol
