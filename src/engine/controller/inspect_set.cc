// Reads a set or a disk without a controller, and writes nothing.
#include <algorithm>
#include <cstring>
#include <deque>

#include "engine/controller/offline.h"
#include "engine/controller/status_report.h"
#include "engine/membership/takeover.h"

namespace ecvol {
namespace {

constexpr uint64_t kCheckRowCount = 256;
constexpr size_t kMaxListedRowCount = 20;

void compare_parity(const Layout& layout, RowRange rows, const std::vector<AlignedBuffer>& buffers,
                    CheckReport& report) {
  const ErasureCode code(layout.data_count, layout.parity_count);
  const AlignedBuffer computed(layout.parity_count * kBlockSize);
  for (uint64_t row = rows.begin; row < rows.end; ++row) {
    CodewordBuffers stored;
    CodewordBuffers expected;
    for (const uint32_t position : layout.get_all_members()) {
      stored[position] = buffers[layout.get_member(row, position)].data() + (row - rows.begin) * kBlockSize;
      if (position >= layout.data_count)
        expected[position] = computed.data() + (position - layout.data_count) * kBlockSize;
    }
    code.compute_positions(kBlockSize, layout.get_data_positions(), stored, layout.get_parity_positions(), expected);
    bool is_equal = true;
    for (const uint32_t position : layout.get_parity_positions())
      is_equal &= std::memcmp(stored[position], expected[position], kBlockSize) == 0;
    ++report.checked_row_count;
    if (!is_equal && ++report.mismatched_row_count <= kMaxListedRowCount) report.first_mismatched_rows.push_back(row);
  }
}

struct OpenDisk {
  DiskHandle disk;
  Superblock superblock;
};

Task<Result<OpenDisk>> open_with_superblock(DiskConnector& connector, std::string address) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, address, kOfflineConnectTimeout);
  if (!disk.ok()) co_return disk.status();
  Result<Superblock> superblock = co_await disk->read_superblock();
  if (!superblock.ok()) co_return superblock.status();
  co_return OpenDisk{*std::move(disk), *std::move(superblock)};
}

// The members in index order, found at `addresses` or at the addresses that those disks record.
Task<Result<std::vector<OpenDisk>>> open_stopped_set(DiskConnector& connector, std::vector<std::string> addresses) {
  std::deque<OpenDisk> disks;
  std::vector<FoundDisk> found_disks;
  Status first_error;
  Assembly assembly;
  for (size_t index = 0; index < addresses.size(); ++index) {
    Result<OpenDisk> disk = co_await open_with_superblock(connector, addresses[index]);
    if (absl::IsUnimplemented(disk.status())) co_return disk.status();
    first_error.Update(disk.status());
    if (disk.ok()) found_disks.push_back({addresses[index], &disks.emplace_back(*std::move(disk)).superblock});
    assembly = assemble_set(found_disks);
    if (index + 1 < addresses.size() || assembly.newest == nullptr) continue;
    for (const uint32_t member : assembly.newest->layout.get_all_members()) {
      const std::string& address = assembly.newest->checkpoint.slots[member].address;
      if (!assembly.disk_by_member.contains(member) && std::ranges::count(addresses, address) == 0)
        addresses.push_back(address);
    }
  }
  if (assembly.newest == nullptr) co_return first_error.ok() ? absl::NotFoundError("no disk holds a set") : first_error;
  const Checkpoint checkpoint = assembly.newest->checkpoint;
  if (!checkpoint.is_stopped) {
    co_return absl::FailedPreconditionError(
        "the set is running, or was not stopped cleanly; start ecvold and stop it with SIGTERM");
  }
  std::vector<OpenDisk> members;
  for (const uint32_t member : assembly.newest->layout.get_all_members()) {
    if (!assembly.disk_by_member.contains(member) || checkpoint.slots[member].is_out_of_sync) {
      co_return make_error(ErrorCode::kFailedPrecondition, "member {} at {} is {}", member,
                           checkpoint.slots[member].address,
                           checkpoint.slots[member].is_out_of_sync ? "not in sync" : "unreachable or not current");
    }
    members.push_back(std::move(disks[assembly.disk_by_member[member]]));
  }
  co_return members;
}

// The superblocks of the same set at the addresses that `superblock` records, except those of its own disk.
Task<std::vector<Superblock>> read_other_members(DiskConnector& connector, const Superblock& superblock) {
  std::vector<Task<Result<Superblock>>> probes;
  for (const MemberRecord& record : superblock.checkpoint.slots) {
    if (record.disk_uuid != superblock.disk_uuid)
      probes.push_back(probe_superblock(connector, record.address, EngineOptions().absence_timeout));
  }
  std::vector<Superblock> others;
  for (Result<Superblock>& other : co_await run_all(std::move(probes))) {
    if (other.ok() && other->set_uuid == superblock.set_uuid && other->disk_uuid != superblock.disk_uuid)
      others.push_back(*std::move(other));
  }
  co_return others;
}

