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
  // With few CPUs, a polling or pinned thread delays the thread that it waits for.
  const bool has_many_cpus = cpu_count >= 8;
  return {
      .foreground_thread_count = scale_count(8),
      .destage_thread_count = scale_count(6),
      .rebuild_thread_count = has_many_cpus ? scale_count(26) - scale_count(8) - scale_count(6) : scale_count(12),
      .pins_threads = has_many_cpus,
      .foreground_poll_duration = has_many_cpus ? 200us : 0us,
      .background_poll_duration = has_many_cpus ? 200us : 0us,
      .reserved_pool_bytes = std::min({cpu_count * 32 * kMiB, kGiB, free_memory_bytes / 32}),
  };
}

ResourceOptions choose_resources_for_machine() {
  return choose_resources(get_allowed_cpus().size(), sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

void maintain_block_pool(const std::stop_token& stop_token, uint64_t initial_bytes, PoolReserve& reserve) {
  // The cache then grows by at most 16 GB a minute. Filling it at that rate takes a third of a core.
  constexpr Duration kGrowthInterval = 60ms;
  // Page faults are slow in a virtual machine, so the thread takes at most a tenth of a CPU. SCHED_IDLE is no
  // alternative: a killed process keeps its sockets open until each of its threads has run.
  constexpr int kSleepFactor = 9;
  Block::reserve_pool(initial_bytes);
  std::chrono::steady_clock::time_point growth_time;
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kGrowthInterval)) {
    const auto start_time = std::chrono::steady_clock::now();
    if (start_time < growth_time) continue;
    reserve.grow_if_requested();
    const auto end_time = std::chrono::steady_clock::now();
    growth_time = end_time + kSleepFactor * (end_time - start_time);
  }
}

Status DaemonThreads::start_threads(const ResourceOptions& options) {
  const std::vector<int> cpus = get_allowed_cpus();
  const size_t destage_begin = options.foreground_thread_count;
  const size_t destage_end = destage_begin + options.destage_thread_count;
  const bool is_pinned = options.pins_threads && destage_end + options.rebuild_thread_count <= cpus.size();
  // Everything else runs beside the destage, where a preemption delays no tenant.
  if (is_pinned) ECVOL_RETURN_IF_ERROR(set_allowed_cpus({cpus.begin() + destage_begin, cpus.begin() + destage_end}));
  std::vector<Executor*> singletons;
  ECVOL_RETURN_IF_ERROR(add_thread({.name = "service-0", .loop = {0ns}}, singletons));
  ECVOL_RETURN_IF_ERROR(add_thread({.name = "control-0", .loop = {0ns}}, singletons));
  executors_.control = singletons.back();

  auto next_cpu = cpus.begin();
  const auto add_role = [&](uint32_t count, const EventLoopThreadOptions& role, std::vector<Executor*>& executors) {
    for (uint32_t index = 0; index < count; ++index) {
      EventLoopThreadOptions thread = role;
      thread.name = fmt::format("{}-{}", role.name, index);
      if (is_pinned) thread.cpus = {*next_cpu++};
      ECVOL_RETURN_IF_ERROR(add_thread(std::move(thread), executors));
    }
    return Status();
  };
  const Duration poll_duration = options.background_poll_duration;
  ECVOL_RETURN_IF_ERROR(add_role(options.foreground_thread_count,
                                 {.name = "foreground", .loop = {options.foreground_poll_duration}},
                                 executors_.foreground));
  ECVOL_RETURN_IF_ERROR(
      add_role(options.destage_thread_count, {.name = "destage", .loop = {poll_duration}}, executors_.destage));
  return add_role(options.rebuild_thread_count, {.name = "rebuild", .loop = {poll_duration, is_pinned}},
                  executors_.rebuild);
}

Status DaemonThreads::add_thread(EventLoopThreadOptions options, std::vector<Executor*>& executors) {
  Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start(std::move(options));
  ECVOL_RETURN_IF_ERROR(thread.status());
  executors.push_back(&(*thread)->get_loop());
  threads_.push_back(*std::move(thread));
  return {};
}

void DaemonThreads::stop_threads() {
  for (const std::unique_ptr<EventLoopThread>& thread : threads_) thread->stop();
}

}  // namespace ecvol
