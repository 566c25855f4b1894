#include "daemon/hook_runner.h"

#include <sys/wait.h>

#include <csignal>

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxQueuedInvocationCount = 256;
constexpr Duration kStopTimeout = 2s;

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
      event_log_.record_event({EventSeverity::kWarning, "hook_failed", get_message(status)});
    }
  }
}

Status HookRunner::run_program(const HookOptions& options, const Environment& variables) {
  const Result<pid_t> process_id = start_child_process(
      {.path = options.program, .name = options.program, .variables = variables, .leads_process_group = true});
  ECVOL_RETURN_IF_ERROR(process_id.status());
  const TimePoint start_time = Clock::now();
  int wait_status = 0;
  while (waitpid(*process_id, &wait_status, WNOHANG) == 0) {
    if (Clock::now() >= std::min(start_time + options.timeout, stop_deadline_.load())) {
      kill(-*process_id, SIGKILL);
      waitpid(*process_id, &wait_status, 0);
      return make_error(ErrorCode::kDeadlineExceeded, "'{}' was killed after {:.1f} s", options.program,
                        to_seconds(Clock::now() - start_time));
    }
    std::this_thread::sleep_for(5ms);
  }
  if (WIFSIGNALED(wait_status)) {
    return make_error(ErrorCode::kUnknown, "'{}' ended with signal {}", options.program, WTERMSIG(wait_status));
  }
  if (wait_status == 0) return {};
  return make_error(ErrorCode::kUnknown, "'{}' exited with status {}", options.program, WEXITSTATUS(wait_status));
}

}  // namespace ecvol
