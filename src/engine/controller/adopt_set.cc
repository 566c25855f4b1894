// Makes copied disks a set of their own.
#include <fmt/ranges.h>

#include <algorithm>

#include "base/task_group.h"
#include "engine/controller/offline.h"
#include "engine/controller/stored_marks.h"
#include "engine/takeover/assembly.h"
#include "engine/takeover/disk_usage.h"

namespace ecvol {
namespace {

Task<Result<Superblock>> read_unused_disk(DiskConnector& connector, std::string address) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, address, kOfflineConnectTimeout);
  if (!disk.ok()) co_return disk.status();
  Result<Superblock> superblock = co_await disk->read_superblock();
  if (!superblock.ok()) co_return superblock;
  // The originals may be in use, so only the disk itself is watched.
  const Result<bool> is_in_use =
      co_await is_superblock_changing(*disk, Duration(superblock->checkpoint.lease_nanoseconds));
  if (!is_in_use.ok()) co_return is_in_use.status();
  if (*is_in_use)
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is in use by a running controller", address);
  co_return superblock;
}

Status check_assembly(const Assembly& assembly, const std::vector<FoundDisk>& disks) {
  if (assembly.newest == nullptr) return make_error(ErrorCode::kNotFound, "no disk holds a checkpoint of a set");
  if (!assembly.foreign_indexes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "disk {} belongs to another copy of the set than the other disks",
                      disks[*assembly.foreign_indexes.begin()].address);
  }
  if (!assembly.duplicates.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "disk {} and another listed disk are both member {}",
                      assembly.duplicates.front().address, assembly.duplicates.front().member_index);
  }
  for (const FoundDisk& disk : disks) {
    if (assembly.newest->checkpoint.find_slot(disk.superblock->disk_uuid)) continue;
    return make_error(ErrorCode::kInvalidArgument, "disk {} is not a member of the set on the other disks",
                      disk.address);
  }
  const Layout& layout = assembly.newest->layout;
  if (assembly.disk_by_member.size() >= layout.data_count) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} of {} members are listed and current, and {} are needed; copy the disks while the set is stopped",
      assembly.disk_by_member.size(), layout.get_member_count(), layout.data_count);
}

// Undoes the pending switch of a member that is in sync, if only its released previous disk is listed. The new disk
// may have received journal fragments.
void undo_switch(Checkpoint& checkpoint, const std::map<Uuid, std::string>& address_by_uuid) {
  for (const auto& [member, outgoing_disk] : checkpoint.pending_switches) {
    MemberRecord& record = checkpoint.slots[member];
    if (address_by_uuid.contains(record.disk_uuid) || !address_by_uuid.contains(outgoing_disk.disk_uuid) ||
        record.is_out_of_sync || outgoing_disk.is_out_of_sync || checkpoint.find_slot(outgoing_disk.disk_uuid)) {
      continue;
    }
    record.disk_uuid = outgoing_disk.disk_uuid;
    record.confirmed = outgoing_disk.confirmed;
    record.has_lost_fragments = true;
  }
}

// Follows the state log of `superblock`, which is at `address`.
Task<bool> has_every_row(DiskConnector& connector, std::string address, const Superblock& superblock, uint32_t slot) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, address, kOfflineConnectTimeout);
  Validity validity(superblock.layout);
  if (!disk.ok() || !co_await try_load_marks(*disk, superblock, superblock.checkpoint, validity)) co_return false;
  co_return validity.count_current_rows(slot) == superblock.layout.get_row_count();
}

