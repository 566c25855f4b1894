#include "engine/membership/lag_monitor.h"

#include <algorithm>

namespace ecvol {
namespace {

// A slow disk keeps its writer waiting this many times as long as k other disks do.
constexpr int kSlowWaitFactor = 4;
constexpr size_t kMaxSampleCount = 256;

}  // namespace

BitMask LagMonitor::find_slow_slots() {
  const TimePoint now = get_time();
  add_sample(now);
  BitMask slots;
  for (uint32_t slot = 0; slot < context_.layout.get_slot_count(); ++slot) {
    if (is_slow(slot, now)) slots.insert(slot);
  }
  return slots;
}

void LagMonitor::add_sample(TimePoint now) {
  const Duration interval = context_.timeouts.supervision_interval;
  if (!samples_.empty() && now < samples_.front().time + interval / 2) return;
  // This thread was starved, so a writer may have waited for it to read a disk's confirmation.
  if (!samples_.empty() && now > samples_.front().time + 2 * interval) samples_.clear();
  if (samples_.size() == kMaxSampleCount) samples_.pop_back();
  Sample& sample = samples_.emplace_front(Sample{.time = now});
  for (uint32_t slot = 0; slot < context_.layout.get_slot_count(); ++slot)
    sample.disk_waits.push_back(sessions_.get_statistics(slot).disk_wait);
}

bool LagMonitor::is_slow(uint32_t slot, TimePoint now) const {
  const auto get_lag = [&](uint32_t index) {
    return now - std::min(now, sessions_.get_statistics(index).oldest_unsettled_time.load());
  };
  const Duration lag = get_lag(slot);
  if (lag <= context_.timeouts.eviction_lag) return false;
  // The oldest write has waited behind earlier ones, which the other disks executed before it was queued.
  const auto sample = std::find_if(samples_.begin(), std::prev(samples_.end()),
                                   [&](const Sample& candidate) { return candidate.time <= now - 2 * lag; });
  const auto get_disk_wait = [&](uint32_t index) {
    return sessions_.get_statistics(index).disk_wait.load() - sample->disk_waits[index];
  };
  const Duration wait = get_disk_wait(slot);
  if (wait < lag / 2) return false;
  uint32_t responsive_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) {
    if (get_lag(member) <= context_.timeouts.max_responsive_lag && kSlowWaitFactor * get_disk_wait(member) <= wait)
      ++responsive_count;
  }
  return responsive_count >= context_.layout.data_count;
}

}  // namespace ecvol
