// The superblock and the checkpoint that it carries. docs/format.md specifies the bytes.
#pragma once

#include <array>
#include <compare>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/archive.h"
#include "engine/format/checksum_geometry.h"
#include "engine/format/keyed_hash.h"
#include "engine/format/lane_loss.h"
#include "engine/format/lineage.h"
#include "engine/format/metadata_layout.h"

namespace ecvol {

// A release refuses a disk with an unknown flag of this mask. It ignores other unknown flags and does not write them
// back, so the release that knows such a flag can tell that the flag's data was not maintained.
inline constexpr uint32_t kIncompatibleFeatureMask = 0xffff;
// By bit, the incompatible flags that are assigned. This release names those that it refuses in its error.
inline constexpr std::array<std::string_view, 5> kFeatureNames = {"clones", "snapshots", "moves", "deferred recovery",
                                                                  "packed snapshots"};
// Set before the first volume is frozen. The set may have templates, clones and zero markers.
inline constexpr uint32_t kClonesFeatureFlag = 1;
// Set before the first snapshot or snapshot reserve. The set may have undo logs.
inline constexpr uint32_t kSnapshotsFeatureFlag = 2;
// Set before the first trim with a TrimStage after kPrepared, or the first intent with two entries of one row. Both
// finish the recovery of an unreadable row later.
inline constexpr uint32_t kDeferredRecoveryFeatureFlag = 8;
// A volume's snapshots may be stored in the packed encoding.
inline constexpr uint32_t kPackedSnapshotsFeatureFlag = 16;
inline constexpr uint32_t kSupportedFeatureMask =
    kClonesFeatureFlag | kSnapshotsFeatureFlag | kDeferredRecoveryFeatureFlag | kPackedSnapshotsFeatureFlag;
inline constexpr size_t kMaxAddressLength = 255;
inline constexpr size_t kMaxSpareCount = 8;
inline constexpr size_t kMaxPreviousDiskCount = 8;
inline constexpr size_t kMaxStoredDefectCount = 16;

struct Uuid {
  uint64_t high = 0;
  uint64_t low = 0;

  static Uuid generate();
  std::string to_string() const;
  auto operator<=>(const Uuid&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.high, self.low); }
};

// Every disk of a member gets its home writes and serves its reads. Only the primary votes and holds journal fragments.
// The other disks are its mirrors, and always count as out of sync (M13).
enum class SlotRole : uint8_t {
  kPrimary,
  kCopyTarget,  // It becomes the primary when it is complete.
  kFormer,      // It is released when the member can do without it.
  kVacant,      // The slot has no disk.
};

struct MemberRecord {
  Uuid disk_uuid;
  std::string address;
  CheckpointId confirmed;       // A disk whose own checkpoint is older is a stale copy (M2).
  uint64_t cursor = 0;          // Rows from here on are invalid.
  bool is_out_of_sync = false;  // Absent, catching up or rebuilding: one of the p of M3.
  bool is_rebuilding = false;   // Out of sync since the cursor was reset.
  bool is_offline = false;      // By the operator's request.
  // The member's disk has changed, and the tails have not passed the fragments on its previous disks (J7).
  bool has_lost_fragments = false;
  // Both count from the time at which the disk was claimed.
  uint64_t media_error_count = 0;
  uint64_t checksum_error_count = 0;
  // The drive of the last session. Each is empty where the kernel does not know it.
  std::string model{};
  std::string serial_number{};
  std::string drive_slot{};
  bool is_copy_declined = false;    // The operator has cancelled a copy of this disk while it was failing.
  bool has_abandoned_copy = false;  // The last copy of this disk has ended because its target was given up.
  SlotRole role = SlotRole::kPrimary;
  uint32_t mirrored_member = 0;  // Of a mirror.
  // As the disk server of the last session has reported them.
  std::string server{};
  std::string rack{};
  // The first kMaxStoredDefectCount rows whose block is unreadable although it was written again.
  std::vector<uint64_t> defective_rows{};