// Gives a member whose primary is not listed a listed mirror (M13).
Task<> restore_listed_disks(DiskConnector& connector, Superblock& superblock,
                            const std::map<Uuid, std::string>& address_by_uuid) {
  const Layout& layout = superblock.layout;
  Checkpoint& checkpoint = superblock.checkpoint;
  for (uint32_t slot = layout.get_member_count(); slot < checkpoint.slots.size(); ++slot) {
    MemberRecord& mirror = checkpoint.slots[slot];
    if (mirror.role == SlotRole::kVacant) continue;
    if (!address_by_uuid.contains(mirror.disk_uuid)) {
      // The copy ends, because its target stays with the original set.
      mirror.role = SlotRole::kFormer;
      continue;
    }
    const uint32_t member = mirror.mirrored_member;
    MemberRecord& primary = checkpoint.slots[member];
    if (address_by_uuid.contains(primary.disk_uuid)) continue;
    if (!primary.is_out_of_sync &&
        !co_await has_every_row(connector, address_by_uuid.at(superblock.disk_uuid), superblock, slot)) {
      const auto primaries = std::span(checkpoint.slots).first(layout.get_member_count());
      // At most p members are recorded as out of sync (M3).
      if (std::ranges::count(primaries, true, &MemberRecord::is_out_of_sync) >= layout.parity_count) continue;
      primary.is_out_of_sync = true;
    }
    checkpoint.exchange_roles(slot, SlotRole::kFormer, layout.get_row_count());
    primary.has_lost_fragments = true;
    primary.is_offline = false;
    std::vector<uint8_t>& log_indexes = checkpoint.log_indexes;
    while (log_indexes.size() < layout.get_log_index_count()) log_indexes.push_back(log_indexes.size());
    std::swap(log_indexes[member], log_indexes[slot]);
  }
}

// The slots whose disk is listed, and is not older than a checkpoint that it has confirmed.
BitMask find_listed_slots(const Assembly& assembly, const std::vector<FoundDisk>& disks) {
  const Checkpoint& checkpoint = assembly.newest->checkpoint;
  BitMask slots;
  for (const auto& entry : assembly.disk_by_member) slots.insert(entry.first);
  for (const FoundDisk& disk : disks) {
    const uint32_t slot = checkpoint.find_slot(disk.superblock->disk_uuid).value();
    if (slot >= assembly.newest->layout.get_member_count() &&
        disk.superblock->checkpoint.id >= checkpoint.slots[slot].confirmed) {
      slots.insert(slot);
    }
  }
  return slots;
}

// The addresses of the other disks, which may hold rows of the set. An address can be empty.
std::vector<std::string> list_unlisted_disks(const Checkpoint& checkpoint, BitMask listed_slots) {
  std::vector<std::string> addresses;
  for (uint32_t slot = 0; slot < checkpoint.slots.size(); ++slot) {
    if (checkpoint.slots[slot].role != SlotRole::kVacant && !listed_slots.contains(slot))
      addresses.push_back(checkpoint.slots[slot].address);
  }
  return addresses;
}

// Those of `members` that have all of `rows` behind their cursor and without a mark.
uint32_t count_unmarked_members(const Validity& validity, BitMask members, RowRange rows) {
  uint32_t member_count = 0;
  for (const uint32_t member : members) {
    const auto has_mark = [&](RowMark mark) { return validity.count_marks(member, mark, rows) != 0; };
    if (rows.end <= validity.get_cursor(member) && std::ranges::none_of(kRowMarks, has_mark)) ++member_count;
  }
  return member_count;
}

// The unlisted disks cannot join the adopted set, so the loss of a row with fewer than k listed blocks would be final.
Task<Status> check_missing_rows(DiskConnector& connector, const Assembly& assembly,
                                const std::vector<FoundDisk>& disks) {
  const BitMask listed_slots = find_listed_slots(assembly, disks);
  std::vector<std::string> unlisted_addresses = list_unlisted_disks(assembly.newest->checkpoint, listed_slots);
  if (unlisted_addresses.empty()) co_return Status{};
  std::erase(unlisted_addresses, "");
  const std::string advice = fmt::format(
      "the disks [{}] are not listed, or only as older copies, and cannot join the adopted set; list further disks, or "
      "give up what only they hold with "
      "--accept-data-loss",
      fmt::join(unlisted_addresses, ", "));
  const Layout& layout = assembly.newest->layout;
  Validity validity(layout);
  bool has_marks = false;
  for (size_t index = 0; index < disks.size() && !has_marks; ++index) {
    Result<DiskHandle> disk =
        co_await DiskHandle::open_read_only(connector, disks[index].address, kOfflineConnectTimeout);
    if (!disk.ok()) co_return disk.status();
    has_marks = co_await try_load_marks(*disk, *disks[index].superblock, assembly.newest->checkpoint, validity);
  }
  if (!has_marks)
    co_return make_error(ErrorCode::kFailedPrecondition, "no listed disk has a valid state log, and {}", advice);
  const BitMask listed_members = listed_slots & layout.get_all_members();
  const uint64_t row_count = layout.get_row_count();
  // A disk has billions of rows, so a range is skipped if k listed members have all of it.
  constexpr uint64_t kCheckedRowCount = 65536;
  for (uint64_t row = 0; row < row_count; ++row) {
    if (const RowRange rows{row, std::min(row + kCheckedRowCount, row_count)};
        row % kCheckedRowCount == 0 && count_unmarked_members(validity, listed_members, rows) >= layout.data_count) {
      row = rows.end - 1;
      continue;
    }
    const BitMask readable_members = validity.get_readable_members(row, listed_slots);
    if (readable_members.get_count() >= layout.data_count) continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "row {} has fewer than {} valid blocks on the listed disks, because that of member {} lacks "
                         "it, and {}",
                         row, layout.data_count, *(listed_members - readable_members).begin(), advice);
  }
  co_return Status{};
}

