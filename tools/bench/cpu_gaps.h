// Takes one CPU's time from a set of CPUs, as a hypervisor's other guests do.
#pragma once

#include <array>
#include <memory>
#include <thread>
#include <vector>

#include "base/status.h"

namespace ecvol {

// A real-time thread that spins for 1 to 5 ms on one random CPU after another, until it is destroyed.
class CpuGaps {
 public:
  // Needs the privilege to use SCHED_FIFO.
  static Result<std::unique_ptr<CpuGaps>> start(std::vector<int> cpus, uint64_t seed);

 private:
  std::array<std::jthread, 2> threads_;
};

}  // namespace ecvol
