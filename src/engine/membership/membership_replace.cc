// Gives members other disks, on the operator's request or by itself.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "engine/membership/disk_usage.h"
#include "engine/membership/membership.h"

namespace ecvol {

Task<Status> Membership::lock_changes() {
  if (!co_await context_.scope.wait_until(
          sessions_.changed, [this] { return !is_changing_; }, context_.get_io_deadline())) {
    co_return context_.make_wait_error("another change of membership");
  }
  if (!sessions_.has_quorum()) {
    co_return make_error(ErrorCode::kUnavailable, "{} members are reachable, and a change of membership needs {}",
                         sessions_.get_connected_members().get_count(), layout_.data_count);
  }
  is_changing_ = true;
  co_return Status{};
}

void Membership::unlock_changes() {
  is_changing_ = false;
  sessions_.changed.notify_all();
}

Status Membership::check_member_index(uint32_t member) const {
  if (member < layout_.get_member_count()) return {};
  return make_error(ErrorCode::kInvalidArgument, "member index {} is not between 0 and {}", member,
                    layout_.get_member_count() - 1);
}

Status Membership::check_failure_budget(uint32_t member) const {
  const uint32_t lost_count = (get_lost_members() | BitMask::make_single(member)).get_count();
  if (lost_count <= layout_.parity_count) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "without member {}, {} members would be absent or out of sync, and the set tolerates {}", member,
                    lost_count, layout_.parity_count);
}

// A disk with `expendable_uuid` may be overwritten although it is a member: with `force`, or if it is an older copy.
Task<Status> Membership::check_new_disk(DiskHandle& disk, bool force, std::optional<Uuid> expendable_uuid) {
  if (disk.get_size() < layout_.get_required_disk_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk {} is too small: it has {} bytes, and the set needs {}",
                         disk.get_address(), disk.get_size(), layout_.get_required_disk_size());
  }
  const Result<Superblock> superblock = co_await disk.read_superblock();
  if (absl::IsUnavailable(superblock.status())) co_return superblock.status();
  if (superblock.ok()) {
    ECVOL_CO_RETURN_IF_ERROR(check_term(*superblock));
    const std::optional<uint32_t> slot = state_.find_slot(superblock->disk_uuid);
    // The current disk may have taken the address of its older copy since the caller's probe.
    const bool is_current = slot && superblock->checkpoint.id >= state_.slots[*slot].confirmed;
    if (superblock->disk_uuid == expendable_uuid && (force || !is_current)) co_return Status{};
    if (slot) {
      co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is in use as member {}", disk.get_address(),
                           *slot < layout_.get_member_count() ? *slot : state_.copied_member);
    }
  }
  co_return force ? Status{} : co_await disk.check_blank(set_uuid_);
}

