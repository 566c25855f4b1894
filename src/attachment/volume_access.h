// Runs the access rule for one volume: stores its proposals, and stops and drains the connections that it closes.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <set>

#include "attachment/access_rule.h"
#include "attachment/overwrite_guard.h"
#include "base/notifier.h"
#include "engine/controller/controller.h"

namespace ecvol {

struct AccessServices {
  Controller& controller;
  Executor& control_executor;
  // Neither may block or call a VolumeAccess.
  EventHandler record_event;
  std::function<void()> close_revoked_connections;  // Closes the sockets of the connections that are closed here.
};

class VolumeAccess;

// One connection's part in its volume's access. Its destructor closes it.
class AccessHandle {
 public:
  AccessHandle(std::shared_ptr<VolumeAccess> access, uint64_t connection_id)
      : access_(std::move(access)), id_(connection_id) {}
  AccessHandle(const AccessHandle&) = delete;
  ~AccessHandle();

  // These three are thread-safe. A closed connection must start and answer no further request.
  bool is_closed() const { return is_closed_; }
  void close();
  // As the rule sees it. Nothing once it is closed.
  std::optional<AccessConnection> describe_connection() const;

  // The others belong to one executor.
  bool has_write_access() const { return has_write_access_; }
  // Fails with kPermissionDenied if another client holds the volume, and with kAborted if the connection must be
  // closed. One call waits at a time, and close() ends it.
  Task<Status> acquire_write_access();
  // Requires write access, and returns false if the connection is closed. The write must enter the RequestOrder and
  // the volume without a suspension, so that the reads of a later handshake wait for it (C2).
  [[nodiscard]] bool try_start_write();
  void finish_write();
  // Follows try_start_write() if the volume's OverwriteGuard is tracking.
  Task<Status> start_tracked_write(TrackedWrite& write);

 private:
  friend class VolumeAccess;

  Task<Result<AccessEffects>> apply_first_write();

  const std::shared_ptr<VolumeAccess> access_;
  const uint64_t id_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<uint32_t> running_write_count_ = 0;
  uint64_t handshake_write_count_ = 0;
  bool has_write_access_ = false;
  bool has_logged_refusal_ = false;
  std::optional<TimePoint> holder_deadline_;
};

// Thread-safe. A controller process has one for each volume, through which every change of its attachments passes.
class VolumeAccess : public std::enable_shared_from_this<VolumeAccess> {
 public:
  // A program's connection closes and its attachment ends a moment after it exits, so a direct write waits this long.
  static constexpr Duration kHolderTimeout = 5s;
  // Clients repeat their requests in an outage, and those must not accumulate behind a change that cannot commit.
  static constexpr Duration kChangeTimeout = 10s;

  VolumeAccess(const AccessServices& services, std::string identity)
      : services_(services), identity_(std::move(identity)) {}

  // Call it on the control executor, without a suspension since `info` was read, so that no older list follows.
  void load_attachments(const VolumeInfo& info);
  void set_shared(bool is_shared);
  AttachmentList list_attachments() const;

  // For an AttachEvent, an EvictEvent or a DetachEvent. After kUnavailable or kAborted the change may still commit.
  // An eviction or a detachment whose `request_hash` the volume has recorded changes nothing (request_record.h).
  Task<Result<AccessEffects>> change_attachments(AccessEvent event, std::string request_hash = {});
  // Stores nothing. The caller has loaded the attachments in the term of the connection's volume handle.
  Task<Result<std::unique_ptr<AccessHandle>>> open_connection(AccessConnection connection);
  // At the end of a term, after which another controller may admit writes that this one does not count.
  void close_connections();
  OverwriteGuard& get_overwrite_guard() { return overwrite_guard_; }

 private:
  friend class AccessHandle;

  // `make_event` runs with the mutex held, immediately before the event is applied.
  Task<Result<AccessEffects>> run_change(std::function<AccessEvent()> make_event, std::string request_hash = {});
  Task<Result<AccessEffects>> commit_change(std::function<AccessEvent()> make_event, std::string request_hash);
  Task<> wait_for_closed_connections();
  Task<Status> store_flags(std::function<OverwriteTracker::RepeatableFlags()> list_flags);
  // These require the mutex.
  Result<AccessEffects> apply_event(const AccessEvent& event);
  void apply_load(const VolumeInfo& info);
  void record_changes(const AttachmentList& old_attachments, const AttachmentList& new_attachments) const;
  void record_event(EventSeverity severity, std::string type, const std::string& message) const;

  const AccessServices& services_;
  const std::string identity_;
  std::atomic<uint64_t> started_write_count_ = 0;
  std::atomic<bool> is_changing_ = false;
  Notifier changed_;
  OverwriteGuard overwrite_guard_{std::bind_front(&VolumeAccess::store_flags, this)};
  mutable std::mutex mutex_;
  AccessState state_;
  uint64_t last_connection_id_ = 0;
  std::map<uint64_t, AccessHandle*> open_handles_;  // By the ids of `state_.connections`.
  std::set<AccessHandle*> closed_handles_;
};

}  // namespace ecvol
