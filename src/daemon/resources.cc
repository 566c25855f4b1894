#include "daemon/resources.h"

#include <unistd.h>

#include <algorithm>

namespace ecvol {

ResourceOptions choose_resources(size_t cpu_count, uint64_t free_memory_bytes) {
  // Thread counts are stated for the reference CPU count, and scale in proportion up to twice that.
  constexpr size_t kReferenceCpuCount = 26;
  const auto scale_count = [&](size_t reference_count) {
    const size_t product = reference_count * std::min(cpu_count, 2 * kReferenceCpuCount);
    return static_cast<uint32_t>(std::max<size_t>(1, (product + kReferenceCpuCount / 2) / kReferenceCpuCount));
  };
  return {
      .foreground_thread_count = scale_count(8),
      .destage_thread_count = scale_count(8),
      .rebuild_thread_count = scale_count(10),
      // With few CPUs, a polling thread delays the thread that it waits for.
      .foreground_poll_duration = cpu_count >= 8 ? EventLoopOptions().max_poll_duration : Duration::zero(),
      .background_poll_duration = Duration::zero(),
      .destage_policy = SchedulingPolicy::kNormal,
      .rebuild_policy = SchedulingPolicy::kNormal,
      .reserved_pool_bytes = std::min({cpu_count * 16 * kMiB, 512 * kMiB, free_memory_bytes / 32}),
  };
}

ResourceOptions choose_resources_for_machine() {
  return choose_resources(get_allowed_cpus().size(), sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

Status DaemonThreads::start_threads(const ResourceOptions& options) {
  constexpr SchedulingPolicy kNormal = SchedulingPolicy::kNormal;
  const std::vector<int> cpus = get_allowed_cpus();
  size_t next = 0;
  std::vector<Executor*> singletons;
  const auto add = [&](const std::string& role, uint32_t count, Duration poll, SchedulingPolicy policy, bool pin, std::vector<Executor*>& executors) {
    for (uint32_t index = 0; index < count; ++index) {
      auto thread = EventLoopThread::start({.name = fmt::format("{}-{}", role, index),
                                .cpus = pin ? std::vector<int>{cpus[next++ % cpus.size()]} : std::vector<int>{},
                                .scheduling_policy = policy,
                                .loop = {.max_poll_duration = poll}});
      executors.push_back(&(*thread)->get_loop());
      threads_.push_back(*std::move(thread));
    }
  };
  add("service", 1, 0ns, kNormal, false, singletons);
  add("control", 1, 0ns, kNormal, false, singletons);
  executors_.control = singletons.back();
  add("foreground", options.foreground_thread_count, options.foreground_poll_duration, SchedulingPolicy(0), 1, executors_.foreground);
  add("destage", options.destage_thread_count, options.background_poll_duration, options.destage_policy, 1, executors_.destage);
  add("rebuild", options.rebuild_thread_count, options.background_poll_duration, options.rebuild_policy, 1, executors_.rebuild);
  return {};
}

void DaemonThreads::stop_threads() {
  for (const std::unique_ptr<EventLoopThread>& thread : threads_) thread->stop();
}

}  // namespace ecvol
