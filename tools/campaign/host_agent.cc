#include "tools/campaign/host_agent.h"

#include <algorithm>
#include <csignal>
#include <random>

#include "agent/client_process.h"
#include "process/text_file.h"

namespace ecvol::campaign {
namespace {

constexpr Duration kAgentExitTimeout = 60s;

std::filesystem::path get_key_path(const std::filesystem::path& directory) {
  return std::filesystem::absolute(directory) / "agent.psk";
}

}  // namespace

std::vector<std::string> get_agent_controller_arguments(const std::filesystem::path& directory) {
  return {"--set=tls.psk_file=" + get_key_path(directory).string(), "--set=tls.required=true",
          "--set=identity.campaign.volumes=*"};
}

Status write_agent_key(const std::filesystem::path& directory) {
  std::random_device device;
  std::string line = "campaign:";
  for (int index = 0; index < 8; ++index) line += fmt::format("{:08x}", device());
  return replace_text_file(get_key_path(directory), line + "\n");
}

void HostAgent::kill_processes() {
  kill_listener().IgnoreError();
  if (const std::optional<Process> worker = find_worker()) worker->send_signal(SIGKILL).IgnoreError();
}

Status HostAgent::start_listener() {
  std::vector<std::string> command = {cluster_.get_program_path("ecvol-agent"), "--listen", get_socket_path(),
                                      "--tls-psk-file", get_key_path(cluster_.get_directory())};
  for (const ClusterNode& node : cluster_.get_controllers())
    command.insert(command.end(), {"--controller", node.listen_address});
  Result<Process> listener =
      Process::spawn_process({.command = command, .log_path = get_log_path(), .is_bound_to_parent = true});
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return {};
}

Status HostAgent::kill_listener() {
  const std::optional<Process> listener = std::exchange(listener_, std::nullopt);
  if (!listener) return {};
  if (listener->wait_for_exit(0s))
    return make_error(ErrorCode::kInternal, "the agent's listener ended by itself; see {}", get_log_path().string());
  ECVOL_RETURN_IF_ERROR(listener->send_signal(SIGKILL));
  if (listener->wait_for_exit(kAgentExitTimeout)) return {};
  return {ErrorCode::kDeadlineExceeded, "the agent's listener still runs after SIGKILL"};
}

std::optional<Process> HostAgent::find_worker() const {
  for (const agent::WorkerProcess& worker : agent::list_workers()) {
    if (!worker.client_key.starts_with(fmt::format("{}-", getpid())) ||
        std::ranges::count(worker.command_line, get_socket_path().string()) == 0) {
      continue;
    }
    // The id may have been reused before the process was opened.
    Result<Process> process = Process::open_process(worker.process_id);
    if (process.ok() && read_command_line(worker.process_id) == worker.command_line) return *std::move(process);
  }
  return std::nullopt;
}

}  // namespace ecvol::campaign
