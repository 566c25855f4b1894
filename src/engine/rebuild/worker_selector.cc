#include "engine/rebuild/worker_selector.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr Duration kSampleInterval = 5ms;
// The weight of a sample rises with its duration, and is one from this duration on.
constexpr Duration kAveragingDuration = 20ms;
// A window delays a foreground thread's requests, and a busy thread has many of them.
constexpr double kMaxForegroundUtilization = 0.4;
constexpr double kMaxDestageUtilization = 0.85;
constexpr double kMinAvailableShare = 0.25;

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

void WorkerSelector::sample_usages(std::span<const std::unique_ptr<WindowWorker>> workers) {
  const double seconds = to_seconds(get_time() - std::exchange(sample_time_, get_time()));
  const double weight = std::min(1.0, seconds / to_seconds(kAveragingDuration));
  usages_.resize(workers.size());
  for (size_t index = 0; index < workers.size(); ++index) {
    Usage& usage = usages_[index];
    const Duration total = workers[index]->get_executor().get_occupied_duration();
    const double utilization = to_seconds(total - std::exchange(usage.occupied_duration, total)) / seconds;
    usage.utilization += (utilization - usage.utilization) * weight;
  }
}

WindowWorker& WorkerSelector::select_worker(std::span<const std::unique_ptr<WindowWorker>> workers,
                                            bool is_destage_behind) {
  if (usages_.empty() || get_time() >= sample_time_ + kSampleInterval) sample_usages(workers);
  const auto get_cost = [&](size_t index) {
    return get_worker_cost(workers[index]->role, workers[index]->window_count, usages_[index].utilization,
                           is_destage_behind);
  };
  size_t best_index = 0;
  for (size_t index = 1; index < workers.size(); ++index) {
    if (get_cost(index) < get_cost(best_index)) best_index = index;
  }
  return *workers[best_index];
}

}  // namespace ecvol
