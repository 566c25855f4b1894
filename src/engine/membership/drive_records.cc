#include "engine/membership/drive_records.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr size_t kMaxFormerDriveCount = 8;

bool is_in_use(const Checkpoint& checkpoint, const DriveRecord& drive) {
  const auto is_drive = [&](const auto& record) {
    return drive.serial_number.empty() ? record.address == drive.address : record.serial_number == drive.serial_number;
  };
  const auto is_active = [&](const MemberRecord& record) { return record.has_active_role() && is_drive(record); };
  return std::ranges::any_of(checkpoint.slots, is_active) || std::ranges::any_of(checkpoint.spare_drives, is_drive);
}

}  // namespace

void update_drive_records(Checkpoint& checkpoint, std::span<const MemberRecord> previous_members) {
  std::vector<DriveRecord>& drives = checkpoint.former_drives;
  for (uint32_t member = 0; member < previous_members.size(); ++member) {
    const MemberRecord& previous = previous_members[member];
    const bool had_disk = !previous.address.empty() || !previous.serial_number.empty();
    if (had_disk && previous.disk_uuid != checkpoint.slots[member].disk_uuid)
      drives.push_back({previous.address, previous.model, previous.serial_number, previous.drive_slot, member});
  }
  std::erase_if(checkpoint.spare_drives, [&](const DriveRecord& drive) {
    return std::ranges::count(checkpoint.spare_addresses, drive.address) == 0;
  });
  std::erase_if(drives, [&](const DriveRecord& drive) { return is_in_use(checkpoint, drive); });
  if (drives.size() > kMaxFormerDriveCount) drives.erase(drives.begin(), drives.end() - kMaxFormerDriveCount);
}

}  // namespace ecvol
