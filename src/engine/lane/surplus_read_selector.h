// Chooses the rebuild thread for a read that exceeds its lane's share of the foreground threads.
#pragma once

#include <optional>

#include "engine/session/channels.h"
#include "engine/session/utilization_sampler.h"

namespace ecvol {

// Belongs to the lane's executor.
class SurplusReadSelector {
 public:
  // `first_index` breaks ties, so that the lanes prefer different threads.
  SurplusReadSelector(std::vector<Channels*> channels, size_t first_index)
      : channels_(std::move(channels)), first_index_(first_index), running_costs_(channels_.size()) {}

  // Returns the index of the thread that would finish the read first, or nothing if other programs take the CPUs of
  // all.
  std::optional<size_t> start_read(size_t cost);
  void finish_read(size_t index, size_t cost) { running_costs_[index] -= cost; }
  Channels& get_channels(size_t index) const { return *channels_[index]; }

 private:
  const std::vector<Channels*> channels_;
  const size_t first_index_;
  std::vector<size_t> running_costs_;
  UtilizationSampler sampler_;
};

}  // namespace ecvol
