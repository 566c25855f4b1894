// Fails the run if a controller cancels a copy, or gives a member to a spare, before the disk concerned has had no
// session for the spare timeout. It reads the checkpoints and the connections, and no state of the engine.
#pragma once

#include <map>

#include "layout/superblock.h"
#include "simulator/simulated_disk.h"

namespace ecvol::simulator {

class AbsenceCheck {
 public:
  AbsenceCheck(Scheduler& scheduler, Duration spare_timeout) : scheduler_(scheduler), spare_timeout_(spare_timeout) {}

  // `superblock` is the current content of the reserved disk.
  void record_reservation(uint64_t key, ReservationEvent event, const Result<Superblock>& superblock);
  // Compares `checkpoint` with the previous one of its term. Checkpoints may be left out or arrive out of order.
  void check_checkpoint(const Checkpoint& checkpoint, uint32_t member_count);

 private:
  struct Term {
    std::optional<TimePoint> first_session_time;
    std::map<Uuid, TimePoint> session_end_times;  // By disk; kNoDeadline during a session.
    Checkpoint checkpoint;
  };

  void check_absence(Term& term, const MemberRecord& record, const std::string& action);

  Scheduler& scheduler_;
  const Duration spare_timeout_;
  std::map<uint64_t, Term> terms_;
  std::map<uint64_t, std::pair<uint64_t, Uuid>> sessions_;  // The term and the disk, by reservation key.
  std::map<Uuid, TimePoint> claim_times_;
};

}  // namespace ecvol::simulator
