#include "engine/membership/disk_claim.h"

#include "base/units.h"
#include "engine/checkpoint/previous_path.h"
#include "engine/membership/server_limit.h"
#include "engine/membership/shared_drive.h"
#include "engine/takeover/disk_usage.h"

namespace ecvol {
namespace {

// This controller itself writes its spares and its former disks, and may have written the overwritable disk until a
// moment ago.
bool is_own_disk(const MemberTable& table, const Result<Superblock>& superblock, const ClaimOptions& options) {
  return superblock.ok() && table.is_of_this_set(*superblock) &&
         (!superblock->has_checkpoint() || superblock->disk_uuid == options.overwritable_uuid ||
          table.state.find_former_disk(superblock->disk_uuid) != nullptr);
}

// Fails if `superblock` is of a former disk that the set still needs.
Status check_former_disk(const MemberTable& table, const Superblock& superblock, const std::string& address) {
  const MemberRecord* const record = table.state.find_former_disk(superblock.disk_uuid);
  if (record == nullptr || !table.is_current_disk(*record, superblock)) return {};
  const std::optional<uint32_t> slot = table.find_slot(superblock);
  const uint32_t member = slot ? table.state.get_member(*slot) : table.state.pending_switches.front().member;
  if (!slot || !table.can_switch())
    return make_error(ErrorCode::kFailedPrecondition, "disk {} is in use as a second disk of member {}", address,
                      member);
  // Any sector of the primary may be unreadable although no read has failed yet.
  if (!table.check_failure_budget(member).ok() && table.validity.count_current_rows(*slot) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "disk {} is the former disk of member {}, and holds its only second copy while no redundancy is "
                      "left; replace the lost members with other disks first",
                      address, member);
  }
  if (!table.has_required_blocks(*slot, BitMask::make_single(member))) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "disk {} is the former disk of member {}, and has blocks that damaged rows need", address, member);
}

Task<Status> check_claimable(MemberTable& table, DiskHandle& disk, ClaimOptions options) {
  ECVOL_CO_RETURN_IF_ERROR(co_await check_new_disk(table, disk, options));
  if (!options.force) {
    if (!options.member) co_return Status{};
    co_return check_new_server(table, disk.get_address(), disk.get_drive_identity().server, *options.member);
  }
  const Result<Superblock> superblock = co_await disk.read_superblock();
  if (!superblock.ok() || is_own_disk(table, superblock, options) ||
      encode_value(*superblock) == options.watched_superblock)
    co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "disk {} changed while it was being checked", disk.get_address());
}

// A former disk would otherwise get a new session, which preempts the claim.
Task<Status> release_former_disk(MemberTable& table, DiskHandle& disk, ClaimOptions& options) {
  const Result<Superblock> superblock = co_await disk.read_superblock();
  // A member that died a moment ago is no redundancy.
  if (superblock.ok() && table.find_slot(*superblock)) co_await table.confirm_sessions();
  const std::optional<uint32_t> slot = superblock.ok() ? table.find_slot(*superblock) : std::nullopt;
  if (!slot || table.state.slots[*slot].role != SlotRole::kFormer ||
      !table.is_current_disk(table.state.slots[*slot], *superblock)) {
    co_return Status{};
  }
  ECVOL_CO_RETURN_IF_ERROR(check_former_disk(table, *superblock, disk.get_address()));
  table.release_mirror(*slot);
  options.overwritable_uuid = superblock->disk_uuid;
  co_return Status{};
}

// The checks come before the reservation, which would disturb the disk's owner, and are repeated under it.
Task<Result<DiskHandle>> reserve_new_disk(MemberTable& table, std::string address, ClaimOptions options) {
  const Duration timeout = table.context.options.absence_timeout;
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(table.connector, address, timeout);
  if (!disk.ok()) co_return disk;
  ECVOL_CO_RETURN_IF_ERROR(co_await check_claimable(table, *disk, options));
  if (options.force) ECVOL_CO_RETURN_IF_ERROR(co_await release_former_disk(table, *disk, options));
  disk = co_await DiskHandle::reserve(table.connector, address, timeout);
  if (!disk.ok()) co_return disk;
  ECVOL_CO_RETURN_IF_ERROR(co_await check_claimable(table, *disk, options));
  ECVOL_CO_RETURN_IF_ERROR(co_await check_path_before_overwrite(table.connector, *disk, timeout));
  co_return disk;
}

}  // namespace

