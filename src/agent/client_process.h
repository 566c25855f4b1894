// The processes that connect to the agent, their workers, and the markers that authorize a migration.
#pragma once

#include <filesystem>
#include <span>

#include "nbd/attachment_option.h"
#include "process/process.h"

namespace ecvol::agent {

// A worker's command line ends with this option and the key of its client.
inline constexpr std::string_view kWorkerOption = "--worker";

nbd::ProcessIdentity get_process_identity(const Process& process);
// PID-START_TIME, which is unique until the next boot.
std::string format_process_key(const nbd::ProcessIdentity& process);
// Fails with kNotFound if that process has ended, and with another code if that is unknown.
Result<Process> open_client_process(std::string_view key);

struct WorkerProcess {
  int process_id = 0;
  std::string client_key;
  std::vector<std::string> command_line;
};
// The workers of all sockets of this machine.
std::vector<WorkerProcess> list_workers();

struct GuestArguments {
  std::string uuid;  // Empty if the process is no guest.
  bool has_incoming_option = false;
};
GuestArguments parse_guest_arguments(std::span<const std::string> command_line);
// Returns it in lower case.
Result<std::string> parse_guest_uuid(std::string_view text);

// The file that announces the destination of a migration. The first worker of that guest renames it to the path with
// its client's key, where the workers of the guest's other sockets find it.
std::filesystem::path get_incoming_marker_path(const std::filesystem::path& directory, const std::string& uuid,
                                               const std::string& client_key = {});

}  // namespace ecvol::agent
