// The settings of ecvold. docs/configuration.md describes each key.
#pragma once

#include <spdlog/common.h>

#include <string>
#include <vector>

#include "admin/client.h"
#include "daemon/access_policy.h"
#include "daemon/resources.h"
#include "io/socket.h"
#include "nbd/server.h"

namespace ecvol {

struct HookOptions {
  std::string program;  // Empty runs no hook.
  Duration timeout = 30s;
};

// The sets of a pod share its blank drives.
struct PodOptions {
  std::vector<std::string> drives;       // SERVER=nbd://HOST:PORT, for the used and the blank ones. It may be empty.
  std::vector<std::string> controllers;  // The `http_address` of the other sets' controllers.
  Duration server_timeout = 15min;       // A silent server's members are replaced after this time.
};

struct Configuration {
  std::vector<std::string> disks;
  std::string disk_psk_file;  // Empty connects to disk servers in plain text.
  bool uses_remote_decoding = true;
  std::string listen_address = "127.0.0.1:10809";
  std::string congestion_control = kDefaultCongestionControl;
  std::string socket_path = kDefaultAdminSocketPath;
  std::string state_directory;           // Empty selects the directory of the admin socket.
  std::string http_address;              // Empty disables the monitoring listener.
  std::string admin_address;             // Empty disables the admin API over TLS.
  std::vector<std::string> controllers;  // The `http_address` of each controller of the set, by rank. It may be empty.
  Duration failback_delay = 60s;         // Zero disables the failback.
  spdlog::level::level_enum log_level = spdlog::level::info;
  HookOptions hook;
  PodOptions pod;
  EngineOptions engine{.client_silence_timeout = 4s};
  ResourceOptions resources;
  NbdServerOptions nbd;
  AccessPolicy access;
};

struct ConfigurationSource {
  std::string file_path;               // Empty reads no file.
  std::vector<std::string> overrides;  // KEY=VALUE, applied after the file.
  std::vector<std::string> disks;      // If not empty, replaces the file's list.
  ResourceOptions default_resources;
  uint64_t memory_limit = 0;  // The checksum cache takes up to a quarter of it by default.
};

// An error names the file and line, the key and the value.
Result<Configuration> load_configuration(const ConfigurationSource& source);
// Every effective setting, as a configuration file.
std::string format_configuration(Configuration configuration);
// The keys that differ and that a reload does not apply.
std::vector<std::string> list_keys_needing_restart(Configuration running, Configuration loaded);

bool has_tls(const NbdTlsOptions& tls);
// Whether a client can prove an identity.
bool has_client_credentials(const NbdTlsOptions& tls);
// Fails with kPermissionDenied if `listen_address` is not loopback, and no remote client could be admitted.
Result<SocketAddress> resolve_listen_address(const Configuration& configuration);

}  // namespace ecvol
