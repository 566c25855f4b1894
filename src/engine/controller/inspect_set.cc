// Reads a set or a disk without a controller, and writes nothing.
#include <algorithm>
#include <deque>
#include <map>

#include "engine/catalog/catalog_format.h"
#include "engine/controller/offline.h"
#include "engine/controller/status_report.h"
#include "engine/controller/stored_checksums.h"
#include "engine/controller/stored_marks.h"
#include "engine/format/marker_block.h"
#include "engine/takeover/takeover.h"
#include "engine/volume/undo_format.h"

namespace ecvol {
namespace {

constexpr uint64_t kCheckRowCount = 256;
constexpr size_t kMaxListedRowCount = 20;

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

// A disk at another address than the recorded one may be a copy, whose recorded addresses hold the originals (M9).
bool are_at_recorded_addresses(const Assembly& assembly, const std::vector<FoundDisk>& disks) {
  return !assembly.disk_by_member.empty() && std::ranges::all_of(assembly.disk_by_member, [&](const auto& entry) {
    return disks[entry.second].address == assembly.newest->checkpoint.slots[entry.first].address;
  });
}

// The members in index order, found at `addresses` or at the addresses that those disks record.
Task<Result<std::vector<OpenDisk>>> open_stopped_set(DiskConnector& connector, std::vector<std::string> addresses) {
  std::deque<OpenDisk> disks;
  std::vector<FoundDisk> found_disks;
  Status first_error;
  Assembly assembly;
  const size_t listed_count = addresses.size();
  for (size_t index = 0; index < addresses.size(); ++index) {
    Result<OpenDisk> disk = co_await open_with_superblock(connector, addresses[index]);
    if (absl::IsUnimplemented(disk.status())) co_return disk.status();
    first_error.Update(disk.status());
    if (disk.ok()) found_disks.push_back({addresses[index], &disks.emplace_back(*std::move(disk)).superblock});
    if (const Status status = check_single_set(found_disks); !status.ok()) {
      if (index < listed_count) co_return status;
      found_disks.back().superblock = nullptr;
    }
    assembly = assemble_set(found_disks);
    if (index + 1 < addresses.size() || !are_at_recorded_addresses(assembly, found_disks)) continue;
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
    const MemberRecord& record = checkpoint.slots[member];
    if (record.is_out_of_sync)
      co_return make_error(ErrorCode::kFailedPrecondition, "member {} at {} is not in sync", member, record.address);
    if (!assembly.disk_by_member.contains(member)) {
      const bool is_searched = std::ranges::count(addresses, record.address) != 0;
      co_return make_error(ErrorCode::kFailedPrecondition, "member {} at {} is {}{}", member, record.address,
                           is_searched ? "unreachable or not current" : "on none of the listed disks",
                           first_error.ok() ? "" : "; " + get_message(first_error));
    }
    members.push_back(std::move(disks[assembly.disk_by_member[member]]));
  }
  co_return members;
}

// Reads consecutive rows of all members.
class RowBuffer {
 public:
  RowBuffer(std::vector<OpenDisk>& members, uint64_t max_row_count)
      : members_(members), layout_(members.front().superblock.layout) {
    for (size_t index = 0; index < members.size(); ++index) buffers_.emplace_back(max_row_count * kBlockSize);
  }

  Task<Status> read_rows(RowRange rows) {
    first_row_ = rows.begin;
    std::vector<Task<Status>> reads;
    for (const uint32_t member : layout_.get_all_members()) {
      reads.push_back(members_[member].disk.read_bytes(
          layout_.get_row_offset(rows.begin), buffers_[member].get_bytes().first(rows.get_count() * kBlockSize)));
    }
    co_return co_await run_all_checked(std::move(reads));
  }

  Task<Result<CodewordBuffers>> read_row(uint64_t row) {
    ECVOL_CO_RETURN_IF_ERROR(co_await read_rows({row, row + 1}));
    co_return get_blocks(row);
  }

