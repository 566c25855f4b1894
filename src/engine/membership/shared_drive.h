// Recognizes partitions or namespaces of one drive, which fail together.
#pragma once

#include "engine/disk/disk.h"

namespace ecvol {

// `Drive` has a model, a serial number and a server. False for disks without a serial number. The virtual drives of two
// servers often have the same one.
template <typename Drive>
bool is_same_drive(const Drive& first, const Drive& second) {
  return !first.serial_number.empty() && first.serial_number == second.serial_number && first.model == second.model &&
         (first.server == second.server || first.server.empty() || second.server.empty());
}

// Fails if the disk at `address` is on the same drive as the disk that `other_name` names.
inline Status check_other_drive(const std::string& address, const DriveIdentity& drive, const std::string& other_name,
                                const DriveIdentity& other_drive) {
  if (!is_same_drive(drive, other_drive)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "disk {} and {} are on one drive, with serial number {}, and would fail together; use another "
                    "drive, or accept the lower redundancy with --force",
                    address, other_name, drive.serial_number);
}

}  // namespace ecvol
