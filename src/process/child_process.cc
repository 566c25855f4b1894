#include "process/child_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>

#include <csignal>
#include <vector>

#include "io/file_descriptor.h"

namespace ecvol {
namespace {

std::vector<std::string> list_assignments(Environment variables) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view assignment = *entry;
    const size_t separator_index = assignment.find('=');
    variables.emplace(assignment.substr(0, separator_index), assignment.substr(separator_index + 1));
  }
  std::vector<std::string> assignments;
  assignments.reserve(variables.size());
  for (const auto& [name, value] : variables) assignments.push_back(fmt::format("{}={}", name, value));
  return assignments;
}

void add_file_actions(posix_spawn_file_actions_t& actions, const ChildProcessOptions& options) {
  if (options.passed_descriptor) {
    posix_spawn_file_actions_adddup2(&actions, *options.passed_descriptor, kPassedDescriptor);
  }
  for (int stream = STDIN_FILENO; stream <= (options.discards_output ? STDERR_FILENO : STDIN_FILENO); ++stream) {
    posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, kPassedDescriptor + (options.passed_descriptor ? 1 : 0));
}

void set_attributes(posix_spawnattr_t& attributes, const ChildProcessOptions& options) {
  sigset_t signals;
  (options.blocks_signals ? sigfillset : sigemptyset)(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                                            (options.leads_process_group ? POSIX_SPAWN_SETPGROUP : 0));
}

}  // namespace

Result<pid_t> start_child_process(ChildProcessOptions options) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_settings = [&] {
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
  };
  add_file_actions(actions, options);
  set_attributes(attributes, options);

  std::vector<std::string> assignments = list_assignments(options.variables);
  std::vector<char*> environment;
  environment.reserve(assignments.size() + 1);
  for (std::string& assignment : assignments) environment.push_back(assignment.data());
  environment.push_back(nullptr);

  std::vector<char*> arguments = {options.name.data()};
  for (std::string& argument : options.arguments) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, options.path.c_str(), &actions, &attributes, arguments.data(), environment.data());
  if (error_number == 0) return process_id;
  return make_system_error(ErrorCode::kUnavailable, error_number, fmt::format("cannot start '{}'", options.path));
}

}  // namespace ecvol
