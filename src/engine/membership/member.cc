#include "engine/membership/member.h"

#include <array>

namespace ecvol {
namespace {

bool is_transition_allowed(ConnectionState from, ConnectionState to) {
  using enum ConnectionState;
  const bool is_attempting = from == kSwitching || from == kConnecting || from == kUnreachable || from == kFailed;
  switch (to) {
    case kAssigned:
      return true;
    case kVacant:
    case kOffline:
      return from != kVacant;
    case kSwitching:
      return from != kVacant && from != kOffline;
    case kConnecting:
      return from == kAssigned;
    case kConnected:
      return is_attempting;
    case kUnreachable:
      return is_attempting || from == kConnected || from == kAssigned;
    case kFailed:
      return is_attempting;
  }
  return false;
}

bool is_transition_allowed(SyncState from, SyncState to) {
  using enum SyncState;
  switch (to) {
    case kInSync:
      return from != kInSync;
    case kRecording:
      return true;
    case kOmittable:
      return from == kRecording;
    case kInvalidatable:
      return from == kOmittable;
  }
  return false;
}

const char* get_state_name(SyncState state) {
  return std::array{"in sync", "recording", "omittable", "invalidatable"}.at(static_cast<size_t>(state));
}

}  // namespace

const char* get_state_name(ConnectionState state) {
  return std::array{"vacant", "assigned", "switching", "connecting", "connected", "unreachable", "failed", "offline"}
      .at(static_cast<size_t>(state));
}

bool Member::can_connect() const {
  using enum ConnectionState;
  return identity_sequence_ == 0 && !is_in_state(kVacant) && !is_in_state(kAssigned) && !is_in_state(kOffline);
}

void Member::set_connection_state(ConnectionState state) {
  ECVOL_CHECK(is_transition_allowed(connection_state_, state), get_state_name(connection_state_),
              get_state_name(state));
  connection_state_ = state;
}

void Member::set_sync_state(SyncState state) {
  ECVOL_CHECK(is_transition_allowed(sync_state_, state), get_state_name(sync_state_), get_state_name(state));
  ECVOL_CHECK(state != SyncState::kInSync || is_in_state(ConnectionState::kConnected),
              get_state_name(connection_state_));
  sync_state_ = state;
}

void Member::forget_disk(TimePoint now) {
  ++epoch_;
  disconnect_time_ = now;
  failure_time_.reset();
  reason_ = "connecting";
  drive_identity_ = {};
}

void Member::assign_disk(uint64_t sequence, TimePoint now) {
  set_connection_state(ConnectionState::kAssigned);
  forget_disk(now);
  identity_sequence_ = sequence;
}

void Member::switch_to_mirror(const Member& mirror, uint64_t sequence, TimePoint now) {
  ECVOL_CHECK(mirror.is_in_state(ConnectionState::kConnected), get_state_name(mirror.connection_state_));
  set_connection_state(sync_state_ == SyncState::kInSync ? ConnectionState::kSwitching : ConnectionState::kAssigned);
  forget_disk(now);
  identity_sequence_ = sequence;
  reason_ = "switching to its other disk";
  drive_identity_ = mirror.drive_identity_;
}

void Member::vacate_slot() {
  set_connection_state(ConnectionState::kVacant);
  forget_disk({});
  identity_sequence_ = 0;
  sync_state_ = SyncState::kInSync;
}

void Member::activate_disk() {
  ECVOL_CHECK(is_in_state(ConnectionState::kAssigned) || is_in_state(ConnectionState::kSwitching),
              get_state_name(connection_state_));
  identity_sequence_ = 0;
  if (is_in_state(ConnectionState::kAssigned))
    set_connection_state(failure_time_ ? ConnectionState::kUnreachable : ConnectionState::kConnecting);
}

void Member::start_session(DriveIdentity identity) {
  ECVOL_CHECK(can_connect(), get_state_name(connection_state_), identity_sequence_);
  set_connection_state(ConnectionState::kConnected);
  drive_identity_ = std::move(identity);
  reason_ = "the session has ended";
}

void Member::record_failure(ConnectionState state, std::string reason, TimePoint now, bool has_io_error) {
  ECVOL_CHECK(can_connect(), get_state_name(connection_state_), identity_sequence_);
  ECVOL_CHECK(state == ConnectionState::kUnreachable || state == ConnectionState::kFailed, get_state_name(state));
  if (is_in_state(ConnectionState::kConnected)) disconnect_time_ = now;
  set_connection_state(state);
  failure_time_ = now;
  reason_ = std::move(reason);
  has_io_error_ = has_io_error;
}

void Member::presume_unreachable(TimePoint now) {
  ECVOL_CHECK(is_in_state(ConnectionState::kAssigned), get_state_name(connection_state_));
  failure_time_ = now;
  reason_ = "unreachable during the takeover";
}

void Member::set_offline(TimePoint now) {
  set_connection_state(ConnectionState::kOffline);
  ++epoch_;
  disconnect_time_ = now;
  reason_ = "taken offline";
}

void Member::set_online(TimePoint now) {
  ECVOL_CHECK(is_in_state(ConnectionState::kOffline), get_state_name(connection_state_));
  set_connection_state(ConnectionState::kAssigned);
  disconnect_time_ = now;
  failure_time_.reset();
  reason_ = "connecting";
}

void Member::record_out_of_sync(uint64_t sequence) {
  ECVOL_CHECK(!is_in_state(ConnectionState::kVacant) && sequence != 0, get_state_name(connection_state_), sequence);
  set_sync_state(SyncState::kRecording);
  record_sequence_ = sequence;
  if (is_in_state(ConnectionState::kSwitching)) set_connection_state(ConnectionState::kAssigned);
}

}  // namespace ecvol
