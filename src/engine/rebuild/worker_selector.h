// Sends each window to the thread that has the most CPU time left for it.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "engine/rebuild/window_worker.h"

namespace ecvol {

// Belongs to the control thread.
class WorkerSelector {
 public:
  // `workers` is the same list in every call.
  WindowWorker& select_worker(std::span<const std::unique_ptr<WindowWorker>> workers, bool is_destage_behind);

 private:
  struct Usage {
    Duration occupied_duration{};  // At `sample_time_`.
    double utilization = 0;        // By anything except windows.
  };

  void sample_usages(std::span<const std::unique_ptr<WindowWorker>> workers);

  std::vector<Usage> usages_;
  TimePoint sample_time_;
};

}  // namespace ecvol
