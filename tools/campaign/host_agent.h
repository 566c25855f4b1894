// The ecvol-agent through which the campaign's clients reach the set, with TLS.
#pragma once

#include "tools/cluster/local_cluster.h"

namespace ecvol::campaign {

// The controllers' arguments for the key that write_agent_key() creates.
std::vector<std::string> get_agent_controller_arguments(const std::filesystem::path& directory);
Status write_agent_key(const std::filesystem::path& directory);

class HostAgent {
 public:
  explicit HostAgent(const LocalCluster& cluster) : cluster_(cluster) {}

  std::filesystem::path get_socket_path() const { return cluster_.get_directory() / "agent.sock"; }
  std::filesystem::path get_log_path() const { return cluster_.get_directory() / "agent.log"; }
  Status start_listener();
  // Fails if the listener has ended by itself.
  Status kill_listener();
  void kill_processes();
  // The worker of this process, unless it was killed and no client has connected since.
  std::optional<Process> find_worker() const;

 private:
  const LocalCluster& cluster_;
  std::optional<Process> listener_;
};

}  // namespace ecvol::campaign
