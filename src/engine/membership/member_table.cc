#include "engine/membership/member_table.h"

#include "engine/metadata/current_block.h"

namespace ecvol {
namespace {

constexpr uint64_t kFirstSequence = 1;  // Of a term's checkpoints.
constexpr size_t kListedMarkCount = 1024;

}  // namespace

MemberTable::MemberTable(Context& set_context, Sessions& set_sessions, Validity& set_validity,
                         Checkpointer& set_checkpointer, JournalTracker& set_journals, DiskConnector& disk_connector,
                         const TakeoverResult& takeover)
    : context(set_context),
      layout(context.layout),
      sessions(set_sessions),
      validity(set_validity),
      checkpointer(set_checkpointer),
      journals(set_journals),
      connector(disk_connector),
      set_uuid(takeover.newest.set_uuid),
      state(takeover.newest.checkpoint),
      slots(layout.get_slot_count()) {
  // The checkpoint that was read may be uncommitted. The first one of this term commits what it says.
  state.is_stopped = false;
  for (uint32_t slot = 0; slot < state.slots.size(); ++slot) {
    const MemberRecord& record = state.slots[slot];
    Member& member = get_member(slot);
    const bool is_observed = takeover.observed_members.contains(slot);
    const bool is_switching = std::ranges::count(state.pending_switches, slot, &SwitchRecord::member) != 0;
    const bool is_unused = !is_observed && record.confirmed == CheckpointId{};
    member.assign_disk(is_switching || is_unused ? kFirstSequence : 0, get_time());
    member.restore_drive_identity({record.model, record.serial_number, record.drive_slot});
    if (!is_observed) member.presume_unreachable(get_time());
    if (record.is_out_of_sync) member.record_out_of_sync(kFirstSequence);
    if (record.is_offline) member.set_offline(get_time());
    sessions.get_statistics(slot).media_error_count = record.media_error_count;
    sessions.get_statistics(slot).checksum_error_count = record.checksum_error_count;
  }
  publish_out_of_sync_members();
}

bool MemberTable::is_of_this_set(const Superblock& superblock) const {
  return superblock.set_uuid == set_uuid && !superblock.checkpoint.lineage.has_diverged_from(state.lineage);
}

Status MemberTable::check_lineage(const Superblock& superblock, DiskLocation location) const {
  if (superblock.set_uuid != set_uuid || !superblock.has_checkpoint()) return {};
  const uint64_t term = superblock.checkpoint.id.term;
  // If the member's disk took part in a move, a disk from before that move is its original, wherever it appears.
  const std::optional<uint32_t> slot = find_slot(superblock);
  const bool is_original = term < state.lineage.find_move_term(location) ||
                           (slot && state.lineage.has_moved_between(term, state.slots[*slot].confirmed.term));
  if (is_of_this_set(superblock) && !is_original) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "disk {} belongs to another copy of the set; disk replace --force overwrites it", location.address);
}

std::optional<uint32_t> MemberTable::find_slot(const Superblock& superblock) const {
  return is_of_this_set(superblock) ? state.find_slot(superblock.disk_uuid) : std::nullopt;
}

bool MemberTable::is_current_disk(const MemberRecord& record, const Superblock& superblock) const {
  return is_of_this_set(superblock) && superblock.disk_uuid == record.disk_uuid &&
         superblock.checkpoint.id >= record.confirmed;
}

bool MemberTable::has_higher_promise(const Superblock& superblock) const {
  return superblock.promised_term > context.term && is_of_this_set(superblock);
}

// A takeover makes all its reservations before its first promise. A member that confirms a checkpoint built after that
// promise has been reserved by this controller since, and rejects the takeover's writes. It has no promise of the
// takeover either, or its session would have needed this proof first. With p + 1 such members, the takeover has failed
// (M5). Short of a commit, p + 2 are required, because one disk may have been rolled back unnoticed.
Task<> MemberTable::examine_promise(const Superblock& superblock) {
  if (!has_higher_promise(superblock) || superblock.checkpoint.id.term > context.term) co_return;
  const uint64_t sequence = checkpointer.request_checkpoint(Urgency::kNow);
  const TimePoint start_time = get_time();
  const Timeouts& timeouts = context.timeouts;
  const auto has_takeover_failed = [&] {
    uint32_t confirmation_count = 0;
    for (const uint32_t member : layout.get_all_members())
      confirmation_count += checkpointer.is_settled(member, sessions.get_session_id(member), sequence) ? 1 : 0;
    // With p members unreachable, the disk with the promise is the one that a commit lacks.
    return checkpointer.is_committed(sequence) ||
           confirmation_count >= std::max(layout.data_count - 1, layout.parity_count + 2);
  };
  while (!has_takeover_failed()) {
    // The takeover's reservations have ended the other sessions too.
    const Duration timeout =
        sessions.has_quorum() ? timeouts.first_checkpoint_timeout : timeouts.takeover_reconnect_timeout;
    if (get_time() - start_time >= timeout) break;
    if (!co_await context.scope.sleep_for(timeouts.min_reconnect_delay)) break;
  }
  examined_promises_[superblock.disk_uuid] = {superblock.promised_term, superblock.promise_nonce,
                                              has_takeover_failed()};
}

