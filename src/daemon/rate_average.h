// The exponential moving average of a counter's rate.
#pragma once

#include <atomic>
#include <cmath>
#include <optional>

#include "base/executor.h"

namespace ecvol {

// One thread records, and any thread reads.
class RateAverage {
 public:
  explicit RateAverage(Duration period) : period_(period) {}

  // Zero before the second sample.
  double get_rate() const { return rate_; }

  // A `total` below the previous one has restarted from zero.
  void record_total(uint64_t total, TimePoint now) {
    if (time_ && now > *time_) {
      const double seconds = to_seconds(now - *time_);
      const double decay = std::exp(-seconds / to_seconds(period_));
      count_ = count_ * decay + static_cast<double>(total >= total_ ? total - total_ : total);
      seconds_ = seconds_ * decay + seconds;
      rate_ = count_ / seconds_;
    }
    total_ = total;
    time_ = now;
  }

 private:
  const Duration period_;
  std::optional<TimePoint> time_;
  uint64_t total_ = 0;
  double count_ = 0;
  double seconds_ = 0;
  std::atomic<double> rate_ = 0;
};

}  // namespace ecvol
