#include "engine/lane/destage_thread_selector.h"

#include <algorithm>
#include <ranges>

namespace ecvol {
namespace {
// The lane's own thread has the batch in its cache when it commits the intent, so it counts as this much less busy.
constexpr double kOwnThreadBonus = 0.1;
// Below this, moving a batch only wakes another thread.
constexpr double kMinSharedUtilization = 0.6;
constexpr double kSaturatedUtilization = 0.9;
}  // namespace

DestageThreadSelector::DestageThreadSelector(const Channels& own_channels, std::vector<Channels*> destage_channels,
                                             std::vector<Channels*> helper_channels)
    : destage_channels_(std::move(destage_channels)),
      helper_channels_(std::move(helper_channels)),
      own_index_(std::ranges::find(destage_channels_, &own_channels) - destage_channels_.begin()) {
  ECVOL_CHECK(own_index_ < destage_channels_.size() && !helper_channels_.empty());
}

Channels& DestageThreadSelector::select_channels(bool prefers_own_thread, bool may_use_helpers) {
  const auto measure_utilization = [this](size_t index) {
    return sampler_.measure_utilization(index, destage_channels_[index]->get_executor());
  };
  if (prefers_own_thread && measure_utilization(own_index_) < kMinSharedUtilization)
    return *destage_channels_[own_index_];
  const double own_cost = prefers_own_thread ? -kOwnThreadBonus : kOwnThreadBonus;
  const size_t best_index =
      std::ranges::min(std::views::iota(size_t{0}, destage_channels_.size()), {},
                       [&](size_t index) { return measure_utilization(index) + (index == own_index_ ? own_cost : 0); });
  if (may_use_helpers && measure_utilization(best_index) > kSaturatedUtilization)
    return *helper_channels_[++helper_index_ % helper_channels_.size()];
  return *destage_channels_[best_index];
}

}  // namespace ecvol
