#include "engine/rebuild/read_spacer.h"

#include <algorithm>

namespace ecvol {
namespace {

// The spacer's rate is this multiple of the windows' rate, which can therefore grow by as much in each interval.
constexpr double kRateFactor = 1.2;
// It falls by at most this factor in an interval, so that a stall does not slow down the windows after it.
constexpr double kMinDecayFactor = 0.95;
// The gaps shrink as the delay approaches this, so a rate that is too low cannot hold back the windows of a higher
// limit.
constexpr Duration kMaxDelay = 8ms;

}  // namespace

void ReadSpacer::add_interval(uint64_t byte_count, Duration duration) {
  const double rate = static_cast<double>(byte_count) / to_seconds(std::max(duration, 1ns));
  bytes_per_second_ = std::max(kRateFactor * rate, kMinDecayFactor * bytes_per_second_);
}

TimePoint ReadSpacer::reserve_start_time(uint64_t byte_count, TimePoint now) {
  const double rate = bytes_per_second_;
  if (rate == 0) return now;
  const double gap_fraction = std::min(static_cast<double>(byte_count) / rate / to_seconds(kMaxDelay), 1.0);
  for (TimePoint next_time = next_start_time_.load();;) {
    const TimePoint start_time = std::clamp(next_time, now, now + kMaxDelay);
    const auto gap = std::chrono::duration_cast<Duration>(gap_fraction * (now + kMaxDelay - start_time));
    if (next_start_time_.compare_exchange_weak(next_time, start_time + gap)) return start_time;
  }
}

}  // namespace ecvol
