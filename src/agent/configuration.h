// The settings of one socket of the agent, from its file and its command line.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/socket.h"
#include "nbd/attachment_option.h"
#include "nbd/tls.h"

namespace ecvol::agent {

inline constexpr char kDefaultConfigurationPath[] = "/etc/ecvol/agent.toml";

struct ConfigurationSource {
  std::string socket_path;  // Its file name without the extension selects the table [sockets.NAME].
  std::string file_path;    // Empty if there is no file.
  // The command line's values by their keys in the file, which they override. Only `controllers` has several.
  std::map<std::string, std::vector<std::string>> overrides;
};

struct Configuration {
  nbd::HostIdentity host;
  // The controllers, by the name of their set. Without a fleet there is one set, whose name is empty.
  std::map<std::string, std::vector<HostPort>> sets;
  std::shared_ptr<const nbd::TlsCredentials> tls_credentials;  // Null without TLS.
  std::string congestion_control = kDefaultCongestionControl;
  Duration request_timeout = 120s;  // Requests fail with EIO when the controller has answered none for this long.
};

// Also reads the TLS files. The errors name the file, the line and the key.
Result<Configuration> load_configuration(const ConfigurationSource& source);

}  // namespace ecvol::agent
