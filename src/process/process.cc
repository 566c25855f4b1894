#include "process/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>
#include <thread>

#include "process/text_file.h"

namespace ecvol {
namespace {

constexpr int kExecFailureStatus = 127;
// Indexes into the result of read_stat_fields().
constexpr size_t kStateField = 0;
constexpr size_t kStartTimeField = 19;

// The fields of /proc/PID/stat that follow the command name. Empty if the process does not exist.
std::vector<std::string> read_stat_fields(int process_id) {
  const std::string text = read_text_file(fmt::format("/proc/{}/stat", process_id));
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return {};
  return absl::StrSplit(text.substr(name_end + 2), ' ');
}

int open_process_descriptor(int process_id) {
  return static_cast<int>(syscall(SYS_pidfd_open, process_id, 0));
}

struct ChildSettings {
  std::vector<char*> arguments;
  int output_descriptor = -1;
  std::optional<cpu_set_t> affinity;
  std::optional<pid_t> parent_id;
};

// Runs in the parent's address space, so it makes system calls only.
[[noreturn]] void execute_child(const ChildSettings& settings) {
  // The scheduler may treat each session as one group, which hides thread priorities from the other processes. So only
  // a process that outlives its parent's terminal gets a session of its own.
  if (settings.parent_id) {
    setpgid(0, 0);
  } else {
    setsid();
  }
  if (settings.parent_id && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != *settings.parent_id)) {
    _exit(kExecFailureStatus);
  }
  if (settings.affinity) sched_setaffinity(0, sizeof(cpu_set_t), &*settings.affinity);
  dup2(settings.output_descriptor, STDOUT_FILENO);
  dup2(settings.output_descriptor, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  const sigset_t no_signals{};
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &no_signals, nullptr, sizeof(uint64_t));
  execv(settings.arguments[0], settings.arguments.data());
  _exit(kExecFailureStatus);
}

// posix_spawn() cannot set the parent-death signal, and fork() would write-protect the memory of a load generator that
// is measuring latency.
Result<pid_t> start_child(const SpawnOptions& options, int output_descriptor) {
  if (access(options.command[0].c_str(), X_OK) != 0) {
    return make_error(ErrorCode::kNotFound, "cannot execute '{}': {}", options.command[0], std::strerror(errno));
  }
  ChildSettings settings{.output_descriptor = output_descriptor};
  for (const std::string& argument : options.command) settings.arguments.push_back(const_cast<char*>(argument.c_str()));
  settings.arguments.push_back(nullptr);
  if (options.is_bound_to_parent) settings.parent_id = getpid();
  if (!options.cpus.empty()) settings.affinity.emplace();
  for (const int cpu : options.cpus) CPU_SET(cpu, &*settings.affinity);

  const pid_t process_id = vfork();  // NOLINT(bugprone-unsafe-functions): see the comment above.
  if (process_id == 0) execute_child(settings);
  if (process_id > 0) return process_id;
  return make_error(ErrorCode::kResourceExhausted, "cannot start '{}': {}", options.command[0], std::strerror(errno));
}

int reap_child(pid_t process_id) {
  int wait_status = 0;
  while (waitpid(process_id, &wait_status, 0) < 0 && errno == EINTR) {
  }
  return wait_status;
}

}  // namespace

Process::Process(int id) : Process(id, open_process_descriptor(id)) {}

// The descriptor is opened first: if the identity that is read afterwards matches, the descriptor refers to it.
Process::Process(int id, int descriptor) : id_(id), descriptor_(descriptor) {
  const std::vector<std::string> fields = read_stat_fields(id);
  if (descriptor_ < 0 || fields.size() <= kStartTimeField || !absl::SimpleAtoi(fields[kStartTimeField], &start_time_))
    return;
  identity_ = fmt::format("{} {} {}\n", id, start_time_, read_boot_id());
}

Process::Process(Process&& other) noexcept
    : id_(other.id_),
      descriptor_(std::exchange(other.descriptor_, -1)),
      start_time_(other.start_time_),
      identity_(std::move(other.identity_)) {}

Process& Process::operator=(Process&& other) noexcept {
  std::swap(id_, other.id_);
  std::swap(descriptor_, other.descriptor_);
  std::swap(start_time_, other.start_time_);
  std::swap(identity_, other.identity_);
  return *this;
}

