#include "engine/lane/surplus_read_selector.h"

namespace ecvol {
namespace {
// With less of its CPU, a thread waits milliseconds for each turn.
constexpr double kMinAvailableShare = 0.15;
}  // namespace

std::optional<size_t> SurplusReadSelector::start_read(size_t cost) {
  std::optional<size_t> best_index;
  double best_duration = 0;
  for (size_t step = 0; step < channels_.size(); ++step) {
    const size_t index = (first_index_ + step) % channels_.size();
    const double share = 1 - sampler_.measure_utilization(index, channels_[index]->get_executor());
    if (share < kMinAvailableShare) continue;
    const double relative_duration = static_cast<double>(running_costs_[index] + cost) / (share * share);
    if (best_index && relative_duration >= best_duration) continue;
    best_index = index;
    best_duration = relative_duration;
  }
  if (best_index) running_costs_[*best_index] += cost;
  return best_index;
}

}  // namespace ecvol
