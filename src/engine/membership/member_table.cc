#include "engine/membership/member_table.h"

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
    if (record.role == SlotRole::kVacant) continue;
    Member& member = get_member(slot);
    const bool is_mirror = record.role != SlotRole::kPrimary;
    // A takeover does not probe the mirrors. The replay's writes wait only for one that was connected until the end.
    const bool is_observed =
        is_mirror ? record.confirmed >= state.lineage.committed_id : takeover.observed_members.contains(slot);
    const bool is_switching = std::ranges::count(state.pending_switches, slot, &SwitchRecord::member) != 0;
    const bool is_unused = !is_observed && record.confirmed == CheckpointId{};
    member.assign_disk(is_mirror || is_switching || is_unused ? kFirstSequence : 0, get_time());
    member.restore_drive_identity({record.model, record.serial_number, record.drive_slot, record.server, record.rack});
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
// (M5), unless one of them has lost its promise unnoticed. Without a further member, the takeover is therefore recorded
// as refuted. Its first commit and this controller's next one share two disks, so one of the two controllers stops.
Task<> MemberTable::examine_promise(const Superblock& superblock) {
  if (!has_higher_promise(superblock) || superblock.checkpoint.id.term > context.term) co_return;
  bool has_takeover_failed = co_await try_confirm_checkpoint();
  if (has_takeover_failed && layout.data_count == layout.parity_count + 2) {
    state.refuted_term = std::max(state.refuted_term, superblock.promised_term);
    has_takeover_failed = co_await try_confirm_checkpoint();
  }
  examined_promises_[superblock.disk_uuid] = {superblock.promised_term, superblock.promise_nonce, has_takeover_failed};
}

Task<bool> MemberTable::try_confirm_checkpoint() {
  const uint64_t sequence = checkpointer.request_checkpoint(Urgency::kNow);
  const TimePoint start_time = get_time();
  const Timeouts& timeouts = context.timeouts;
  const auto is_confirmed = [&] {
    uint32_t confirmation_count = 0;
    for (const uint32_t member : layout.get_all_members())
      confirmation_count += checkpointer.is_settled(member, sessions.get_session_id(member), sequence) ? 1 : 0;
    // With p members unreachable, the disk with the promise is the one that a commit lacks.
    return checkpointer.is_committed(sequence) ||
           confirmation_count >= std::max(layout.data_count - 1, layout.parity_count + 1);
  };
  while (!is_confirmed()) {
    // The takeover's reservations have ended the other sessions too.
    const Duration timeout =
        sessions.has_quorum() ? timeouts.first_checkpoint_timeout : timeouts.takeover_reconnect_timeout;
    if (get_time() - start_time >= timeout) break;
    if (!co_await context.scope.sleep_for(timeouts.min_reconnect_delay)) break;
  }
  co_return is_confirmed();
}

