#include "engine/takeover/reserved_disks.h"

#include <algorithm>
#include <ranges>

#include "engine/checkpoint/previous_path.h"
#include "engine/metadata/state_log.h"
#include "engine/session/timeouts.h"

namespace ecvol {
namespace {

constexpr uint64_t kConcurrentPartCount = 4;

bool refers_to_same_log(const Checkpoint& first, const Checkpoint& second) {
  return first.state_log_length == second.state_log_length && first.state_log_crc == second.state_log_crc;
}

// Any disk may hold the log of `checkpoint`, as a prefix of its own or beyond its own checkpoint's end.
Task<Result<std::vector<uint8_t>>> read_state_log(ReservedDisks::Disk& disk, const Checkpoint& checkpoint) {
  const Superblock& own = disk.reserved->superblock;
  const AlignedBuffer buffer(round_up(checkpoint.state_log_length, kBlockSize));
  Status status;
  for (uint64_t start = 0; start < buffer.size() && status.ok();) {
    std::vector<Task<Status>> reads;
    for (; start < buffer.size() && reads.size() < kConcurrentPartCount; start += kStateLogPartSize) {
      reads.push_back(disk.reserved->disk.read_bytes(
          own.get_state_log_offset() + start,
          buffer.get_bytes().subspan(start, std::min(kStateLogPartSize, buffer.size() - start))));
    }
    status = co_await run_all_checked(std::move(reads));
  }
  const Bytes log = buffer.get_bytes().first(checkpoint.state_log_length);
  if (status.ok() && compute_crc32c(log) == checkpoint.state_log_crc)
    co_return std::vector<uint8_t>(log.begin(), log.end());
  if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
  co_return make_error(ErrorCode::kDataLoss, "disk {} has no intact state log of checkpoint {}.{}", disk.address,
                       checkpoint.id.term, checkpoint.id.sequence);
}

// A committed checkpoint, or a later one, is on all members but p.
bool is_uncommitted(CheckpointId id, const Assembly& older, const std::vector<FoundDisk>& disks) {
  const auto lacks_it = [&](size_t index) { return disks[index].superblock->checkpoint.id < id; };
  return older.count_votes(lacks_it) > older.newest->layout.parity_count;
}

}  // namespace

ReservedDisks::ReservedDisks(const EngineOptions& options, DiskConnector& connector, TaskGroup& tasks,
                             std::vector<Disk> disks) {
  state_->disks = std::move(disks);
  for (size_t index = 0; index < state_->disks.size(); ++index)
    tasks.spawn(hold_disk(state_, index, connector, options));
}

ReservedDisks::~ReservedDisks() {
  stop_heartbeats();
  for (Disk& disk : state_->disks) {
    if (disk.reserved) disk.reserved->disk.close();
  }
}

void ReservedDisks::stop_heartbeats() {
  state_->is_stopped = true;
  state_->changed.notify_all();
}

Task<> ReservedDisks::hold_disk(std::shared_ptr<State> state, size_t index, DiskConnector& connector,
                                const EngineOptions& options) {
  Disk& disk = state->disks[index];
  const Superblock& observed = disk.observation.superblock.value();
  const auto check_identity = [&](const Superblock& superblock) -> Status {
    if (superblock.set_uuid == observed.set_uuid && superblock.disk_uuid == observed.disk_uuid) return {};
    return make_error(ErrorCode::kUnavailable, "disk {} changed while it was being reserved", disk.address);
  };
  Result<DiskHandle> reservation = co_await DiskHandle::reserve(connector, disk.address, options.absence_timeout);
  disk.was_reserved = reservation.ok();
  Result<ReservedDisk> reserved = reservation.ok()
                                      ? co_await check_reserved_disk(*std::move(reservation), check_identity)
                                      : Result<ReservedDisk>(reservation.status());
  disk.error = reserved.ok() ? co_await check_previous_path(connector, *reserved, {}, options.absence_timeout)
                             : reserved.status();
  if (!disk.error.ok()) reserved = disk.error;
  if (reserved.ok()) {
    const bool is_unchanged = reserved->superblock.write_count == observed.write_count;
    disk.change_time = is_unchanged ? disk.observation.change_time : get_time();
    disk.errors = reserved->disk.get_superblock_errors();
    disk.reserved = *std::move(reserved);
    state->reserved_disks.push_back(&disk);
  }
  state->changed.notify_all();
  if (disk.reserved && disk.reserved->disk.may_hide_newer_superblock())
    co_await state->changed.wait_until([&] { return state->is_stopped || state->term != 0; });
  for (bool is_first_write = true; disk.error.ok(); is_first_write = false) {
    co_await state->changed.wait_until([&] { return state->is_stopped || disk.promised_term != state->term; },
                                       get_time() + Timeouts(options).heartbeat_interval);
    if (state->is_stopped) break;
    auto& [handle, superblock] = *disk.reserved;
    // Until the checkpoint is loaded the previous promise is repeated, so a takeover that fails to load it leaves none.
    const uint64_t term = state->term;
    if (is_first_write) {
      disk.error = co_await handle.write_promise(superblock, std::max(term, superblock.promised_term));
    } else {
      superblock.promised_term = std::max(term, superblock.promised_term);
      disk.error = co_await handle.write_superblock(superblock);
    }
    if (disk.error.ok()) disk.promised_term = term;
    state->changed.notify_all();
  }
}

Status ReservedDisks::get_first_error() const {
  Status error;
  for (const Disk& disk : state_->disks) error.Update(disk.error);
  return error.ok() ? make_error(ErrorCode::kUnavailable, "too few of the reserved disks are current members") : error;
}

Task<Result<ReservedDisks::LoadedCheckpoint>> ReservedDisks::load_checkpoint(LossConsent& consent) {
  co_await state_->changed.wait_until([&] {
    return std::ranges::all_of(state_->disks, [](const Disk& disk) { return disk.reserved || !disk.error.ok(); });
  });
  std::vector<FoundDisk> disks;
  for (const Disk& disk : state_->disks)
    disks.push_back(
        {disk.address, disk.reserved ? &disk.reserved->superblock : nullptr, disk.observation.serial_number});
  const Assembly newest = assemble_set(disks);
  if (!newest.has_quorum()) co_return get_first_error();
  const Checkpoint checkpoint = newest.newest->checkpoint;
  const auto check_consent = [&](std::string_view problem, std::string_view consequence) {
    const Status status =
        make_error(ErrorCode::kFailedPrecondition, "checkpoint {}.{} {}; ecvol recover --accept-data-loss {}",
                   checkpoint.id.term, checkpoint.id.sequence, problem, consequence);
    consent.withdraw_requests(LossKind::kCheckpoint);
    return consent.request_consent(LossKind::kCheckpoint, {get_message(status)}) ? Status{} : status;
  };
  const bool may_have_successor = newest.may_lack_committed_checkpoint(
      [&](size_t index) { return state_->disks[index].reserved->disk.may_hide_newer_superblock(); });
  if (may_have_successor) {
    ECVOL_CO_RETURN_IF_ERROR(check_consent("may have a successor in superblock slots that are unreadable",
                                           "continues from it, which may undo writes"));
  }

  Status error;
  for (Assembly assembly = newest;;) {
    Result<std::vector<uint8_t>> log = co_await load_state_log(*assembly.newest);
    if (log.ok()) co_return LoadedCheckpoint{assembly, *assembly.newest, *std::move(log), may_have_successor};
    if (error.ok() || !absl::IsDataLoss(log.status())) error = log.status();
    const CheckpointId skipped_id = assembly.newest->checkpoint.id;
    assembly = assemble_set(disks, skipped_id);
    if (!assembly.has_quorum() || !is_uncommitted(skipped_id, assembly, disks)) break;
  }
  if (!absl::IsDataLoss(error)) co_return error;
  Superblock superblock = *newest.newest;
  if (superblock.checkpoint.has_bad_blocks) {
    co_return make_error(ErrorCode::kDataLoss, "no reachable member has a readable copy of the bad-block list: {}",
                         get_message(error));
  }
  if (std::ranges::any_of(checkpoint.slots, &MemberRecord::is_out_of_sync)) {
    ECVOL_CO_RETURN_IF_ERROR(
        check_consent("has no readable state log on the reachable members",
                      "forgets the former disks, and rebuilds every member that is out of sync from its first row"));
  }
  for (const uint32_t slot : checkpoint.list_slots(SlotRole::kFormer)) superblock.checkpoint.vacate_slot(slot);
  for (MemberRecord& record : superblock.checkpoint.slots) {
    if (record.is_out_of_sync) record.cursor = 0;
  }
  co_return LoadedCheckpoint{newest, std::move(superblock), {}, may_have_successor};
}

Task<Result<std::vector<uint8_t>>> ReservedDisks::load_state_log(const Superblock& superblock) {
  const Checkpoint& checkpoint = superblock.checkpoint;
  // The fastest disk goes first. Each session checks its own disk's copy later, and counts the damage.
  std::vector<Disk*> sources = state_->reserved_disks;
  std::ranges::partition(
      sources, [&](const Disk* disk) { return refers_to_same_log(disk->reserved->superblock.checkpoint, checkpoint); });
  Status error;
  for (Disk* source : sources) {
    Result<std::vector<uint8_t>> log = co_await read_state_log(*source, checkpoint);
    if (log.ok()) co_return std::move(log);
    if (error.ok() || !absl::IsDataLoss(log.status())) error = log.status();
  }
  co_return error;
}

Task<Status> ReservedDisks::write_promises(const Assembly& assembly, uint64_t term, bool may_have_rival) {
  state_->term = term;
  state_->changed.notify_all();
  const auto has_promise = [&](size_t index) { return state_->disks[index].promised_term == term; };
  const auto has_answered = [&](size_t index) { return has_promise(index) || !state_->disks[index].error.ok(); };
  co_await state_->changed.wait_until([&] {
    return std::ranges::all_of(assembly.disk_by_member | std::views::values, has_answered) &&
           (!assembly.outgoing_index || has_answered(*assembly.outgoing_index));
  });
  const Layout& layout = assembly.newest->layout;
  const uint32_t vote_count = assembly.count_votes(has_promise);
  if (vote_count < layout.data_count) co_return get_first_error();
  // The preemptor's quorum could otherwise overlap this one only in disks that lose their writes (P6).
  if (may_have_rival && vote_count <= 2 * layout.parity_count) {
    for (const Disk& disk : state_->disks) {
      if (disk.is_preempted()) co_return disk.error;
    }
  }
  co_return Status{};
}

}  // namespace ecvol