  // A former disk is often dead or hung, so only its own connection attempts wait for it.
  bool has_active_role() const { return role == SlotRole::kPrimary || role == SlotRole::kCopyTarget; }
  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.disk_uuid, self.confirmed, self.cursor, self.address);
    archive.visit_required(2, self.is_out_of_sync, self.is_rebuilding, self.is_offline, self.has_lost_fragments);
    archive.visit_ignorable(3, self.media_error_count, self.checksum_error_count);
    archive.visit_ignorable(4, self.serial_number);
    archive.visit_ignorable(5, self.model, self.drive_slot);
    archive.visit_ignorable(6, self.is_copy_declined, self.has_abandoned_copy);
    archive.visit_required(7, self.role, self.mirrored_member);
    archive.visit_ignorable(8, self.server, self.rack);
    archive.visit_ignorable(9, self.defective_rows);
  }
};

// The disk that a member had before a switch to another one which holds checkpoints already (M15).
struct SwitchRecord {
  uint32_t member = 0;
  MemberRecord outgoing_disk;

  static void visit_fields(auto& self, auto& archive) { archive(self.member, self.outgoing_disk); }
};

// A disk that has left a member while it may have held fragments of untrimmed records (J7). It may have returned since.
struct PreviousDiskRecord {
  uint32_t member = 0;
  MemberRecord disk;
  uint64_t term = 0;  // In which it left. It holds no fragment of a later one.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.member, self.disk.disk_uuid, self.disk.address, self.disk.confirmed, self.disk.serial_number,
            self.term);
  }
};

// Lets the operator find a drive that is no member.
struct DriveRecord {
  std::string address;
  std::string model;
  std::string serial_number;
  std::string drive_slot;
  uint32_t member = 0;  // That a former drive held. A spare has the get_spare_id() of its disk here.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.address, self.model, self.serial_number, self.drive_slot, self.member);
  }
};

// Tells a spare from the other disks that were claimed for its set. Earlier releases recorded 0.
inline uint32_t get_spare_id(const Uuid& disk_uuid) {
  return static_cast<uint32_t>(disk_uuid.low);
}

// Identifies the records of one journal. Records from start_sequence on are of `term`. Earlier ones are found through
// previous_term, here and in each record's header.
struct JournalState {
  uint64_t tail = 0;  // Earlier records are trimmed.
  uint64_t term = 0;
  uint64_t start_sequence = 0;
  uint64_t previous_term = 0;
  uint64_t complete_sequence = 0;  // All fragments of earlier records were durable.
  uint64_t oldest_term = 0;        // No untrimmed record is of an earlier term.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.tail, self.term, self.start_sequence, self.previous_term, self.complete_sequence, self.oldest_term);
  }
};

// Describes the members' journal regions. A set of format version 1 starts with the defaults.
struct JournalRegionState {
  bool has_segment_table = false;
  // By member: the low half of the UUID of a disk whose region holds nothing of a freed extent or a former user (J10).
  std::vector<uint64_t> erased_disks;
  bool rotates_lanes =
      false;  // Selects the function from a volume to its lane. Only a start with empty journals sets it.
  // The operator has given up a record of the catalog, so an extent that it calls free may hold data (V2).
  bool has_lost_catalog_record = false;
  // The last term that has accepted a loss which may concern the undo logs of any volume (N11).
  uint64_t snapshot_epoch = 0;
  std::vector<LaneLoss> lane_losses{};  // The losses that concern only the volumes of some lanes.

  // The volume's snapshots of an earlier epoch have expired.
  uint64_t get_snapshot_epoch(uint32_t volume_id) const {
    uint64_t epoch = snapshot_epoch;
    for (const LaneLoss& loss : lane_losses)
      epoch = loss.affects_volume(volume_id) ? std::max(epoch, loss.term) : epoch;
    return epoch;
  }

  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.has_segment_table);
    archive.visit_required(2, self.erased_disks);
    archive.visit_required(3, self.rotates_lanes);
    archive.visit_required(4, self.has_lost_catalog_record);
    archive.visit_ignorable(5, self.snapshot_epoch);
    archive.visit_ignorable(6, self.lane_losses);
  }
};

struct ScrubRecord {
  bool is_started = false;
  bool is_paused = false;
  uint64_t cursor = 0;
  uint64_t completed_count = 0;
  uint64_t start_unix_seconds = 0;
  uint64_t repaired_block_count = 0;
  uint64_t corrupt_row_count = 0;
  // A bit for each 64th of the rows that has repairs which are not verified yet. It has a tag of its own.
  uint64_t unverified_sections = 0;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.is_started, self.is_paused, self.cursor, self.completed_count, self.start_unix_seconds,
            self.repaired_block_count, self.corrupt_row_count);
  }
};

