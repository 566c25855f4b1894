#include "engine/membership/disk_commands.h"

#include "engine/membership/disk_claim.h"
#include "engine/membership/member_connector.h"

namespace ecvol {

Status DiskCommands::check_member_index(uint32_t member) const {
  if (member < table_.layout.get_member_count()) return {};
  return make_error(ErrorCode::kInvalidArgument, "member index {} is not between 0 and {}", member,
                    table_.layout.get_member_count() - 1);
}

bool DiskCommands::is_working(uint32_t member) const {
  return !table_.sessions.get_lost_members().contains(member);
}

Task<> DiskCommands::wait_for_session(uint32_t slot) {
  co_await context_.scope.wait_until(
      table_.sessions.changed, [&] { return !table_.get_member(slot).can_connect() || table_.has_session(slot); },
      get_time() + context_.options.absence_timeout);
}

void DiskCommands::decline_copy(uint32_t member) {
  MemberRecord& record = table_.state.slots[member];
  record.is_copy_declined = table_.slots[member].failure_detector.get_diagnosis(record.disk_uuid).has_value();
}

Status DiskCommands::check_replacement(uint32_t member, const ReplaceOptions& options) const {
  if (!options.accept_data_loss && !is_working(member)) ECVOL_RETURN_IF_ERROR(table_.check_retention(member));
  if (!is_working(member)) {
    const Status status = table_.check_failure_budget(member);
    // Unlike that of a dead disk, the content of this one is at hand.
    const bool is_usable = table_.state.slots[member].is_offline || table_.has_session(member);
    const BitMask others = table_.sessions.get_lost_members() - BitMask::make_single(member);
    if (status.ok() && options.needs_confirmation && is_usable && !others.is_empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "member {} is {}, and member {} is not in sync either; check the index, or confirm with --yes",
                        member, table_.has_session(member) ? "reachable" : "only offline", *others.begin());
    }
    if (status.ok() || (options.accept_data_loss && !table_.has_session(member))) return {};
    return make_error(status.code(), "{}; bring one back, or give up an unreachable member with --accept-data-loss",
                      get_message(status));
  }
  const std::optional<uint32_t> target = table_.state.find_copy_target(member);
  if (!table_.has_mirror_slot(member) &&
      (!target || table_.has_required_blocks(*target, BitMask::make_single(member)))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the set has {} copy targets and former disks, which is the limit; wait for a copy to finish",
                      table_.list_mirrors().get_count());
  }
  const BitMask disconnected = table_.layout.get_all_members() - table_.sessions.get_connected_members();
  if (options.needs_confirmation && !disconnected.is_empty()) {
    const uint32_t other = *disconnected.begin();
    return make_error(
        ErrorCode::kFailedPrecondition,
        "member {} is working, and member {} is not: {}; replace member {} instead, or confirm with --yes", member,
        other, table_.get_member(other).get_reason(), other);
  }
  return {};
}

