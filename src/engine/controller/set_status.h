// What the controller reports about a set.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/latency_histogram.h"
#include "engine/format/options.h"
#include "engine/takeover/assembly.h"

namespace ecvol {

enum class SetState : uint8_t { kHealthy, kDegraded, kRebuilding, kUnavailable, kRecovering, kStandby };
enum class MemberState : uint8_t { kInSync, kAbsent, kCatchingUp, kRebuilding, kFailed };
// Why a set is unavailable.
enum class OutageCause : uint8_t {
  kNone,
  kMembersLost,
  kNoSetFound,
  kOtherSet,
  kCopiedSet,
  kTakeoverFailed,
  kRecoveryBlocked
};
enum class ScrubState : uint8_t { kIdle, kRunning, kPaused };

// Indexed by SetState.
inline constexpr std::array kSetStateNames = {"healthy",     "degraded",   "rebuilding",
                                              "unavailable", "recovering", "standby"};

constexpr const char* get_state_name(SetState state) {
  return kSetStateNames.at(static_cast<size_t>(state));
}

// Byte counts refer to one member's stripe area.
struct RebuildStatus {
  uint64_t total_bytes = 0;
  uint64_t cursor_bytes = 0;
  uint64_t checkpoint_bytes = 0;
  uint64_t decoded_bytes = 0;  // Written by this controller since the rebuild began or resumed, without free extents.
  uint64_t bytes_per_second = 0;
  uint64_t eta_seconds = 0;
};

struct MemberStatus {
  uint32_t index = 0;
  std::string address;
  std::string disk_uuid;
  MemberState state = MemberState::kAbsent;
  std::string reason;  // Why the member is not in sync.
  bool is_reachable = false;
  bool is_offline = false;          // By the operator's request.
  bool needs_spare = false;         // It is given up, and a spare may replace it.
  std::string former_address;       // A replaced disk that the set has not released. It is used whenever it answers.
  std::string incoming_address;     // Set while a working disk is copied; `rebuild` then describes the copy.
  std::string incoming_disk_uuid;   // Changes, and the copy starts again, if that disk comes back empty.
  bool has_abandoned_copy = false;  // The target of its last copy was given up, so `address` is still in use.
  std::optional<RebuildStatus> rebuild;
  uint64_t dirty_bytes = 0;
  uint64_t repairable_bytes = 0;  // Unreadable, wrong, or left out by a rebuild, and not repaired yet.
  // As of the disk's last session. Each is empty where the kernel does not know it.
  std::string model;
  std::string serial_number;
  std::string slot;
  std::string server;  // Both are empty unless a disk server reports them.
  std::string rack;
  double latency_seconds = 0;   // The recent mean of small requests.
  bool is_slow = false;         // Its latency has been far above the other members' for several seconds.
  std::string failure_symptom;  // Why the disk counts as failing although it answers; otherwise empty.
  bool is_unreliable = false;   // The symptom is recent, so tolerated_failure_count does not rely on this member.
  std::vector<uint32_t> same_drive_members;  // The other members on this member's drive.
  // Since the disk joined the set.
  uint64_t media_error_count = 0;
  uint64_t checksum_error_count = 0;
  // Since this controller became active.
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t disconnect_count = 0;
};

struct SpareStatus {
  std::string address;
  bool is_usable = true;  // False after a failed probe.
  std::string reason;
  // As of the spare's last reservation.
  std::string model{};
  std::string serial_number{};
  std::string slot{};
};

// A drive that a member has left.
struct FormerDriveStatus {
  uint32_t member_index = 0;
  std::string address;
  std::string model;
  std::string serial_number;
  std::string slot;
};

struct ScrubStatus {
  ScrubState state = ScrubState::kIdle;
  uint64_t total_bytes = 0;
  uint64_t cursor_bytes = 0;
  uint64_t completed_count = 0;  // Scrubs that finished in the set's life.
  // Of the running or the last scrub.
  uint64_t start_unix_seconds = 0;
  uint64_t repaired_block_count = 0;
  uint64_t corrupt_row_count = 0;
  // Only the active controller reports these. The journals are read when cursor_bytes has reached total_bytes.
  uint64_t remaining_journal_bytes = 0;  // Of all members.
  uint64_t bytes_per_second = 0;         // Of cursor_bytes, and then of remaining_journal_bytes.
  uint64_t eta_seconds = 0;
};

enum class ChecksumState : uint8_t { kComplete, kLoading, kComputing, kRecomputing, kConverting, kNoTable };

struct ChecksumStatus {
  ChecksumState state = ChecksumState::kComplete;
  uint64_t uncovered_bytes = 0;  // Of one member's stripe area, whose checksums are still to be computed.
  uint64_t missing_bytes = 0;    // What free_bytes lacks for the table of a set that has none.
  uint64_t log_bytes = 0;        // What a takeover loads.
  uint64_t cached_bytes = 0;
  uint64_t unconverted_bytes = 0;  // Of one member's stripe area, which may have CRCs of format version 2.
  // Rows have lost their entries while p members are lost, so their reads fail.
  bool has_unverifiable_rows = false;
  // The merge waits for an undecodable row of the table, so writes stop when the log and the journal are full.
  bool is_merge_blocked = false;
  // They have returned wrong bytes, so a discard believes their unverifiable blocks only on request (K5).
  std::vector<uint32_t> distrusted_members{};
};

struct SetStatus {
  SetState state = SetState::kStandby;
  std::string reason;      // Why the set is unavailable, recovering or standby.
  bool is_active = false;  // This controller owns the set, even if the set is unavailable.
  uint32_t rank = 0;
  // It gave up its last term at the operator's request or for lack of clients, so no failback returns the set to it.
  bool has_handed_over = false;
  std::string set_uuid;  // Empty until a superblock was read.
  uint64_t term = 0;
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  uint32_t tolerated_failure_count = 0;
  // The same for whole servers and racks. The members for which none is known may be on any of them.
  uint32_t tolerated_server_failure_count = 0;
  uint32_t tolerated_rack_failure_count = 0;
  // While p or more members are disconnected or out of sync: the present period, and all since the controller became
  // active.
  double seconds_without_redundancy = 0;
  double total_seconds_without_redundancy = 0;
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t freeing_bytes = 0;           // Of deleted volumes; added to free_bytes once it is zeroed.
  uint64_t unerased_journal_bytes = 0;  // At most this much of the reachable members' journals is still to be zeroed.
  uint64_t extent_bytes = 0;            // A volume reserves its size rounded up to a multiple of this.
  uint64_t volume_count = 0;            // With the templates and the clones.
  uint64_t template_count = 0;
  uint64_t clone_count = 0;
  uint64_t snapshot_count = 0;  // Without the expired ones.
  uint64_t expired_snapshot_count = 0;
  uint64_t unprotected_volume_count = 0;  // The set lacks the space that would keep their snapshots from expiring.
  uint64_t snapshot_bytes = 0;            // The extents of all undo logs.
  uint64_t snapshot_space_bytes = 0;      // Those, and all that is reserved for them.
  uint64_t destage_backlog_bytes = 0;
  uint64_t undestageable_bytes = 0;  // The part of the backlog that waits for damaged rows.
  uint64_t bad_block_count = 0;
  uint64_t unreadable_block_count = 0;     // Further blocks that fail, because their damaged rows lack a lost member.
  uint64_t lost_snapshot_block_count = 0;  // They were given up, and then overwritten in their volume.
  bool is_catalog_damaged = false;  // Until restore_catalog(), unmapped ranges fail and volumes cannot be changed.
  std::vector<MemberStatus> members;
  std::vector<std::string> spare_addresses;
  std::vector<SpareStatus> spares;               // Only the active controller probes them.
  std::vector<FormerDriveStatus> former_drives;  // Oldest first.
  std::vector<DuplicateDisk> duplicate_disks;
  std::string members_file_error;       // Set by ecvold while it cannot store the controller's KnownSet.
  double recent_writes_per_second = 0;  // Set by ecvold: the tenants' writes, averaged over about a minute.
  uint32_t recent_host_count = 0;       // Set by ecvold: the hosts whose agents reach this controller.
  OutageCause outage_cause = OutageCause::kNone;
  ScrubStatus scrub;
  ChecksumStatus checksums;
  bool is_rebuild_paused = false;
  PacerOptions pacer;
  // What limits the rebuild rate: "disks", "latency", "backlog", "share", "floor", "cap" or "paused".
  std::string pacer_limit;
  // Monotonic counters by name, such as "hedged_reads". Every name is always present.
  std::map<std::string, uint64_t> counters;
};

struct LatencyStatus {
  LatencyHistogram reads;
  LatencyHistogram writes;
};

// A block that reads as an error until it is overwritten or resolved.
struct BadBlock {
  std::string volume_name;
  uint64_t offset = 0;
  std::optional<uint32_t> member_index;  // Nothing for a snapshot's lost block, which no member stores.
};

enum class BadBlockChoice : uint8_t { kStored, kDecoded };

}  // namespace ecvol
