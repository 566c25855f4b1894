#include "daemon/resources.h"

#include <unistd.h>

#include <algorithm>

#include "base/idle_work_queue.h"

namespace ecvol {

namespace {

// With few CPUs, a polling or pinned thread delays the thread that it waits for.
constexpr size_t kMinPinnedCpuCount = 8;

// Thread counts are stated for a reference CPU count, and scale in proportion up to twice that.
uint32_t scale_thread_count(size_t reference_count, size_t reference_cpu_count, size_t cpu_count) {
  const size_t product = reference_count * std::min(cpu_count, 2 * reference_cpu_count);
  return static_cast<uint32_t>(std::max<size_t>(1, (product + reference_cpu_count / 2) / reference_cpu_count));
}

}  // namespace

ResourceOptions choose_resources(size_t cpu_count, uint64_t free_memory_bytes) {
  const auto scale_count = [&](size_t reference_count) { return scale_thread_count(reference_count, 26, cpu_count); };
  const bool has_many_cpus = cpu_count >= kMinPinnedCpuCount;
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

void divide_threads_for_local_drives(ResourceOptions& options) {
  const size_t cpu_count = options.get_thread_count();
  if (cpu_count < kMinPinnedCpuCount) return;
  const auto scale_count = [&](size_t reference_count) { return scale_thread_count(reference_count, 18, cpu_count); };
  options.foreground_thread_count = scale_count(8);
  options.destage_thread_count = scale_count(5);
  options.rebuild_thread_count = scale_count(18) - scale_count(8) - scale_count(5);
}

ResourceOptions choose_resources_for_machine() {
  return choose_resources(get_allowed_cpus().size(), sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

std::optional<ThreadPlacement> place_threads(const ResourceOptions& options, const std::vector<CoreCpus>& cores) {
  const size_t thread_count = options.get_thread_count();
  std::vector<size_t> used_counts(cores.size());
  for (size_t total_count = 0; total_count < thread_count;) {
    const size_t previous_count = total_count;
    for (size_t index = 0; index < cores.size() && total_count < thread_count; ++index) {
      if (used_counts[index] == cores[index].size()) continue;
      ++used_counts[index];
      ++total_count;
    }
    if (total_count == previous_count) return std::nullopt;
  }
  ThreadPlacement placement;
  for (size_t core_index = 0; core_index < cores.size(); ++core_index) {
    for (size_t index = 0; index < cores[core_index].size(); ++index) {
      std::vector<int>& cpus = index >= used_counts[core_index] ? placement.shared_cpus
                               : placement.foreground_cpus.size() < options.foreground_thread_count
                                   ? placement.foreground_cpus
                               : placement.destage_cpus.size() < options.destage_thread_count ? placement.destage_cpus
                                                                                              : placement.rebuild_cpus;
      cpus.push_back(cores[core_index][index]);
    }
  }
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

  const auto idle_work_queue = std::make_shared<IdleWorkQueue>();
  const auto add_role = [&](uint32_t count, const std::vector<int>& cpus, const EventLoopThreadOptions& role,
                            std::vector<Executor*>& executors) {
    for (uint32_t index = 0; index < count; ++index) {
      EventLoopThreadOptions thread = role;
      thread.loop.idle_work_queue = idle_work_queue;
      thread.name = fmt::format("{}-{}", role.name, index);
      if (is_pinned) thread.cpus = {cpus[index]};
      ECVOL_RETURN_IF_ERROR(add_thread(std::move(thread), executors));
    }
    return Status();
  };
  const Duration poll_duration = options.background_poll_duration;
  EventLoopOptions foreground_loop{
      .max_poll_duration = options.foreground_poll_duration,
      .sharing_group = std::make_shared<TaskSharingGroup>(options.foreground_thread_count)};
  // The auxiliary loops run the lanes, and their owners the NBD connections.
  if (options.foreground_thread_count > 1)
    foreground_loop.stealing_group = std::make_shared<LoopStealingGroup>(options.foreground_thread_count);
  ECVOL_RETURN_IF_ERROR(add_role(options.foreground_thread_count, placement.foreground_cpus,
                                 {.name = "foreground", .loop = foreground_loop}, executors_.foreground));
  ECVOL_RETURN_IF_ERROR(add_role(options.destage_thread_count, placement.destage_cpus,
                                 {.name = "destage", .loop = {poll_duration}}, executors_.destage));
  ECVOL_RETURN_IF_ERROR(add_role(options.rebuild_thread_count, placement.rebuild_cpus,
                                 {.name = "rebuild", .loop = {poll_duration, is_pinned}}, executors_.rebuild));
  return is_pinned ? start_preemption_monitor(placement) : Status();
}

Status DaemonThreads::start_preemption_monitor(const ThreadPlacement& placement) {
  std::vector<PreemptionMonitor::MonitoredLoop> loops;
  const auto add_loops = [&](const std::vector<Executor*>& executors, const std::vector<int>& cpus,
                             ThreadPriority priority) {
    for (size_t index = 0; index < cpus.size(); ++index) loops.push_back({executors[index], {cpus[index], priority}});
  };
  add_loops(executors_.foreground, placement.foreground_cpus, ThreadPriority::kLatencyCritical);
  add_loops(executors_.destage, placement.destage_cpus, ThreadPriority::kBackground);
  add_loops(executors_.rebuild, placement.rebuild_cpus, ThreadPriority::kCooperative);
  Result<std::unique_ptr<PreemptionMonitor>> monitor = PreemptionMonitor::start(loops);
  ECVOL_RETURN_IF_ERROR(monitor.status());
  preemption_monitor_ = *std::move(monitor);
  return {};
}

Status DaemonThreads::add_thread(EventLoopThreadOptions options, std::vector<Executor*>& executors) {
  Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start(std::move(options));
  ECVOL_RETURN_IF_ERROR(thread.status());
  executors.push_back(&(*thread)->get_loop());
  if (EventLoop* const lane_loop = (*thread)->get_loop().get_auxiliary_loop()) executors_.lane.push_back(lane_loop);
  threads_.push_back(*std::move(thread));
  return {};
}

void DaemonThreads::stop_threads() {
  preemption_monitor_.reset();
  for (const std::unique_ptr<EventLoopThread>& thread : threads_) thread->stop();
}

}  // namespace ecvol
