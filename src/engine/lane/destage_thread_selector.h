// Chooses the thread that reads the rows of a destage batch and computes their parity.
//
// Lanes are not spread evenly over the destage threads, and neither is the load over the lanes. So a lane whose own
// thread is busy uses the other destage threads. The rebuild threads come last, because they may share their CPUs with
// disks, whose replies a batch would delay (journal/real-size-rebuild.md).
#pragma once

#include "engine/session/channels.h"
#include "engine/session/utilization_sampler.h"

namespace ecvol {

// Belongs to the lane's executor.
class DestageThreadSelector {
 public:
  // `own_channels` are those of the lane's intent journal, and one of `destage_channels`.
  DestageThreadSelector(const Channels& own_channels, std::vector<Channels*> destage_channels,
                        std::vector<Channels*> helper_channels);
  Channels& select_channels(bool prefers_own_thread, bool may_use_helpers);

 private:
  const std::vector<Channels*> destage_channels_;
  const std::vector<Channels*> helper_channels_;
  const size_t own_index_;
  size_t helper_index_ = own_index_;
  UtilizationSampler sampler_;
};

}  // namespace ecvol