  Task<Result<Block>> read_block(uint64_t address) {
    const auto [row, position] = layout_.locate_block(address);
    ECVOL_CO_RETURN_IF_ERROR(co_await read_rows({row, row + 1}));
    co_return Block::copy_from(get_blocks(row)[position]);
  }

  CodewordBuffers get_blocks(uint64_t row) const {
    CodewordBuffers blocks;
    for (const uint32_t position : layout_.get_all_members())
      blocks[position] = buffers_[layout_.get_member(row, position)].data() + (row - first_row_) * kBlockSize;
    return blocks;
  }

 private:
  std::vector<OpenDisk>& members_;
  const Layout layout_;
  std::vector<AlignedBuffer> buffers_;
  uint64_t first_row_ = 0;
};

class RowChecker {
 public:
  RowChecker(const Layout& layout, const KeyedHash& hash, const Validity& validity)
      : layout_(layout),
        hash_(hash),
        validity_(validity),
        code_(layout.data_count, layout.parity_count),
        parity_buffer_(layout.parity_count * kBlockSize) {
    report_.corrupt_block_counts.resize(layout.get_member_count());
    report_.bad_block_count = validity.count_bad_blocks();
    for (const uint32_t position : layout.get_parity_positions())
      parities_[position] = parity_buffer_.data() + (position - layout.data_count) * kBlockSize;
  }

  void check_row(uint64_t row, const CodewordBuffers& blocks, const RowChecksums& checksums) {
    const RowEvidence evidence{.row = row, .blocks = blocks, .available = layout_.get_all_members()};
    code_.compute_positions(kBlockSize, layout_.get_data_positions(), blocks, layout_.get_parity_positions(),
                            parities_);
    bool is_right = find_differing_blocks(evidence, layout_.get_data_positions(), parities_).is_empty() ||
                    has_preserved_blocks(row);
    for (const uint32_t position :
         checksums.can_verify() ? find_corrupt_blocks(layout_, checksums, evidence, evidence.available) : BitMask{}) {
      const uint32_t member = layout_.get_member(row, position);
      const bool has_entry = checksums.check != RowCheck::kEntries || checksums.entries[position] != kLostEntry;
      if (validity_.has_mark(member, RowMark::kLost, row) || !has_entry) continue;
      ++report_.corrupt_block_counts[member];
      is_right = false;
    }
    // The state log may have dropped the marks of these bad blocks (M8).
    for (const uint32_t position : layout_.get_data_positions()) {
      const uint32_t member = layout_.get_member(row, position);
      const bool is_bad = is_poison_block(hash_, layout_.get_address({row, position}), blocks[position]) ||
                          (checksums.check == RowCheck::kEntries && checksums.entries[position] == kLostEntry);
      if (is_bad && validity_.list_bad_rows(member, {row, row + 1}, 1).empty()) ++report_.bad_block_count;
    }
    ++report_.checked_row_count;
    if (!checksums.can_verify() && checksums.check != RowCheck::kUnused) ++report_.unverified_row_count;
    if (!is_right && ++report_.mismatched_row_count <= kMaxListedRowCount) report_.first_mismatched_rows.push_back(row);
  }

  const CheckReport& get_report() const { return report_; }

 private:
  // The invalid blocks of a row with a bad block keep their content, and are no part of its codeword (A7).
  bool has_preserved_blocks(uint64_t row) const {
    for (const uint32_t member : layout_.get_all_members()) {
      if (validity_.has_mark(member, RowMark::kLost, row)) return !validity_.get_invalid_members(row).is_empty();
    }
    return false;
  }