Status MemberTable::check_term(const Superblock& superblock) {
  if (has_higher_promise(superblock)) {
    const ExaminedPromise& promise = examined_promises_[superblock.disk_uuid];
    const bool has_successor = superblock.checkpoint.id.term > context.term;
    if (!has_successor && (promise.term != superblock.promised_term || promise.nonce != superblock.promise_nonce)) {
      return make_error(ErrorCode::kUnavailable, "a disk has just promised term {} to another controller",
                        superblock.promised_term);
    }
    if (has_successor || !promise.has_takeover_failed) context.scope.stop();
  }
  return context.scope.is_stopped() ? context.make_wait_error("a disk's superblock") : Status{};
}

Status MemberTable::check_failure_budget(uint32_t member) const {
  const uint32_t lost_count = (sessions.get_lost_members() | BitMask::make_single(member)).get_count();
  if (lost_count <= layout.parity_count) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "without member {}, {} members would be absent or out of sync, and the set tolerates {}", member,
                    lost_count, layout.parity_count);
}

bool MemberTable::has_absence_expired(uint32_t slot, Duration timeout) const {
  const Member& member = get_member(slot);
  return (member.is_in_state(ConnectionState::kUnreachable) || member.is_in_state(ConnectionState::kFailed)) &&
         sessions.has_quorum() && slots[slot].absence_timer.get_absence() >= timeout;
}

bool MemberTable::is_replaceable(uint32_t member) const {
  return state.slots[member].is_out_of_sync && check_failure_budget(member).ok() &&
         has_absence_expired(member, context.options.spare_timeout) && check_retention(member).ok();
}

// A row without a damage mark has k other blocks, as long as at most p members are lost.
bool MemberTable::has_required_blocks(uint32_t member, uint32_t slot, const std::vector<uint32_t>& kept_slots) const {
  const auto is_complete = [&](uint32_t kept_slot) {
    return validity.count_current_rows(kept_slot) == layout.get_row_count();
  };
  if (!check_failure_budget(member).ok() && validity.count_current_rows(slot) != 0 &&
      std::ranges::none_of(kept_slots, is_complete)) {
    return true;
  }
  const auto is_required = [&](uint64_t row) {
    const auto is_valid = [&](uint32_t kept_slot) { return validity.is_block_valid(kept_slot, row); };
    return has_current_block(validity, slot, row) &&
           (std::ranges::none_of(kept_slots, is_valid) || validity.has_mark(member, RowMark::kLost, row));
  };
  for (const uint32_t marked_member : layout.get_all_members()) {
    for (const RowMark mark : {RowMark::kRepairable, RowMark::kLost}) {
      // The member's own damage costs none of the row's k other blocks.
      if (marked_member == member && mark == RowMark::kRepairable && check_failure_budget(member).ok()) continue;
      for (RowRange range{0, validity.get_cursor(slot)}; validity.count_marks(marked_member, mark) != 0;) {
        const std::vector<uint64_t> rows = validity.list_marks(marked_member, mark, range, kListedMarkCount);
        if (std::ranges::any_of(rows, is_required)) return true;
        if (rows.size() < kListedMarkCount) break;
        range.begin = rows.back() + 1;
      }
    }
  }
  return false;
}

Status MemberTable::check_retention(uint32_t member) const {
  if (has_vacant_alternate_slot() || find_redundant_alternate(member, member) != nullptr ||
      !has_required_blocks(member, member, validity.list_alternate_slots(member))) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "disk {} has blocks that damaged rows need, and the set cannot keep another former disk for member {}; "
      "bring it back, or give those blocks up with disk replace --accept-data-loss",
      state.slots[member].address, member);
}

