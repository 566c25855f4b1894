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

// Undoes the pending switch of a member that is in sync, if only its previous disk is listed. The new disk may have
// received journal fragments.
void undo_switch(Checkpoint& checkpoint, const std::map<Uuid, std::string>& address_by_uuid) {
  for (const auto& [member, outgoing_disk] : checkpoint.pending_switches) {
    MemberRecord& record = checkpoint.slots[member];
    if (address_by_uuid.contains(record.disk_uuid) || !address_by_uuid.contains(outgoing_disk.disk_uuid) ||
        record.is_out_of_sync || outgoing_disk.is_out_of_sync) {
      continue;
    }
    record.disk_uuid = outgoing_disk.disk_uuid;
    record.confirmed = outgoing_disk.confirmed;
    record.has_lost_fragments = true;
  }
}

// Gives a member that is out of sync, and whose disk is not listed, a listed alternate or the target of its copy (M13).
void restore_listed_disks(Superblock& superblock, const std::map<Uuid, std::string>& address_by_uuid) {
  const Layout& layout = superblock.layout;
  Checkpoint& checkpoint = superblock.checkpoint;
  const auto restore_disk = [&](uint32_t member, uint32_t slot, MemberRecord& other_disk) {
    MemberRecord& record = checkpoint.slots[member];
    if (!record.is_out_of_sync || address_by_uuid.contains(record.disk_uuid) ||
        !address_by_uuid.contains(other_disk.disk_uuid)) {
      return;
    }
    std::swap(record, other_disk);
    record.is_out_of_sync = record.has_lost_fragments = true;
    record.is_rebuilding = record.cursor < layout.get_row_count();
    record.is_offline = false;
    std::vector<uint8_t>& log_indexes = checkpoint.log_indexes;
    while (log_indexes.size() < layout.get_tracked_slot_count()) log_indexes.push_back(log_indexes.size());
    std::swap(log_indexes[member], log_indexes[slot]);
  };
  for (AlternateRecord& alternate : checkpoint.alternates)
    restore_disk(alternate.member, alternate.get_slot(layout), alternate.disk);
  if (checkpoint.slots.size() > layout.get_incoming_slot())
    restore_disk(checkpoint.copied_member, layout.get_incoming_slot(), checkpoint.slots.back());
}

// The addresses of the disks that may hold rows of the set, and are not listed. An address can be empty.
std::vector<std::string> list_unlisted_disks(const Checkpoint& checkpoint,
                                             const std::map<Uuid, std::string>& address_by_uuid) {
  std::vector<std::string> addresses;
  const auto add_if_unlisted = [&](const MemberRecord& record) {
    if (!address_by_uuid.contains(record.disk_uuid)) addresses.push_back(record.address);
  };
  std::ranges::for_each(checkpoint.slots, add_if_unlisted);
  std::ranges::for_each(checkpoint.alternates, add_if_unlisted, &AlternateRecord::disk);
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
Task<Status> check_missing_rows(DiskConnector& connector, const Assembly& assembly, const std::vector<FoundDisk>& disks,
                                std::vector<std::string> unlisted_addresses) {
  if (unlisted_addresses.empty()) co_return Status{};
  std::erase(unlisted_addresses, "");
  const std::string advice = fmt::format(
      "the unlisted disks [{}] cannot join the adopted set; list further disks, or give up what only they hold with "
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
  BitMask listed_members;
  for (const auto& entry : assembly.disk_by_member) listed_members.insert(entry.first);
  const uint64_t row_count = layout.get_row_count();
  // A disk has billions of rows, so a range is skipped if k listed members have all of it.
  constexpr uint64_t kCheckedRowCount = 65536;
  for (uint64_t row = 0; row < row_count; ++row) {
    if (const RowRange rows{row, std::min(row + kCheckedRowCount, row_count)};
        row % kCheckedRowCount == 0 && count_unmarked_members(validity, listed_members, rows) >= layout.data_count) {
      row = rows.end - 1;
      continue;
    }
    const BitMask invalid_members = listed_members & validity.get_invalid_members(row);
    if ((listed_members - invalid_members).get_count() >= layout.data_count) continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "row {} has fewer than {} valid blocks on the listed disks, because that of member {} lacks "
                         "it, and {}",
                         row, layout.data_count, *invalid_members.begin(), advice);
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
    restore_listed_disks(*superblock, address_by_uuid);
  }
  const Assembly assembly = assemble_set(disks);
  ECVOL_CO_RETURN_IF_ERROR(check_assembly(assembly, disks));
  if (!accepts_data_loss) {
    ECVOL_CO_RETURN_IF_ERROR(co_await check_missing_rows(
        connector, assembly, disks, list_unlisted_disks(assembly.newest->checkpoint, address_by_uuid)));
  }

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
    // The first controller ends a copy whose target stays with the original set.
    if (checkpoint.slots.size() > assembly.newest->layout.get_member_count())
      checkpoint.slots.back().is_offline = checkpoint.slots.back().address.empty();
    for (AlternateRecord& alternate : checkpoint.alternates) {
      alternate.disk.address.clear();
      alternate.is_replacement = false;
    }
    writes.push_back(rewrite_disk(connector, addresses[index], *superblocks[index]));
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(writes)));
  co_return AdoptionReport{set_uuid.to_string(), assembly.newest->layout.get_member_count(),
                           static_cast<uint32_t>(assembly.disk_by_member.size())};
}

}  // namespace ecvol
