#include "engine/membership/lag_monitor.h"

#include <algorithm>

namespace ecvol {
namespace {

// A slow disk keeps its writer waiting this many times as long as k other disks do.
constexpr int kSlowWaitFactor = 4;
// A stalled disk needs this many times as long for each byte as k other disks do.
constexpr double kStalledCostFactor = 4;
constexpr size_t kMaxSampleCount = 1024;

}  // namespace

BitMask LagMonitor::find_slow_slots(bool is_journal_half_full) {
  const TimePoint now = get_time();
  add_sample(now);
  BitMask slots;
  for (uint32_t slot = 0; slot < context_.layout.get_slot_count(); ++slot) {
    // The catch-up of a member that is out of sync may have held the destage already, and the others are then idle.
    // A new session inherits more than this lag, so it first gets that time for its queued writes.
    const bool is_urgent = is_journal_half_full && sessions_.out_of_sync_members.load().contains(slot) &&
                           find_sample(now - context_.timeouts.max_responsive_lag).connected_members.contains(slot);
    const Duration max_lag = is_urgent ? context_.timeouts.max_responsive_lag : context_.timeouts.eviction_lag;
    if (is_slow(slot, now, max_lag) || (is_journal_half_full && is_stalled(slot, now))) slots.insert(slot);
  }
  return slots;
}

void LagMonitor::add_sample(TimePoint now) {
  // This thread was starved, so a writer may have waited for it to read a disk's confirmation.
  if (!samples_.empty() && now > samples_.front().time + 2 * context_.timeouts.supervision_interval) samples_.clear();
  if (samples_.size() == kMaxSampleCount) samples_.pop_back();
  Sample& sample = samples_.emplace_front(Sample{.time = now, .connected_members = sessions_.get_connected_members()});
  for (uint32_t slot = 0; slot < context_.layout.get_slot_count(); ++slot) {
    const SlotStatistics& statistics = sessions_.get_statistics(slot);
    sample.slots.push_back({statistics.disk_wait, statistics.answered_home_bytes, statistics.home_write_duration});
  }
}

Duration LagMonitor::get_lag(uint32_t slot, TimePoint now) const {
  return now - std::min(now, sessions_.get_statistics(slot).oldest_unsettled_time.load());
}

Duration LagMonitor::get_check_interval() const {
  for (const uint32_t member : sessions_.get_connected_members()) {
    if (get_lag(member, get_time()) > context_.timeouts.urgent_eviction_lag / 4)
      return context_.timeouts.lag_check_interval;
  }
  return context_.timeouts.supervision_interval;
}

const LagMonitor::Sample& LagMonitor::find_sample(TimePoint time) const {
  return *std::find_if(samples_.begin(), std::prev(samples_.end()),
                       [&](const Sample& sample) { return sample.time <= time; });
}

Duration LagMonitor::get_disk_wait(uint32_t slot, const Sample& start) const {
  return sessions_.get_statistics(slot).disk_wait.load() - start.slots[slot].disk_wait;
}

bool LagMonitor::is_stalled(uint32_t slot, TimePoint now) const {
  const Duration lag = get_lag(slot, now);
  if (lag <= context_.timeouts.urgent_eviction_lag) return false;
  // A lag that has built up slowly comes from a deep queue, in which a short time without an answer is usual.
  const TimePoint max_start_time = now - lag / 2;
  if (is_stalled_since(slot, find_sample(max_start_time), now)) return true;
  // A large round in flight bounds the disk's rate only over its whole duration.
  const SlotStatistics& statistics = sessions_.get_statistics(slot);
  const uint64_t answered_bytes = statistics.answered_home_bytes;
  const auto round_start = std::ranges::find_if(samples_, [&](const Sample& sample) {
    return sample.slots[slot].answered_bytes != answered_bytes || sample.time < now - lag;
  });
  return statistics.submitted_home_bytes != answered_bytes && round_start != samples_.begin() &&
         std::prev(round_start)->time < max_start_time && is_stalled_since(slot, *std::prev(round_start), now);
}

bool LagMonitor::is_stalled_since(uint32_t slot, const Sample& sample, TimePoint now) const {
  // The writes of a member that has just returned have waited for its session, and not for its disk.
  if (slot < context_.layout.get_member_count() && !sample.connected_members.contains(slot)) return false;
  const Duration lag = get_lag(slot, now);
  const Duration wait = get_disk_wait(slot, sample);
  if (wait <= (now - sample.time) / 4) return false;
  // The round in flight may be nearly complete.
  const uint64_t max_bytes = sessions_.get_statistics(slot).submitted_home_bytes - sample.slots[slot].answered_bytes;
  const double max_rate = static_cast<double>(max_bytes) / to_seconds(wait);
  const auto get_answered_bytes = [&](uint32_t index) {
    return static_cast<double>(sessions_.get_statistics(index).answered_home_bytes -
                               sample.slots[index].answered_bytes);
  };
  uint32_t faster_count = 0;
  for (const uint32_t member : sessions_.get_connected_members()) {
    const SlotStatistics& statistics = sessions_.get_statistics(member);
    const double bytes = get_answered_bytes(member);
    const double seconds = to_seconds(statistics.home_write_duration.load() - sample.slots[member].write_duration);
    // Disks that stall together probably share a link or a host, and evicting them would use up the redundancy.
    if (member != slot && get_lag(member, now) > lag / 2) return false;
    if (bytes > 2 * get_answered_bytes(slot) && bytes > kStalledCostFactor * max_rate * seconds) ++faster_count;
  }
  return faster_count >= context_.layout.data_count;
}

bool LagMonitor::is_slow(uint32_t slot, TimePoint now, Duration max_lag) const {
  const Duration lag = get_lag(slot, now);
  if (lag <= max_lag) return false;
  // The oldest write has waited behind earlier ones, which the other disks executed before it was queued.
  const Sample& start = find_sample(now - 2 * lag);
  const Duration wait = get_disk_wait(slot, start);
  if (wait < lag / 2) return false;
  // A member that has just returned has not shown that it is faster.
  const BitMask compared_members = find_sample(now - context_.timeouts.eviction_lag).connected_members;
  const Sample& recent_start = find_sample(now - lag);
  uint32_t responsive_count = 0;
  for (const uint32_t member : compared_members& sessions_.get_connected_members()) {
    // A member that was slow before that write was queued has to show its speed with later writes of its own.
    const bool has_recent_writes =
        sessions_.get_statistics(member).answered_home_bytes != recent_start.slots[member].answered_bytes;
    if (get_lag(member, now) <= context_.timeouts.max_responsive_lag &&
        (is_faster_since(member, slot, wait, start) ||
         (has_recent_writes && is_faster_since(member, slot, get_disk_wait(slot, recent_start), recent_start))))
      ++responsive_count;
  }
  return responsive_count >= context_.layout.data_count;
}

bool LagMonitor::is_faster_since(uint32_t member, uint32_t slot, Duration wait, const Sample& start) const {
  const auto bytes =
      static_cast<double>(sessions_.get_statistics(slot).submitted_home_bytes - start.slots[slot].answered_bytes);
  // A round that is shorter than a sample interval counts as no wait, so the time for each byte is compared too.
  const SlotStatistics& statistics = sessions_.get_statistics(member);
  const auto member_bytes = static_cast<double>(statistics.answered_home_bytes - start.slots[member].answered_bytes);
  const double member_seconds = to_seconds(statistics.home_write_duration.load() - start.slots[member].write_duration);
  if (member_bytes != 0 && kStalledCostFactor * member_seconds * bytes > to_seconds(wait) * member_bytes) return false;
  return kSlowWaitFactor * get_disk_wait(member, start) <= wait;
}

}  // namespace ecvol