struct Checkpoint {
  CheckpointId id;                 // Zero on a disk that was claimed for the set and holds nothing yet.
  uint64_t lease_nanoseconds = 0;  // Also on a spare.
  bool is_stopped = false;         // The controller has stopped answering, and the journals are empty.
  bool can_serve = false;          // The controller reaches enough members; otherwise a standby may take over.
  bool is_rebuild_paused = false;
  std::vector<MemberRecord> slots;     // The primaries, then the mirrors. The last one is not vacant.
  std::vector<JournalState> journals;  // For each lane the data journal, then the intent journal.
  JournalRegionState journal_region;
  uint64_t state_log_length = 0;
  uint32_t state_log_crc = 0;
  uint64_t state_log_snapshot_length = 0;
  bool has_bad_blocks = false;  // The state log holds more than dirty rows.
  ScrubRecord scrub;
  std::vector<std::string> spare_addresses;
  ChecksumRecord checksums;
  Lineage lineage;
  std::vector<DriveRecord> former_drives{};  // The last replaced ones, oldest first.
  std::vector<DriveRecord> spare_drives{};   // As of each spare's last reservation.
  // By slot, the index of its dirty and repairable marks in the state log. Empty if that is the slot.
  std::vector<uint8_t> log_indexes{};
  std::vector<uint8_t> hash_secret;              // Empty until a controller of format version 3 takes the set over.
  std::vector<SwitchRecord> pending_switches{};  // At most one, until a checkpoint with it is known to be committed.
  // For a member with has_lost_fragments, either all such disks or none.
  std::vector<PreviousDiskRecord> previous_disks{};
  uint32_t feature_flags = 0;  // Stored in the slot's header. No flag is ever cleared.
  uint32_t controller_rank = 0;
  bool hears_no_client = false;  // A standby that clients wait for may take over (M16).
  // No outage has lasted for `spare_timeout`, so a successor waits for late members.
  bool awaits_late_members = false;
  uint64_t refuted_term = 0;  // No takeover of this term or a lower one may succeed this checkpoint (M4).
  // A bit for each member whose disk answers with an error of its own, which a standby would get too (M10).
  uint64_t failing_members = 0;
  // A bit for each member whose record as out of sync is not known to be committed, so that no write has omitted it.
  uint64_t uncommitted_absences = 0;
  uint32_t successor_number = 0;  // 1 + the rank of the standby that a hand-over has checked, or 0 (M16).

  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.id);
    archive.visit_required(2, self.lease_nanoseconds);
    archive.visit_required(3, self.is_stopped);
    archive.visit_required(4, self.can_serve);
    archive.visit_required(5, self.is_rebuild_paused);
    archive.visit_required(6, self.slots);
    archive.visit_required(7, self.journals);
    archive.visit_required(8, self.journal_region);
    archive.visit_required(9, self.state_log_length, self.state_log_crc, self.state_log_snapshot_length);
    archive.visit_required(10, self.has_bad_blocks);
    archive.visit_ignorable(11, self.scrub);
    archive.visit_required(12, self.spare_addresses);
    archive.visit_required(13, self.checksums);
    archive.visit_required(14, self.lineage);
    archive.visit_ignorable(15, self.former_drives);
    archive.visit_ignorable(16, self.spare_drives);
    archive.visit_required(17, self.log_indexes);
    archive.visit_required(18, self.hash_secret);
    archive.visit_required(19, self.pending_switches);
    archive.visit_required(20, self.previous_disks);
    archive.visit_ignorable(21, self.controller_rank, self.hears_no_client);
    archive.visit_ignorable(22, self.awaits_late_members);
    archive.visit_required(23, self.refuted_term);
    archive.visit_ignorable(24, self.failing_members);
    archive.visit_ignorable(25, self.scrub.unverified_sections);
    archive.visit_ignorable(26, self.uncommitted_absences);
    archive.visit_ignorable(27, self.successor_number);
  }
  // Generates `hash_secret` if it is empty, and returns it.
  Bytes ensure_hash_secret();
  uint32_t get_member(uint32_t slot) const {
    return slots[slot].role == SlotRole::kPrimary ? slot : slots[slot].mirrored_member;
  }
  // The slots with `role`, of one member or of all.
  BitMask list_slots(SlotRole role, std::optional<uint32_t> member = std::nullopt) const;
  std::optional<uint32_t> find_copy_target(uint32_t member) const;
  std::optional<uint32_t> find_slot(const Uuid& disk_uuid) const;
  // Null unless the disk is a former disk, or the released outgoing disk of a pending switch.
  const MemberRecord* find_former_disk(const Uuid& disk_uuid) const;
  // Makes the mirror in `slot` the primary of its member, and the primary a mirror with `outgoing_role`. The caller
  // exchanges their marks.
  void exchange_roles(uint32_t slot, SlotRole outgoing_role, uint64_t row_count);
  void vacate_slot(uint32_t slot);
  // A disk that was recorded at `address` gets the vacated one, so that no address is forgotten when two disks swap.
  void move_slot(uint32_t slot, const std::string& address);
  // Each spare that is recorded at one of the two addresses gets the other one.
  void exchange_spare_addresses(const std::string& first, const std::string& second);
};

