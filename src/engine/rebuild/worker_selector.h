// Sends each window to the thread that has the most CPU time left for it.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "engine/rebuild/window_worker.h"
#include "engine/session/utilization_sampler.h"

namespace ecvol {

// The worker with the least cost gets the next window.
struct WorkerCost {
  bool is_needed_elsewhere = false;
  double relative_duration = 0;
  auto operator<=>(const WorkerCost&) const = default;
};

// `utilization` is the share of the thread's CPU that anything except windows takes.
WorkerCost get_worker_cost(ThreadRole role, size_t window_count, double utilization, bool is_destage_behind);
// With local drives, destage and rebuild threads both have their CPUs to themselves and take destage batches, so the
// length of a queue shows how much time is left for it.
WorkerCost get_local_worker_cost(ThreadRole role, size_t window_count, bool is_destage_behind);

// Belongs to the control thread.
class WorkerSelector {
 public:
  // `workers` is the same list in every call.
  WindowWorker& select_worker(std::span<const std::unique_ptr<WindowWorker>> workers, bool is_destage_behind);

 private:
  UtilizationSampler sampler_;
};

}  // namespace ecvol
