// Writes checkpoints and the state log to the disks, and derives commits, settlement and the lease from their answers.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "engine/checkpoint/metadata_writer.h"
#include "engine/checkpoint/state_log_keeper.h"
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
  uint64_t get_committed_sequence() const { return committed_sequence_.load(); }
  bool is_committed(uint64_t sequence) const { return get_committed_sequence() >= sequence; }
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
  // From the build of the last committed checkpoint to its commit.
  Duration get_commit_duration() const { return commit_duration_; }
  bool has_lease() const { return get_boot_time() < lease_end_time_.load(); }
  // Waits for a lease that ends after the start of this call. It may have expired when the call returns.
  Task<Status> wait_for_lease(RequestDeadline deadline);

  // The control thread.
  // Before run(): `bytes` is the log of `checkpoint`, from which the marks were loaded.
  void continue_log(const Checkpoint& checkpoint, std::vector<uint8_t> bytes) {
    log_keeper_.continue_log(checkpoint, std::move(bytes));
  }
  Task<> run(Hooks hooks);
  // Sets `flag` in the next and all later checkpoints. Thread-safe.
  void add_feature_flag(uint32_t flag) { added_feature_flags_ |= flag; }
  // Reads the superblocks and the state log of every connected disk, and repairs and counts what is damaged. Returns
  // the number of repaired blocks.
  Task<uint64_t> scrub_metadata();
  // Counts the errors against the slot's disk.
  void record_errors(uint32_t slot, MetadataErrors errors);
  // Writes each new checkpoint to one disk until the session ends. `superblock` is the disk's newest.
  Task<> write_checkpoints(uint32_t slot, SessionId session_id, DiskHandle& disk, Superblock superblock);
  // Requests a checkpoint that stays available to write_switch_checkpoint() until it is committed. One is pending at
  // most.
  uint64_t request_switch_checkpoint();
  // Writes that checkpoint to a disk without a session. Fails if it is committed already.
  Task<Status> write_switch_checkpoint(uint64_t sequence, DiskHandle& disk, Superblock superblock);
  // Both disks of the slot have it, so the slot counts toward its commit, but toward no lease (M15).
  void record_switch_confirmation(uint32_t slot, uint64_t sequence);
  // Lets write_checkpoints() notice that its session has ended.
  void wake_writers() { built_.notify_all(); }
  // The slot has another disk, whose predecessor's confirmations no longer count.
  void forget_confirmations(uint32_t slot);
  // Stops after the next checkpoint, and waits until every connected disk has it.
  Task<Status> write_final_checkpoint(TimePoint deadline);

 private:
  using Version = CheckpointVersion;
  struct SlotWriter {
    std::atomic<uint64_t> confirmed_sequence = 0;
    BootTime lease_start_time = BootTime::min();
    MetadataWriter* writer = nullptr;  // Of the running session, once it has written a checkpoint.
    bool is_scrub_requested = false;
    bool is_scrub_awaited = false;  // Until the requested scrub has ended.
    Notifier confirmed;
  };

  Task<> build_version();
  bool is_next_log_staged() const;
  bool has_background_work(const SlotWriter& slot) const;
  Task<Status> write_background_part(uint32_t slot);
  void record_confirmation(uint32_t slot, const Version& version);
  void update_commit_and_lease();

  Context& context_;
  Sessions& sessions_;
  StateLogKeeper log_keeper_;
  const Duration heartbeat_interval_;
  Hooks hooks_;
  std::vector<SlotWriter> slots_;

  std::atomic<uint64_t> built_sequence_ = 0;
  std::atomic<uint64_t> requested_sequence_ = 0;
  std::atomic<uint64_t> urgent_sequence_ = 0;
  std::atomic<uint64_t> committed_sequence_ = 0;
  // The lease must also expire while this machine is suspended (M4).
  std::atomic<BootTime> lease_end_time_ = BootTime::min();
  Notifier requested_;
  Notifier built_;
  Notifier progressed_;

  std::shared_ptr<const Version> newest_;
  std::deque<std::shared_ptr<const Version>> uncommitted_;
  uint64_t switch_sequence_ = 0;  // Never evicted from `uncommitted_`.
  Duration commit_duration_{};    // Of the last checkpoint.
  uint64_t repaired_block_count_ = 0;
  std::atomic<uint32_t> added_feature_flags_ = 0;
  bool is_final_ = false;
};

}  // namespace ecvol