Task<Result<Uuid>> Membership::claim_new_disk(std::string address, bool force, std::optional<Uuid> expendable_uuid) {
  // The first check comes before the reservation, which would disturb the disk's owner.
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector_, address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  ECVOL_CO_RETURN_IF_ERROR(co_await check_new_disk(*disk, force, expendable_uuid));
  const Result<Superblock> checked = co_await disk->read_superblock();
  if (force && !(checked.ok() && checked->disk_uuid == expendable_uuid))
    ECVOL_CO_RETURN_IF_ERROR(co_await check_disk_unused(connector_, *disk, context_.options.lease_duration));
  disk = co_await DiskHandle::reserve(connector_, address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  const Result<Superblock> reserved = co_await disk->read_superblock();
  if (force && reserved.ok() &&
      !(checked.ok() && checked->disk_uuid == reserved->disk_uuid && checked->write_count == reserved->write_count))
    co_return make_error(ErrorCode::kUnavailable, "disk {} changed while it was being checked", address);
  ECVOL_CO_RETURN_IF_ERROR(co_await check_new_disk(*disk, force, expendable_uuid));
  // The caller's failure budget must not count on a member that died a moment ago.
  const uint64_t sequence = checkpointer_.request_checkpoint(Urgency::kNow);
  for (const uint32_t member : sessions_.get_connected_members()) {
    co_await checkpointer_.wait_until_settled(member, sessions_.get_session_id(member), sequence);
  }
  // A controller that has been deposed, and does not know it yet, must not overwrite its successor's new disk.
  ECVOL_CO_RETURN_IF_ERROR(co_await checkpointer_.commit_checkpoint(context_.get_io_deadline()));
  const Result<Superblock> superblock = co_await disk->claim_disk(set_uuid_, layout_);
  if (!superblock.ok()) co_return superblock.status();
  co_return superblock->disk_uuid;
}

// The disk at the slot's address is a stale copy of the member, or is not the member. The latter must be blank.
Task<Status> Membership::reclaim_disk(uint32_t slot, bool is_stale) {
  const MemberRecord record = state_.slots[slot];
  const auto check_slot = [&]() -> Status {
    if (!has_disk(slot, record.disk_uuid)) return absl::UnavailableError("replaced");
    if (state_.slots[slot].is_offline) return absl::UnavailableError("taken offline");
    if (slot == layout_.get_incoming_slot() || check_failure_budget(slot).ok()) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "disk {} is {}, and too many other members are lost to rebuild it", record.address,
                      is_stale ? "an older copy of the member" : "not the member");
  };
  ECVOL_CO_RETURN_IF_ERROR(check_slot());
  ECVOL_CO_RETURN_IF_ERROR(co_await lock_changes());
  const absl::Cleanup unlock = [this] { unlock_changes(); };
  ECVOL_CO_RETURN_IF_ERROR(check_slot());
  const Result<Uuid> disk_uuid =
      co_await claim_new_disk(record.address, false, is_stale ? std::optional(record.disk_uuid) : std::nullopt);
  if (!disk_uuid.ok()) co_return disk_uuid.status();
  ECVOL_CO_RETURN_IF_ERROR(check_slot());
  (is_stale ? context_.counters.stale_disks : context_.counters.empty_disks).add();
  context_.emit_event(EventSeverity::kWarning, "member_reset", "member {} at {} came back {} and is rebuilt in full",
                      slot, record.address, is_stale ? "as an older copy of itself" : "empty");
  assign_disk(slot, *disk_uuid, record.address);
  slots_[slot].was_claimed_automatically = true;
  co_return Status{};
}

void Membership::assign_disk(uint32_t slot, Uuid disk_uuid, std::string address) {
  sessions_.end_session(slot, sessions_.get_session_id(slot), "replaced");
  sessions_.get_statistics(slot).assign_counts({});
  MemberRecord& record = state_.slots[slot];
  std::erase(state_.spare_addresses, address);
  record = {.disk_uuid = disk_uuid,
            .address = std::move(address),
            .is_out_of_sync = record.is_out_of_sync,
            .is_rebuilding = true,
            .has_lost_fragments = slot < layout_.get_member_count()};
  if (slot == layout_.get_incoming_slot() || get_out_of_sync_members().get_count() < layout_.parity_count) {
    record_out_of_sync(slot);
  }
  validity_.reset_slot(slot, 0);
  checkpointer_.forget_confirmations(slot);
  Slot& state = slots_[slot];
  state.identity_sequence = checkpointer_.request_checkpoint(Urgency::kNow);
  state.lost_fragment_heads = journals_.get_heads();
  state.disconnect_time = get_time();
  state.failed_sessions = {};
  state.failure_time.reset();
  state.displacement_time.reset();
  state.reason = "connecting to the replacement";
  state.is_failed = false;
  state.was_claimed_automatically = false;
  context_.counters.replacements.add();
  sessions_.changed.notify_all();
}

void Membership::start_copy(uint32_t member, Uuid disk_uuid, std::string address) {
  state_.slots.emplace_back();
  state_.copied_member = member;
  sessions_.incoming_copy = IncomingCopy{++copy_serial_, member};
  assign_disk(layout_.get_incoming_slot(), disk_uuid, std::move(address));
}