Process::~Process() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<Process> Process::spawn_process(const SpawnOptions& options) {
  const int log_descriptor = open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log_descriptor < 0) {
    return make_error(ErrorCode::kUnavailable, "cannot open '{}': {}", options.log_path.string(), std::strerror(errno));
  }
  const absl::Cleanup close_log = [&] { close(log_descriptor); };
  // The kernel sends the parent-death signal when the creating thread ends, so that thread lives as long as the child.
  std::promise<Result<Process>> promise;
  std::future<Result<Process>> future = promise.get_future();
  std::thread([options, log_descriptor, result = std::move(promise)]() mutable {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
    const Result<pid_t> process_id = start_child(options, log_descriptor);
    if (!process_id.ok()) return result.set_value(process_id.status());
    result.set_value(Process(*process_id));
    reap_child(*process_id);
  }).detach();
  return future.get();
}

std::optional<Process> Process::find_process(const std::string& identity) {
  int id = 0;
  if (!absl::SimpleAtoi(identity.substr(0, identity.find(' ')), &id)) return std::nullopt;
  Process process(id);
  if (process.identity_ != identity || process.wait_for_exit(0s)) return std::nullopt;
  return process;
}

Result<Process> Process::open_process(int id) {
  const int descriptor = open_process_descriptor(id);
  // The id of a thread gives EINVAL, or ENOENT since Linux 6.15.
  if (descriptor < 0 && errno != ESRCH && errno != EINVAL && errno != ENOENT)
    return make_error(ErrorCode::kUnavailable, "cannot open process {}: {}", id, std::strerror(errno));
  Process process(id, descriptor);
  if (descriptor < 0 || process.wait_for_exit(0s)) return make_error(ErrorCode::kNotFound, "process {} has ended", id);
  if (process.identity_.empty()) return make_error(ErrorCode::kUnavailable, "cannot read /proc/{}/stat", id);
  return process;
}

bool Process::is_paused() const {
  const std::vector<std::string> fields = read_stat_fields(id_);
  return !fields.empty() && fields[kStateField] == "T";
}

Status Process::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, descriptor_, signal_number, nullptr, 0) == 0 || errno == ESRCH) return {};
  return make_error(ErrorCode::kPermissionDenied, "cannot send signal {} to process {}: {}", signal_number, id_,
                    std::strerror(errno));
}

bool Process::wait_for_exit(Duration timeout) const {
  pollfd entry{.fd = descriptor_, .events = POLLIN};
  const int timeout_milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return TEMP_FAILURE_RETRY(poll(&entry, 1, timeout_milliseconds)) > 0;
}

std::string read_boot_id() {
  return std::string(absl::StripAsciiWhitespace(read_text_file("/proc/sys/kernel/random/boot_id")));
}

std::vector<std::string> read_command_line(int process_id) {
  std::vector<std::string> arguments =
      absl::StrSplit(read_text_file(fmt::format("/proc/{}/cmdline", process_id)), '\0');
  if (arguments.back().empty()) arguments.pop_back();
  return arguments;
}

Result<std::string> run_command(const std::vector<std::string>& command) {
  const int output_descriptor = memfd_create("command-output", MFD_CLOEXEC);
  if (output_descriptor < 0) return make_error(ErrorCode::kResourceExhausted, "memfd_create: {}", std::strerror(errno));
  const absl::Cleanup close_output = [&] { close(output_descriptor); };
  const Result<pid_t> process_id = start_child({.command = command, .is_bound_to_parent = true}, output_descriptor);
  if (!process_id.ok()) return process_id.status();
  const int wait_status = reap_child(*process_id);
  std::string output = read_text_file(fmt::format("/proc/self/fd/{}", output_descriptor));
  if (wait_status == 0) return output;
  return make_error(ErrorCode::kFailedPrecondition, "'{}' ended with {} {}: {}", command[0],
                    WIFEXITED(wait_status) ? "exit status" : "signal",
                    WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : WTERMSIG(wait_status),
                    std::string(absl::StripAsciiWhitespace(output)));
}

}  // namespace ecvol
