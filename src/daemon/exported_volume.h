// One volume's clients: their rights, and which of them writes.
//
// The writer of a single-writer volume keeps it until its last connection ends with NBD_CMD_DISC, or until it is
// fenced. A fenced client keeps its connection, and its writes fail. A fence ends only by a sign that the client's
// process has ended, or by the operator. Every change takes effect in memory at once, and is stored in the background.
// A write waits for the part that it relies on (C4). journal/single-writer.md has the reasoning.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "admin/volume_address.h"
#include "base/event.h"
#include "base/task_group.h"
#include "daemon/access_policy.h"
#include "daemon/writer_record.h"
#include "engine/controller/controller.h"

namespace ecvol {

struct ExportServices {
  Controller& controller;
  Executor& control_executor;
  TaskGroup& tasks;
  EventHandler record_event;
  std::function<void()> close_revoked_connections;
  Duration io_timeout{};
};

// The rights of one connection.
struct AccessGrant {
  NbdClientInfo client;
  std::string client_name;
  bool has_label = false;
  bool has_one_connection = false;  // The client has a label, or is behind a declared proxy (C3).
  NbdExportProperties properties;
  uint64_t volume_size = 0;  // At the handshake, or at that of the connection that it continues.
  Executor* executor = nullptr;
  std::atomic<bool> is_revoked = false;  // The connection must be closed.
  std::atomic<bool> may_write = false;   // Otherwise a write needs acquire_write_access().
  std::atomic<bool> has_written = false;
  // Used on `executor`.
  PeerTransport* transport = nullptr;  // Null unless the connection is open.
  uint32_t node_id = 0;        // compute_node_id() of its first write, or of its last request once it is closed.
  bool has_no_cookie = false;  // It is closed, and has sent no request or only cookies of zero, which QEMU never uses.
  bool is_admission_cancelled = false;
  bool has_read_header = false;              // It has read offset 0, as QEMU does when it opens an image.
  bool needs_probe = false;                  // Its next write needs acquire_write_access(), even with `may_write`.
  bool needs_record = false;                 // The replies to its writes wait for record_writer().
  Duration expired_wait_time{};              // Of its last wait for the record, if that has failed.
  std::optional<TimePoint> contention_time;  // When it first found that another client is the writer.
  // Guarded by the volume's mutex.
  std::string held_name;              // The volume's name, if the export name has no identity (V6).
  uint32_t claim_node_id = 0;         // `node_id` when it became the writer.
  bool is_name_lost = false;          // It held the name, and ended without the client's knowledge.
  bool may_reconnect = false;         // It held the name, and ended without NBD_CMD_DISC.
  bool is_open = false;               // It has finished its handshake, and may send requests.
  bool is_writer = false;             // It has begun to write for the volume's writer.
  bool has_start = false;             // A start notification has followed it.
  bool may_have_predecessor = false;  // At that time, an earlier process of its name had not exited properly.
  bool was_name_in_use = false;       // The same at its handshake.
  bool has_lifted_fence = false;      // That notification ended such a process's fence, and the name has not written.
  bool is_earlier_process = false;    // A start notification has followed another connection of its name.
  bool was_only_process = false;      // Until that notification, `may_have_predecessor` was false.
  bool is_superseded = false;         // Its writes fail, and its NBD_CMD_DISC ends the fence of its name.
  bool may_be_new_process = false;    // It is superseded, but its NBD_CMD_DISC only makes that fence provisional.
  bool has_replaced_writer = false;   // An older connection of its name has begun to write, so C3 closes that one.
  bool is_readmitted = false;         // It outlasted a fence, so its write may be a dead process's, and closes it.
  bool has_closed_writer = false;     // The server has closed the writer's connection while this one was open.
  bool is_reconnection = false;       // It followed such a close, so it is the writer's, and no new process's.
  bool has_added_candidate = false;   // Its name was no candidate before its handshake.
  bool precedes_grow = false;         // Its name has made no handshake since a resize, so its NBD_CMD_DISC is an exit.
  bool has_logged_refusal = false;
};

struct VolumeConnection {
  NbdClientInfo client;
  std::string client_name;
  std::string role;  // "writer", "fenced", "read-only" or "read-write".
};

// Thread-safe. It lives as long as the volume, so that reconnecting resets neither its limits nor its statistics.
class ExportedVolume : public std::enable_shared_from_this<ExportedVolume> {
 public:
  // What the connections of one term share, on the volume's executor.
  struct RequestPath {
    Executor* executor = nullptr;
    std::shared_ptr<VolumeAdmission> admission;
    std::shared_ptr<RequestOrder> order;
  };