Task<Status> Membership::replace_disk(uint32_t member, std::string address, bool force, bool accept_data_loss) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  ECVOL_CO_RETURN_IF_ERROR(co_await lock_changes());
  const absl::Cleanup unlock = [this] { unlock_changes(); };
  // A disk that died a moment ago may still look connected.
  co_await checkpointer_.wait_until_settled(member, sessions_.get_session_id(member),
                                            checkpointer_.request_checkpoint(Urgency::kNow));
  const Probe probe = co_await probe_address(address);
  const auto is_connected = [&] { return sessions_.get_session_id(member) != kNoSession; };
  if (probe.superblock.ok() && probe.superblock->disk_uuid == state_.slots[member].disk_uuid &&
      (slots_[member].was_claimed_automatically || validity_.get_cursor(member) < layout_.get_row_count()) &&
      probe.superblock->checkpoint.id >= state_.slots[member].confirmed && !state_.slots[member].is_offline) {
    co_return co_await checkpointer_.commit_checkpoint(context_.get_io_deadline());
  }

  const auto is_working = [&] { return is_connected() && !state_.slots[member].is_out_of_sync; };
  const auto check_request = [&]() -> Status {
    if (is_working()) {
      if (!has_slot(layout_.get_incoming_slot()) || state_.copied_member == member) return {};
      return make_error(ErrorCode::kFailedPrecondition,
                        "member {} is being copied; working disks are replaced one at a time", state_.copied_member);
    }
    const Status status = check_failure_budget(member);
    if (status.ok() || (accept_data_loss && !is_connected())) return {};
    return make_error(status.code(), "{}; bring one back, or give up an unreachable member with --accept-data-loss",
                      get_message(status));
  };
  ECVOL_CO_RETURN_IF_ERROR(check_request());
  const bool is_expendable = force && !is_connected();
  const Result<Uuid> disk_uuid = co_await claim_new_disk(
      address, force, is_expendable ? std::optional(state_.slots[member].disk_uuid) : std::nullopt);
  if (!disk_uuid.ok()) co_return disk_uuid.status();
  ECVOL_CO_RETURN_IF_ERROR(check_request());

  if (is_being_copied(member)) cancel_copy();
  if (is_working()) {
    start_copy(member, *disk_uuid, address);
  } else {
    if (!check_failure_budget(member).ok()) {
      // The tails cannot advance until one of these members is in sync, so they would never be.
      for (MemberRecord& record : state_.slots) record.has_lost_fragments = false;
      context_.emit_event(EventSeverity::kCritical, "data_loss_accepted",
                          "member {} is given up; blocks that cannot be decoded without it become bad blocks", member);
    }
    assign_disk(member, *disk_uuid, address);
  }
  context_.emit_event(EventSeverity::kInfo, "rebuild_started", "member {} is rebuilt onto {}", member, address);
  ECVOL_CO_RETURN_IF_ERROR(co_await checkpointer_.commit_checkpoint(context_.get_io_deadline()));
  // So that the next status shows the rebuild running.
  const std::optional<uint32_t> slot = state_.find_slot(*disk_uuid);
  co_await context_.scope.wait_until(
      sessions_.changed,
      [&] { return !slot || !should_connect(*slot) || sessions_.get_session_id(*slot) != kNoSession; },
      get_time() + context_.options.absence_timeout);
  co_return Status{};
}

Task<Status> Membership::set_offline(uint32_t member) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  ECVOL_CO_RETURN_IF_ERROR(co_await lock_changes());
  const absl::Cleanup unlock = [this] { unlock_changes(); };
  ECVOL_CO_RETURN_IF_ERROR(check_failure_budget(member));
  state_.slots[member].is_offline = true;
  record_out_of_sync(member);
  sessions_.end_session(member, sessions_.get_session_id(member), "taken offline");
  context_.emit_event(EventSeverity::kWarning, "member_offline", "member {} is taken offline", member);
  co_return co_await checkpointer_.commit_checkpoint(context_.get_io_deadline());
}

