// Fails the run if a controller cancels a copy, or gives a member to a spare, before the disk concerned has had no
// session for the spare timeout. From the third failed session in a row, sessions no longer count. A session has failed
// if it was shorter than the spare timeout, and no checkpoint showed the disk in sync, its cursor advancing, the
// rebuild paused or more than p members lost. The check reads the checkpoints and the connections, and no state of the
// engine, so it does not see the dirty row count: FailingDiskTest covers catch-up.
#pragma once

#include <map>

#include "engine/format/superblock.h"
#include "simulator/simulated_disk.h"

namespace ecvol::simulator {

class AbsenceCheck {
 public:
  AbsenceCheck(Scheduler& scheduler, Duration spare_timeout) : scheduler_(scheduler), spare_timeout_(spare_timeout) {}

  // `superblock` is the current content of the reserved disk.
  void record_reservation(uint64_t key, ReservationEvent event, const Result<Superblock>& superblock);
  // Compares `checkpoint` with the previous one of its term. Checkpoints may be left out or arrive out of order.
  void check_checkpoint(const Checkpoint& checkpoint, const Layout& layout);

 private:
  struct Session {
    uint64_t term = 0;
    Uuid disk_uuid;
    TimePoint start_time;
    CheckpointId initial_checkpoint_id;  // On the disk at the start.
    std::optional<uint64_t> cursor{};
    bool is_successful = false;
  };
  struct Term {
    std::optional<TimePoint> first_session_time;
    // By disk.
    std::map<Uuid, TimePoint> session_end_times;  // Of the last session that counts.
    std::map<Uuid, uint32_t> failed_session_counts;
    Checkpoint checkpoint;
  };

  void end_session(const Session& session);
  bool has_session(uint64_t term, const Uuid& disk_uuid) const;
  void record_progress(const Checkpoint& checkpoint, const Layout& layout);
  void check_absence(Term& term, const MemberRecord& record, const std::string& action);

  Scheduler& scheduler_;
  const Duration spare_timeout_;
  std::map<uint64_t, Term> terms_;
  std::map<uint64_t, Session> sessions_;  // By reservation key.
  std::map<Uuid, TimePoint> claim_times_;
};

}  // namespace ecvol::simulator
