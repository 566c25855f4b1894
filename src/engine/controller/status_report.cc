#include "engine/controller/status_report.h"

#include <algorithm>

#include "engine/membership/shared_drive.h"

namespace ecvol {
namespace {

MemberStatus describe_member(const Layout& layout, const Checkpoint& checkpoint, uint32_t index,
                             BitMask reachable_slots) {
  const MemberRecord& record = checkpoint.slots[index];
  MemberStatus member{.index = index,
                      .address = record.address,
                      .disk_uuid = record.disk_uuid.to_string(),
                      .is_reachable = reachable_slots.contains(index),
                      .is_offline = record.is_offline,
                      .model = record.model,
                      .serial_number = record.serial_number,
                      .slot = record.drive_slot,
                      .server = record.server,
                      .rack = record.rack,
                      .media_error_count = record.media_error_count,
                      .checksum_error_count = record.checksum_error_count};
  const auto set_rebuild = [&](const MemberRecord& target) {
    member.rebuild = {layout.get_row_count() * kBlockSize, target.cursor * kBlockSize, target.cursor * kBlockSize};
  };
  if (record.is_rebuilding) set_rebuild(record);
  member.has_abandoned_copy = record.has_abandoned_copy;
  if (!member.is_reachable) {
    member.reason = record.is_offline ? "taken offline" : "unreachable or not current";
  } else if (record.is_rebuilding) {
    member.state = MemberState::kRebuilding;
    member.reason = "the disk is new to the member";
  } else if (record.is_out_of_sync) {
    member.state = MemberState::kCatchingUp;
    member.reason = "it missed writes while it was absent";
  } else {
    member.state = MemberState::kInSync;
  }
  if (const std::optional<uint32_t> slot = checkpoint.find_copy_target(index)) {
    const MemberRecord& target = checkpoint.slots[*slot];
    member.incoming_address = target.address;
    member.incoming_disk_uuid = target.disk_uuid.to_string();
    // A set that has moved forgets the address of a target that is not listed.
    if (!member.incoming_address.empty()) set_rebuild(target);
    if (!member.is_reachable && reachable_slots.contains(*slot)) member.state = MemberState::kRebuilding;
  }
  // The previous disk may be needed until the switch has ended (M15).
  for (const SwitchRecord& entry : checkpoint.pending_switches) {
    if (entry.member != index || record.is_out_of_sync || !member.incoming_address.empty()) continue;
    member.incoming_address = std::exchange(member.address, entry.outgoing_disk.address);
    member.incoming_disk_uuid = std::exchange(member.disk_uuid, entry.outgoing_disk.disk_uuid.to_string());
    set_rebuild({.cursor = layout.get_row_count()});
  }
  for (const uint32_t slot : checkpoint.list_slots(SlotRole::kFormer, index)) {
    const MemberRecord& former = checkpoint.slots[slot];
    if (member.former_address.empty() && former.disk_uuid.to_string() != member.disk_uuid)
      member.former_address = former.address;
  }
  return member;
}

ChecksumState get_checksum_state(const Layout& layout, const ChecksumRecord& record) {
  const bool has_lost_entries =
      record.was_damaged && record.uncovered_rows.begin + record.uncomputed_row_count < layout.get_row_count();
  if (record.uncovered_rows.get_count() != 0)
    return has_lost_entries ? ChecksumState::kRecomputing : ChecksumState::kComputing;
  return record.unconverted_row_count != 0 ? ChecksumState::kConverting : ChecksumState::kComplete;
}

ChecksumStatus describe_checksums(const Layout& layout, const ChecksumRecord& record) {
  if (!record.geometry.exists())
    return {.state = ChecksumState::kNoTable, .uncovered_bytes = layout.get_row_count() * kBlockSize};
  std::vector<uint32_t> distrusted_members;
  for (const uint32_t member : record.distrusted_members) distrusted_members.push_back(member);
  return {.state = get_checksum_state(layout, record),
          .uncovered_bytes = record.count_uncovered_rows() * kBlockSize,
          .log_bytes = (record.log_head - record.log_tail) * layout.data_count * kBlockSize,
          .unconverted_bytes = record.unconverted_row_count * kBlockSize,
          .distrusted_members = std::move(distrusted_members)};
}

// `get_domain` names what a member fails with. A member for which it returns "" may fail with any other one.
uint32_t count_tolerated_failures(const SetStatus& status,
                                  const std::function<std::string(const MemberStatus&)>& get_domain) {
  uint32_t lost_count = 0;
  std::map<std::string, uint32_t> loss_count_by_domain;
  for (const MemberStatus& member : status.members) {
    const bool is_complete = member.state == MemberState::kInSync && member.repairable_bytes == 0;
    const std::string domain = get_domain(member);
    ++(is_complete && !member.is_unreliable && !domain.empty() ? loss_count_by_domain[domain] : lost_count);
  }
  std::vector<uint32_t> loss_counts;
  loss_counts.reserve(loss_count_by_domain.size());
  for (const auto& [domain, loss_count] : loss_count_by_domain) loss_counts.push_back(loss_count);
  std::ranges::sort(loss_counts, std::greater());
  uint32_t tolerated_count = 0;
  for (const uint32_t loss_count : loss_counts) {
    lost_count += loss_count;
    if (lost_count <= status.parity_count) ++tolerated_count;
  }
  return tolerated_count;
}

}  // namespace

void update_tolerated_failures(SetStatus& status) {
  for (MemberStatus& member : status.members) {
    member.same_drive_members.clear();
    for (const MemberStatus& other : status.members) {
      if (other.index != member.index && is_same_drive(member, other)) member.same_drive_members.push_back(other.index);
    }
  }
  status.tolerated_failure_count = count_tolerated_failures(status, [](const MemberStatus& member) {
    const std::vector<uint32_t>& others = member.same_drive_members;
    return std::to_string(others.empty() ? member.index : std::min(member.index, others.front()));
  });
  status.tolerated_server_failure_count = count_tolerated_failures(status, &MemberStatus::server);
  status.tolerated_rack_failure_count = count_tolerated_failures(status, &MemberStatus::rack);
}

SetStatus describe_checkpoint(const Uuid& set_uuid, const Layout& layout, const Checkpoint& checkpoint,
                              BitMask reachable_slots) {
  SetStatus status{.set_uuid = set_uuid.to_string(),
                   .term = checkpoint.id.term,
                   .data_count = layout.data_count,
                   .parity_count = layout.parity_count,
                   .capacity_bytes = checkpoint.checksums.geometry.get_remaining_capacity(layout),
                   .extent_bytes = layout.get_extent_size(),
                   .spare_addresses = checkpoint.spare_addresses,
                   .is_rebuild_paused = checkpoint.is_rebuild_paused};
  status.checksums = describe_checksums(layout, checkpoint.checksums);
  const ScrubRecord& scrub = checkpoint.scrub;
  status.scrub = {!scrub.is_started ? ScrubState::kIdle
                  : scrub.is_paused ? ScrubState::kPaused
                                    : ScrubState::kRunning,
                  layout.get_row_count() * kBlockSize,
                  scrub.cursor * kBlockSize,
                  scrub.completed_count,
                  scrub.start_unix_seconds,
                  scrub.repaired_block_count,
                  scrub.corrupt_row_count};
  for (const DriveRecord& drive : checkpoint.former_drives)
    status.former_drives.push_back({drive.member, drive.address, drive.model, drive.serial_number, drive.drive_slot});
  if (checkpoint.slots.empty()) return status;

  uint32_t lost_count = 0;
  bool is_rebuilding = false;
  for (const uint32_t index : layout.get_all_members()) {
    const MemberStatus& member =
        status.members.emplace_back(describe_member(layout, checkpoint, index, reachable_slots));
    lost_count += member.state != MemberState::kInSync ? 1 : 0;
    is_rebuilding |= member.state == MemberState::kRebuilding || member.state == MemberState::kCatchingUp ||
                     !member.incoming_address.empty();
  }
  update_tolerated_failures(status);
  if (lost_count > layout.parity_count) {
    status.state = SetState::kUnavailable;
    status.outage_cause = OutageCause::kMembersLost;
    status.reason = fmt::format("{} members are unreachable or out of sync, and the set tolerates {}", lost_count,
                                layout.parity_count);
  } else if (is_rebuilding) {
    status.state = SetState::kRebuilding;
  } else {
    status.state = lost_count != 0 ? SetState::kDegraded : SetState::kHealthy;
  }
  return status;
}

}  // namespace ecvol
