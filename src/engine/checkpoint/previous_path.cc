#include "engine/checkpoint/previous_path.h"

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

Task<Status> check_previous_path(DiskConnector& connector, const ReservedDisk& disk, std::string previous_address,
                                 Duration timeout) {
  const Superblock& superblock = disk.superblock;
  const std::string& address = disk.disk.get_address();
  if (const std::optional<uint32_t> slot = superblock.checkpoint.find_slot(superblock.disk_uuid);
      slot && previous_address.empty()) {
    previous_address = superblock.checkpoint.slots[*slot].address;
  }
  const std::vector<std::string> other_paths = connector.list_other_paths(address, previous_address);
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
  co_return Status{};
}

}  // namespace ecvol
