// The servers, drives and sets that fleet.toml lists. docs/fleet.md describes the file.
#pragma once

#include <filesystem>
#include <map>

#include "configuration/toml_file.h"
#include "credentials/role.h"
#include "io/socket.h"

namespace ecvol {

inline constexpr char kDefaultFleetPath[] = "/etc/ecvol/fleet.toml";

// By the keys of ecvold's configuration, such as "engine.spare_timeout".
using ControllerSettings = std::map<std::string, SettingValue>;

struct FleetServer {
  // As a set names the drive.
  std::string format_disk_address(uint16_t port) const { return "nbd://" + format_host_port({address, port}); }
  bool has_disk(const std::string& disk_address) const;

  std::string name;
  std::string address;  // A host name or an IP address.
  std::string pod = "default";
  std::string rack{};
  std::map<uint16_t, std::string> drives{};  // The device paths, by the ports of their disk servers.
};

struct FleetController {
  static constexpr uint16_t kHttpPortOffset = 1000;
  static constexpr uint16_t kAdminPortOffset = 2000;

  HostPort get_http_address() const { return {address.host, static_cast<uint16_t>(address.port - kHttpPortOffset)}; }
  HostPort get_admin_address() const { return {address.host, static_cast<uint16_t>(address.port - kAdminPortOffset)}; }

  std::string server;
  HostPort address;  // Of its NBD server.
};

struct FleetSet {
  std::string name;
  std::string pod{};  // Empty unless `disks` are drives of disk servers.
  uint32_t data_count = 10;
  uint32_t parity_count = 2;
  std::vector<std::string> disks{};            // The members at its creation. Empty if it is configured by hand.
  std::vector<FleetController> controllers{};  // By rank.
  ControllerSettings settings{};
};

struct Fleet {
  // An error lists the names that exist.
  Result<const FleetServer*> find_server(const std::string& name) const;
  Result<const FleetSet*> find_set(const std::string& name) const;
  std::filesystem::path get_credentials_directory(Role role) const { return credentials_root / get_role_name(role); }

  std::filesystem::path credentials_root = "/etc/ecvol/credentials";
  std::filesystem::path disk_psk_file = "/etc/ecvol/disks.psk";
  ControllerSettings settings{};
  // Both are in the order of the file.
  std::vector<FleetServer> servers{};
  std::vector<FleetSet> sets{};
};

// An error names the file, the line and the key.
Result<Fleet> load_fleet(const std::string& path);
// Tables of the file. The set's drives are those of `fleet`.
std::string format_server_table(const FleetServer& server);
std::string format_set_table(const Fleet& fleet, const FleetSet& set);

}  // namespace ecvol
