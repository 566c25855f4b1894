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
  // in each check interval.
  BitMask find_slow_slots(bool is_journal_half_full);
  Duration get_check_interval() const;
  // The age of the slot's oldest unsettled home write.
  Duration get_lag(uint32_t slot, TimePoint now) const;

 private:
  struct Totals {
    Duration disk_wait{};
    uint64_t answered_bytes = 0;
    Duration write_duration{};
  };
  struct Sample {
    TimePoint time;
    BitMask connected_members;
    std::vector<Totals> slots;
  };

  void add_sample(TimePoint now);
  // The newest sample that is not after `time`, or else the oldest.
  const Sample& find_sample(TimePoint time) const;
  Duration get_disk_wait(uint32_t slot, const Sample& start) const;
  bool is_slow(uint32_t slot, TimePoint now, Duration max_lag) const;
  // Whether `member` has waited far less for its disk than the `wait` of `slot`, in total and for each byte.
  bool is_faster_since(uint32_t member, uint32_t slot, Duration wait, const Sample& start) const;
  // Whether the disk has recently needed far more time for each byte than k others.
  bool is_stalled(uint32_t slot, TimePoint now) const;
  bool is_stalled_since(uint32_t slot, const Sample& sample, TimePoint now) const;

  const Context& context_;
  const Sessions& sessions_;
  std::deque<Sample> samples_;  // The newest is first.
};

}  // namespace ecvol