Task<Result<MemberTable::ChangeLock>> MemberTable::lock_changes() {
  // A takeover reports recorded losses before its sessions start, so a command may arrive that early.
  const auto is_quorum_decided = [this] {
    bool is_connecting = false;
    for (const uint32_t member : layout.get_all_members())
      is_connecting |= get_member(member).is_in_state(ConnectionState::kConnecting);
    return sessions.has_quorum() || !is_connecting;
  };
  co_await context.scope.wait_until(sessions.changed, is_quorum_decided, get_time() + context.options.absence_timeout);
  const auto is_idle = [this] { return !is_changing_ && !sessions.is_quorum_awaited(); };
  if (!co_await context.scope.wait_until(sessions.changed, is_idle, context.get_io_deadline()))
    co_return context.make_wait_error("another change of membership");
  if (!sessions.has_quorum()) {
    co_return make_error(ErrorCode::kUnavailable, "{} members are reachable, and a change of membership needs {}",
                         sessions.get_connected_members().get_count(), layout.data_count);
  }
  is_changing_ = true;
  co_return ChangeLock(this, [](MemberTable* table) {
    table->is_changing_ = false;
    table->sessions.changed.notify_all();
  });
}

Task<> MemberTable::confirm_sessions() {
  const uint64_t sequence = checkpointer.request_checkpoint(Urgency::kNow);
  for (const uint32_t member : sessions.get_connected_members())
    co_await checkpointer.wait_until_settled(member, sessions.get_session_id(member), sequence);
}

void MemberTable::publish_out_of_sync_members() {
  BitMask members;
  for (const uint32_t member : layout.get_all_members()) {
    const bool is_out_of_sync = state.slots[member].is_out_of_sync;
    ECVOL_CHECK(is_out_of_sync == (get_member(member).get_sync_state() != SyncState::kInSync), member, is_out_of_sync);
    if (is_out_of_sync) members.insert(member);
  }
  sessions.out_of_sync_members = members;
}

void MemberTable::record_out_of_sync(uint32_t slot) {
  if (state.slots[slot].is_out_of_sync) return;
  ECVOL_CHECK(slot == layout.get_incoming_slot() || can_record_absence(), slot,
              sessions.out_of_sync_members.load().bits);
  state.slots[slot].is_out_of_sync = true;
  get_member(slot).record_out_of_sync(checkpointer.request_checkpoint(Urgency::kNow));
  publish_out_of_sync_members();
}

void MemberTable::record_in_sync(uint32_t slot) {
  MemberRecord& record = state.slots[slot];
  ECVOL_CHECK(validity.get_cursor(slot) == layout.get_row_count(), slot, validity.get_cursor(slot));
  record.is_out_of_sync = record.is_rebuilding = false;
  release_former_disk(slot);
  get_member(slot).set_sync_state(SyncState::kInSync);
  publish_out_of_sync_members();
  checkpointer.request_checkpoint(Urgency::kNow);
}

void MemberTable::assign_disk(uint32_t slot, Uuid disk_uuid, std::string address) {
  ECVOL_CHECK(is_changing_ && !state.find_slot(disk_uuid), slot, address);
  end_session(slot, "the disk was replaced");
  if (slot != layout.get_incoming_slot()) record_previous_disk(slot);
  if (slot != layout.get_incoming_slot() && !address.empty()) retain_disk(slot, slot, state.slots[slot]);
  sessions.get_statistics(slot).assign_counts({});
  std::erase(state.spare_addresses, address);
  MemberRecord& record = state.slots[slot];
  record = {.disk_uuid = disk_uuid,
            .address = std::move(address),
            .is_out_of_sync = record.is_out_of_sync,
            .is_rebuilding = true,
            .has_lost_fragments = slot != layout.get_incoming_slot()};
  validity.reset_slot(slot, 0);
  checkpointer.forget_confirmations(slot);
  slots[slot] = {.member = get_member(slot), .lost_fragment_heads = journals.get_heads()};
  get_member(slot).assign_disk(checkpointer.request_checkpoint(Urgency::kNow), get_time());
  if (slot == layout.get_incoming_slot() || can_record_absence()) record_out_of_sync(slot);
  if (!record.address.empty()) context.counters.replacements.add();
  sessions.changed.notify_all();
}

