// Creates a set.
#include <algorithm>

#include "base/task_group.h"
#include "engine/checkpoint/previous_path.h"
#include "engine/controller/offline.h"
#include "engine/membership/server_limit.h"
#include "engine/membership/shared_drive.h"
#include "engine/takeover/disk_usage.h"

namespace ecvol {
namespace {

// A device may write zeros no faster than data.
constexpr Duration kRequestTimeout = 120s;
constexpr size_t kZeroRequestCount = 8;  // In flight on each disk.

Task<Result<std::vector<DiskHandle>>> open_disks(DiskConnector& connector, const std::vector<std::string>& addresses,
                                                 bool reserves) {
  std::vector<Task<Result<DiskHandle>>> opens;
  for (const std::string& address : addresses) {
    if (std::ranges::count(addresses, address) > 1)
      co_return make_error(ErrorCode::kInvalidArgument, "disk {} is listed twice", address);
    opens.push_back(reserves ? DiskHandle::reserve(connector, address, kOfflineConnectTimeout)
                             : DiskHandle::open_read_only(connector, address, kOfflineConnectTimeout));
  }
  std::vector<DiskHandle> disks;
  for (Result<DiskHandle>& disk : co_await run_all(std::move(opens))) {
    if (!disk.ok()) co_return disk.status();
    disk->set_timeout(kRequestTimeout);
    disks.push_back(*std::move(disk));
  }
  co_return disks;
}

Status check_separate_drives(const std::vector<DiskHandle>& disks) {
  for (auto disk = disks.begin(); disk != disks.end(); ++disk) {
    for (auto other = disks.begin(); other != disk; ++other) {
      ECVOL_RETURN_IF_ERROR(check_other_drive(disk->get_address(), disk->get_drive_identity(), other->get_address(),
                                              other->get_drive_identity()));
    }
  }
  return {};
}

Status check_server_limits(const std::vector<DiskHandle>& disks, uint32_t parity_count) {
  std::map<std::string, uint32_t> member_counts;
  for (const DiskHandle& disk : disks) {
    const std::string server = disk.get_drive_identity().server;
    ECVOL_RETURN_IF_ERROR(check_server_limit(disk.get_address(), server, member_counts[server]++, parity_count));
  }
  return {};
}

// By address.
using StoredSuperblocks = std::map<std::string, Result<Superblock>>;

std::vector<uint8_t> encode_found_superblock(const Result<Superblock>& superblock) {
  return superblock.ok() ? encode_value(*superblock) : std::vector<uint8_t>();
}

// Whether a format of exactly `addresses` has ended before k disks had their superblock, and the others have none. No
// controller can have served that set.
bool is_format_interrupted(const std::vector<std::string>& addresses, const StoredSuperblocks& superblocks) {
  const Superblock* first = nullptr;
  uint32_t written_count = 0;
  for (const auto& [address, superblock] : superblocks) {
    if (absl::IsNotFound(superblock.status())) continue;
    if (!superblock.ok() || superblock->checkpoint.id != kFormatCheckpointId ||
        superblock->promised_term != kFormatCheckpointId.term ||
        !std::ranges::equal(superblock->checkpoint.slots, addresses, {}, &MemberRecord::address)) {
      return false;
    }
    if (first == nullptr) first = &*superblock;
    if (superblock->set_uuid != first->set_uuid) return false;
    ++written_count;
  }
  return first != nullptr && written_count < first->layout.data_count;
}

// Leaves the disks with a superblock to the caller, which knows those of all disks.
Task<Status> check_formattable(DiskConnector& connector, DiskHandle& disk, bool force, StoredSuperblocks& superblocks) {
  const Result<Superblock> superblock = co_await disk.read_superblock();
  if (absl::IsUnavailable(superblock.status())) co_return superblock.status();
  superblocks.emplace(disk.get_address(), superblock);
  ECVOL_CO_RETURN_IF_ERROR(co_await check_disk_unused(connector, disk, EngineOptions().lease_duration));
  co_return force || superblock.ok() ? Status{} : co_await disk.check_blank({});
}

// Any time can pass between check_formattable() and the reservation, which alone excludes other writers.
Task<Status> check_unchanged(DiskHandle& disk, bool force, const StoredSuperblocks& superblocks) {
  const Result<Superblock> superblock = co_await disk.read_superblock();
  if (absl::IsUnavailable(superblock.status())) co_return superblock.status();
  if (encode_found_superblock(superblock) != encode_found_superblock(superblocks.at(disk.get_address()))) {
    co_return make_error(ErrorCode::kAborted, "a set has written to disk {} since it was checked; no disk was erased",
                         disk.get_address());
  }
  co_return force || superblock.ok() ? Status{} : co_await disk.check_blank({});
}

// A disk under two names has lost its first reservation to the second, so a read on that connection fails.
Task<Status> check_still_reserved(DiskHandle& disk) {
  const AlignedBuffer block(kBlockSize);
  const Status status = co_await disk.read_bytes(0, block.get_bytes());
  if (status.ok() || absl::IsDataLoss(status)) co_return Status{};
  co_return make_error(ErrorCode::kInvalidArgument, "disk {} is listed twice under different names, or was lost: {}",
                       disk.get_address(), get_message(status));
}

Task<Status> clear_disk(DiskHandle& disk, const Layout& layout, const std::function<void(uint64_t)>& add_progress) {
  // The old superblocks go first, so that an interrupted format leaves no set.
  ECVOL_CO_RETURN_IF_ERROR(co_await disk.erase_signatures());
  const uint64_t end = layout.get_required_disk_size();
  for (uint64_t offset = kStateLogOffset; offset < end;) {
    const uint64_t start = offset;
    std::vector<Task<Status>> requests;
    while (offset < end && requests.size() < kZeroRequestCount) {
      const uint64_t length = std::min(kMaxDiskZeroSize, end - offset);
      requests.push_back(disk.write_zeroes(offset, length));
      offset += length;
    }
    ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(requests)));
    add_progress(offset - start);
  }
  co_return Status{};
}

