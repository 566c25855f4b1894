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

std::optional<ThreadPlacement> place_threads(const ResourceOptions& options, const std::vector<CoreCpus>& cores) {
  struct HardwareThread {
    int cpu;
    size_t core_index;
    size_t index_in_core;
  };
  const size_t tenant_thread_count = options.foreground_thread_count + options.destage_thread_count;
  const size_t thread_count = tenant_thread_count + options.rebuild_thread_count;
  std::vector<HardwareThread> threads;
  for (size_t core_index = 0; core_index < cores.size(); ++core_index) {
    for (size_t index = 0; index < cores[core_index].size(); ++index)
      threads.push_back({cores[core_index][index], core_index, index});
  }
  if (threads.size() < thread_count) return std::nullopt;
  // Selects the hardware threads, and then divides them between the tenants and the rebuild by core.
  std::ranges::sort(threads, {},
                    [](const HardwareThread& thread) { return std::pair(thread.index_in_core, thread.core_index); });
  const std::span used_threads = std::span(threads).first(thread_count);
  std::ranges::sort(used_threads, {},
                    [](const HardwareThread& thread) { return std::pair(thread.core_index, thread.index_in_core); });
  const size_t first_rebuild_core = threads[std::min(tenant_thread_count, thread_count - 1)].core_index;
  std::ranges::sort(used_threads.first(tenant_thread_count), {}, [&](const HardwareThread& thread) {
    return std::tuple(thread.core_index == first_rebuild_core, thread.index_in_core, thread.core_index);
  });

  ThreadPlacement placement;
  auto next_thread = threads.begin();
  const auto take_cpus = [&](size_t count, std::vector<int>& cpus) {
    while (cpus.size() < count) cpus.push_back(next_thread++->cpu);
  };
  take_cpus(options.foreground_thread_count, placement.foreground_cpus);
  take_cpus(options.destage_thread_count, placement.destage_cpus);
  take_cpus(options.rebuild_thread_count, placement.rebuild_cpus);
  take_cpus(threads.size() - thread_count, placement.shared_cpus);
  // A preemption of the destage delays no tenant.
  if (placement.shared_cpus.empty()) placement.shared_cpus = placement.destage_cpus;
  return placement;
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
  const std::optional<ThreadPlacement> chosen_placement =
      options.pins_threads ? place_threads(options, group_by_core(get_allowed_cpus())) : std::nullopt;
  const bool is_pinned = chosen_placement.has_value();
  const ThreadPlacement placement = chosen_placement.value_or(ThreadPlacement());
  ECVOL_RETURN_IF_ERROR(set_allowed_cpus(placement.shared_cpus));
  std::vector<Executor*> singletons;
  ECVOL_RETURN_IF_ERROR(add_thread({.name = "service-0", .loop = {0ns}}, singletons));
  ECVOL_RETURN_IF_ERROR(add_thread({.name = "control-0", .loop = {0ns}}, singletons));
  executors_.control = singletons.back();

  const auto add_role = [&](uint32_t count, const std::vector<int>& cpus, const EventLoopThreadOptions& role,
                            std::vector<Executor*>& executors) {
    for (uint32_t index = 0; index < count; ++index) {
      EventLoopThreadOptions thread = role;
      thread.name = fmt::format("{}-{}", role.name, index);
      if (is_pinned) thread.cpus = {cpus[index]};
      ECVOL_RETURN_IF_ERROR(add_thread(std::move(thread), executors));
    }
    return Status();
  };
  const Duration poll_duration = options.background_poll_duration;
  ECVOL_RETURN_IF_ERROR(add_role(options.foreground_thread_count, placement.foreground_cpus,
                                 {.name = "foreground", .loop = {options.foreground_poll_duration}},
                                 executors_.foreground));
  ECVOL_RETURN_IF_ERROR(add_role(options.destage_thread_count, placement.destage_cpus,
                                 {.name = "destage", .loop = {poll_duration}}, executors_.destage));
  return add_role(options.rebuild_thread_count, placement.rebuild_cpus,
                  {.name = "rebuild", .loop = {poll_duration, is_pinned}}, executors_.rebuild);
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
