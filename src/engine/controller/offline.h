// Operations on disks that no controller is using.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "engine/controller/set_status.h"
#include "engine/disk/disk.h"
#include "engine/format/superblock.h"

namespace ecvol {

inline constexpr Duration kOfflineConnectTimeout = 5s;
// The checkpoint that format_set() writes.
inline constexpr CheckpointId kFormatCheckpointId{1, 1};

using ProgressHandler = std::function<void(uint64_t completed_bytes, uint64_t total_bytes)>;

struct FormatReport {
  std::string set_uuid;
  uint64_t capacity_bytes = 0;
};

// Creates a set. Member indexes follow `addresses`. Nothing is written unless every disk is acceptable, as those of an
// interrupted format are.
Task<Result<FormatReport>> format_set(DiskConnector& connector, std::vector<std::string> addresses,
                                      FormatOptions options, ProgressHandler progress_handler);

struct CheckReport {
  uint64_t checked_row_count = 0;
  uint64_t mismatched_row_count = 0;  // Their parity differs from their data, or they have a corrupt block.
  std::vector<uint64_t> first_mismatched_rows;
  std::vector<uint64_t> corrupt_block_counts;  // By member: data blocks that fail their checksum.
  uint64_t unverified_row_count = 0;           // They have no checksums, so only their parity is compared.
  uint64_t bad_block_count = 0;                // Listed by the set, so they are compared with nothing.
  uint64_t clone_count = 0;
  std::vector<std::string> orphaned_clones;    // The catalog lacks their templates.
  uint64_t snapshot_count = 0;                 // Without the expired ones.
  std::vector<std::string> damaged_snapshots;  // VOLUME/NAME. They need an undo log with a missing or malformed part.
  std::vector<std::string> unfinished_rollbacks;  // VOLUME/NAME of their snapshots.
};

// Compares every row's parity with its data, and every data block that is not listed as bad with its checksum, and
// finds each clone's template and each snapshot's keys. It writes nothing. Fails with kFailedPrecondition unless the
// set was stopped cleanly with every member in sync.
Task<Result<CheckReport>> check_set(DiskConnector& connector, std::vector<std::string> addresses,
                                    ProgressHandler progress_handler);

struct AdoptionReport {
  std::string set_uuid;
  uint32_t member_count = 0;
  uint32_t found_member_count = 0;
};

// Gives the disks, which are copies of at least k members of a stopped set, a new set UUID and makes them forget every
// other address. It writes to no other disk, and can be repeated after an interruption. A member's other disk that
// lacks rows needs `accepts_data_loss`, unless k listed members are complete.
Task<Result<AdoptionReport>> adopt_set(DiskConnector& connector, std::vector<std::string> addresses,
                                       bool accepts_data_loss = false);

enum class DiskRole : uint8_t {
  kMember,
  kUnconfirmed,  // A member by its own superblock. Too few other disks answer to tell whether it still is.
  kOutdated,     // An older copy of a member.
  kRetired,
  kClaimed,    // A spare, or a replacement that was never used.
  kAlternate,  // A former disk that may still be needed.
};

struct DiskDescription {
  DiskRole role = DiskRole::kMember;
  uint32_t format_version = 0;
  std::string disk_uuid;
  std::optional<uint32_t> member_index;
  uint64_t promised_term = 0;
  uint64_t checkpoint_term = 0;
  uint64_t checkpoint_sequence = 0;
  bool is_stopped_cleanly = false;
  uint64_t strip_size = 0;
  uint64_t journal_offset = 0;
  uint64_t journal_size = 0;
  uint64_t stripe_area_offset = 0;
  uint64_t stripe_area_size = 0;
  SetStatus set;  // As far as the newest checkpoint that was found records it.
};

// Also reads the superblocks of the members that the disk records. Fails with kNotFound if it has no superblock.
Task<Result<DiskDescription>> examine_disk(DiskConnector& connector, std::string address);

}  // namespace ecvol