Task<Status> DiskCommands::replace_disk(uint32_t member, std::string address, ReplaceOptions options) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  ClaimOptions claim_options{
      .force = options.force, .overwritable_uuid = table_.state.slots[member].disk_uuid, .member = member};
  if (options.force) ECVOL_CO_RETURN_IF_ERROR(co_await watch_forced_disk(table_, address, claim_options));
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  ECVOL_CO_RETURN_IF_ERROR(lock.status());
  // A disk that died a moment ago may still look connected.
  co_await table_.checkpointer.wait_until_settled(member, table_.sessions.get_session_id(member),
                                                  table_.checkpointer.request_checkpoint(Urgency::kNow));
  const DiskProbe probe = co_await probe_disk(table_, address);
  const MemberRecord record = table_.state.slots[member];
  const bool is_new_disk = table_.slots[member].was_claimed_automatically ||
                           table_.validity.get_cursor(member) < table_.layout.get_row_count();
  // The command is repeated, or the controller has claimed the disk by itself.
  if (is_new_disk && !record.is_offline && probe.superblock.ok() && table_.is_current_disk(record, *probe.superblock)) {
    if (!table_.has_session(member)) table_.state.move_slot(member, address);
    ECVOL_CO_RETURN_IF_ERROR(co_await commit_change());
    co_await wait_for_session(member);
    if (table_.has_session(member)) co_return Status{};
    co_return make_error(ErrorCode::kUnavailable,
                         "disk {} is the new disk of member {} already, and does not connect: {}", address, member,
                         table_.get_member(member).get_reason());
  }

  ECVOL_CO_RETURN_IF_ERROR(check_replacement(member, options));
  // The claim has a more exact message for a disk that is a member itself.
  if (!options.force && !(probe.superblock.ok() && table_.find_slot(*probe.superblock)))
    ECVOL_CO_RETURN_IF_ERROR(check_drive_unshared(table_, address, probe.identity, member));
  if (!options.force || table_.has_session(member) || claim_options.overwritable_uuid != record.disk_uuid)
    claim_options.overwritable_uuid.reset();
  const Result<Uuid> disk_uuid = co_await claim_new_disk(table_, address, claim_options);
  if (!disk_uuid.ok()) co_return disk_uuid.status();
  ECVOL_CO_RETURN_IF_ERROR(check_replacement(member, options));

  const bool is_copied = is_working(member);
  if (const std::optional<uint32_t> target = table_.state.find_copy_target(member)) table_.end_copy(*target);
  if (is_copied) {
    if (!table_.has_mirror_slot(member))
      co_return make_error(ErrorCode::kUnavailable, "member {} has just lost its session; repeat the command", member);
    table_.start_copy(member, *disk_uuid, address);
  } else {
    if (!table_.check_failure_budget(member).ok()) {
      // A member with lost fragments returns to sync only after the tails advance, and with more than p members lost
      // the tails advance only after a member returns to sync.
      for (const uint32_t other : table_.layout.get_all_members()) table_.clear_lost_fragments(other);
      context_.emit_event(EventSeverity::kCritical, "data_loss_accepted",
                          "member {} is given up; blocks that cannot be decoded without it become bad blocks", member);
    }
    table_.assign_disk(member, *disk_uuid, address);
  }
  context_.emit_event(EventSeverity::kInfo, "rebuild_started", "member {} is rebuilt onto {}", member, address);
  ECVOL_CO_RETURN_IF_ERROR(co_await commit_change());
  if (const std::optional<uint32_t> slot = table_.state.find_slot(*disk_uuid)) co_await wait_for_session(*slot);
  co_return Status{};
}

Status DiskCommands::check_cancellation(uint32_t member, bool needs_confirmation) const {
  const std::optional<uint32_t> target = table_.state.find_copy_target(member);
  if (needs_confirmation && target && table_.has_required_blocks(*target, BitMask::make_single(member))) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the copy of member {} has blocks that its source lacks and damaged rows need; give them up with --yes",
        member);
  }
  if (!needs_confirmation || is_working(member) ||
      table_.sessions.get_lost_members().get_count() < table_.layout.parity_count) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the set tolerates no further disk failure until member {} is in sync; confirm with --yes", member);
}

Task<Status> DiskCommands::cancel_replacement(uint32_t member, bool needs_confirmation) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  ECVOL_CO_RETURN_IF_ERROR(lock.status());
  const MemberRecord& record = table_.state.slots[member];
  if (const std::optional<uint32_t> target = table_.state.find_copy_target(member)) {
    ECVOL_CO_RETURN_IF_ERROR(check_cancellation(member, needs_confirmation));
    context_.emit_event(EventSeverity::kInfo, "copy_cancelled", "the copy of member {} to {} is cancelled on request",
                        member, table_.state.slots[*target].address);
    table_.release_mirror(*target);
    decline_copy(member);
  } else if (record.is_rebuilding && !record.address.empty()) {
    // The rebuilt rows may be what keeps the set readable without a member that died a moment ago.
    co_await table_.confirm_sessions();
    ECVOL_CO_RETURN_IF_ERROR(table_.check_failure_budget(member));
    if (needs_confirmation && table_.has_required_blocks(member, table_.validity.get_mirror_slots(member))) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "disk {} has blocks that damaged rows need; give them up with --yes", record.address);
    }
    if (!record.is_rebuilding)
      co_return make_error(ErrorCode::kFailedPrecondition, "the rebuild of member {} has finished", member);
    ECVOL_CO_RETURN_IF_ERROR(check_cancellation(member, needs_confirmation));
    context_.emit_event(EventSeverity::kWarning, "rebuild_cancelled",
                        "the rebuild of member {} onto {} is cancelled, and the member has no disk", member,
                        record.address);
    table_.assign_disk(member, Uuid::generate(), "");
  } else if (!std::exchange(table_.state.slots[member].has_abandoned_copy, false)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "member {} is neither being copied nor being rebuilt", member);
  }
  co_return co_await commit_change();
}

