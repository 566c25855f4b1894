// Injects the faults of a phase plan into a loaded set, and waits for each phase's end.
#pragma once

#include "tools/bench/benchmark_set.h"
#include "tools/bench/phase_plan.h"

namespace ecvol {

class PhaseRunner {
 public:
  explicit PhaseRunner(BenchmarkSet& set) : set_(set) {}
  // The phases must come in an order that parse_phase_plan() accepts. Fails if a block was wrong, a process ended by
  // itself, a disk's compact store is nearly full, or the rebuild's cursor is behind an earlier checkpoint.
  Status run_phase(const PlannedPhase& phase);

 private:
  Status start_phase(PhaseKind kind);
  Status replace_controller(bool has_standby);
  Result<SetStatus> check_set();
  Status check_disks() const;

  BenchmarkSet& set_;
  bool is_member_killed_ = false;
  uint64_t checkpoint_bytes_ = 0;  // The highest that the running rebuild has reported.
};

}  // namespace ecvol
