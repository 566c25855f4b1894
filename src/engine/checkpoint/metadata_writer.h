// Keeps one disk's superblock and state log current, during one session.
#pragma once

#include <functional>

#include "engine/checkpoint/disk_handle.h"
#include "engine/metadata/state_log.h"

namespace ecvol {

struct CheckpointVersion {
  Checkpoint checkpoint;
  std::shared_ptr<const StateLog> log;  // Later versions append to it, until a compaction starts a new one.
  TimePoint build_time;
};

// A long log is written and verified in parts, so that the caller can write checkpoints between them.
class MetadataWriter {
 public:
  // Gets the time at which a successful superblock write was submitted, if it holds a checkpoint of this session.
  using HeartbeatHandler = std::function<void(BootTime)>;

  // `superblock` is the disk's newest.
  MetadataWriter(DiskHandle& disk, Superblock superblock, Duration heartbeat_interval,
                 HeartbeatHandler heartbeat_handler);

  // Writes the part of the log that the disk lacks, with heartbeats if that takes long, and then the superblock.
  Task<Status> write_version(const CheckpointVersion& version);
  // Repeats the superblock, which shows a standby that the controller runs.
  Task<Status> write_heartbeat();
  TimePoint get_superblock_time() const { return superblock_time_; }

  // Whether the unused half holds the snapshot of `log`, so that a version with that log is written quickly.
  bool has_staged(const std::shared_ptr<const StateLog>& log) const;
  Task<Status> stage_next_part(std::shared_ptr<const StateLog> log);

  // The parts of a scrub are compared with what was written, and written again if they differ.
  void start_scrub() { scrub_offset_ = 0; }
  bool is_scrubbing() const { return scrub_offset_ || previous_log_; }
  Task<Status> scrub_next_part(MetadataErrors& errors);

 private:
  struct Half {
    std::shared_ptr<const StateLog> log;
    uint64_t length = 0;  // Of the prefix that is on the disk.
  };

  struct PreviousLog {
    uint64_t offset = 0;
    uint64_t length = 0;
    uint32_t crc = 0;
  };

  Task<Status> check_previous_log(PreviousLog log, MetadataErrors& errors);
  bool holds_prefix_of(const CheckpointVersion& version) const;
  bool can_move_log(const Checkpoint& checkpoint) const;
  Task<Status> move_log_if_possible(const Checkpoint& checkpoint);
  uint64_t locate_half(bool is_second_half) const;
  Task<Status> write_log_range(bool is_second_half, uint64_t begin, uint64_t end);
  Task<Status> extend_half(bool is_second_half, uint64_t length);
  Task<Status> scrub_superblocks(MetadataErrors& errors);

  DiskHandle& disk_;
  Superblock superblock_;
  const Duration heartbeat_interval_;
  const HeartbeatHandler heartbeat_handler_;
  std::array<Half, 2> halves_;
  // Whether `halves_` have the offsets of a disk with a backup.
  bool is_log_behind_backup_ = superblock_.has_backup || can_hold_backup(superblock_.layout);
  // The session's first checkpoint whose journals have no record of an earlier term.
  std::optional<CheckpointId> trimmed_checkpoint_id_;
  bool has_written_version_ = false;
  TimePoint superblock_time_ = TimePoint::min();  // When the last write was submitted.
  std::optional<uint64_t> scrub_offset_;
  // The short log that the session found. It has been replaced, and is read once so that its damage is counted.
  std::optional<PreviousLog> previous_log_;
};

}  // namespace ecvol
