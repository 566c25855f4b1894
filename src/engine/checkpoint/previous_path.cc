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

}  // namespace

Task<Status> check_previous_path(DiskConnector& connector, ReservedDisk& disk, std::string previous_address,
                                 Duration timeout) {
  const Superblock& superblock = disk.superblock;
  const std::string& address = disk.disk.get_address();
  if (const std::optional<uint32_t> slot = superblock.checkpoint.find_slot(superblock.disk_uuid);
      slot && previous_address.empty()) {
    previous_address = superblock.checkpoint.slots[*slot].address;
  }
  std::set<std::string> other_paths;
  // A recorded address may be a link that leads to the new path by now.
  for (const std::string& previous : {previous_address, superblock.device_path}) {
    for (std::string& path : connector.list_other_paths(address, previous)) other_paths.insert(std::move(path));
  }
  for (const std::string& path : other_paths) {
    if (co_await holds_another_disk(connector, path, superblock, timeout) ||
        !co_await connector.is_path_held(path, timeout)) {
      continue;
    }
    co_return make_error(ErrorCode::kUnavailable,
                         "disk {} may still receive writes through its previous path {}; end the process that holds "
                         "that path, or remove the path from the kernel",
                         address, path);
  }
  disk.disk.set_device_path(disk.disk.is_local() ? connector.resolve_path(address) : "");
  co_return Status{};
}

}  // namespace ecvol
