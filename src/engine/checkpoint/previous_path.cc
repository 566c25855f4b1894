#include "engine/checkpoint/previous_path.h"

#include <set>

namespace ecvol {
namespace {

// An adopted copy keeps the UUIDs of its disks.
Task<bool> holds_another_disk(DiskConnector& connector, std::string address, const Superblock& own, Duration timeout) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, std::move(address), timeout);
  if (!disk.ok()) co_return false;
  const Result<Superblock> superblock = co_await disk->read_superblock();
  if (!superblock.ok()) co_return absl::IsNotFound(superblock.status());
  co_return superblock->set_uuid != own.set_uuid || superblock->disk_uuid != own.disk_uuid;
}

// Two paths to a disk that does not change show the same write count.
Task<bool> holds_diverged_copy(DiskConnector& connector, std::string address, DiskHandle& disk, uint64_t write_count,
                               Duration timeout) {
  const Result<Superblock> other = co_await probe_superblock(connector, std::move(address), timeout);
  if (!other.ok() || other->write_count <= write_count) co_return false;
  const Result<Superblock> own = co_await disk.read_superblock();
  co_return own.ok() && own->write_count == write_count;
}

// The other paths of the disk at `address` through which writes may still execute.
Task<std::vector<std::string>> list_held_paths(DiskConnector& connector, std::string address,
                                               const Superblock& superblock, std::string previous_address,
                                               Duration timeout) {
  if (const std::optional<uint32_t> slot = superblock.checkpoint.find_slot(superblock.disk_uuid);
      slot && previous_address.empty()) {
    previous_address = superblock.checkpoint.slots[*slot].address;
  }
  std::set<std::string> other_paths;
  // A recorded address may be a link that leads to the new path by now.
  for (const std::string& previous : {previous_address, superblock.device_path}) {
    for (std::string& path : connector.list_other_paths(address, previous)) other_paths.insert(std::move(path));
  }
  std::vector<std::string> held_paths;
  for (const std::string& path : other_paths) {
    if (co_await holds_another_disk(connector, path, superblock, timeout) ||
        !co_await connector.is_path_held(path, timeout)) {
      continue;
    }
    held_paths.push_back(path);
  }
  co_return held_paths;
}

Status make_held_path_error(const std::string& address, const std::string& path) {
  return make_error(ErrorCode::kUnavailable,
                    "disk {} may still receive writes through its previous path {}; end the process that holds "
                    "that path, or remove the path from the kernel",
                    address, path);
}

}  // namespace

Task<Status> check_previous_path(DiskConnector& connector, ReservedDisk& disk, std::string previous_address,
                                 Duration timeout) {
  const std::string& address = disk.disk.get_address();
  const std::vector<std::string> paths =
      co_await list_held_paths(connector, address, disk.superblock, std::move(previous_address), timeout);
  if (!paths.empty()) co_return make_held_path_error(address, paths.front());
  disk.disk.set_device_path(disk.disk.is_local() ? connector.resolve_path(address) : "");
  co_return Status{};
}

Task<Status> check_path_before_overwrite(DiskConnector& connector, DiskHandle& disk, Duration timeout) {
  if (!disk.is_local()) co_return Status{};
  const Result<Superblock> superblock = co_await disk.read_superblock();
  if (!superblock.ok()) co_return absl::IsUnavailable(superblock.status()) ? superblock.status() : Status{};
  const std::vector<std::string> paths =
      co_await list_held_paths(connector, disk.get_address(), *superblock, "", timeout);
  for (const std::string& path : paths) {
    if (!co_await holds_diverged_copy(connector, path, disk, superblock->write_count, timeout))
      co_return make_held_path_error(disk.get_address(), path);
  }
  co_return Status{};
}

}  // namespace ecvol