Task<Status> DiskCommands::set_offline(uint32_t member, bool needs_confirmation) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
  ECVOL_CO_RETURN_IF_ERROR(lock.status());
  ECVOL_CO_RETURN_IF_ERROR(table_.check_failure_budget(member));
  if (needs_confirmation && is_working(member) &&
      table_.sessions.get_lost_members().get_count() + 1 == table_.layout.parity_count) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "without member {}, the set would tolerate no further disk failure; confirm with --yes",
                         member);
  }
  table_.state.slots[member].is_offline = true;
  table_.record_out_of_sync(member);
  table_.get_member(member).set_offline(get_time());
  table_.end_session(member, "taken offline");
  table_.sessions.changed.notify_all();
  context_.emit_event(EventSeverity::kWarning, "member_offline", "member {} is taken offline", member);
  co_return co_await commit_change();
}

Task<Result<BitMask>> DiskCommands::select_slots(uint32_t member, std::string address) {
  if (address.empty()) co_return table_.validity.get_slots(member);
  const DiskProbe probe = co_await probe_disk(table_, address);
  if (!probe.superblock.ok()) co_return probe.superblock.status();
  const std::optional<uint32_t> slot = table_.find_slot(*probe.superblock);
  if (!slot || table_.state.get_member(*slot) != member)
    co_return make_error(ErrorCode::kInvalidArgument, "disk {} is not member {}", address, member);
  if (table_.state.slots[*slot].role == SlotRole::kFormer &&
      !table_.is_current_disk(table_.state.slots[*slot], *probe.superblock)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is an older copy of the former disk of member {}",
                         address, member);
  }
  if (!table_.has_session(*slot)) {
    table_.state.move_slot(*slot, address);
    table_.get_member(*slot).forget_drive_identity();
  }
  co_return BitMask::make_single(*slot);
}

Task<Status> DiskCommands::set_online(uint32_t member, std::string address) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  const Result<BitMask> slots = co_await select_slots(member, address);
  if (!slots.ok()) co_return slots.status();
  // Without `address`, a mirror that is not offline is probably dead.
  BitMask awaited_slots = address.empty() ? BitMask::make_single(member) : *slots;
  for (const uint32_t slot : *slots) {
    if (!std::exchange(table_.state.slots[slot].is_offline, false)) continue;
    // No attempt to connect was made while the disk was offline, so its timeouts start now.
    table_.get_member(slot).set_online(get_time());
    table_.slots[slot].absence_timer = {};
    awaited_slots.insert(slot);
  }
  table_.sessions.changed.notify_all();
  co_await context_.scope.wait_until(
      table_.sessions.changed, [&] { return table_.sessions.get_connected_slots().contains_all(awaited_slots); },
      get_time() + context_.options.absence_timeout);
  const BitMask connected = table_.sessions.get_connected_members();
  if (connected.get_count() + 1 == table_.layout.data_count && !connected.contains(member) &&
      awaited_slots != BitMask::make_single(member)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "{} members are reachable, and a change of membership needs {}; if none will return, stop the "
                         "controllers and run ecvol adopt on those and this disk",
                         connected.get_count(), table_.layout.data_count);
  }
  co_return co_await commit_change();
}

Task<Status> DiskCommands::clear_errors(uint32_t member) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  // A takeover distrusts a member by its checksum error count together with these blocks.
  if (const uint64_t block_count = table_.validity.count_marks(member, RowMark::kRepairable); block_count != 0) {
    co_return make_error(ErrorCode::kFailedPrecondition, "member {} has {} damaged blocks that are not repaired yet",
                         member, block_count);
  }
  SlotStatistics& statistics = table_.sessions.get_statistics(member);
  context_.emit_event(EventSeverity::kInfo, "errors_cleared", "member {} had {} media errors and {} checksum errors",
                      member, statistics.media_error_count.exchange(0), statistics.checksum_error_count.exchange(0));
  table_.slots[member].failure_detector = {};
  table_.state.slots[member].is_copy_declined = false;
  co_return co_await commit_change();
}

}  // namespace ecvol
