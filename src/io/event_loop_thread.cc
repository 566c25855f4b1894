#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "io/event_loop.h"
#include "io/thread_affinity.h"

namespace ecvol {
namespace {

constexpr size_t kMaxThreadNameLength = 15;
constexpr Duration kTimeSlice = 400us;
// A yield forfeits the rest of the slice, so a long one puts a cooperative loop behind its neighbour.
constexpr Duration kCooperativeTimeSlice = 4ms;

// The new thread inherits a mask that blocks every signal except those of faults and profilers.
std::thread start_thread_without_signals(Callback body) {
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGPROF}) sigdelset(&blocked_signals, signal);
  pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_signals);
  std::thread thread(std::move(body));
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

// From Linux 6.12 a thread with a short time slice preempts others sooner, and delays them less. Older kernels ignore
// it.
void set_time_slice(Duration slice) {
  // glibc 2.36 has no sched_setattr(), and the kernel's header for its argument conflicts with <sched.h>.
  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t runtime = 0;
    uint64_t deadline = 0;
    uint64_t period = 0;
  } attributes;
  attributes.runtime = slice.count();
  static_assert(sizeof(attributes) == 48);
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

Status set_scheduling_policy(pthread_t thread, SchedulingPolicy policy) {
  if (policy == SchedulingPolicy::kNormal) return {};
  const sched_param parameters{};
  const int error_number =
      pthread_setschedparam(thread, policy == SchedulingPolicy::kIdle ? SCHED_IDLE : SCHED_BATCH, &parameters);
  if (error_number == 0) return {};
  return make_system_error(ErrorCode::kFailedPrecondition, error_number, "cannot set the scheduling policy");
}

}  // namespace

Result<std::unique_ptr<EventLoopThread>> EventLoopThread::start(EventLoopThreadOptions options) {
  // The new thread creates its loop, because closing an io_uring interrupts a system call of its creator with EINTR.
  std::promise<Result<std::unique_ptr<EventLoop>>> creation;
  std::future<Result<std::unique_ptr<EventLoop>>> creation_result = creation.get_future();
  std::thread loop_thread = start_thread_without_signals([&options, creation = std::move(creation)]() mutable {
    Result<std::unique_ptr<EventLoop>> new_loop = EventLoop::create(options.loop);
    EventLoop* const runnable_loop = new_loop.ok() ? new_loop->get() : nullptr;
    set_time_slice(options.loop.is_cooperative ? kCooperativeTimeSlice : kTimeSlice);
    creation.set_value(std::move(new_loop));
    if (runnable_loop != nullptr) runnable_loop->run();
  });
  Result<std::unique_ptr<EventLoop>> loop = creation_result.get();
  if (!loop.ok()) {
    loop_thread.join();
    return loop.status();
  }
  std::unique_ptr<EventLoopThread> thread(new EventLoopThread);
  thread->loop_ = std::move(*loop);
  thread->thread_ = std::move(loop_thread);
  const pthread_t handle = thread->thread_.native_handle();
  pthread_setname_np(handle, options.name.substr(0, kMaxThreadNameLength).c_str());
  ECVOL_RETURN_IF_ERROR(set_thread_affinity(handle, options.cpus));
  ECVOL_RETURN_IF_ERROR(set_scheduling_policy(handle, options.scheduling_policy));
  return thread;
}

void EventLoopThread::stop() {
  if (!thread_.joinable()) return;
  loop_->stop();
  thread_.join();
}

Status set_allowed_cpus(const std::vector<int>& cpus) {
  return set_thread_affinity(pthread_self(), cpus);
}

std::vector<int> get_allowed_cpus() {
  cpu_set_t mask;
  ECVOL_CHECK(sched_getaffinity(0, sizeof(mask), &mask) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace ecvol
