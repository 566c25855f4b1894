// Processes that can be found again, and signalled safely, by a later process.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/status.h"

namespace ecvol {

struct SpawnOptions {
  std::vector<std::string> command;  // The first element is the program's path.
  std::filesystem::path log_path;    // Standard output and standard error are appended to it.
  std::vector<int> cpus;             // Empty inherits the caller's affinity.
  bool is_bound_to_parent = false;   // The child gets SIGKILL when this process ends.
};

// Holds a pidfd, so a signal never reaches a process that has reused the process id.
class Process {
 public:
  // The child runs in its own session, inherits no descriptor, and is reaped in the background.
  static Result<Process> spawn_process(const SpawnOptions& options);
  // Returns nothing unless the process that get_identity() described is still running.
  static std::optional<Process> find_process(const std::string& identity);
  // Fails with kNotFound if no such process is running, and with another code if that is unknown.
  static Result<Process> open_process(int id);

  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  ~Process();

  int get_id() const { return id_; }
  // The process id, the start time and the boot id, which together are never reused.
  const std::string& get_identity() const { return identity_; }
  // In clock ticks since the boot.
  uint64_t get_start_time() const { return start_time_; }
  // Becomes readable when the process ends.
  int get_descriptor() const { return descriptor_; }
  bool is_paused() const;
  // Succeeds if the process has already ended.
  Status send_signal(int signal_number) const;
  // Returns false if the process is still running after `timeout`.
  bool wait_for_exit(Duration timeout) const;

 private:
  explicit Process(int id);
  Process(int id, int descriptor);

  int id_;
  int descriptor_;
  uint64_t start_time_ = 0;
  std::string identity_;
};

std::string read_boot_id();
// The arguments of a process, from argv[0]. Empty if it has ended.
std::vector<std::string> read_command_line(int process_id);

// Runs `command` to its end and returns its standard output and standard error. A nonzero exit status is an error.
Result<std::string> run_command(const std::vector<std::string>& command);

}  // namespace ecvol
