#include "engine/rebuild/burst_detector.h"

#include <algorithm>
#include <utility>

namespace ecvol {
namespace {

constexpr Duration kAveragingDuration = 50ms;
// A burst exceeds the usual rate by this factor and this margin, which covers the variance of one sample.
constexpr double kBurstFactor = 1.5;
constexpr double kBurstMarginRequestsPerSecond = 50'000;
// A burst outlasts a gap of this length, because completions come in batches.
constexpr Duration kMaxBurstGap = 3ms;

}  // namespace

void BurstDetector::add_sample(TimePoint now, uint64_t request_count) {
  if (sample_time_ && now < *sample_time_ + kSampleInterval) return;
  const uint64_t added_count = request_count - std::exchange(request_count_, request_count);
  const std::optional<TimePoint> previous_time = std::exchange(sample_time_, now);
  if (!previous_time) return;
  const double seconds = to_seconds(now - *previous_time);
  const double rate = static_cast<double>(added_count) / seconds;
  const double weight = seconds / to_seconds(kAveragingDuration);
  if (weight < 1 && rate > kBurstFactor * usual_rate_ + kBurstMarginRequestsPerSecond) {
    burst_rate_ = rate;
    burst_end_time_ = now + kMaxBurstGap;
  } else if (!is_in_burst()) {
    usual_rate_ += (rate - usual_rate_) * std::min(weight, 1.0);
  }
}

void BurstDetector::accept_burst() {
  usual_rate_ = burst_rate_;
  burst_end_time_ = TimePoint::min();
}

}  // namespace ecvol