template <typename Function>
Task<Status> run_on_each_disk(std::vector<DiskHandle>& disks, Function function) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(disks.size());
  for (DiskHandle& disk : disks) tasks.push_back(function(disk));
  return run_all_checked(std::move(tasks));
}

}  // namespace

Task<Result<FormatReport>> format_set(DiskConnector& connector, std::vector<std::string> addresses,
                                      FormatOptions options, ProgressHandler progress_handler) {
  ECVOL_CO_RETURN_IF_ERROR(validate_geometry(options.data_count, options.parity_count));
  if (addresses.size() != options.data_count + options.parity_count) {
    co_return make_error(ErrorCode::kInvalidArgument, "a {}+{} set needs {} disks, and {} were given",
                         options.data_count, options.parity_count, options.data_count + options.parity_count,
                         addresses.size());
  }
  Result<std::vector<DiskHandle>> disks = co_await open_disks(connector, addresses, false);
  if (!disks.ok()) co_return disks.status();
  if (!options.force) ECVOL_CO_RETURN_IF_ERROR(check_separate_drives(*disks));
  if (!options.force) ECVOL_CO_RETURN_IF_ERROR(check_server_limits(*disks, options.parity_count));
  const DiskHandle& smallest = *std::ranges::min_element(*disks, {}, &DiskHandle::get_size);
  const Result<Layout> layout = compute_layout(options, smallest.get_size());
  if (!layout.ok()) co_return add_disk_address(layout.status(), smallest.get_address());
  const Result<ChecksumGeometry> checksums = place_checksum_table(*layout, options);
  if (!checksums.ok()) co_return add_disk_address(checksums.status(), smallest.get_address());
  StoredSuperblocks superblocks;
  ECVOL_CO_RETURN_IF_ERROR(co_await run_on_each_disk(
      *disks, [&](DiskHandle& disk) { return check_formattable(connector, disk, options.force, superblocks); }));
  if (!options.force && !is_format_interrupted(addresses, superblocks)) {
    for (const std::string& address : addresses) {
      const Result<Superblock>& superblock = superblocks.at(address);
      if (!superblock.ok()) continue;
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "disk {} holds a superblock of set {}; --force overwrites it", address,
                           superblock->set_uuid.to_string());
    }
  }
  disks = co_await open_disks(connector, addresses, true);
  if (!disks.ok()) co_return disks.status();
  ECVOL_CO_RETURN_IF_ERROR(co_await run_on_each_disk(*disks, check_still_reserved));
  ECVOL_CO_RETURN_IF_ERROR(co_await run_on_each_disk(
      *disks, [&](DiskHandle& disk) { return check_unchanged(disk, options.force, superblocks); }));
  ECVOL_CO_RETURN_IF_ERROR(co_await run_on_each_disk(
      *disks, [&](DiskHandle& disk) { return check_path_before_overwrite(connector, disk, kOfflineConnectTimeout); }));

  uint64_t completed_bytes = 0;
  const std::function<void(uint64_t)> add_progress = [&](uint64_t byte_count) {
    if (progress_handler)
      progress_handler(completed_bytes += byte_count,
                       (layout->get_required_disk_size() - kStateLogOffset) * disks->size());
  };
  ECVOL_CO_RETURN_IF_ERROR(
      co_await run_on_each_disk(*disks, [&](DiskHandle& disk) { return clear_disk(disk, *layout, add_progress); }));

  const CheckpointId id = kFormatCheckpointId;
  Superblock superblock{.set_uuid = Uuid::generate(),
                        .promised_term = id.term,
                        .layout = *layout,
                        .checkpoint = {.id = id, .is_stopped = true},
                        .has_backup = true};
  superblock.checkpoint.checksums.geometry = *checksums;
  superblock.checkpoint.journals.assign(4, {.term = id.term, .oldest_term = id.term});
  for (const DiskHandle& disk : *disks) {
    superblock.checkpoint.slots.push_back({.disk_uuid = Uuid::generate(),
                                           .address = disk.get_address(),
                                           .confirmed = id,
                                           .cursor = layout->get_row_count(),
                                           .server = disk.get_drive_identity().server,
                                           .rack = disk.get_drive_identity().rack});
  }
  for (const MemberRecord& record : superblock.checkpoint.slots)
    superblock.checkpoint.journal_region.erased_disks.push_back(record.disk_uuid.low);
  for (size_t index = 0; index < disks->size(); ++index) {
    superblock.disk_uuid = superblock.checkpoint.slots[index].disk_uuid;
    for (int slot = 0; slot < 2; ++slot)
      ECVOL_CO_RETURN_IF_ERROR(co_await (*disks)[index].write_superblock(superblock));
  }
  co_return FormatReport{superblock.set_uuid.to_string(), checksums->get_remaining_capacity(*layout)};
}

}  // namespace ecvol
