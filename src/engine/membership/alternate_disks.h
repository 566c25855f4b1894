// Makes a member's alternate disk its current one when that serves the set better (M13).
//
// A disk that is replaced stays the member's alternate until the rebuild is complete, and the rows that it misses are
// recorded. If it answers again, the two disks change roles: the former one catches up, and the replacement continues
// from its cursor as a copy, as soon as the incoming slot is vacant.
#pragma once

#include "engine/membership/member_copier.h"

namespace ecvol {

// Belongs to the control thread.
class AlternateDisks {
 public:
  AlternateDisks(MemberTable& table, MemberCopier& copier) : table_(table), context_(table.context), copier_(copier) {}

  // Must follow the journal replay.
  void start();
  // Makes an alternate its member's disk. It is searched at `address` alone if the operator has named one. If the
  // member is in sync, that only records the address, at which the windows read the disk. The caller holds the change
  // lock.
  Task<Status> restore_disk(AlternateRecord alternate, std::string address = "");
  // Opens the member's alternate or incoming disk in `slot` for reading, which disturbs no reservation.
  Task<Result<DiskHandle>> open_disk(uint32_t member, uint32_t slot);
  // The same for an entry of Checkpoint::previous_disks.
  Task<Result<DiskHandle>> open_previous_disk(const PreviousDiskRecord& entry);

 private:
  Task<> watch_member(uint32_t member);
  bool is_preferred(const Uuid& disk_uuid) const;
  // Of the preferred alternates that answer, the one that lacks the fewest rows.
  Task<std::optional<AlternateRecord>> find_candidate(uint32_t member);
  // Returns the address at which the disk of `record` answers, which is another disk of `member`.
  Task<Result<std::string>> find_disk(uint32_t member, MemberRecord record, std::string named_address);
  Task<Result<DiskHandle>> open_recorded_disk(uint32_t member, MemberRecord record);

  MemberTable& table_;
  Context& context_;
  MemberCopier& copier_;
};

}  // namespace ecvol