  ExportedVolume(const ExportServices& services, VolumeInfo info, std::shared_ptr<const AccessPolicy> policy);

  const std::string& get_identity() const { return identity_; }
  std::string get_name() const;
  const VolumeStatistics& get_statistics() const { return *statistics_; }
  size_t count_connections() const;
  std::vector<VolumeConnection> list_connections() const;

  // Call it on the control executor, without a suspension since `info` was read, so that no older state follows.
  void set_info(VolumeInfo info);
  void set_policy(std::shared_ptr<const AccessPolicy> policy);

  // A writer that has closed its connection may return to another controller.
  void handle_deposition();
  // A guest that loses its connection can grow its disk without having two connections of different sizes.
  void handle_resize();

  RequestPath get_request_path(Executor& executor, const std::shared_ptr<ExecutorAdmission>& pools);
  Result<std::shared_ptr<AccessGrant>> add_grant(const NbdClientInfo& client, const VolumeAddress& address,
                                                 Executor& executor);
  // These three run on the control executor, before the handshake ends. `handle` keeps the volume from being deleted
  // until the change is recorded.
  Task<Status> handle_guest_start(std::shared_ptr<AccessGrant> grant);
  Task<Status> record_candidate(std::shared_ptr<AccessGrant> grant);
  Task<Status> hold_name(std::shared_ptr<AccessGrant> grant, std::string name, std::shared_ptr<Volume> handle);
  // These four run on the grant's executor.
  void open_grant(const std::shared_ptr<AccessGrant>& grant);
  // The server closes the connection at a write. The next one of its name is taken for the same process's.
  void expect_reconnection(const std::shared_ptr<AccessGrant>& grant);
  // Fails with kPermissionDenied if the client is fenced, or another one keeps the volume.
  Task<Status> acquire_write_access(std::shared_ptr<AccessGrant> grant);
  // Returns when the grant's client is stored as the writer. Its first writes run before that.
  Task<Status> record_writer(std::shared_ptr<AccessGrant> grant);
  // `cause` is absent if the grant was never opened.
  void remove_grant(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                    std::shared_ptr<Volume> handle);

  // Fences a client and revokes its grants. An empty name selects the writer. Returns the name.
  Task<Result<std::string>> evict_client(std::string client_name);
  // Lets a fenced client write, and a former holder of the name open it. An empty name selects all of them.
  // A client that is neither, and has no connection, is removed from the holders of the name.
  Task<Status> readmit_client(std::string client_name);
  WriterRecord get_writer_record() const;

 private:
  using NameHolder = std::pair<std::string, std::string>;  // The volume's name and the client's.
  struct ClientActivity {
    Duration silence = Duration::max();
    bool is_connected = false;
  };
  struct HolderUpdate {
    std::optional<Status> result;
    Notifier finished;
  };

  // exported_volume_writer.cc decides who writes.
  Task<Status> become_writer(std::shared_ptr<AccessGrant> grant);
  Task<Status> wait_for_guests_to_leave(std::shared_ptr<AccessGrant> grant);
  Task<Status> wait_for_writer_to_leave(std::shared_ptr<AccessGrant> grant, std::string writer);
  // `get_activity` runs with the mutex held.
  Task<bool> detect_live_client(TimePoint start_time, std::function<ClientActivity()> get_activity);
  Task<> lift_fence_of_ended_process(std::shared_ptr<AccessGrant> grant);
  Task<> fence_duplicate_name(std::shared_ptr<AccessGrant> grant);
  Task<> detect_predecessor(std::shared_ptr<AccessGrant> grant);
  // Returns whether the client's socket is still open.
  Task<bool> probe_connection(std::shared_ptr<AccessGrant> grant);
  // These require the mutex.
  bool has_open_grant(const std::string& client_name,
                      const std::function<bool(const AccessGrant&)>& predicate = nullptr) const;
  // Call it on `executor`. Duration::max() if the client has no connection.
  Duration query_client_silence(const std::string& client_name, const Executor& executor) const;
  Status check_fence(AccessGrant& grant);
  bool has_replaced_node(const AccessGrant& grant) const;
  Status check_node(AccessGrant& grant);
  bool is_unidentified_guest(const std::string& name) const;
  void follow_address_change(const AccessGrant& grant);
  void claim_volume(AccessGrant& grant);
  void fence_client(const std::string& client_name, bool is_provisional);
  static bool may_be_predecessor(const AccessGrant& grant, const AccessGrant& writer);
  void fence_name_of_duplicate(const AccessGrant& duplicate);
  void handle_connection_end(const AccessGrant& grant, NbdCloseCause cause);
  void cancel_guest_start(const std::string& client_name);
  bool follows_closed_writer(const AccessGrant& grant) const;
  void supersede_other_connections(const AccessGrant& grant);
  void release_writer();
  void add_grant_candidate(const AccessGrant& grant);
  void add_candidate(const std::string& client_name, bool is_guest);
  void limit_candidates();
  void drop_candidate(std::vector<WriterCandidate>::iterator position);
  void prioritize_shared_writers();
  void set_candidate_idle(const std::string& client_name, bool may_be_idle);
  void keep_guest_identified(const std::string& client_name);
  void remove_candidate(const std::string& client_name);
  bool is_name_in_use(const std::string& client_name) const;
  bool try_identify_writer(const std::string& client_name);
  void add_started_guest(const std::string& name);
  bool is_started_guest(const std::string& client_name) const;
  Status make_refusal(const AccessGrant& grant) const;

