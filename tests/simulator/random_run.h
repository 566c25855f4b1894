// One seeded run: a random geometry, configuration, workload and faults, checked against the promises throughout.
#pragma once

#include "simulator/scheduler.h"

namespace ecvol::simulator {

// Every run has at least this many successful requests and faults.
inline constexpr uint64_t kMinRequestCount = 1000;
inline constexpr uint64_t kMinFaultCount = 5;

struct RunReport {
  Counters counters;
  uint64_t event_hash = 0;
};

// Aborts the process at the first violation. With `is_tracing`, prints every event to standard error.
RunReport run_seed(uint64_t seed, bool is_tracing = false);

}  // namespace ecvol::simulator
