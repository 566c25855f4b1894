// Fails the run if a controller gives a disk up before it has had no session for a total of the spare timeout since its
// last progress. A disk is given up when a spare or an incomplete copy takes its member over, or when the copy onto it
// is cancelled. The check reads the checkpoints and the connections, and no state of the engine, so it does not see the
// dirty row count: FailingDiskTest covers catch-up. The run also fails if a member without a symptom is copied to a
// spare.
#pragma once

#include <map>
#include <set>

#include "engine/format/options.h"
#include "engine/format/superblock.h"
#include "simulator/simulated_disk.h"

namespace ecvol::simulator {

class AbsenceCheck {
 public:
  // Called for each disk that a controller gives up, with a description of that.
  using Observer = std::function<void(const MemberRecord&, const std::string& action)>;

  AbsenceCheck(Scheduler& scheduler, const EngineOptions& options, Observer observer)
      : scheduler_(scheduler), spare_timeout_(options.spare_timeout), observer_(std::move(observer)) {}

  // `superblock` is the current content of the reserved disk.
  void record_reservation(uint64_t key, ReservationEvent event, const Result<Superblock>& superblock);
  // The test delays the disk's requests.
  void record_delay(const Uuid& disk_uuid) { delayed_disks_.insert(disk_uuid); }
  // The disk is full. Its partial progress does not count before `end_time`.
  void record_full_disk(const Uuid& disk_uuid, TimePoint end_time) { full_end_times_[disk_uuid] = end_time; }
  // Compares `checkpoint` with the previous one of its term. Checkpoints may be left out or arrive out of order.
  void check_checkpoint(const Checkpoint& checkpoint, const Layout& layout);

 private:
  struct Session {
    uint64_t term = 0;
    Uuid disk_uuid;
    CheckpointId initial_checkpoint_id;  // On the disk at the start.
  };
  struct Disk {
    Duration absence{};  // Between its last progress and the start of its last session.
    TimePoint session_end_time{};
    uint32_t session_count = 0;
    // The last checkpoint that showed progress, or that the disk had none to make. It counts once the disk confirms it.
    std::optional<CheckpointId> progress_id{};
  };
  struct Term {
    std::optional<TimePoint> first_session_time;
    std::map<Uuid, Disk> disks;
    Checkpoint checkpoint;
  };

  bool has_session(uint64_t term, const Uuid& disk_uuid) const;
  Duration get_current_absence(Term& term, const Uuid& disk_uuid);
  void record_progress(Term& term, const Checkpoint& previous, const Layout& layout);
  void check_symptom(Term& term, const MemberRecord& record);
  void check_absence(Term& term, const MemberRecord& record, const std::string& action);

  Scheduler& scheduler_;
  const Duration spare_timeout_;
  const Observer observer_;
  std::map<uint64_t, Term> terms_;
  std::map<uint64_t, Session> sessions_;  // By reservation key.
  std::map<Uuid, TimePoint> claim_times_;
  std::map<Uuid, TimePoint> full_end_times_;
  std::set<Uuid> delayed_disks_;
};

}  // namespace ecvol::simulator