struct Superblock {
  Uuid set_uuid;
  Uuid disk_uuid;
  uint64_t write_count = 0;  // Orders this disk's two slots; the slot is write_count modulo 2.
  uint64_t promised_term = 0;
  bool uses_second_log_half = false;
  Layout layout;
  Checkpoint checkpoint;
  bool has_backup = false;     // Each write also goes to the slots at kBackupSuperblockOffset (M7).
  uint64_t promise_nonce = 0;  // Random for each promise, so that a disk and its copy differ after one.
  // Set only in the backup's slots. A partition at 1 MiB has its first slots where its drive would have the backup.
  bool is_backup_copy = false;
  std::string device_path{};  // The device node through which a local drive was last written, without links (L4).
  uint32_t stored_format_version = kFormatVersion;  // Of the slot that was decoded. It is not a part of the body.

  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.set_uuid);
    archive.visit_required(2, self.disk_uuid);
    archive.visit_required(3, self.write_count);
    archive.visit_required(4, self.promised_term);
    archive.visit_required(5, self.uses_second_log_half);
    archive.visit_required(6, self.layout);
    archive.visit_required(7, self.checkpoint);
    archive.visit_required(8, self.has_backup);
    archive.visit_required(9, self.promise_nonce);
    archive.visit_required(10, self.is_backup_copy);
    archive.visit_ignorable(11, self.device_path);
  }
  bool has_checkpoint() const { return checkpoint.id != CheckpointId{}; }
  uint64_t get_slot_offset() const { return write_count % 2 * kSuperblockSlotSize; }
  uint64_t get_state_log_offset() const { return locate_state_log(layout, uses_second_log_half, has_backup); }
};

// The result is padded to whole blocks. Without a checkpoint it fits one 512-byte sector. If many addresses near
// kMaxAddressLength leave no space in the slot, fields are omitted, in the order that docs/format.md gives.
AlignedBuffer encode_superblock(const Superblock& superblock);
// The same for a slot at kBackupSuperblockOffset.
AlignedBuffer encode_backup_superblock(Superblock superblock);
// The whole blocks of `slot` that its header declares as used. That is one if it has no header.
uint64_t get_used_slot_size(Bytes slot);
// Returns the newer valid one of the two slots in `bytes`. Fails with kNotFound if there is none, and with
// kUnimplemented if either has an unknown format version, feature flag or required field.
Result<Superblock> decode_superblock_slots(Bytes bytes);
// The same for a disk's first slots and their backup. A pair does not count if it was written for the other offset.
Result<Superblock> decode_superblock_copies(Bytes primary, Bytes backup);
// Whether `superblock`, the result of decode_superblock_copies(), may instead be the first slot of a disk that starts
// at kBackupSuperblockOffset, as a partition does. Slots from before format version 4 do not state their offset.
bool may_be_of_nested_disk(const Superblock& superblock, Bytes primary);
// Whether a copy of the slot that `newest` was not written to is valid, which proves that it holds nothing newer.
bool is_other_slot_valid(const Superblock& newest, Bytes primary, Bytes backup);
// Counts the slots among those that are invalid although no interrupted write can explain it. `newest` is the result
// of decode_superblock_copies().
uint32_t count_corrupt_slots(const Superblock& newest, Bytes primary, Bytes backup);

}  // namespace ecvol