void MemberTable::record_previous_disk(uint32_t member) {
  const MemberRecord& record = state.slots[member];
  std::vector<PreviousDiskRecord>& disks = state.previous_disks;
  const auto is_of_member = [&](const PreviousDiskRecord& entry) { return entry.member == member; };
  // A recovery takes a member's list as complete, so one that lacks a disk stays empty.
  if (record.has_lost_fragments && std::ranges::none_of(disks, is_of_member)) return;
  std::erase_if(disks, [&](const PreviousDiskRecord& entry) { return entry.disk.disk_uuid == record.disk_uuid; });
  disks.push_back({member, record, context.term});
  if (disks.size() > kMaxPreviousDiskCount) std::erase_if(disks, is_of_member);
}

void MemberTable::clear_lost_fragments(uint32_t member) {
  state.slots[member].has_lost_fragments = false;
  std::erase_if(state.previous_disks, [&](const PreviousDiskRecord& entry) { return entry.member == member; });
}

// The alternate with the fewest rows that the set can do without, if `member` keeps the disk in `outgoing_slot`. No
// other member loses its only alternate or its waiting replacement.
const AlternateRecord* MemberTable::find_redundant_alternate(uint32_t member, uint32_t outgoing_slot) const {
  const AlternateRecord* found = nullptr;
  for (const AlternateRecord& alternate : state.alternates) {
    const uint32_t slot = alternate.get_slot(layout);
    std::vector<uint32_t> kept_slots = validity.list_alternate_slots(alternate.member);
    std::erase(kept_slots, slot);
    if (alternate.member != member && (kept_slots.empty() || alternate.is_replacement)) continue;
    kept_slots.push_back(alternate.member == member ? outgoing_slot : alternate.member);
    if (has_required_blocks(alternate.member, slot, kept_slots)) continue;
    if (found == nullptr || validity.count_current_rows(slot) < validity.count_current_rows(found->get_slot(layout)))
      found = &alternate;
  }
  return found;
}

// The writes that the disk has not settled are repeated after the end of its session, and so become its dirty rows.
void MemberTable::retain_disk(uint32_t member, uint32_t slot, const MemberRecord& record) {
  for (AlternateRecord& alternate : state.alternates) alternate.is_replacement &= alternate.member != member;
  const uint64_t row_count = validity.count_current_rows(slot);
  if (row_count == 0) return;
  if (!has_vacant_alternate_slot()) {
    const AlternateRecord* const redundant = find_redundant_alternate(member, slot);
    if (redundant == nullptr) return;
    // The disk that has served last is the likelier one to answer again.
    if (redundant->member == member && 2 * row_count <= validity.count_current_rows(redundant->get_slot(layout)) &&
        !has_required_blocks(member, slot, validity.list_alternate_slots(member))) {
      return;
    }
    drop_alternate(redundant->disk.disk_uuid);
  }
  AlternateRecord added{.member = member, .disk = record};
  const auto has_same_slot = [&](const AlternateRecord& other) {
    return other.get_slot(layout) == added.get_slot(layout);
  };
  while (std::ranges::any_of(state.alternates, has_same_slot)) ++added.slot_offset;
  state.alternates.push_back(added);
  validity.add_tracking_slot(member, added.get_slot(layout));
  validity.exchange_disks(slot, added.get_slot(layout));
}

AlternateRecord* MemberTable::find_alternate(const Uuid& disk_uuid) {
  const auto found = std::ranges::find_if(
      state.alternates, [&](const AlternateRecord& alternate) { return alternate.disk.disk_uuid == disk_uuid; });
  return found != state.alternates.end() ? &*found : nullptr;
}

void MemberTable::drop_alternate(Uuid disk_uuid) {
  const AlternateRecord* const alternate = find_alternate(disk_uuid);
  validity.remove_tracking_slot(alternate->member, alternate->get_slot(layout));
  validity.reset_slot(alternate->get_slot(layout), 0);
  state.alternates.erase(state.alternates.begin() + (alternate - state.alternates.data()));
}

// A member that was given up while p others were out of sync is rebuilding, and not recorded as out of sync (M3).
void MemberTable::release_former_disk(uint32_t member) {
  if (state.slots[member].is_out_of_sync || state.slots[member].is_rebuilding) return;
  for (const AlternateRecord& alternate : state.list_alternates(member)) {
    if (!alternate.is_replacement && !has_required_blocks(member, alternate.get_slot(layout), {member}))
      drop_alternate(alternate.disk.disk_uuid);
  }
}

uint64_t MemberTable::begin_switch(uint32_t member, const MemberRecord& outgoing_disk) {
  ECVOL_CHECK(can_switch(), member);
  state.pending_switches = {{member, outgoing_disk}};
  return checkpointer.request_switch_checkpoint();
}