  const Layout& layout_;
  const KeyedHash& hash_;
  const Validity& validity_;
  const ErasureCode code_;
  const AlignedBuffer parity_buffer_;
  CodewordBuffers parities_;
  CheckReport report_;
};

Task<Status> load_marks(std::vector<OpenDisk>& members, const Checkpoint& checkpoint, Validity& validity) {
  for (OpenDisk& member : members) {
    if (co_await try_load_marks(member.disk, member.superblock, checkpoint, validity)) co_return Status{};
  }
  co_return make_error(ErrorCode::kDataLoss, "no member has a valid state log of {} bytes",
                       checkpoint.state_log_length);
}

// Joins the entries of the catalog's first copy, from block `begin` to `end`.
template <typename Entries>
Task<Result<Entries>> read_catalog_entries(const Layout& layout, RowBuffer& buffer, uint64_t begin, uint64_t end) {
  Entries entries;
  for (uint64_t index = begin; index < end; ++index) {
    const Result<Block> content = co_await buffer.read_block(index);
    if (!content.ok()) co_return content.status();
    const std::optional<CatalogBlock> block = decode_catalog_block(index, *content, layout);
    if (block) std::ranges::copy(std::get<Entries>(*block), std::back_inserter(entries));
    if (std::is_same_v<Entries, ExtentMapBlock>) entries.resize((index + 1 - begin) * kExtentEntriesPerBlock);
  }
  co_return entries;
}

// Whether the key blocks of a log's extent are well-formed, and leave space for the slots that they name.
Task<Result<bool>> check_undo_keys(const Layout& layout, RowBuffer& buffer, ExtentOwner owner, uint32_t extent) {
  UndoPosition position;
  while (position.key_count % kUndoKeysPerBlock == 0 &&
         position.count_used_blocks() < layout.get_extent_block_count()) {
    const auto index = static_cast<uint32_t>(position.get_key_block_index());
    const Result<Block> content = co_await buffer.read_block(get_key_block_address(layout, extent, index));
    if (!content.ok()) co_return content.status();
    const std::optional<KeyBlock> keys =
        KeyBlock::decode_block({owner.volume_id, owner.volume_extent, index}, *content);
    if (!keys || keys->get_key_count() == 0) co_return keys.has_value();
    for (size_t key = 0; key < keys->get_key_count(); ++key) position = position.add_key(keys->get_key(key).kind);
  }
  co_return position.count_used_blocks() <= layout.get_extent_block_count();
}

// A snapshot needs its own log and all later ones.
Task<Status> check_snapshots(const Layout& layout, RowBuffer& buffer, std::vector<VolumeEntry> volumes,
                             const JournalRegionState& region, CheckReport& report) {
  const uint64_t map_block = layout.get_extent_map_block();
  const Result<ExtentMapBlock> owners = co_await read_catalog_entries<ExtentMapBlock>(
      layout, buffer, map_block, map_block + divide_rounding_up(layout.extent_count, kExtentEntriesPerBlock));
  if (!owners.ok()) co_return owners.status();
  std::map<uint32_t, std::vector<uint32_t>> extents_by_owner;
  for (uint32_t extent = layout.get_first_volume_extent(); extent < layout.extent_count; ++extent)
    extents_by_owner[(*owners)[extent].volume_id].push_back(extent);
  for (VolumeEntry& volume : volumes) {
    volume.snapshots.recover_entries(region.get_snapshot_epoch(volume.id));
    if (const std::string name = volume.snapshots.find_available_name(volume.rollback.snapshot_id); !name.empty())
      report.unfinished_rollbacks.push_back(volume.name + "/" + name);
    std::vector<std::string> intact_names;
    for (const SnapshotEntry& snapshot : volume.snapshots.entries) {
      if (snapshot.state == SnapshotState::kExpired) continue;
      if (snapshot.is_listed()) intact_names.push_back(volume.name + "/" + snapshot.name);
      report.snapshot_count += snapshot.is_listed() ? 1 : 0;
      const std::vector<uint32_t>& extents = extents_by_owner[snapshot.id];
      for (const uint32_t extent : extents) {
        const Result<bool> has_valid_keys = co_await check_undo_keys(layout, buffer, (*owners)[extent], extent);
        if (!has_valid_keys.ok()) co_return has_valid_keys.status();
        if (!*has_valid_keys || (*owners)[extent].volume_extent >= extents.size())
          std::ranges::move(std::exchange(intact_names, {}), std::back_inserter(report.damaged_snapshots));
      }
    }
  }
  co_return Status{};
}

// Reads only the first copy of the catalog, so no row may have a mismatch.
Task<Status> check_volumes(const Layout& layout, RowBuffer& buffer, const Checkpoint& checkpoint, CheckReport& report) {
  const Result<VolumeTableBlock> volumes =
      co_await read_catalog_entries<VolumeTableBlock>(layout, buffer, 1, layout.get_extent_map_block());
  if (!volumes.ok()) co_return volumes.status();
  report.clone_count = volumes->size() - std::ranges::count(*volumes, 0, &VolumeEntry::template_id);
  for (const VolumeEntry& clone : list_orphaned_clones(*volumes)) report.orphaned_clones.push_back(clone.name);
  co_return co_await check_snapshots(layout, buffer, *volumes, checkpoint.journal_region, report);
}

// The superblocks of the same set at the addresses that `superblock` records, except those of its own disk.
Task<std::vector<Superblock>> read_other_members(DiskConnector& connector, const Superblock& superblock) {
  std::vector<Task<Result<Superblock>>> probes;
  for (const MemberRecord& record : superblock.checkpoint.slots) {
    if (record.disk_uuid != superblock.disk_uuid && record.has_active_role())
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
  if (newest.find_former_disk(superblock.disk_uuid) != nullptr) return DiskRole::kAlternate;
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
  const Checkpoint checkpoint = std::ranges::max_element(*members, {}, [](const OpenDisk& member) {
                                  return member.superblock.checkpoint.id;
                                })->superblock.checkpoint;
  Validity validity(layout);
  ECVOL_CO_RETURN_IF_ERROR(co_await load_marks(*members, checkpoint, validity));
  RowBuffer table_buffer(*members, 1);
  StoredChecksums stored_checksums(layout, checkpoint.hash_secret, validity,
                                   [&](uint64_t row) { return table_buffer.read_row(row); });
  ECVOL_CO_RETURN_IF_ERROR(co_await stored_checksums.load_log(checkpoint.checksums));
  RowBuffer buffer(*members, kCheckRowCount);
  const KeyedHash hash(checkpoint.hash_secret);
  RowChecker checker(layout, hash, validity);
  for (uint64_t first_row = 0; first_row < layout.get_row_count(); first_row += kCheckRowCount) {
    const RowRange rows{first_row, std::min(layout.get_row_count(), first_row + kCheckRowCount)};
    ECVOL_CO_RETURN_IF_ERROR(co_await buffer.read_rows(rows));
    for (uint64_t row = rows.begin; row < rows.end; ++row) {
      const Result<RowChecksums> checksums = co_await stored_checksums.read_checksums(row);
      if (!checksums.ok()) co_return checksums.status();
      checker.check_row(row, buffer.get_blocks(row), *checksums);
    }
    if (progress_handler) progress_handler(rows.end * kBlockSize, layout.get_row_count() * kBlockSize);
  }
  CheckReport report = checker.get_report();
  if ((checkpoint.feature_flags & (kClonesFeatureFlag | kSnapshotsFeatureFlag)) != 0 &&
      report.mismatched_row_count == 0)
    ECVOL_CO_RETURN_IF_ERROR(co_await check_volumes(layout, buffer, checkpoint, report));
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
  if (member_index) {
    member_index = checkpoint.get_member(*member_index);
  } else if (checkpoint.find_former_disk(superblock.disk_uuid) != nullptr) {
    member_index = checkpoint.pending_switches.front().member;
  }
  BitMask present_slots = BitMask::make_prefix(layout.get_slot_count());
  for (uint32_t slot = 0; slot < checkpoint.slots.size(); ++slot) {
    const MemberRecord& record = checkpoint.slots[slot];
    if (record.is_out_of_sync && !record.is_rebuilding && superblock.disk_uuid != record.disk_uuid)
      present_slots.erase(slot);
  }
  co_return DiskDescription{
      .role = get_disk_role(superblock, checkpoint, others.size()),
      .format_version = superblock.stored_format_version,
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