Status MemberTable::check_term(const Superblock& superblock) {
  if (superblock.checkpoint.id.term < context.term && superblock.checkpoint.refuted_term >= context.term &&
      is_of_this_set(superblock) && !checkpointer.is_committed(kFirstSequence)) {
    context.scope.stop();
  }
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

bool MemberTable::is_given_up(uint32_t member) const {
  return state.slots[member].is_out_of_sync && check_failure_budget(member).ok() &&
         has_absence_expired(member, context.options.spare_timeout);
}

// A row without a damage mark has k other blocks, as long as at most p members are lost.
bool MemberTable::has_required_blocks(uint32_t slot, BitMask kept_slots) const {
  const uint32_t member = state.get_member(slot);
  bool has_complete_disk = false;
  for (const uint32_t kept_slot : kept_slots)
    has_complete_disk |= validity.count_current_rows(kept_slot) == layout.get_row_count();
  if (!check_failure_budget(member).ok() && validity.count_current_rows(slot) != 0 && !has_complete_disk) return true;
  const auto is_required = [&](uint64_t row) {
    return validity.is_block_current(slot, row) &&
           (!validity.select_slot(member, row, kept_slots) || validity.has_mark(member, RowMark::kLost, row));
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
  if (has_mirror_slot(member) || !has_required_blocks(member, validity.get_mirror_slots(member))) return {};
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
  ECVOL_CHECK(slot >= layout.get_member_count() || can_record_absence(), slot,
              sessions.out_of_sync_members.load().bits);
  state.slots[slot].is_out_of_sync = true;
  get_member(slot).record_out_of_sync(checkpointer.request_checkpoint(Urgency::kNow));
  publish_out_of_sync_members();
}

void MemberTable::record_in_sync(uint32_t slot) {
  MemberRecord& record = state.slots[slot];
  ECVOL_CHECK(validity.get_cursor(slot) == layout.get_row_count(), slot, validity.get_cursor(slot));
  record.is_out_of_sync = record.is_rebuilding = false;
  get_member(slot).set_sync_state(SyncState::kInSync);
  publish_out_of_sync_members();
  checkpointer.request_checkpoint(Urgency::kNow);
}

void MemberTable::assign_disk(uint32_t slot, Uuid disk_uuid, std::string address) {
  ECVOL_CHECK(is_changing_ && !state.find_slot(disk_uuid), slot, address);
  end_session(slot, "the disk was replaced");
  const bool is_primary = slot < layout.get_member_count();
  if (is_primary) record_previous_disk(slot);
  if (is_primary && !address.empty()) retain_primary(slot);
  sessions.get_statistics(slot).assign_counts({});
  std::erase(state.spare_addresses, address);
  MemberRecord& record = state.slots[slot];
  record = {.disk_uuid = disk_uuid,
            .address = std::move(address),
            .is_out_of_sync = record.is_out_of_sync,
            .is_rebuilding = true,
            .has_lost_fragments = is_primary,
            .role = record.role,
            .mirrored_member = record.mirrored_member};
  validity.reset_slot(slot, 0);
  checkpointer.forget_confirmations(slot);
  slots[slot] = {.member = get_member(slot), .lost_fragment_heads = journals.get_heads()};
  get_member(slot).assign_disk(checkpointer.request_checkpoint(Urgency::kNow), get_time());
  if (!is_primary || can_record_absence()) record_out_of_sync(slot);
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

std::optional<uint32_t> MemberTable::find_vacant_slot() const {
  const BitMask vacant = BitMask::make_prefix(layout.get_slot_count()) - layout.get_all_members() - list_mirrors();
  return vacant.is_empty() ? std::nullopt : std::optional(*vacant.begin());
}

// The former disk with the fewest rows that the set can do without. No other member that is out of sync loses its only
// mirror.
std::optional<uint32_t> MemberTable::find_redundant_mirror(uint32_t member) const {
  std::optional<uint32_t> found;
  for (const uint32_t slot : state.list_slots(SlotRole::kFormer)) {
    const uint32_t owner = state.get_member(slot);
    const BitMask kept_slots = validity.get_slots(owner) - BitMask::make_single(slot);
    if (owner != member && kept_slots.get_count() == 1 && state.slots[owner].is_out_of_sync) continue;
    if (has_required_blocks(slot, kept_slots)) continue;
    if (!found || validity.count_current_rows(slot) < validity.count_current_rows(*found)) found = slot;
  }
  return found;
}

uint32_t MemberTable::add_mirror(uint32_t member, SlotRole role, MemberRecord record) {
  if (!find_vacant_slot()) release_mirror(find_redundant_mirror(member).value());
  const uint32_t slot = find_vacant_slot().value();
  if (slot == state.slots.size()) state.slots.emplace_back();
  record.role = role;
  record.mirrored_member = member;
  state.slots[slot] = std::move(record);
  validity.add_mirror(member, slot);
  return slot;
}

void MemberTable::start_copy(uint32_t member, Uuid disk_uuid, std::string address) {
  ECVOL_CHECK(!state.find_copy_target(member), member);
  state.slots[member].has_abandoned_copy = false;
  assign_disk(add_mirror(member, SlotRole::kCopyTarget, {}), disk_uuid, std::move(address));
}

void MemberTable::end_copy(uint32_t slot) {
  ECVOL_CHECK(state.slots[slot].role == SlotRole::kCopyTarget, slot);
  const uint32_t member = state.get_member(slot);
  const bool may_be_needed =
      sessions.get_lost_members().contains(member) || has_required_blocks(slot, BitMask::make_single(member));
  if (!may_be_needed || validity.count_current_rows(slot) == 0) return release_mirror(slot);
  state.slots[slot].role = SlotRole::kFormer;
  checkpointer.request_checkpoint(Urgency::kNow);
}

void MemberTable::release_mirror(uint32_t slot) {
  end_session(slot, "the disk was released");
  state.vacate_slot(slot);
  validity.remove_mirror(slot);
  checkpointer.forget_confirmations(slot);
  get_member(slot).vacate_slot();
  checkpointer.request_checkpoint(Urgency::kNow);
  sessions.changed.notify_all();
}

// Keeps the primary as a former disk, unless more useful disks fill all slots. The writes that it has not settled are
// repeated, and so reach it or become its dirty rows.
void MemberTable::retain_primary(uint32_t member) {
  const uint64_t row_count = validity.count_current_rows(member);
  if (row_count == 0) return;
  if (!find_vacant_slot()) {
    const std::optional<uint32_t> redundant = find_redundant_mirror(member);
    if (!redundant) return;
    // The disk that has served last is the likelier one to answer again.
    if (state.get_member(*redundant) == member && 2 * row_count <= validity.count_current_rows(*redundant) &&
        !has_required_blocks(member, validity.get_mirror_slots(member))) {
      return;
    }
  }
  MemberRecord record = state.slots[member];
  record.is_out_of_sync = record.is_rebuilding = true;
  record.has_lost_fragments = false;
  const uint32_t slot = add_mirror(member, SlotRole::kFormer, std::move(record));
  validity.exchange_disks(slot);
  sessions.get_statistics(slot).assign_counts(sessions.get_statistics(member));
  slots[slot].absence_timer = {};
  restart_mirror(slot, checkpointer.request_checkpoint(Urgency::kNow), get_member(member).get_drive_identity(),
                 get_member(member).is_in_state(ConnectionState::kConnected));
}

void MemberTable::restart_mirror(uint32_t slot, uint64_t sequence, DriveIdentity drive, bool is_reachable) {
  Member& member = get_member(slot);
  slots[slot].latency = {};
  member.assign_disk(sequence, get_time());
  member.restore_drive_identity(std::move(drive));
  member.record_out_of_sync(sequence);
  if (!is_reachable) member.presume_unreachable(get_time());
  if (state.slots[slot].is_offline) member.set_offline(get_time());
}

// Neither disk omits a write until a checkpoint has committed its role.
void MemberTable::exchange_disks(uint32_t slot, SlotRole outgoing_role) {
  const uint32_t member = state.get_member(slot);
  // The end of the mirror's session is no symptom of the new primary.
  SlotStatistics incoming_statistics;
  incoming_statistics.assign_counts(sessions.get_statistics(slot));
  for (const uint32_t changed_slot : {member, slot}) {
    validity.set_omittable(changed_slot, false);
    end_session(changed_slot, "the member's disks change roles");
    checkpointer.forget_confirmations(changed_slot);
    state.slots[changed_slot].cursor = validity.get_cursor(changed_slot);
  }
  state.exchange_roles(slot, outgoing_role, layout.get_row_count());
  validity.exchange_disks(slot);
  sessions.get_statistics(slot).assign_counts(sessions.get_statistics(member));
  sessions.get_statistics(member).assign_counts(incoming_statistics);
  std::swap(slots[member].absence_timer, slots[slot].absence_timer);
  slots[member].latency = {};
  ECVOL_CHECK(state.slots[member].is_out_of_sync || !state.slots[member].is_rebuilding, member,
              validity.get_cursor(member));
}

uint64_t MemberTable::begin_switch(uint32_t slot, SlotRole outgoing_role, bool has_lost_fragments) {
  const uint32_t member = state.get_member(slot);
  ECVOL_CHECK(can_switch(), member);
  const MemberRecord outgoing_disk = state.slots[member];
  const Member outgoing = get_member(member);
  const Member incoming = get_member(slot);
  if (has_lost_fragments) {
    record_previous_disk(member);
    state.slots[member].has_lost_fragments = true;
    slots[member].lost_fragment_heads = journals.get_heads();
  } else {
    std::erase_if(state.previous_disks,
                  [&](const PreviousDiskRecord& entry) { return entry.disk.disk_uuid == outgoing_disk.disk_uuid; });
  }
  exchange_disks(slot, outgoing_role);
  // The absence that caused the switch does not also cancel the copy that begins with it.
  if (outgoing_role == SlotRole::kCopyTarget) slots[slot].absence_timer = {};
  state.pending_switches = {{member, outgoing_disk}};
  const uint64_t sequence = checkpointer.request_switch_checkpoint();
  get_member(member).switch_to_mirror(incoming, sequence, get_time());
  if (outgoing_disk.is_out_of_sync) get_member(member).record_out_of_sync(sequence);
  restart_mirror(slot, sequence, outgoing.get_drive_identity(), outgoing.is_in_state(ConnectionState::kConnected));
  sessions.changed.notify_all();
  return sequence;
}

void MemberTable::end_committed_switch(const Checkpoint& committed) {
  if (committed.pending_switches.empty() || state.pending_switches.empty()) return;
  state.pending_switches.clear();
  switch_end_sequence_ = checkpointer.request_checkpoint(Urgency::kNow);
}

// The new disk has had no session, and each checkpoint that names it also names the outgoing one. A takeover from such
// a checkpoint therefore needs k disks of the old membership, so that membership may go on alone (M15).
bool MemberTable::try_revert_switch(const Uuid& new_disk_uuid, SlotRole incoming_role) {
  if (state.pending_switches.empty()) return false;
  const uint32_t index = state.pending_switches.front().member;
  const std::optional<uint32_t> slot = state.find_slot(state.pending_switches.front().outgoing_disk.disk_uuid);
  Member& member = get_member(index);
  if (!slot || state.slots[index].disk_uuid != new_disk_uuid || member.get_identity_sequence() == 0) return false;
  exchange_disks(*slot, incoming_role);
  state.pending_switches.clear();
  switch_end_sequence_ = checkpointer.request_checkpoint(Urgency::kNow);
  const DriveIdentity outgoing_drive = get_member(*slot).get_drive_identity();
  restart_mirror(*slot, switch_end_sequence_, member.get_drive_identity(), /*is_reachable=*/false);
  member.assign_disk(switch_end_sequence_, get_time());
  member.restore_drive_identity(outgoing_drive);
  // A committed checkpoint has recorded this disk as the primary, with its present sync state.
  if (member.get_sync_state() == SyncState::kRecording) {
    member.set_sync_state(SyncState::kOmittable);
    validity.set_omittable(index, true);
  }
  member.activate_disk();
  sessions.changed.notify_all();
  return true;
}

bool MemberTable::activate_disks(uint64_t committed_sequence) {
  bool has_activated = false;
  for (uint32_t slot = 0; slot < state.slots.size(); ++slot) {
    Member& member = get_member(slot);
    if (member.can_connect() || member.is_in_state(ConnectionState::kVacant) ||
        member.is_in_state(ConnectionState::kOffline) || member.get_identity_sequence() > committed_sequence) {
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