  // exported_volume_record.cc stores the writer's record and the holders of the name.
  static Task<> store_record(std::shared_ptr<ExportedVolume> self);
  // `is_stored` runs with the mutex held. The wait also ends, without an error, if the record cannot be stored at all.
  Task<Status> wait_for_record(std::function<bool()> is_stored, AccessGrant* grant = nullptr);
  // For wait_for_record(): whether the changes so far are stored. Later ones may never cease.
  std::function<bool()> make_store_predicate() const;
  // Fails at once in an outage.
  Task<Status> wait_for_handshake_record(std::string client_name, std::function<bool()> is_stored);
  static Task<> store_name_holder(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant,
                                  std::shared_ptr<Volume> handle, std::shared_ptr<HolderUpdate> update);
  bool is_set_unavailable() const;
  static Status make_outage_error(const std::string& client_name);
  // These require the mutex.
  void apply_record();
  void start_storing();
  void load_record(const VolumeAttributes& attributes);
  void reset_record(WriterRecord record);
  bool is_record_stored() const { return record_ == stored_record_ && record_ == submitted_record_; }
  std::optional<std::string> find_unstored_fence() const;
  bool is_disconnected_holder(const VolumeAttributes& attributes, const std::string& client_name) const;
  Status edit_name_holder(const AccessGrant& grant, VolumeInfo& info);
  void release_name(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                    std::shared_ptr<Volume> handle);

  // These require the mutex.
  bool is_shared() const { return !policy_->get_volume_policy(info_.name, info_.attributes).is_single_writer; }
  void update_grants();
  void update_write_access();
  void record_event(EventSeverity severity, std::string type, const std::string& message) const;

  const ExportServices& services_;
  const std::string identity_;
  const std::shared_ptr<VolumeStatistics> statistics_ = std::make_shared<VolumeStatistics>();
  mutable std::mutex mutex_;
  VolumeInfo info_;
  WriterRecord record_;  // In effect. Call apply_record() after a change of it or of candidates_.
  // The disks hold one of these two. They differ while a commit is in progress.
  WriterRecord stored_record_;
  WriterRecord submitted_record_;
  bool is_storing_ = false;
  uint64_t submission_count_ = 0;  // Of records.
  uint64_t stored_submission_count_ = 0;
  Status store_error_;        // Why the catalog refuses the record.
  uint64_t reset_count_ = 0;  // Of reset_record().
  Notifier record_changed_;
  std::set<std::string> evicted_clients_;  // Since the record was last stored.
  std::string ended_writer_;               // A writer whose last connection it closed itself, or timed out.
  TimePoint writer_close_time_;
  uint32_t resized_node_id_ = 0;  // The only node of `growing_client` that has had connections since the resize.
  std::shared_ptr<AccessGrant> closed_claimant_;  // The last argument of expect_reconnection().
  std::shared_ptr<const AccessPolicy> policy_;
  RequestPath request_path_;
  std::vector<WriterCandidate> candidates_;           // Oldest first.
  std::vector<std::shared_ptr<AccessGrant>> grants_;  // Oldest first.
  // The stored holders whose connections this process has all seen. Only their entries end with a connection (V6).
  std::set<NameHolder> observed_name_holders_;
  std::set<NameHolder> removed_name_holders_;  // Those whose removal is being committed.
};

}  // namespace ecvol
