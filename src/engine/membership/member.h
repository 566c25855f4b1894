// The state machine of one slot.
#pragma once

#include <optional>
#include <string>

#include "engine/disk/disk.h"

namespace ecvol {

// Whether the slot's disk can be used.
enum class ConnectionState : uint8_t {
  kVacant,       // A mirror's slot without a disk.
  kAssigned,     // The disk must not be used before a checkpoint that names it is committed (R3).
  kSwitching,    // The same for a complete mirror, until its first attempt to connect ends. The member stays in sync.
  kConnecting,   // No attempt to connect has ended yet.
  kConnected,    // It has a session.
  kUnreachable,  // Its last session or attempt ended without an answer.
  kFailed,       // It answers, but is unusable.
  kOffline,      // By the operator's request.
};

// Whether writes to the slot may be omitted (M3). A slot advances through these states in order.
enum class SyncState : uint8_t {
  kInSync,
  kRecording,      // The checkpoint that records it as out of sync is not committed yet.
  kOmittable,      // Writes to its invalid rows may be omitted.
  kInvalidatable,  // k members in sync have confirmed the record, so an omission may invalidate a valid row.
};

const char* get_state_name(ConnectionState state);

// A value without I/O. Every method that changes a state aborts if the diagram has no such transition.
class Member {
 public:
  ConnectionState get_connection_state() const { return connection_state_; }
  SyncState get_sync_state() const { return sync_state_; }
  bool is_in_state(ConnectionState state) const { return connection_state_ == state; }
  // Changes when the slot gets another disk or goes offline, which voids attempts to connect.
  uint64_t get_epoch() const { return epoch_; }
  bool can_connect() const;
  bool is_awaiting_first_attempt() const {
    return is_in_state(ConnectionState::kAssigned) || is_in_state(ConnectionState::kConnecting);
  }
  // The checkpoint that kAssigned or kSwitching waits for, or zero.
  uint64_t get_identity_sequence() const { return identity_sequence_; }
  // The checkpoint that records the slot as out of sync.
  uint64_t get_record_sequence() const { return record_sequence_; }
  // When the last session ended, or when the slot began to need one.
  TimePoint get_disconnect_time() const { return disconnect_time_; }
  // When the last session or attempt failed.
  std::optional<TimePoint> get_failure_time() const { return failure_time_; }
  // Whether the disk itself has failed the last attempt, with EIO or ENOSPC.
  bool has_io_error() const { return is_in_state(ConnectionState::kFailed) && has_io_error_; }
  // Why the disk has no session.
  const std::string& get_reason() const { return reason_; }
  // As of the last session, also one of an earlier term.
  const DriveIdentity& get_drive_identity() const { return drive_identity_; }

  // Both forget the previous disk. `sequence` is the checkpoint that names the new one.
  void assign_disk(uint64_t sequence, TimePoint now);
  void switch_to_mirror(const Member& mirror, uint64_t sequence, TimePoint now);
  void vacate_slot();
  // Ends the wait for the checkpoint of assign_disk() or switch_to_mirror().
  void activate_disk();
  void start_session(DriveIdentity identity);
  // `state` is kUnreachable or kFailed.
  void record_failure(ConnectionState state, std::string reason, TimePoint now, bool has_io_error = false);
  // For a disk that is known to be unreachable before the first attempt.
  void presume_unreachable(TimePoint now);
  void restore_drive_identity(DriveIdentity identity) { drive_identity_ = std::move(identity); }
  // The operator has named a disk as the member, so it may be another drive.
  void forget_drive_identity() { drive_identity_ = {}; }
  void set_offline(TimePoint now);
  void set_online(TimePoint now);

  // Starts again at kRecording.
  void record_out_of_sync(uint64_t sequence);
  void set_sync_state(SyncState state);

 private:
  void set_connection_state(ConnectionState state);
  void forget_disk(TimePoint now);

  ConnectionState connection_state_ = ConnectionState::kVacant;
  SyncState sync_state_ = SyncState::kInSync;
  uint64_t epoch_ = 0;
  uint64_t identity_sequence_ = 0;
  uint64_t record_sequence_ = 0;
  TimePoint disconnect_time_;
  std::optional<TimePoint> failure_time_;
  std::string reason_;
  bool has_io_error_ = false;
  DriveIdentity drive_identity_;
};

}  // namespace ecvol