Task<Status> Membership::set_online(uint32_t member, std::string address) {
  ECVOL_CO_RETURN_IF_ERROR(check_member_index(member));
  if (!address.empty()) {
    const Probe probe = co_await probe_address(address);
    if (!probe.superblock.ok()) co_return probe.superblock.status();
    if (probe.superblock->disk_uuid != state_.slots[member].disk_uuid) {
      co_return make_error(ErrorCode::kInvalidArgument, "disk {} is not member {}", address, member);
    }
    if (sessions_.get_session_id(member) == kNoSession) state_.move_slot(member, address);
  }
  if (std::exchange(state_.slots[member].is_offline, false)) {
    // No attempt to connect was made while the member was offline, so its timeouts start now.
    slots_[member].disconnect_time = get_time();
    slots_[member].failed_sessions = {};
    slots_[member].displacement_time.reset();
  }
  sessions_.changed.notify_all();
  // So that the next status shows the member catching up.
  co_await context_.scope.wait_until(
      sessions_.changed, [&] { return sessions_.get_session_id(member) != kNoSession; },
      get_time() + context_.options.absence_timeout);
  co_return co_await checkpointer_.commit_checkpoint(context_.get_io_deadline());
}

Task<Status> Membership::add_spare(std::string address) {
  ECVOL_CO_RETURN_IF_ERROR(co_await lock_changes());
  const absl::Cleanup unlock = [this] { unlock_changes(); };
  if (std::ranges::count(state_.spare_addresses, address) != 0) {
    co_return make_error(ErrorCode::kAlreadyExists, "disk {} is already a spare", address);
  }
  if (state_.spare_addresses.size() >= kMaxSpareCount) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the set already has {} spares, which is the limit",
                         kMaxSpareCount);
  }
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector_, address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  ECVOL_CO_RETURN_IF_ERROR(co_await check_new_disk(*disk, false, std::nullopt));
  state_.spare_addresses.push_back(address);
  co_return co_await checkpointer_.commit_checkpoint(context_.get_io_deadline());
}

Task<Status> Membership::remove_spare(std::string address) {
  ECVOL_CO_RETURN_IF_ERROR(co_await lock_changes());
  const absl::Cleanup unlock = [this] { unlock_changes(); };
  if (std::erase(state_.spare_addresses, address) == 0) {
    co_return make_error(ErrorCode::kNotFound, "disk {} is not a spare", address);
  }
  co_return co_await checkpointer_.commit_checkpoint(context_.get_io_deadline());
}

// A copy goes on without its source, and a spare would start again from zero.
bool Membership::needs_spare(uint32_t member) const {
  return state_.slots[member].is_out_of_sync && should_connect(member) && !is_being_copied(member) &&
         slots_[member].failure_time && check_failure_budget(member).ok() &&
         has_been_absent_for(member, context_.options.spare_timeout);
}

Task<> Membership::activate_spares() {
  const Duration timeout = context_.options.spare_timeout;
  while (co_await context_.scope.sleep_for(std::clamp<Duration>(timeout / 4, 10ms, 1s))) {
    for (const uint32_t member : layout_.get_all_members()) {
      if (state_.spare_addresses.empty() || !needs_spare(member)) continue;
      // The rotation gives the next attempt another spare.
      const std::string address = state_.spare_addresses.front();
      std::ranges::rotate(state_.spare_addresses, state_.spare_addresses.begin() + 1);
      const Status status = co_await activate_spare(member, address);
      if (status.ok() || context_.scope.is_stopped()) continue;
      context_.emit_event(EventSeverity::kWarning, "spare_failed", "spare {} cannot replace member {}: {}", address,
                          member, get_message(status));
      co_await context_.scope.sleep_for(timeout / 4);
    }
  }
}

// Does nothing if the member's disk returns, or the operator replaces it or removes the spare, in the meantime. A spare
// that was claimed in vain holds no checkpoint, and still counts as blank.
Task<Status> Membership::activate_spare(uint32_t member, std::string address) {
  ECVOL_CO_RETURN_IF_ERROR(co_await lock_changes());
  const absl::Cleanup unlock = [this] { unlock_changes(); };
  if (!needs_spare(member) || std::ranges::count(state_.spare_addresses, address) == 0) co_return Status{};
  const Result<Uuid> disk_uuid = co_await claim_new_disk(address, false, std::nullopt);
  if (!disk_uuid.ok() || !needs_spare(member)) co_return disk_uuid.status();
  assign_disk(member, *disk_uuid, address);
  context_.counters.spare_activations.add();
  context_.emit_event(EventSeverity::kInfo, "rebuild_started", "member {} is rebuilt onto {}", member, address);
  co_return Status{};
}

}  // namespace ecvol
