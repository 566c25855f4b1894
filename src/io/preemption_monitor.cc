#include "io/preemption_monitor.h"

#include <fcntl.h>

#include <array>

#include "io/thread_affinity.h"

namespace ecvol {
namespace {

Duration read_cpu_time(clockid_t cpu_clock) {
  timespec time{};
  clock_gettime(cpu_clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The file starts with "PID (NAME) STATE", and NAME has at most 15 bytes, which may be parentheses.
bool is_runnable(const FileDescriptor& stat_file) {
  std::array<char, 32> buffer{};
  const ssize_t length = pread(stat_file.get(), buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(length, 0));
  const size_t name_end = text.rfind(')');
  return name_end != std::string_view::npos && text.substr(name_end).starts_with(") R");
}

}  // namespace

Result<std::unique_ptr<PreemptionMonitor>> PreemptionMonitor::start(const std::vector<MonitoredLoop>& loops) {
  std::vector<PinnedThread> threads;
  threads.reserve(loops.size());
  for (const MonitoredLoop& monitored : loops) threads.push_back(monitored.thread);
  std::unique_ptr<PreemptionMonitor> monitor(new PreemptionMonitor(threads));
  for (const MonitoredLoop& monitored : loops) {
    Result<ThreadHandle> handle = start_with_future(*monitored.loop, open_current_thread()).get();
    if (!handle.ok()) return handle.status();
    monitor->handles_.push_back(*std::move(handle));
  }
  Result<std::unique_ptr<EventLoopThread>> thread =
      EventLoopThread::start({.name = "cpu-monitor", .loop = {.max_poll_duration = 0ns, .uses_io_uring = false}});
  if (!thread.ok()) return thread.status();
  monitor->thread_ = *std::move(thread);
  monitor->thread_->get_loop().post([self = monitor.get()] { self->check_threads(); });
  return monitor;
}

Task<Result<PreemptionMonitor::ThreadHandle>> PreemptionMonitor::open_current_thread() {
  ThreadHandle handle{.thread = pthread_self(),
                      .stat_file = FileDescriptor(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC))};
  const int error_number = handle.stat_file ? pthread_getcpuclockid(handle.thread, &handle.cpu_clock) : errno;
  if (error_number != 0)
    co_return make_system_error(ErrorCode::kFailedPrecondition, error_number, "cannot open /proc/thread-self/stat");
  co_return handle;
}

void PreemptionMonitor::check_threads() {
  Executor::get_current().start_timer(policy_.check_threads(get_time()), [this] { check_threads(); });
}

ThreadSample PreemptionMonitor::sample_thread(size_t thread_index) {
  // The clock of a running thread advances between any two reads, and they cost less than the file.
  const ThreadHandle& handle = handles_[thread_index];
  const Duration first_time = read_cpu_time(handle.cpu_clock);
  const Duration cpu_time = read_cpu_time(handle.cpu_clock);
  if (cpu_time != first_time) return {ThreadState::kRunning, cpu_time};
  return {is_runnable(handle.stat_file) ? ThreadState::kWaitingForCpu : ThreadState::kBlocked, cpu_time};
}

bool PreemptionMonitor::pin_thread(size_t thread_index, int cpu) {
  return set_thread_affinity(handles_[thread_index].thread, {cpu}).ok();
}

}  // namespace ecvol
