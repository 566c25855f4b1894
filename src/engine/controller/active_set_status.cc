// What an ActiveSet reports to the operator.
#include <algorithm>

#include "engine/controller/active_set.h"
#include "engine/controller/status_report.h"

namespace ecvol {

std::vector<BadBlock> ActiveSet::list_bad_blocks(size_t max_count) const {
  const Layout& layout = context_.layout;
  std::vector<BadBlock> blocks;
  for (const uint32_t member : layout.get_all_members()) {
    for (const uint64_t row : validity_.list_bad_rows(member, {0, layout.get_row_count()}, max_count - blocks.size())) {
      const std::optional<VolumeLocation> location =
          catalog_->locate_address(layout.get_address({row, layout.get_position(row, member)}));
      if (location) blocks.push_back({location->name, location->offset, member});
    }
  }
  for (const LostSnapshotBlock block : catalog_->get_lost_snapshot_blocks().list_blocks(max_count - blocks.size())) {
    if (const std::optional<VolumeLocation> location = catalog_->locate_snapshot_block(block))
      blocks.push_back({location->name, location->offset, std::nullopt});
  }
  std::ranges::sort(blocks, {}, [](const BadBlock& block) { return std::tie(block.volume_name, block.offset); });
  return blocks;
}

std::string ActiveSet::describe_row(uint64_t row) const {
  std::string description;
  for (const uint32_t position : context_.layout.get_data_positions()) {
    const std::optional<VolumeLocation> location =
        catalog_->locate_address(context_.layout.get_address({row, position}));
    if (!location) continue;
    description += description.empty() ? fmt::format("the blocks of volume '{}' at offsets ", location->name) : ", ";
    description += std::to_string(location->offset);
  }
  return description.empty() ? "no block of a volume" : description;
}

SetStatus ActiveSet::get_status() const {
  const Layout& layout = context_.layout;
  const std::shared_ptr<const MembershipView> view = membership_.get_view();
  const std::vector<MemberRecord>& committed_slots = view->committed.slots;
  Checkpoint checkpoint = view->current;
  checkpoint.id.term = context_.term;
  checkpoint.scrub = view->committed.scrub;
  if (view->committed.checksums.geometry.exists()) checkpoint.checksums = view->committed.checksums;
  // A disk keeps its cursor when it moves to another slot.
  const auto get_committed_cursor = [&](const Uuid& disk_uuid) -> uint64_t {
    const std::optional<uint32_t> slot = view->committed.find_slot(disk_uuid);
    return slot ? committed_slots[*slot].cursor : 0;
  };
  BitMask connected;
  for (uint32_t slot = 0; slot < checkpoint.slots.size(); ++slot) {
    MemberRecord& record = checkpoint.slots[slot];
    const bool is_switching =
        sessions_.is_switch_awaited(slot) ||
        (view->slots[slot].member.is_in_state(ConnectionState::kSwitching) && sessions_.has_quorum());
    if (is_switching || sessions_.get_session_id(slot) != kNoSession) connected.insert(slot);
    // Progress counts once it is committed, and a loss at once.
    const bool is_committed = slot < committed_slots.size() && committed_slots[slot].disk_uuid == record.disk_uuid;
    // A finished copy was complete before the switch.
    if (!is_committed && !record.is_rebuilding) continue;
    record.cursor = get_committed_cursor(record.disk_uuid);
    record.is_out_of_sync |= !is_committed || committed_slots[slot].is_out_of_sync;
    record.is_rebuilding |= !is_committed || committed_slots[slot].is_rebuilding;
  }
  SetStatus status = describe_checkpoint(set_uuid_, layout, checkpoint, connected);
  status.is_active = true;
  for (MemberStatus& member : status.members) {
    const uint32_t index = member.index;
    const SlotStatistics& statistics = sessions_.get_statistics(index);
    member.read_bytes = statistics.read_bytes;
    member.written_bytes = statistics.written_bytes;
    member.media_error_count = statistics.media_error_count;
    member.checksum_error_count = statistics.checksum_error_count;
    member.disconnect_count = statistics.disconnect_count;
    member.dirty_bytes = validity_.count_marks(index, RowMark::kDirty) * kBlockSize;
    member.repairable_bytes = 0;
    for (const RowMark mark : kDefectMarks) member.repairable_bytes += validity_.count_marks(index, mark) * kBlockSize;
    const Member& state = view->slots[index].member;
    member.latency_seconds = to_seconds(view->slots[index].latency.mean);
    member.needs_spare = view->members_needing_spare.contains(index);
    member.is_slow = view->slots[index].latency.is_slow;
    member.model = state.get_drive_identity().model;
    member.serial_number = state.get_drive_identity().serial_number;
    member.slot = state.get_drive_identity().slot;
    member.server = state.get_drive_identity().server;
    member.rack = state.get_drive_identity().rack;
    if (const auto diagnosis = view->slots[index].failure_detector.get_diagnosis(checkpoint.slots[index].disk_uuid)) {
      member.failure_symptom = diagnosis->symptom;
      member.is_unreliable = diagnosis->is_recent;
    }
    if (const uint64_t count = validity_.get_defects(index).defective_rows.get_count(); count != 0) {
      if (member.failure_symptom.empty())
        member.failure_symptom = fmt::format("cannot read {} of its blocks although they were written again", count);
      member.is_unreliable = true;
    }
    if (!member.is_reachable && !member.is_offline) {
      member.reason = state.get_reason();
      if (state.is_in_state(ConnectionState::kFailed)) member.state = MemberState::kFailed;
    }
    if (!member.rebuild) continue;
    const uint32_t slot = checkpoint.find_copy_target(index).value_or(index);
    RebuildStatus& rebuild = *member.rebuild;
    rebuild.cursor_bytes = std::max(rebuild.checkpoint_bytes, validity_.get_cursor(slot) * kBlockSize);
    // A pending switch shows its copy as complete, and may precede the commit of the last windows.
    if (slot == index && !member.incoming_address.empty())
      rebuild.checkpoint_bytes = get_committed_cursor(checkpoint.slots[slot].disk_uuid) * kBlockSize;
    rebuild.decoded_bytes = rebuild.cursor_bytes != 0 ? walker_.get_progress(slot).decoded_bytes.load() : 0;
    rebuild.bytes_per_second = rebuild.cursor_bytes != 0 ? walker_.get_progress(slot).bytes_per_second.load() : 0;
    if (rebuild.bytes_per_second != 0) rebuild.eta_seconds = walker_.get_progress(slot).eta_seconds;
  }
  update_tolerated_failures(status);
  for (const std::string& address : status.spare_addresses) {
    const auto problem = view->spare_problems.find(address);
    status.spares.push_back(problem == view->spare_problems.end() ? SpareStatus{.address = address}
                                                                  : SpareStatus{address, false, problem->second});
    const auto drive = std::ranges::find(checkpoint.spare_drives, address, &DriveRecord::address);
    if (drive == checkpoint.spare_drives.end()) continue;
    status.spares.back().model = drive->model;
    status.spares.back().serial_number = drive->serial_number;
    status.spares.back().slot = drive->drive_slot;
  }
  scrub_estimate_.add_to_status(status.scrub);
  status.undestageable_bytes = budget_.undestageable_bytes;
  status.destage_backlog_bytes = budget_.dirty_bytes + status.undestageable_bytes + budget_.unsettled_bytes;
  status.checksums.missing_bytes = missing_table_bytes_;
  if (array_.checksums.exists()) status.checksums.cached_bytes = array_.checksums.get_cached_bytes();
  status.checksums.is_merge_blocked = !array_.checksums.get_blocking_rows().empty();
  if (array_.checksums.has_pending_discards()) status.checksums.state = ChecksumState::kRecomputing;
  if (array_.checksums.exists() && array_.checksums.is_loading()) status.checksums.state = ChecksumState::kLoading;
  status.bad_block_count = validity_.count_bad_blocks();
  status.pacer_limit = view->is_rebuild_held ? "paused" : pacer_.get_limit();
  status.seconds_without_redundancy = to_seconds(view->redundancy_timer.get_duration());
  status.total_seconds_without_redundancy = to_seconds(view->redundancy_timer.get_total_duration());
  if (is_serving()) {
    if (status.state == SetState::kHealthy && walker_.has_decodable_damage()) status.state = SetState::kRebuilding;
    status.is_catalog_damaged = catalog_->get_totals().is_damaged;
    status.lost_snapshot_block_count = catalog_->get_lost_snapshot_blocks().get_count();
    status.free_bytes = catalog_->get_totals().free_bytes;
    status.freeing_bytes = catalog_->get_totals().freeing_bytes;
    status.unerased_journal_bytes = space_.count_unerased_bytes();
    status.volume_count = catalog_->get_totals().volume_count;
    status.template_count = catalog_->get_totals().template_count;
    status.clone_count = catalog_->get_totals().clone_count;
    status.snapshot_count = catalog_->get_totals().snapshot_count;
    status.unprotected_volume_count = catalog_->get_totals().unprotected_volume_count;
    status.snapshot_space_bytes = catalog_->get_totals().snapshot_space_bytes;
    status.expired_snapshot_count = catalog_->get_totals().expired_snapshot_count;
    status.snapshot_bytes = catalog_->get_totals().snapshot_bytes;
  } else {
    // A member that is still connecting may be only slow.
    uint32_t lost_count = 0;
    for (const MemberStatus& member : status.members) {
      const Member& state = view->slots[member.index].member;
      lost_count += checkpoint.slots[member.index].is_out_of_sync || state.is_in_state(ConnectionState::kUnreachable) ||
                    state.is_in_state(ConnectionState::kFailed) || state.is_in_state(ConnectionState::kOffline);
    }
    const std::lock_guard lock(problem_mutex_);
    if (!recovery_problem_.empty()) {
      status.state = SetState::kUnavailable;
      status.reason = "recovery is waiting: " + recovery_problem_;
      if (status.outage_cause == OutageCause::kNone) status.outage_cause = OutageCause::kRecoveryBlocked;
    } else if (status.state != SetState::kUnavailable || lost_count <= layout.parity_count) {
      status.state = SetState::kRecovering;
      status.reason =
          status.checksums.state == ChecksumState::kLoading ? "loading the checksum log" : "replaying the journal";
      status.outage_cause = OutageCause::kNone;
    }
  }
  return status;
}

}  // namespace ecvol
