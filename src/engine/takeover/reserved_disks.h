// The disks that a takeover has reserved, until the sessions of its term exist.
#pragma once

#include <memory>
#include <optional>

#include "base/task_group.h"
#include "engine/session/loss_consent.h"
#include "engine/takeover/assembly.h"
#include "engine/takeover/disk_observer.h"

namespace ecvol {

// Rewrites each disk's superblock five times in a lease. Another standby would otherwise take a slow disk or a long
// state log for a dead controller and preempt the takeover, and be preempted in turn.
class ReservedDisks {
 public:
  struct Disk {
    // A refused reservation shows no rival, because a hung write of a process that has ended causes it too (L2).
    bool is_preempted() const { return was_reserved && absl::IsPermissionDenied(error); }

    std::string address;
    Observation observation;  // From before the reservation.
    Status error;
    bool was_reserved = false;  // Also if a later step has failed.
    std::optional<ReservedDisk> reserved;
    TimePoint change_time;       // Since then no other controller has written the superblock.
    MetadataErrors errors;       // In the superblock, which the promise repairs.
    uint64_t promised_term = 0;  // By this takeover.
  };
  struct LoadedCheckpoint {
    Assembly assembly;
    Superblock superblock;
    std::vector<uint8_t> state_log;
    bool has_discarded_successor = false;  // The operator has given up unreadable superblock slots.
  };

  // Starts to reserve `disks`. `tasks` is joined after the destruction of this object.
  ReservedDisks(const EngineOptions& options, DiskConnector& connector, TaskGroup& tasks, std::vector<Disk> disks);
  ReservedDisks(const ReservedDisks&) = delete;
  ReservedDisks& operator=(const ReservedDisks&) = delete;
  ~ReservedDisks();

  const std::vector<Disk>& get_disks() const { return state_->disks; }
  // Returns the newest checkpoint whose state log is readable, unless a newer one may be committed. Fails with
  // kFailedPrecondition if it can proceed only with a loss, unless `consent` covers that loss.
  Task<Result<LoadedCheckpoint>> load_checkpoint(LossConsent& consent);
  // Fails unless k members of `assembly` have the promise (M5). With `may_have_rival`, a preempted takeover needs more
  // than 2p.
  Task<Status> write_promises(const Assembly& assembly, uint64_t term, bool may_have_rival);
  void stop_heartbeats();

 private:
  struct State {
    std::vector<Disk> disks;
    std::vector<Disk*> reserved_disks;  // In the order of their answers.
    uint64_t term = 0;                  // Zero until it is to be promised.
    bool is_stopped = false;
    Notifier changed;
  };

  static Task<> hold_disk(std::shared_ptr<State> state, size_t index, DiskConnector& connector,
                          const EngineOptions& options);
  Status get_first_error() const;
  // Fails with kDataLoss if every copy was read, and none is intact.
  Task<Result<std::vector<uint8_t>>> load_state_log(const Superblock& superblock);

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace ecvol