DiskRole get_disk_role(const Superblock& superblock, const Checkpoint& newest, size_t other_member_count) {
  if (!superblock.has_checkpoint()) return DiskRole::kClaimed;
  const std::optional<uint32_t> slot = newest.find_slot(superblock.disk_uuid);
  if (!slot) return DiskRole::kRetired;
  if (superblock.checkpoint.id < newest.slots[*slot].confirmed) return DiskRole::kOutdated;
  // With this disk they are p + 1, of which one holds the last committed checkpoint.
  return other_member_count >= superblock.layout.parity_count ? DiskRole::kMember : DiskRole::kUnconfirmed;
}

}  // namespace

Task<Result<CheckReport>> check_set(DiskConnector& connector, std::vector<std::string> addresses,
                                    ProgressHandler progress_handler) {
  Result<std::vector<OpenDisk>> members = co_await open_stopped_set(connector, std::move(addresses));
  if (!members.ok()) co_return members.status();
  const Layout layout = members->front().superblock.layout;
  std::vector<AlignedBuffer> buffers;
  buffers.reserve(members->size());
  for (size_t index = 0; index < members->size(); ++index) buffers.emplace_back(kCheckRowCount * kBlockSize);
  CheckReport report;
  for (uint64_t row = 0; row < layout.get_row_count(); row += kCheckRowCount) {
    const RowRange rows{row, std::min(layout.get_row_count(), row + kCheckRowCount)};
    std::vector<Task<Status>> reads;
    for (const uint32_t member : layout.get_all_members()) {
      reads.push_back((*members)[member].disk.read_bytes(
          layout.get_row_offset(row), buffers[member].get_bytes().first(rows.get_count() * kBlockSize)));
    }
    ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(reads)));
    compare_parity(layout, rows, buffers, report);
    if (progress_handler) progress_handler(rows.end * kBlockSize, layout.get_row_count() * kBlockSize);
  }
  for (OpenDisk& member : *members) {
    const Result<Superblock> superblock = co_await member.disk.read_superblock();
    if (!superblock.ok()) co_return superblock.status();
    if (superblock->write_count != member.superblock.write_count) {
      co_return make_error(ErrorCode::kFailedPrecondition, "a controller wrote to disk {} during the check",
                           member.disk.get_address());
    }
  }
  co_return report;
}

Task<Result<DiskDescription>> examine_disk(DiskConnector& connector, std::string address) {
  Result<OpenDisk> disk = co_await open_with_superblock(connector, std::move(address));
  if (!disk.ok()) co_return disk.status();
  const std::vector<Superblock> others = co_await read_other_members(connector, disk->superblock);
  // A running controller has written newer checkpoints meanwhile.
  const Result<Superblock> reread = co_await disk->disk.read_superblock();
  if (!reread.ok()) co_return reread.status();
  const Superblock& superblock = *reread;
  const Layout& layout = superblock.layout;
  Checkpoint checkpoint = superblock.checkpoint;
  for (const Superblock& other : others) {
    if (other.checkpoint.id > checkpoint.id) checkpoint = other.checkpoint;
  }
  std::optional<uint32_t> member_index = checkpoint.find_slot(superblock.disk_uuid);
  if (member_index == layout.get_incoming_slot()) member_index = checkpoint.copied_member;
  BitMask present_slots = BitMask::make_prefix(layout.get_slot_count());
  for (uint32_t slot = 0; slot < checkpoint.slots.size(); ++slot) {
    const MemberRecord& record = checkpoint.slots[slot];
    if (record.is_out_of_sync && !record.is_rebuilding && superblock.disk_uuid != record.disk_uuid)
      present_slots.erase(slot);
  }
  co_return DiskDescription{
      .role = get_disk_role(superblock, checkpoint, others.size()),
      .format_version = kFormatVersion,
      .disk_uuid = superblock.disk_uuid.to_string(),
      .member_index = member_index,
      .promised_term = superblock.promised_term,
      .checkpoint_term = superblock.checkpoint.id.term,
      .checkpoint_sequence = superblock.checkpoint.id.sequence,
      .is_stopped_cleanly = superblock.checkpoint.is_stopped,
      .strip_size = layout.strip_block_count * kBlockSize,
      .journal_offset = layout.get_segment_offset(0),
      .journal_size = layout.get_segment_offset(layout.segment_count) - layout.get_segment_offset(0),
      .stripe_area_offset = layout.get_row_offset(0),
      .stripe_area_size = layout.get_row_count() * kBlockSize,
      .set = describe_checkpoint(superblock.set_uuid, layout, superblock.has_checkpoint() ? checkpoint : Checkpoint{},
                                 present_slots)};
}

}  // namespace ecvol
