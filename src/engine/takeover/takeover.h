// The standby: which disks it may write to (M9), when it takes over (M10), and the steps that make it the only
// controller (M4, M5).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "engine/session/context.h"
#include "engine/takeover/client_contact.h"
#include "engine/takeover/reserved_disks.h"

namespace ecvol {

struct TakeoverResult {
  uint64_t term = 0;
  Superblock newest;
  std::vector<uint8_t> state_log;
  BitMask observed_members;  // Were reachable and current a moment ago, so recovery waits for their sessions.
  BitMask slow_members;      // Those of them that recovery waits for only if it fails without them.
  bool has_displaced_controller = false;  // The previous controller was running, and reported that it cannot serve.
  int64_t preemption_count = 0;           // As in StandbyOptions.
  TimePoint old_lease_end_time;
  std::vector<std::string> addresses;  // Every address that may hold a member.
  std::vector<DuplicateDisk> duplicates;
  std::map<uint32_t, MetadataErrors> errors_by_member;
  std::unique_ptr<ReservedDisks> reservations;  // Keep other processes off local devices until the sessions exist.
};

struct StandbyOptions {
  std::vector<std::string> addresses;
  KnownSet known_set;
  // Multiplies the lease duration for which this standby must have been able to serve, before it takes over from a
  // running controller that is not.
  uint32_t displacement_factor = 1;
  // The takeovers and terms of this process that another controller has ended since the heartbeats were last steady.
  int64_t preemption_count = 0;
  // This process gave up its last term at the operator's request, or because its clients could not reach it.
  bool has_handed_over = false;
  // Until then, or until another controller runs, the standby leaves the set to the others.
  TimePoint hand_over_deadline{};
};

class Standby {
 public:
  enum class Condition : uint8_t {
    kWaiting,
    kOtherControllerActive,
    // The set has no controller and cannot get this one.
    kNoSetFound,
    kTooFewMembers,
    kOtherSet,
    kCopiedSet,
    kTakeoverFailed,
  };
  // `newest` is null if no superblock is readable.
  using StatusHandler =
      std::function<void(const Superblock* newest, BitMask reachable, Condition condition, std::string reason)>;

  Standby(const EngineOptions& options, DiskConnector& connector, StandbyOptions standby_options,
          ClientContact& client_contact, StatusHandler status_handler);
  // Returns nothing after stop().
  Task<std::optional<TakeoverResult>> wait_for_takeover();
  // Must complete before the standby is destroyed, and does so after the result's reservations have been released.
  Task<> stop();
  // Whether a takeover may write to the disk at `address`.
  bool is_trusted(const std::string& address) const { return trusted_addresses_.contains(address); }
  // It follows the checkpoints of a running controller.
  const KnownSet& get_known_set() const { return standby_options_.known_set; }
  // Returns false unless takeovers are failing because they need the operator's consent to a loss.
  bool try_accept_loss();

 private:
  // The disks at the trusted addresses. One of another set counts as unreadable.
  struct DiskScan {
    std::vector<FoundDisk> disks;
    Assembly assembly;
  };
  // What the members' superblocks show of other controllers.
  struct Activity {
    BitMask reachable;
    BitMask live;            // Also those that look like an older copy because they were read before the others.
    BitMask slow;            // To read.
    bool is_steady = false;  // A member has long been written more often than once in a lease.
    BitMask silent;          // Not written for a lease duration, or stopped cleanly.
    bool is_controller_running = false;
    bool has_heartbeat = false;  // Of a controller that can serve or is taking over.
    bool is_settled = true;      // Every disk was observed for long enough to tell whether it is written.
  };

  struct FailedAttempt {
    CheckpointId checkpoint_id;
    Status error;
    bool has_every_disk = false;
  };

  FoundDisk find_disk(const std::string& address);
  // Returns the set that this standby may serve: the known one, or else the only one on the listed disks. It is empty
  // until each of those has answered or failed.
  Result<std::string> select_set();
  Status check_listed_majority(const FoundDisk& disk);
  DiskScan scan_disks(const std::string& set_uuid);
  void report_missing_set(const std::string& set_uuid);
  bool is_alias(const Observation& given, const Observation& recorded) const;
  bool is_at_recorded_address(const Superblock& newest);
  bool extend_trust(const DiskScan& scan);
  // Returns whether a member's recorded address holds the same member as a trusted address does.
  Task<bool> check_for_originals(const DiskScan& scan);
  // Returns whether the disks of two copies of the set are listed, and the intended copy is uncertain.
  bool check_for_mixed_copies(const DiskScan& scan);
  // Returns whether the disks lack a checkpoint that this controller has seen committed.
  bool check_for_older_copy(const DiskScan& scan);
  // Whether the disk may lack `confirmed_id` only because it was last read before the disk that names that checkpoint.
  bool needs_later_read(const std::string& address, CheckpointId confirmed_id);
  Activity assess_activity(const DiskScan& scan);
  Duration get_preemption_backoff() const;
  bool should_take_over(const Superblock& newest, const Activity& activity);
  // Called while this standby could take over.
  bool is_own_turn(const Superblock& newest);
  void report_missing_members(const DiskScan& scan, const Activity& activity);
  // Returns a suffix for a reason, which is empty if none of `addresses` has failed. An unknown format comes first.
  std::string describe_first_error(const std::vector<std::string>& addresses);
  Task<std::optional<TakeoverResult>> try_take_over();
  std::vector<ReservedDisks::Disk> choose_disks(const DiskScan& scan, BitMask& slow_members);
  void record_locations(Checkpoint& checkpoint, const Assembly& assembly, const std::vector<ReservedDisks::Disk>& disks,
                        bool has_moved, uint64_t term) const;
  Task<Result<TakeoverResult>> take_over(const DiskScan& scan, Activity activity, FailedAttempt& attempt);

  const EngineOptions& options_;
  const Timeouts timeouts_{options_};
  DiskConnector& connector_;
  StandbyOptions standby_options_;
  ClientContact& client_contact_;
  StatusHandler status_handler_;
  Scope scope_;
  DiskObserver observer_;
  // The given addresses, and those that they lead to. Others are only read.
  std::set<std::string> trusted_addresses_;
  Status set_conflict_;  // It lasts, because the intended set's disks may be the ones that stop answering.
  // By address: a checkpoint that the disk's last read lacked, and the time since which the disk should have it.
  std::map<std::string, std::pair<CheckpointId, TimePoint>> expected_checkpoints_;
  std::optional<uint64_t> renewed_nonce_;
  uint32_t failed_renewal_count_ = 0;  // Gives the next attempt another disk.
  // The last takeover from this checkpoint has failed on unreadable metadata, so the next ones try every member.
  std::optional<CheckpointId> blocked_id_;
  Status blocking_error_;  // Of an attempt with every member.
  // Of the last attempt from the newest checkpoint, unless another controller preempted it.
  std::optional<FailedAttempt> failed_attempt_;
  LossConsent loss_consent_;
  std::optional<TimePoint> able_time_;     // Since when this standby reaches more than the running controller needs.
  std::optional<TimePoint> vacancy_time_;  // Since when it could take over.
};

}  // namespace ecvol
