#include "engine/takeover/disk_usage.h"

#include <algorithm>

#include "base/task_group.h"

namespace ecvol {
namespace {

// Bounds the wait for a disk whose superblock states an implausible lease.
constexpr Duration kMaxWatchDuration = 60s;
// A controller writes five superblocks in a lease.
constexpr int kReadCountPerLease = 5;

bool is_listed(const Checkpoint& checkpoint, const Superblock& superblock) {
  const std::optional<uint32_t> slot = checkpoint.find_slot(superblock.disk_uuid);
  const MemberRecord* const record =
      slot ? &checkpoint.slots[*slot] : checkpoint.find_former_disk(superblock.disk_uuid);
  return record != nullptr && record->confirmed <= superblock.checkpoint.id;
}

// Whether the disk at `peer_address` shows a running controller that still counts on `superblock`'s disk. It does not
// count on a disk whose replacement is complete, or on a copy of a member that it has written since.
Task<bool> is_listed_by_running_peer(DiskConnector& connector, std::string peer_address, const Superblock& superblock,
                                     Duration lease_duration) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, peer_address, lease_duration);
  if (!disk.ok()) co_return false;
  const Result<Superblock> peer = co_await disk->read_superblock();
  if (!peer.ok() || peer->set_uuid != superblock.set_uuid || peer->checkpoint.is_stopped) co_return false;
  if (!is_listed(peer->checkpoint, superblock)) co_return false;
  if (!(co_await is_superblock_changing(*disk, lease_duration)).value_or(false)) co_return false;
  // A member that has just joined confirms that checkpoint, and only the next one records it.
  if (!(co_await is_superblock_changing(*disk, lease_duration)).ok()) co_return true;
  const Result<Superblock> later = co_await disk->read_superblock();
  co_return !later.ok() || is_listed(later->checkpoint, superblock);
}

}  // namespace

// Compares bytes, so it also sees a controller of an unknown format version.
Task<Result<bool>> is_superblock_changing(DiskHandle& disk, Duration lease_duration) {
  const AlignedBuffer first(2 * kSuperblockSlotSize);
  const AlignedBuffer later(first.size());
  bool has_first = false;
  for (int index = 0; index <= kReadCountPerLease; ++index) {
    if (index != 0) co_await sleep_for(std::min(lease_duration, kMaxWatchDuration) / kReadCountPerLease);
    const Status status = co_await disk.read_bytes(0, (has_first ? later : first).get_bytes());
    // A controller would overwrite the unreadable block with its next checkpoints.
    if (absl::IsDataLoss(status)) continue;
    ECVOL_CO_RETURN_IF_ERROR(status);
    if (std::exchange(has_first, true) && !std::ranges::equal(first.get_bytes(), later.get_bytes())) co_return true;
  }
  co_return false;
}

Task<Status> check_disk_unused(DiskConnector& connector, DiskHandle& disk, Duration default_lease_duration) {
  Result<Superblock> superblock = co_await disk.read_superblock();
  if (const std::optional<Superblock>& shifted = disk.get_shifted_superblock()) superblock = *shifted;
  const Status& status = superblock.status();
  if (absl::IsNotFound(status)) co_return Status{};
  if (!status.ok() && !absl::IsUnimplemented(status) && !absl::IsDataLoss(status)) co_return status;
  const Checkpoint checkpoint = superblock.ok() ? superblock->checkpoint : Checkpoint{};
  const Duration lease_duration =
      checkpoint.lease_nanoseconds != 0 ? Duration(checkpoint.lease_nanoseconds) : default_lease_duration;

  // A disk that was absent when its set started again still shows the clean stop, so the peers are read in any case.
  std::vector<Task<bool>> peer_checks;
  for (const MemberRecord& record : checkpoint.slots) {
    if (record.disk_uuid == superblock->disk_uuid || !record.has_active_role()) continue;
    peer_checks.push_back(
        is_listed_by_running_peer(connector, record.address, *superblock, std::min(lease_duration, kMaxWatchDuration)));
  }
  bool is_in_use = false;
  if (!checkpoint.is_stopped) {
    const Result<bool> is_changing = co_await is_superblock_changing(disk, lease_duration);
    if (!is_changing.ok()) co_return is_changing.status();
    is_in_use = *is_changing;
  }
  if (!is_in_use) is_in_use = std::ranges::count(co_await run_all(std::move(peer_checks)), true) != 0;
  // A member that joins after the first read looks like an older copy to its peers.
  if (!is_in_use) {
    const Result<Superblock> later = co_await disk.read_superblock();
    is_in_use = superblock.ok() && later.ok() && later->checkpoint.id > checkpoint.id;
  }
  if (!is_in_use) co_return Status{};
  co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is in use by a running controller of {}",
                       disk.get_address(),
                       superblock.ok() ? "set " + superblock->set_uuid.to_string() : "an unknown set");
}

}  // namespace ecvol
