#include "engine/rebuild/worker_selector.h"

#include <algorithm>

namespace ecvol {
namespace {

// A window delays a foreground thread's requests, and a busy thread has many of them.
constexpr double kMaxForegroundUtilization = 0.4;
constexpr double kMaxDestageUtilization = 0.85;
constexpr double kMinAvailableShare = 0.25;
// A destage thread also has home writers and intents.
constexpr size_t kLocalDestageCostFactor = 4;

}  // namespace

WorkerCost get_worker_cost(ThreadRole role, size_t window_count, double utilization, bool is_destage_behind) {
  const bool is_foreground = role == ThreadRole::kForeground;
  const double max_utilization = is_foreground ? kMaxForegroundUtilization : kMaxDestageUtilization;
  // A foreground thread gets a window only when the others would take twice as long.
  const size_t queue_length = window_count + (is_foreground ? 2 : 1);
  // The share counts twice: the window waits for the other work, and delays it. That may be a disk's.
  const double share = std::max(1 - utilization, kMinAvailableShare);
  return {.is_needed_elsewhere = role != ThreadRole::kRebuild && (is_destage_behind || utilization > max_utilization),
          .relative_duration = static_cast<double>(queue_length) / (share * share)};
}

WorkerCost get_local_worker_cost(ThreadRole role, size_t window_count, bool is_destage_behind) {
  const bool is_destage = role == ThreadRole::kDestage;
  return {.is_needed_elsewhere = role == ThreadRole::kForeground || (is_destage && is_destage_behind),
          .relative_duration = static_cast<double>((window_count + 1) * (is_destage ? kLocalDestageCostFactor : 1))};
}

WindowWorker& WorkerSelector::select_worker(std::span<const std::unique_ptr<WindowWorker>> workers,
                                            bool is_destage_behind) {
  const bool are_members_local = workers.front()->are_members_local();
  const auto get_cost = [&](size_t index) {
    if (are_members_local)
      return get_local_worker_cost(workers[index]->role, workers[index]->window_count, is_destage_behind);
    return get_worker_cost(workers[index]->role, workers[index]->window_count,
                           sampler_.measure_utilization(index, workers[index]->get_executor()), is_destage_behind);
  };
  std::pair best(get_cost(0), size_t{0});
  for (size_t index = 1; index < workers.size(); ++index) best = std::min(best, std::pair(get_cost(index), index));
  return *workers[best.second];
}

}  // namespace ecvol
