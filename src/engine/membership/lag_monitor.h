// Finds the disks that hold the journal tails by their own slowness (S3).
//
// A lag alone proves nothing: under overload the whole backlog gathers at the slowest home writer, even if that is only
// slightly slower than the others, or if its thread is the bottleneck. So the time that each writer has spent waiting
// for its disk is compared too.
#pragma once

#include <deque>
#include <vector>

#include "engine/session/sessions.h"

namespace ecvol {

// Belongs to the control thread.
class LagMonitor {
 public:
  LagMonitor(const Context& context, const Sessions& sessions) : context_(context), sessions_(sessions) {}

  // Returns the slots that lag for their disk's slowness while k members keep up. The caller repeats it at least once
  // in each supervision interval.
  BitMask find_slow_slots();

 private:
  struct Sample {
    TimePoint time;
    std::vector<Duration> disk_waits;  // By slot.
  };

  void add_sample(TimePoint now);
  bool is_slow(uint32_t slot, TimePoint now) const;

  const Context& context_;
  const Sessions& sessions_;
  std::deque<Sample> samples_;  // The newest is first.
};

}  // namespace ecvol
