#include "engine/membership/slow_disk_monitor.h"

#include <algorithm>

namespace ecvol {
namespace {

// A latency is high above this multiple of the members' median plus this multiple of the minimum hedge delay. A load
// that slows every disk names none, and neither does a difference that tenants cannot notice.
constexpr int kMedianFactor = 4;
constexpr int kHedgeDelayFactor = 5;
// Fast drives are far below that sum. A latency is also high above this multiple of the median, if it exceeds half of
// the minimum hedge delay.
constexpr int kFastMedianFactor = 12;
// A disk is slow when its intervals with a high latency outnumber the others by this count, and until they no longer
// do.
constexpr uint32_t kSlowIntervalCount = 5;

void classify_latency(MemberTable& table, uint32_t member, Duration median) {
  DiskLatency& latency = table.slots[member].latency;
  const Duration hedge_delay = table.context.options.min_hedge_delay;
  const Duration limit = std::min(kMedianFactor * median + kHedgeDelayFactor * hedge_delay,
                                  std::max(kFastMedianFactor * median, hedge_delay / 2));
  latency.is_avoided = latency.mean > std::max(limit, hedge_delay);
  if (latency.mean <= limit) {
    if (latency.high_interval_count != 0) --latency.high_interval_count;
    if (latency.high_interval_count == 0) latency.is_slow = false;
    return;
  }
  latency.high_interval_count = std::min(latency.high_interval_count + 1, kSlowIntervalCount);
  if (latency.high_interval_count < kSlowIntervalCount || std::exchange(latency.is_slow, true)) return;
  table.context.emit_event(EventSeverity::kWarning, "member_latency_high",
                           "member {} at {} takes {:.1f} ms for a request, and the median member takes {:.1f} ms",
                           member, table.state.slots[member].address, 1000 * to_seconds(latency.mean),
                           1000 * to_seconds(median));
}

}  // namespace

Task<> monitor_latencies(MemberTable& table) {
  while (co_await table.context.scope.sleep_for(table.context.options.absence_timeout)) {
    BitMask compared_members;
    std::vector<Duration> means;
    for (uint32_t member = 0; member < table.state.slots.size(); ++member) {
      const LatencySum sum = table.sessions.get_activity(member).take_latencies();
      if (sum.count == 0) continue;
      table.slots[member].latency.mean = sum.total / sum.count;
      // The target of a rebuild has more load than the others.
      if (table.state.slots[member].is_rebuilding || member >= table.layout.get_member_count()) continue;
      compared_members.insert(member);
      means.push_back(table.slots[member].latency.mean);
    }
    std::ranges::sort(means);
    for (const uint32_t member : compared_members) classify_latency(table, member, means[(means.size() - 1) / 2]);
    BitMask slow_members;
    for (const uint32_t member : table.sessions.get_connected_members()) {
      if (table.slots[member].latency.is_avoided && !table.state.slots[member].is_rebuilding)
        slow_members.insert(member);
    }
    table.sessions.slow_members = slow_members;
  }
}

}  // namespace ecvol
