// Decides which of some disks are the current members of a set (M2).
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "engine/format/superblock.h"

namespace ecvol {

struct FoundDisk {
  DiskLocation get_location() const { return {address, serial_number}; }
  bool is_drive_of(const MemberRecord& record) const {
    return !serial_number.empty() && serial_number == record.serial_number;
  }

  std::string address;
  const Superblock* superblock = nullptr;  // Null if it is unreadable.
  std::string serial_number{};
  std::string device_path{};  // Empty if it is unknown.
};

// A disk with the identity of a member that is not used as that member.
struct DuplicateDisk {
  auto operator<=>(const DuplicateDisk&) const = default;

  uint32_t member_index = 0;
  std::string address;
};

// The set as a controller last saw it running. The controller serves no other set, and no older copy of this one (M14).
struct KnownSet {
  bool operator==(const KnownSet&) const = default;
  // Advances to the newest checkpoint that `lineage` knows to be committed.
  void record_commit(const Lineage& lineage);
  bool is_ancestor_of(const Checkpoint& checkpoint) const;
  // Whether the next write of the disk with `superblock` can have stored the known checkpoint.
  bool may_be_successor_of(const Superblock& superblock) const;

  std::string set_uuid;                // Empty if the controller has seen no set running.
  std::vector<std::string> addresses;  // Of the members. They are only a hint.
  CheckpointId committed_id{};
  uint32_t term_nonce = 0;
};

struct Assembly {
  // The members whose disks satisfy `predicate`. During a switch, that applies to both disks of its member (M15).
  uint32_t count_votes(const std::function<bool(size_t index)>& predicate) const;
  bool has_quorum() const;
  // Whether a committed checkpoint may be only in unreadable superblock slots (M7).
  bool may_lack_committed_checkpoint(const std::function<bool(size_t index)>& may_hide_checkpoint) const;

  const Superblock* newest = nullptr;
  std::map<uint32_t, size_t> disk_by_member;  // Indexes into the list of disks.
  std::optional<size_t> outgoing_index;       // The disk that a pending switch replaces.
  std::vector<DuplicateDisk> duplicates;
  std::set<size_t> foreign_indexes;  // The disks of another copy of the set (M11).
  bool is_on_other_drives = false;   // The whole set was copied, so no member has its recorded serial number.
};

// Fails if `disks` hold checkpoints of more than one set.
Status check_single_set(const std::vector<FoundDisk>& disks);
// The UUID of the only set that is on k or on more than half of `disks`. It is empty if none holds a set.
Result<std::string> find_majority_set(const std::vector<FoundDisk>& disks);
// `disks` are of one set. Considers its newest checkpoint below `id_limit`. Of several current disks of one member, it
// takes the one at the recorded address, or else none unless they are one drive: a partial copy has the same
// superblock. For that reason it also takes no drive with another serial number than the recorded one, unless all have
// another.
Assembly assemble_set(const std::vector<FoundDisk>& disks, CheckpointId id_limit = {UINT64_MAX, UINT64_MAX});

}  // namespace ecvol
