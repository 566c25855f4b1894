// Writes checkpoints and the state log to the disks, and derives commits, settlement and the lease from their answers.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "engine/membership/disk_handle.h"
#include "engine/session/sessions.h"

namespace ecvol {

enum class Urgency : uint8_t { kNextInterval, kNow };

class Checkpointer {
 public:
  struct Hooks {
    // Fills in everything except the id, the lease, the cursors and the state log.
    std::function<Checkpoint()> build_checkpoint;
    std::function<void(uint32_t slot, CheckpointId id)> on_confirmation;
    std::function<void(const Checkpoint&)> on_commit;
  };

  Checkpointer(Context& context, Sessions& sessions, Validity& validity);

  // Any thread.
  // Returns the sequence of a checkpoint that reflects everything done before this call.
  uint64_t request_checkpoint(Urgency urgency);
  bool is_committed(uint64_t sequence) const { return committed_sequence_.load() >= sequence; }
  // Whether writes that were flushed in this session before `sequence` was requested are settled on the slot (J3).
  bool is_settled(uint32_t slot, SessionId session_id, uint64_t sequence) const {
    return slots_[slot].confirmed_sequence.load() >= sequence && sessions_.get_session_id(slot) == session_id;
  }
  // Notified when the slot confirms a checkpoint or loses its session.
  Notifier& get_confirmation_notifier(uint32_t slot) { return slots_[slot].confirmed; }
  // Returns false if the session ends first.
  Task<bool> wait_until_settled(uint32_t slot, SessionId session_id, uint64_t sequence);
  // Makes everything done before this call durable (M1).
  Task<Status> commit_checkpoint(TimePoint deadline, Urgency urgency = Urgency::kNow);
  bool has_lease() const { return get_time() < lease_end_time_.load(); }
  Task<Status> wait_for_lease(TimePoint deadline);

  // The control thread.
  Task<> run(Hooks hooks);
  // Writes each new checkpoint to one disk until the session ends. `superblock` is the disk's newest.
  Task<> write_checkpoints(uint32_t slot, SessionId session_id, DiskHandle& disk, Superblock superblock);
  // Requests a checkpoint that stays available to write_to_old_disk() until it is committed. The next copy starts only
  // after that, so one is pending at most.
  uint64_t request_switch_checkpoint();
  // Counts the slot's previous disk toward the commit of `sequence`, the checkpoint that replaces that disk. It counts
  // toward no later checkpoint and no lease, because a takeover that knows of the replacement does not read it.
  Task<Status> write_to_old_disk(uint32_t slot, uint64_t sequence, DiskHandle& disk, Superblock superblock);
  // Lets write_checkpoints() notice that its session has ended.
  void wake_writers() { built_.notify_all(); }
  // The slot has another disk, whose predecessor's confirmations no longer count.
  void forget_confirmations(uint32_t slot);
  // Stops after the next checkpoint, and waits until every connected disk has it.
  Task<Status> write_final_checkpoint(TimePoint deadline);

 private:
  using LogBytes = std::vector<uint8_t>;
  struct Version {
    Checkpoint checkpoint;
    std::shared_ptr<const LogBytes> log;  // Appended to by later versions; compaction starts a new one.
    TimePoint build_time;
  };
  struct Slot {
    std::atomic<uint64_t> confirmed_sequence = 0;
    TimePoint lease_start_time = TimePoint::min();
    Notifier confirmed;
  };

  void build_version();
  void extend_log(Checkpoint& checkpoint);
  void compact_log(Checkpoint& checkpoint);
  // Advances `written_length`.
  static Task<Status> write_log_part(DiskHandle& disk, uint64_t half_offset, const Version& version,
                                     uint64_t& written_length);
  Task<Status> write_version(DiskHandle& disk, Superblock& superblock, const Version& version, const Version* written,
                             std::function<void(TimePoint)> on_heartbeat);
  void record_confirmation(uint32_t slot, const Version& version);
  void update_commit_and_lease();

  Context& context_;
  Sessions& sessions_;
  Validity& validity_;
  Hooks hooks_;
  std::vector<Slot> slots_;

  std::atomic<uint64_t> built_sequence_ = 0;
  std::atomic<uint64_t> requested_sequence_ = 0;
  std::atomic<uint64_t> urgent_sequence_ = 0;
  std::atomic<uint64_t> committed_sequence_ = 0;
  std::atomic<TimePoint> lease_end_time_ = TimePoint::min();
  Notifier requested_;
  Notifier built_;
  Notifier progressed_;

  std::shared_ptr<const Version> newest_;
  std::deque<std::shared_ptr<const Version>> uncommitted_;
  uint64_t switch_sequence_ = 0;  // Never evicted from `uncommitted_`.
  std::shared_ptr<LogBytes> log_;
  uint32_t log_crc_ = 0;
  uint64_t snapshot_length_ = 0;
  bool is_final_ = false;
};

}  // namespace ecvol