// `superblock` was read from the disk before, and has its new UUID and addresses.
Task<Status> rewrite_disk(DiskConnector& connector, std::string address, Superblock superblock) {
  const auto check_unchanged = [&](const Superblock& current) {
    const bool is_unchanged =
        current.disk_uuid == superblock.disk_uuid && current.write_count == superblock.write_count;
    return is_unchanged ? Status{} : make_error(ErrorCode::kAborted, "a controller has written to disk {}", address);
  };
  Result<ReservedDisk> reserved =
      co_await reserve_checked_disk(connector, address, kOfflineConnectTimeout, check_unchanged);
  if (!reserved.ok()) co_return reserved.status();
  for (int slot = 0; slot < 2; ++slot) ECVOL_CO_RETURN_IF_ERROR(co_await reserved->disk.write_superblock(superblock));
  co_return Status{};
}

}  // namespace

Task<Result<AdoptionReport>> adopt_set(DiskConnector& connector, std::vector<std::string> addresses,
                                       bool accepts_data_loss) {
  std::vector<Task<Result<Superblock>>> reads;
  reads.reserve(addresses.size());
  for (const std::string& address : addresses) reads.push_back(read_unused_disk(connector, address));
  std::vector<Result<Superblock>> superblocks = co_await run_all(std::move(reads));
  // The disks keep their UUIDs, on which the journal's checksums depend. Those also tie the disks together after an
  // interrupted run has given some of them another set UUID.
  const Uuid set_uuid = Uuid::generate();
  std::vector<FoundDisk> disks;
  std::map<Uuid, std::string> address_by_uuid;
  for (size_t index = 0; index < addresses.size(); ++index) {
    ECVOL_CO_RETURN_IF_ERROR(superblocks[index].status());
    superblocks[index]->set_uuid = set_uuid;
    disks.push_back({addresses[index], &*superblocks[index]});
    address_by_uuid[superblocks[index]->disk_uuid] = addresses[index];
  }
  for (Result<Superblock>& superblock : superblocks) {
    undo_switch(superblock->checkpoint, address_by_uuid);
    co_await restore_listed_disks(connector, *superblock, address_by_uuid);
  }
  const Assembly assembly = assemble_set(disks);
  ECVOL_CO_RETURN_IF_ERROR(check_assembly(assembly, disks));
  if (!accepts_data_loss) ECVOL_CO_RETURN_IF_ERROR(co_await check_missing_rows(connector, assembly, disks));

  std::vector<Task<Status>> writes;
  for (size_t index = 0; index < addresses.size(); ++index) {
    Checkpoint& checkpoint = superblocks[index]->checkpoint;
    for (MemberRecord& record : checkpoint.slots) {
      record.address = address_by_uuid[record.disk_uuid];
      record.serial_number.clear();
    }
    checkpoint.lineage.former_locations.clear();
    checkpoint.spare_addresses.clear();
    checkpoint.pending_switches.clear();
    checkpoint.previous_disks.clear();
    writes.push_back(rewrite_disk(connector, addresses[index], *superblocks[index]));
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(writes)));
  co_return AdoptionReport{set_uuid.to_string(), assembly.newest->layout.get_member_count(),
                           static_cast<uint32_t>(assembly.disk_by_member.size())};
}

}  // namespace ecvol
