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
      .rebuild_thread_count = scale_count(12),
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
  std::vector<int> background_cpus = get_allowed_cpus();
  const auto split =
      background_cpus.begin() + std::min<size_t>(options.foreground_cpu_count, background_cpus.size() - 1);
  const std::vector<int> foreground_cpus(background_cpus.begin(), split);
  background_cpus.erase(background_cpus.begin(), split);
  std::vector<Executor*> singletons;
  ECVOL_RETURN_IF_ERROR(add_threads("service", 1, Duration::zero(), kNormal, {}, singletons));
  ECVOL_RETURN_IF_ERROR(add_threads("control", 1, Duration::zero(), kNormal, {}, singletons));
  executors_.control = singletons.back();
  ECVOL_RETURN_IF_ERROR(add_threads("foreground", options.foreground_thread_count, options.foreground_poll_duration,
                                    kNormal, foreground_cpus, executors_.foreground));
  ECVOL_RETURN_IF_ERROR(add_threads("destage", options.destage_thread_count, options.background_poll_duration,
                                    options.destage_policy, background_cpus, executors_.destage));
  return add_threads("rebuild", options.rebuild_thread_count, options.background_poll_duration, options.rebuild_policy,
                     background_cpus, executors_.rebuild);
}

Status DaemonThreads::add_threads(const std::string& role, uint32_t count, Duration poll_duration,
                                  SchedulingPolicy policy, const std::vector<int>& cpus,
                                  std::vector<Executor*>& executors) {
  for (uint32_t index = 0; index < count; ++index) {
    Result<std::unique_ptr<EventLoopThread>> thread =
        EventLoopThread::start({.name = fmt::format("{}-{}", role, index),
                                .cpus = cpus,
                                .scheduling_policy = policy,
                                .loop = {.max_poll_duration = poll_duration}});
    ECVOL_RETURN_IF_ERROR(thread.status());
    executors.push_back(&(*thread)->get_loop());
    threads_.push_back(*std::move(thread));
  }
  return {};
}

void DaemonThreads::stop_threads() {
  for (const std::unique_ptr<EventLoopThread>& thread : threads_) thread->stop();
}

}  // namespace ecvol
