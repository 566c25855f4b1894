// The fleet of a LocalCluster with servers: its file, its credentials and its controllers' settings.
#include <absl/strings/str_join.h>

#include <algorithm>
#include <random>

#include "credentials/certificate_authority.h"
#include "fleet/server_configuration.h"
#include "process/text_file.h"
#include "tools/cluster/local_cluster.h"

namespace ecvol {

std::vector<std::string> LocalCluster::list_member_uris(uint32_t set_index) const {
  const size_t member_count = options_.data_count + options_.parity_count;
  std::vector<std::string> uris;
  uris.reserve(member_count);
  for (size_t index = 0; index < member_count; ++index)
    uris.push_back(disks_[set_index * member_count + index].get_uri());
  return uris;
}

Fleet LocalCluster::describe_fleet() const {
  Fleet fleet{.credentials_root = directory_ / "credentials", .disk_psk_file = get_key_path()};
  for (uint32_t index = 0; index < options_.server_count; ++index) {
    FleetServer& server = fleet.servers.emplace_back(fmt::format("server{}", index), host_);
    for (const ClusterNode& disk : disks_) {
      if (disk.server == server.name) server.drives[parse_host_port(disk.listen_address)->port] = disk.file_path;
    }
  }
  for (uint32_t index = 0; index < options_.set_count; ++index) {
    fleet.sets.push_back({.name = fmt::format("set{}", index),
                          .pod = fleet.servers[0].pod,
                          .data_count = options_.data_count,
                          .parity_count = options_.parity_count,
                          .disks = list_member_uris(index)});
  }
  for (const ClusterNode& node : controllers_)
    fleet.sets[node.set_index].controllers.push_back({node.server, *parse_host_port(node.listen_address)});
  return fleet;
}

Status LocalCluster::create_fleet_files() const {
  std::random_device random;
  std::string key = "pod:";
  for (int index = 0; index < 8; ++index) key += fmt::format("{:08x}", random());
  ECVOL_RETURN_IF_ERROR(store_text_file(get_key_path(), key + "\n", 0600));
  const Fleet fleet = describe_fleet();
  const std::filesystem::path authority = fleet.credentials_root / "authority";
  ECVOL_RETURN_IF_ERROR(create_authority(authority));
  for (const Role role : {Role::kOperator, Role::kViewer, Role::kHost, Role::kServer}) {
    const CertificateRequest request{.name = role == Role::kServer ? host_ : get_role_name(role), .role = role};
    ECVOL_RETURN_IF_ERROR(issue_certificate(authority, request, fleet.get_credentials_directory(role)).status());
  }
  std::string text =
      fmt::format("credentials = {}\ndisk_psk_file = {}\n", format_toml_value(fleet.credentials_root.string()),
                  format_toml_value(fleet.disk_psk_file.string()));
  for (const FleetServer& server : fleet.servers) text += format_server_table(server);
  for (const FleetSet& set : fleet.sets) text += format_set_table(fleet, set);
  return replace_text_file(get_fleet_path(), text);
}

// As `ecvol fleet configure` would write them, except that local clients need no credentials.
std::vector<std::string> LocalCluster::list_fleet_arguments(const ClusterNode& controller) const {
  const Fleet fleet = describe_fleet();
  const FleetSet& set = fleet.sets[controller.set_index];
  const size_t rank = (std::ranges::find(controllers_, controller.name, &ClusterNode::name) - controllers_.begin()) %
                      set.controllers.size();
  std::vector<std::string> arguments = {"--set=access.anonymous=loopback"};
  for (const auto& [key, value] : list_controller_settings(fleet, set, rank)) {
    const auto* const text = std::get_if<std::string>(&value);
    arguments.push_back(fmt::format(
        "--set={}={}", key, text != nullptr ? *text : absl::StrJoin(std::get<std::vector<std::string>>(value), ",")));
  }
  return arguments;
}

}  // namespace ecvol
