#include "engine/rebuild/slow_targets.h"

#include <algorithm>

#include "base/status.h"

namespace ecvol {
namespace {

// A slot becomes slow when its writes take this multiple of its windows' reads and of the fastest job's writes. It
// stays slow down to half of that, because its own limit shortens its queue.
constexpr int kSlowWriteFactor = 4;
constexpr int kSmoothingDivisor = 4;

}  // namespace

WindowLoad& WindowLoad::operator+=(const WindowLoad& other) {
  byte_count += other.byte_count;
  window_count += other.window_count;
  zero_window_count += other.zero_window_count;
  return *this;
}

WindowLoad& WindowLoad::operator-=(const WindowLoad& other) {
  ECVOL_CHECK(byte_count >= other.byte_count && window_count >= other.window_count, byte_count, window_count);
  byte_count -= other.byte_count;
  window_count -= other.window_count;
  zero_window_count -= other.zero_window_count;
  return *this;
}

void SlowTargets::record_job(uint32_t slot, bool is_deferred, TimePoint now) {
  active_slots_.insert(slot);
  jobs_[slot].is_deferred = is_deferred;
  jobs_[slot].active_time = now;
}

void SlowTargets::add_sample(uint32_t slot, const WindowSample& sample, Duration max_delay, double max_limit) {
  Job& job = jobs_[slot];
  const int divisor = job.read_duration + job.write_duration == Duration() ? 1 : kSmoothingDivisor;
  job.read_duration += (std::max(sample.duration - sample.write_duration, Duration()) - job.read_duration) / divisor;
  job.write_duration += (sample.write_duration - job.write_duration) / divisor;
  if (!slow_slots_.contains(slot) || sample.start_time < job.slow_time) return;
  job.min_duration = std::min(sample.duration, job.min_duration.value_or(sample.duration));
  // One round trip of windows changes the limit by half.
  const double step = static_cast<double>(sample.byte_count) / 2;
  job.limit += sample.duration <= *job.min_duration + max_delay ? step : -step;
  job.limit = std::clamp<double>(job.limit, kBlockSize, max_limit);
}

bool SlowTargets::update_slow_slots(Duration min_write_duration, TimePoint now) {
  std::optional<Duration> fastest_write_duration;
  for (const uint32_t slot : BitMask(active_slots_)) {
    Job& job = jobs_[slot];
    if (job.load.window_count != 0) job.active_time = now;
    if (now > job.active_time + kJobTimeout) {
      active_slots_.erase(slot);
      job = {};
    } else if (!job.is_deferred) {
      fastest_write_duration = std::min(job.write_duration, fastest_write_duration.value_or(job.write_duration));
    }
  }
  BitMask slow_slots;
  for (const uint32_t slot : fastest_write_duration ? active_slots_ : BitMask()) {
    Job& job = jobs_[slot];
    const bool was_slow = slow_slots_.contains(slot);
    const Duration threshold =
        std::max(min_write_duration, kSlowWriteFactor * std::max(job.read_duration, *fastest_write_duration));
    if (job.write_duration <= threshold / (was_slow ? 2 : 1)) continue;
    slow_slots.insert(slot);
    if (was_slow) continue;
    job.slow_time = now;
    job.min_duration.reset();
    job.limit = kBlockSize;
  }
  return std::exchange(slow_slots_, slow_slots) != slow_slots;
}

}  // namespace ecvol
