#include "engine/session/utilization_sampler.h"

#include <algorithm>
#include <utility>

namespace ecvol {
namespace {
constexpr Duration kSampleInterval = 5ms;
// The weight of a sample rises with its duration, and is one from this duration on.
constexpr Duration kAveragingDuration = 20ms;
}  // namespace

double UtilizationSampler::measure_utilization(size_t index, const Executor& executor) {
  if (index >= usages_.size()) usages_.resize(index + 1);
  Usage& usage = usages_[index];
  if (const Duration elapsed = get_time() - usage.sample_time; elapsed >= kSampleInterval) {
    const Duration total = executor.get_occupied_duration();
    const double utilization = to_seconds(total - std::exchange(usage.occupied_duration, total)) / to_seconds(elapsed);
    const double weight = std::min(1.0, to_seconds(elapsed) / to_seconds(kAveragingDuration));
    usage.utilization += (utilization - usage.utilization) * weight;
    usage.sample_time += elapsed;
  }
  return usage.utilization;
}

}  // namespace ecvol
