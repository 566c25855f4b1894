// Tells a load above the set's capacity from a burst or a stall, which a slower rebuild helps to clear.
#pragma once

#include <algorithm>

#include "base/executor.h"

namespace ecvol {

// The set becomes saturated when its tenants have been queued for kMinDuration longer than they have not, and stays so
// until the reverse holds. Pauses of a backlog that lasts for most of the time therefore change nothing.
class SaturationDetector {
 public:
  static constexpr Duration kMinDuration = 1s;

  void add_interval(Duration duration, bool are_tenants_queued) {
    balance_ = std::clamp(balance_ + (are_tenants_queued ? duration : -duration), Duration(), kMinDuration);
    is_saturated_ = balance_ == kMinDuration || (is_saturated_ && balance_ != Duration());
  }
  bool is_saturated() const { return is_saturated_; }

 private:
  Duration balance_{};
  bool is_saturated_ = false;
};

}  // namespace ecvol
