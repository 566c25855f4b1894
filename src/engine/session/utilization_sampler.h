// Measures how much of each executor's CPU is taken by work other than bulk transfers.
#pragma once

#include <vector>

#include "base/executor.h"

namespace ecvol {

// Belongs to one thread.
class UtilizationSampler {
 public:
  // The recent share, between 0 and about 1. Each `index` always stands for the same `executor`.
  double measure_utilization(size_t index, const Executor& executor);

 private:
  struct Usage {
    TimePoint sample_time;
    Duration occupied_duration{};  // At `sample_time`.
    double utilization = 0;
  };

  std::vector<Usage> usages_;
};

}  // namespace ecvol
