#include "engine/membership/failure_monitor.h"

namespace ecvol {
namespace {

void sample_member(MemberTable& table, uint32_t member, bool has_disconnected) {
  const MemberRecord& record = table.state.slots[member];
  const SlotStatistics& statistics = table.sessions.get_statistics(member);
  FailureDetector& detector = table.slots[member].failure_detector;
  const bool was_failing = detector.get_diagnosis(record.disk_uuid).has_value();
  detector.add_sample({.disk_uuid = record.disk_uuid,
                       .media_error_count = statistics.media_error_count,
                       .checksum_error_count = statistics.checksum_error_count,
                       .has_disconnected = has_disconnected && !record.is_offline,
                       .is_in_sync = !record.is_out_of_sync,
                       .is_slow = table.slots[member].latency.is_slow && !record.is_offline},
                      table.context.options, get_time());
  const std::optional<FailureDiagnosis> diagnosis = detector.get_diagnosis(record.disk_uuid);
  if (was_failing || !diagnosis) return;
  table.context.emit_event(EventSeverity::kWarning, "member_failing", "member {} at {} {}", member, record.address,
                           diagnosis->symptom);
}

}  // namespace

Task<> monitor_failures(MemberTable& table) {
  std::vector<uint64_t> disconnect_counts(table.layout.get_member_count());
  BitMask previously_disconnected;
  do {
    BitMask disconnected;
    for (const uint32_t member : table.layout.get_all_members()) {
      const uint64_t count = table.sessions.get_statistics(member).disconnect_count;
      if (std::exchange(disconnect_counts[member], count) < count) disconnected.insert(member);
    }
    // If more than p members disconnect together, the cause is the network or the controller.
    const bool has_common_cause =
        (disconnected | std::exchange(previously_disconnected, disconnected)).get_count() > table.layout.parity_count;
    for (const uint32_t member : table.layout.get_all_members())
      sample_member(table, member, disconnected.contains(member) && !has_common_cause);
  } while (co_await table.context.scope.sleep_for(table.context.options.absence_timeout));
}

}  // namespace ecvol
