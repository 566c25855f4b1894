// Recognizes a sudden rise of the tenants' request rate, before their latencies show it.
#pragma once

#include <optional>

#include "base/executor.h"

namespace ecvol {

class BurstDetector {
 public:
  static constexpr Duration kSampleInterval = 1ms;

  // `request_count` is the number of completed requests since any fixed time.
  void add_sample(TimePoint now, uint64_t request_count);
  bool is_in_burst() const { return sample_time_ && *sample_time_ < burst_end_time_; }
  // Ends the burst by taking its request rate as the usual one.
  void accept_burst();

 private:
  std::optional<TimePoint> sample_time_;
  uint64_t request_count_ = 0;
  // Both in requests per second.
  double usual_rate_ = 0;  // A moving average of the samples outside bursts.
  double burst_rate_ = 0;
  TimePoint burst_end_time_ = TimePoint::min();
};

}  // namespace ecvol
