#include "agent/client_process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

namespace ecvol::agent {

nbd::ProcessIdentity get_process_identity(const Process& process) {
  return {.boot_id = read_boot_id(),
          .pid = static_cast<uint32_t>(process.get_id()),
          .start_time = process.get_start_time()};
}

std::string format_process_key(const nbd::ProcessIdentity& process) {
  return fmt::format("{}-{}", process.pid, process.start_time);
}

Result<Process> open_client_process(std::string_view key) {
  int process_id = 0;
  if (!absl::SimpleAtoi(std::string(key.substr(0, key.find('-'))), &process_id))
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not PID-START_TIME", key);
  Result<Process> process = Process::open_process(process_id);
  if (!process.ok() || format_process_key(get_process_identity(*process)) == key) return process;
  return make_error(ErrorCode::kNotFound, "process {} has ended, and another one has its id", process_id);
}

std::vector<WorkerProcess> list_workers() {
  std::vector<WorkerProcess> workers;
  std::error_code error;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc", error)) {
    WorkerProcess worker;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &worker.process_id)) continue;
    worker.command_line = read_command_line(worker.process_id);
    if (worker.command_line.size() < 3 || worker.command_line.end()[-2] != kWorkerOption) continue;
    worker.client_key = worker.command_line.back();
    workers.push_back(std::move(worker));
  }
  return workers;
}

GuestArguments parse_guest_arguments(std::span<const std::string> command_line) {
  GuestArguments guest;
  for (size_t index = 1; index + 1 < command_line.size(); ++index) {
    // QEMU accepts each option with one hyphen or two.
    const std::string& argument = command_line[index];
    const std::string option = argument.substr(argument.starts_with("--") ? 1 : 0);
    if (option == "-uuid") guest.uuid = parse_guest_uuid(command_line[index + 1]).value_or("");
    if (option == "-incoming") guest.has_incoming_option = true;
  }
  return guest;
}

Result<std::string> parse_guest_uuid(std::string_view text) {
  constexpr std::string_view kPattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
  const auto is_match = [](char character, char expected) {
    return expected == '-' ? character == '-' : absl::ascii_isxdigit(character);
  };
  std::string uuid = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  if (std::ranges::equal(uuid, kPattern, is_match)) return uuid;
  return make_error(ErrorCode::kInvalidArgument, "'{:.64}' is not a UUID of the form {}", text, kPattern);
}

std::filesystem::path get_incoming_marker_path(const std::filesystem::path& directory, const std::string& uuid,
                                               const std::string& client_key) {
  return directory / ("incoming." + uuid + (client_key.empty() ? "" : "." + client_key));
}

}  // namespace ecvol::agent