void MemberTable::end_committed_switch(const Checkpoint& committed) {
  if (committed.pending_switches.empty() || state.pending_switches.empty()) return;
  state.pending_switches.clear();
  switch_end_sequence_ = checkpointer.request_checkpoint(Urgency::kNow);
}

void MemberTable::swap_disks(AlternateRecord& alternate) {
  MemberRecord& record = state.slots[alternate.member];
  std::swap(record, alternate.disk);
  validity.exchange_disks(alternate.member, alternate.get_slot(layout));
  record.is_out_of_sync = record.has_lost_fragments = true;
  record.is_rebuilding = validity.get_cursor(alternate.member) < layout.get_row_count();
  record.is_offline = false;
}

uint64_t MemberTable::exchange_with_alternate(Uuid disk_uuid, const std::string& address) {
  AlternateRecord& alternate = *find_alternate(disk_uuid);
  const uint32_t member = alternate.member;
  ECVOL_CHECK(is_changing_ && state.slots[member].is_out_of_sync, member);
  // The writes that are unsettled now, or start during the switch, wait for the returning disk (M13).
  validity.set_omittable(member, false);
  end_session(member, "the member's other disk has returned");
  record_previous_disk(member);
  swap_disks(alternate);
  alternate.is_replacement = state.find_waiting_replacement(member) == nullptr && !is_being_copied(member);
  state.move_slot(member, address);
  const uint64_t sequence = begin_switch(member, alternate.disk);
  if (alternate.disk.address.empty()) drop_alternate(alternate.disk.disk_uuid);
  adopt_record(member, sequence);
  get_member(member).record_out_of_sync(sequence);
  return sequence;
}

// The new disk has had no session, and each checkpoint that names it also names the outgoing one. A takeover from such
// a checkpoint therefore needs k disks of the old membership, so that membership may go on alone (M15).
bool MemberTable::try_revert_switch(const Uuid& new_disk_uuid) {
  if (state.pending_switches.empty()) return false;
  const uint32_t member = state.pending_switches.front().member;
  AlternateRecord* const alternate = find_alternate(state.pending_switches.front().outgoing_disk.disk_uuid);
  if (alternate == nullptr || state.slots[member].disk_uuid != new_disk_uuid ||
      !get_member(member).is_in_state(ConnectionState::kAssigned)) {
    return false;
  }
  swap_disks(*alternate);
  alternate->is_replacement = false;
  state.pending_switches.clear();
  switch_end_sequence_ = checkpointer.request_checkpoint(Urgency::kNow);
  adopt_record(member, switch_end_sequence_);
  // A committed checkpoint has recorded this disk as the member, and as out of sync.
  get_member(member).set_sync_state(SyncState::kOmittable);
  validity.set_omittable(member, true);
  get_member(member).activate_disk();
  sessions.changed.notify_all();
  return true;
}

void MemberTable::adopt_record(uint32_t slot, uint64_t sequence) {
  const MemberRecord& record = state.slots[slot];
  sessions.get_statistics(slot).assign_counts(
      {.media_error_count = record.media_error_count, .checksum_error_count = record.checksum_error_count});
  checkpointer.forget_confirmations(slot);
  slots[slot] = {.member = get_member(slot), .lost_fragment_heads = journals.get_heads()};
  get_member(slot).assign_disk(sequence, get_time());
  get_member(slot).restore_drive_identity({record.model, record.serial_number, record.drive_slot});
  sessions.changed.notify_all();
}

bool MemberTable::activate_disks(uint64_t committed_sequence) {
  bool has_activated = false;
  for (uint32_t slot = 0; slot < state.slots.size(); ++slot) {
    Member& member = get_member(slot);
    if (member.can_connect() || member.is_in_state(ConnectionState::kOffline) ||
        member.get_identity_sequence() > committed_sequence) {
      continue;
    }
    // A member that is neither complete nor recorded as out of sync was given up while p others were recorded.
    // Until its record is committed, home writes beyond its cursor are not omitted, and would overlap windows (A4).
    const bool is_recorded = state.slots[slot].is_out_of_sync &&
                             member.get_record_sequence() <= std::max(committed_sequence, kFirstSequence);
    if (!is_recorded && validity.get_cursor(slot) < layout.get_row_count()) continue;
    member.activate_disk();
    has_activated = true;
  }
  return has_activated;
}

void MemberTable::end_session(uint32_t slot, const std::string& reason) {
  sessions.end_session(slot, sessions.get_session_id(slot), reason);
}

}  // namespace ecvol
