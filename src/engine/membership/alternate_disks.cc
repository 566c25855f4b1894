#include "engine/membership/alternate_disks.h"

#include "engine/membership/member_connector.h"

namespace ecvol {
namespace {

constexpr int kMaxDelayFactor = 64;

}  // namespace

void AlternateDisks::start() {
  for (const uint32_t member : table_.layout.get_all_members()) context_.scope.get_tasks().spawn(watch_member(member));
}

bool AlternateDisks::is_preferred(const Uuid& disk_uuid) const {
  const AlternateRecord* const alternate = table_.find_alternate(disk_uuid);
  if (alternate == nullptr) return false;
  const uint32_t member = alternate->member;
  const MemberRecord& record = table_.state.slots[member];
  if (alternate->disk.is_offline || record.is_offline || !record.is_out_of_sync) return false;
  if (table_.has_absence_expired(member, context_.options.absence_timeout)) return true;
  return !alternate->is_replacement && table_.validity.count_current_rows(alternate->get_slot(table_.layout)) >
                                           table_.validity.count_current_rows(member);
}

Task<std::optional<AlternateRecord>> AlternateDisks::find_candidate(uint32_t member) {
  std::multimap<uint64_t, AlternateRecord, std::greater<>> alternates;
  for (const AlternateRecord& alternate : table_.state.list_alternates(member))
    alternates.emplace(table_.validity.count_current_rows(alternate.get_slot(table_.layout)), alternate);
  for (const auto& [row_count, alternate] : alternates) {
    if (!is_preferred(alternate.disk.disk_uuid)) continue;
    const Result<std::string> address = co_await find_disk(member, alternate.disk, "");
    if (address.ok() && is_preferred(alternate.disk.disk_uuid)) co_return alternate;
  }
  co_return std::nullopt;
}

// The alternate must have answered for an absence timeout. That time grows with each return of a former disk that has
// failed again, unless the set is unavailable.
Task<> AlternateDisks::watch_member(uint32_t member) {
  const Duration min_delay = context_.options.absence_timeout;
  const Duration retry_delay = std::max(min_delay, context_.options.spare_timeout);
  std::map<Uuid, Duration> delays;
  Uuid answering_uuid;
  TimePoint answer_time = kNoDeadline;  // Of the first of its consecutive answers.
  while (co_await context_.scope.sleep_for(context_.timeouts.spare_poll_interval)) {
    table_.release_former_disk(member);
    const std::optional<AlternateRecord> candidate = co_await find_candidate(member);
    if (!candidate) {
      answer_time = kNoDeadline;
      continue;
    }
    const AlternateRecord& alternate = *candidate;
    const bool is_same_disk = std::exchange(answering_uuid, alternate.disk.disk_uuid) == alternate.disk.disk_uuid;
    answer_time = is_same_disk ? std::min(answer_time, get_time()) : get_time();
    Duration& delay = delays.try_emplace(alternate.disk.disk_uuid, min_delay).first->second;
    if (get_time() - answer_time < (table_.sessions.has_excess_loss() ? min_delay : delay)) continue;
    const Result<MemberTable::ChangeLock> lock = co_await table_.lock_changes();
    if (!lock.ok() || !is_preferred(alternate.disk.disk_uuid)) continue;
    // A failed attempt holds the change lock, so the next one waits for further answers.
    answer_time = kNoDeadline;
    if (!(co_await restore_disk(alternate)).ok()) continue;
    if (!alternate.is_replacement) delay = std::clamp(2 * delay, retry_delay, kMaxDelayFactor * retry_delay);
  }
}

// The former disk may also have been put back in place of its replacement. No other address is searched, because a
// copy need not be complete (M9).
Task<Result<std::string>> AlternateDisks::find_disk(uint32_t member, MemberRecord record, std::string named_address) {
  std::vector<std::string> addresses{named_address.empty() ? record.address : named_address};
  if (named_address.empty() && !table_.has_session(member)) addresses.push_back(table_.state.slots[member].address);
  Status status;
  for (const std::string& address : addresses) {
    const DiskProbe probe = co_await probe_disk(table_, address);
    status.Update(probe.superblock.status());
    if (!probe.superblock.ok()) continue;
    const std::string& serial_number = probe.identity.serial_number;
    const bool is_copy = named_address.empty() && !record.serial_number.empty() && !serial_number.empty() &&
                         serial_number != record.serial_number;
    if (!is_copy && table_.is_current_disk(record, *probe.superblock)) co_return address;
    status.Update(
        make_error(ErrorCode::kFailedPrecondition, "disk {} is not the former disk of member {}", address, member));
  }
  co_return status;
}

Task<Result<DiskHandle>> AlternateDisks::open_disk(uint32_t member, uint32_t slot) {
  if (slot == table_.layout.get_incoming_slot() && table_.is_being_copied(member))
    co_return co_await open_recorded_disk(member, table_.state.slots[slot]);
  for (const AlternateRecord& alternate : table_.state.list_alternates(member)) {
    if (alternate.get_slot(table_.layout) == slot) co_return co_await open_recorded_disk(member, alternate.disk);
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "member {} has no former disk in slot {}", member, slot);
}

// The record of the incoming slot follows its disk to another address.
Task<Result<DiskHandle>> AlternateDisks::open_previous_disk(const PreviousDiskRecord& entry) {
  const std::optional<uint32_t> slot = table_.state.find_slot(entry.disk.disk_uuid);
  return open_recorded_disk(entry.member, slot ? table_.state.slots[*slot] : entry.disk);
}

Task<Result<DiskHandle>> AlternateDisks::open_recorded_disk(uint32_t member, MemberRecord record) {
  const Result<std::string> address = co_await find_disk(member, record, "");
  if (!address.ok()) co_return address.status();
  Result<DiskHandle> disk =
      co_await DiskHandle::open_read_only(table_.connector, *address, context_.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  // The address may have got another disk since the search.
  const Result<Superblock> superblock = co_await disk->read_superblock();
  if (!superblock.ok()) co_return superblock.status();
  if (table_.is_current_disk(record, *superblock)) co_return disk;
  co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is not the alternate of member {}", *address, member);
}

Task<Status> AlternateDisks::restore_disk(AlternateRecord alternate, std::string address) {
  const uint32_t member = alternate.member;
  ECVOL_CHECK(table_.is_changing(), member);
  const Result<std::string> found_address = co_await find_disk(member, alternate.disk, address);
  if (!found_address.ok()) co_return found_address.status();
  const bool needs_switch = table_.state.slots[member].is_out_of_sync;
  if (needs_switch) {
    // A switch to a disk that accepts no write could neither commit nor be undone with only k - 1 other members (M15).
    alternate.disk.address = *found_address;
    Result<ReservedDisk> reserved = co_await reserve_recorded_disk(table_, alternate.disk);
    ECVOL_CO_RETURN_IF_ERROR(reserved.status());
    ECVOL_CO_RETURN_IF_ERROR(
        co_await table_.checkpointer.write_committed_checkpoint(reserved->disk, reserved->superblock));
  }
  co_await table_.confirm_sessions();
  if (!table_.sessions.has_quorum() || context_.scope.is_stopped()) {
    co_return make_error(ErrorCode::kUnavailable, "{} members are reachable, and a change of member {} needs {}",
                         table_.sessions.get_connected_members().get_count(), member, table_.layout.data_count);
  }
  if (!table_.can_switch())
    co_return make_error(ErrorCode::kUnavailable, "another change of disks is not committed yet; repeat the command");
  AlternateRecord* const current = table_.find_alternate(alternate.disk.disk_uuid);
  const bool is_out_of_sync = table_.state.slots[member].is_out_of_sync;
  if (current != nullptr && !is_out_of_sync && !address.empty()) {
    current->disk.address = address;
    current->disk.serial_number.clear();
    // The walker then verifies the rows with bad blocks.
    table_.sessions.session_changed.notify_all();
    table_.sessions.changed.notify_all();
    co_return co_await table_.checkpointer.commit_checkpoint(context_.get_io_deadline());
  }
  if (current == nullptr || !is_out_of_sync || !needs_switch)
    co_return make_error(ErrorCode::kFailedPrecondition, "member {} is not being rebuilt", member);

  const uint64_t sequence = table_.exchange_with_alternate(alternate.disk.disk_uuid, *found_address);
  if (!address.empty()) table_.get_member(member).forget_drive_identity();
  copier_.start_confirmation(sequence, /*is_revertible=*/true);
  context_.emit_event(EventSeverity::kInfo, "disk_restored", "member {} uses disk {} again, which lacks {} rows",
                      member, *found_address,
                      table_.layout.get_row_count() - table_.validity.count_current_rows(member));
  ECVOL_CO_RETURN_IF_ERROR(co_await table_.checkpointer.commit_checkpoint(context_.get_io_deadline()));
  if (table_.state.slots[member].disk_uuid == alternate.disk.disk_uuid) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "disk {} failed during the switch, and member {} keeps disk {}",
                       *found_address, member, table_.state.slots[member].address);
}

}  // namespace ecvol
