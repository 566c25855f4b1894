// Decides whether a disk may be overwritten (M6), and makes it a disk of the set.
#pragma once

#include "engine/membership/member_table.h"

namespace ecvol {

struct ClaimOptions {
  bool force = false;  // Also a disk that is not blank, unless a running set uses it.
  // This disk may be overwritten although it is a member: with `force`, or if it is an older copy.
  std::optional<Uuid> overwritable_uuid;
  std::vector<uint8_t> watched_superblock{};  // Encoded, from watch_forced_disk(). Empty if the disk had none.
  std::optional<uint32_t>
      member{};  // That gets the disk. The limit of the disk's server applies unless `force` is set.
};

// Fails unless `options` allow the disk to be overwritten. Does not look for other running sets.
Task<Status> check_new_disk(MemberTable& table, DiskHandle& disk, ClaimOptions options);
// Fails if `drive`, which holds the disk at `address`, also holds a member other than `replaced_member`, or its copy.
Status check_drive_unshared(const MemberTable& table, const std::string& address, const DriveIdentity& drive,
                            std::optional<uint32_t> replaced_member);
// Precedes a claim with `force`, and fails if a running set uses the disk. That takes a lease duration of that set, so
// the caller does not hold the change lock.
Task<Status> watch_forced_disk(MemberTable& table, std::string address, ClaimOptions& options);
// Returns the disk's new UUID. The caller holds the change lock, and checks the failure budget afterwards.
Task<Result<Uuid>> claim_new_disk(MemberTable& table, std::string address, ClaimOptions options);

}  // namespace ecvol
