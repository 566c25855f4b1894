// IOPS and bandwidth limits of one volume.
#pragma once

#include <atomic>

#include "base/executor.h"

namespace ecvol {

// Zero is unlimited.
struct RateLimits {
  uint64_t max_iops = 0;
  uint64_t max_bytes_per_second = 0;
};

// Two token buckets. Only set_limits() may be called from outside the connections' executor.
class RateLimiter {
 public:
  // Unused capacity accumulates for this long.
  static constexpr Duration kBurstDuration = 100ms;

  void set_limits(RateLimits limits);
  bool has_limits() const { return has_limits_; }
  bool try_take_tokens(uint64_t byte_count);
  // When to try again. It is at most kBurstDuration, so that new limits apply to waiting requests.
  Duration get_delay() const;
  // The time in which the limits allow one such request.
  Duration compute_duration(uint64_t byte_count) const;

 private:
  // A request passes while the balance is not negative and may leave a debt, so that one of any size can pass.
  struct TokenBucket {
    void add_tokens(Duration elapsed);
    void take_tokens(uint64_t count);
    Duration get_delay() const;

    std::atomic<uint64_t> tokens_per_second = 0;
    double balance = 0;
  };

  std::atomic<bool> has_limits_ = false;
  TokenBucket operations_;
  TokenBucket bytes_;
  TimePoint refill_time_;
};

}  // namespace ecvol