Task<Status> watch_forced_disk(MemberTable& table, std::string address, ClaimOptions& options) {
  Result<DiskHandle> disk =
      co_await DiskHandle::open_read_only(table.connector, address, table.context.options.absence_timeout);
  if (!disk.ok()) co_return disk.status();
  const Result<Superblock> superblock = co_await disk->read_superblock();
  if (superblock.ok()) options.watched_superblock = encode_value(*superblock);
  if (is_own_disk(table, superblock, options)) co_return Status{};
  ECVOL_CO_RETURN_IF_ERROR(co_await check_new_disk(table, *disk, options));
  co_return co_await check_disk_unused(table.connector, *disk, table.context.options.lease_duration);
}

Task<Status> check_new_disk(MemberTable& table, DiskHandle& disk, ClaimOptions options) {
  const Layout& layout = table.layout;
  if (disk.get_size() < layout.get_required_disk_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk {} is too small: it has {}, and the set needs {}",
                         disk.get_address(), format_size_with_bytes(disk.get_size()),
                         format_size_with_bytes(layout.get_required_disk_size()));
  }
  const Result<Superblock> superblock = co_await disk.read_superblock();
  if (absl::IsUnavailable(superblock.status())) co_return superblock.status();
  if (superblock.ok()) {
    co_await table.examine_promise(*superblock);
    ECVOL_CO_RETURN_IF_ERROR(table.check_term(*superblock));
    // A reservation covers one device node, so the spare's writes would continue through another one (L4).
    for (const auto& [address, disk_uuid] : table.reserved_spares) {
      if (disk_uuid != superblock->disk_uuid || address == disk.get_address()) continue;
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "disk {} is the spare {}; name it by that address, or remove the spare first",
                           disk.get_address(), address);
    }
    const Status lineage_status =
        table.check_lineage(*superblock, {disk.get_address(), disk.get_drive_identity().serial_number});
    if (!lineage_status.ok()) co_return options.force ? Status{} : lineage_status;
    if (const std::optional<uint32_t> slot = table.find_slot(*superblock);
        slot && table.state.slots[*slot].has_active_role()) {
      // The current disk may have taken the address of its older copy since the caller's probe.
      const bool is_current = table.is_current_disk(table.state.slots[*slot], *superblock);
      if (superblock->disk_uuid == options.overwritable_uuid && (options.force || !is_current)) co_return Status{};
      co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is in use as member {}", disk.get_address(),
                           table.state.get_member(*slot));
    }
    ECVOL_CO_RETURN_IF_ERROR(check_former_disk(table, *superblock, disk.get_address()));
  }
  co_return options.force ? Status{} : co_await disk.check_blank(table.set_uuid);
}

Status check_drive_unshared(const MemberTable& table, const std::string& address, const DriveIdentity& drive,
                            std::optional<uint32_t> replaced_member) {
  for (uint32_t slot = 0; slot < table.state.slots.size(); ++slot) {
    const uint32_t member = table.state.get_member(slot);
    if (member == replaced_member || !table.state.slots[slot].has_active_role()) continue;
    ECVOL_RETURN_IF_ERROR(check_other_drive(address, drive, fmt::format("member {}", member),
                                            table.get_member(slot).get_drive_identity()));
  }
  return {};
}

Task<Result<Uuid>> claim_new_disk(MemberTable& table, std::string address, ClaimOptions options) {
  ECVOL_CHECK(table.is_changing(), address);
  Result<DiskHandle> disk = co_await reserve_new_disk(table, address, options);
  if (!disk.ok()) co_return disk.status();
  // The caller's failure budget must not count on a member that died a moment ago.
  co_await table.confirm_sessions();
  // A controller that has been deposed, and does not know it yet, must not overwrite its successor's new disk.
  ECVOL_CO_RETURN_IF_ERROR(co_await table.checkpointer.commit_checkpoint(table.context.get_io_deadline()));
  const Result<Superblock> superblock = co_await disk->claim_disk(table.set_uuid, table.layout);
  if (!superblock.ok()) co_return superblock.status();
  table.claimed_servers[superblock->disk_uuid] = disk->get_drive_identity().server;
  co_return superblock->disk_uuid;
}

}  // namespace ecvol
