#include "admission/rate_limiter.h"

#include <algorithm>

namespace ecvol {

void RateLimiter::TokenBucket::add_tokens(Duration elapsed) {
  const auto rate = static_cast<double>(tokens_per_second.load());
  balance = rate == 0 ? 0 : std::min(balance + rate * to_seconds(elapsed), rate * to_seconds(kBurstDuration));
}

void RateLimiter::TokenBucket::take_tokens(uint64_t count) {
  if (tokens_per_second.load() != 0) balance -= static_cast<double>(count);
}

Duration RateLimiter::TokenBucket::get_delay() const {
  const auto rate = static_cast<double>(tokens_per_second.load());
  if (rate == 0 || balance >= 0) return Duration::zero();
  const std::chrono::duration<double> delay(std::min(-balance / rate, to_seconds(kBurstDuration)));
  return std::chrono::ceil<Duration>(delay);
}

void RateLimiter::set_limits(RateLimits limits) {
  operations_.tokens_per_second = limits.max_iops;
  bytes_.tokens_per_second = limits.max_bytes_per_second;
  has_limits_ = limits.max_iops != 0 || limits.max_bytes_per_second != 0;
}

bool RateLimiter::try_take_tokens(uint64_t byte_count) {
  if (!has_limits_.load(std::memory_order_relaxed)) {
    operations_.balance = bytes_.balance = 0;
    return true;
  }
  const TimePoint now = get_time();
  operations_.add_tokens(now - refill_time_);
  bytes_.add_tokens(now - refill_time_);
  refill_time_ = now;
  if (operations_.balance < 0 || bytes_.balance < 0) return false;
  operations_.take_tokens(1);
  bytes_.take_tokens(byte_count);
  return true;
}

Duration RateLimiter::get_delay() const {
  return std::max(operations_.get_delay(), bytes_.get_delay());
}

Duration RateLimiter::compute_duration(uint64_t byte_count) const {
  const auto compute_seconds = [](double count, double rate) { return rate == 0 ? 0 : count / rate; };
  const double seconds = std::max(compute_seconds(1, operations_.tokens_per_second.load()),
                                  compute_seconds(byte_count, bytes_.tokens_per_second.load()));
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace ecvol
