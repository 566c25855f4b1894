#include "daemon/hook_runner.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxQueuedInvocationCount = 256;
constexpr Duration kStopTimeout = 2s;

// The child leads its own process group, and inherits no signal settings and no descriptor above standard error.
Result<pid_t> spawn_program(std::string program, const Environment& variables) {
  std::vector<std::string> assignments;
  for (const auto& [name, value] : variables) assignments.push_back(fmt::format("{}={}", name, value));
  std::vector<char*> environment;
  environment.reserve(assignments.size());
  for (std::string& assignment : assignments) environment.push_back(assignment.data());
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view assignment = *entry;
    if (!variables.contains(std::string(assignment.substr(0, assignment.find('='))))) environment.push_back(*entry);
  }
  environment.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigaddset(&signals, SIGPIPE);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  char* const arguments[] = {program.data(), nullptr};
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, program.c_str(), &actions, &attributes, arguments, environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(ErrorCode::kFailedPrecondition, error_number, "did not start");
  return process_id;
}

}  // namespace

HookRunner::HookRunner(HookOptions options, EventLog& event_log)
    : event_log_(event_log), options_(std::move(options)), worker_([this] { run_invocations(); }) {}

HookRunner::~HookRunner() {
  {
    const std::lock_guard lock(mutex_);
    stop_deadline_ = Clock::now() + kStopTimeout;
  }
  changed_.notify_one();
  worker_.join();
}

void HookRunner::set_options(HookOptions options) {
  const std::lock_guard lock(mutex_);
  options_ = std::move(options);
}

void HookRunner::queue_invocation(Environment variables) {
  const std::lock_guard lock(mutex_);
  if (invocations_.size() == kMaxQueuedInvocationCount) invocations_.pop_front();
  invocations_.push_back(std::move(variables));
  changed_.notify_one();
}

void HookRunner::run_invocations() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !invocations_.empty() || stop_deadline_.load() != kNoDeadline; });
    if (invocations_.empty() || Clock::now() >= stop_deadline_.load()) return;
    const Environment variables = std::move(invocations_.front());
    invocations_.pop_front();
    const HookOptions options = options_;
    lock.unlock();
    if (options.program.empty()) continue;
    if (const Status status = run_program(options, variables); !status.ok()) {
      event_log_.record_event(
          {EventSeverity::kWarning, "hook_failed", fmt::format("'{}' {}", options.program, get_message(status))});
    }
  }
}

Status HookRunner::run_program(const HookOptions& options, const Environment& variables) {
  const Result<pid_t> process_id = spawn_program(options.program, variables);
  ECVOL_RETURN_IF_ERROR(process_id.status());
  const TimePoint start_time = Clock::now();
  int wait_status = 0;
  while (waitpid(*process_id, &wait_status, WNOHANG) == 0) {
    if (Clock::now() >= std::min(start_time + options.timeout, stop_deadline_.load())) {
      kill(-*process_id, SIGKILL);
      waitpid(*process_id, &wait_status, 0);
      return make_error(ErrorCode::kDeadlineExceeded, "was killed after {:.1f} s",
                        to_seconds(Clock::now() - start_time));
    }
    std::this_thread::sleep_for(5ms);
  }
  if (WIFSIGNALED(wait_status)) return make_error(ErrorCode::kUnknown, "ended with signal {}", WTERMSIG(wait_status));
  if (wait_status != 0) return make_error(ErrorCode::kUnknown, "exited with status {}", WEXITSTATUS(wait_status));
  return {};
}

}  // namespace ecvol
