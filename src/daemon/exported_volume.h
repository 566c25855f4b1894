// One volume's clients: their rights, and which of them writes.
//
// The writer of a single-writer volume keeps it while it is alive, unless a client with its label begins to write. A
// former writer keeps its connection, so that it has no reason to open a new one, and its writes fail. That is recorded
// on the disks before the new writer's first write (C4), and holds until the former writer disconnects properly.
// journal/single-writer.md has the reasoning.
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
};

// The rights of one connection.
struct AccessGrant {
  // The end of a fenced connection that shows that its client is gone.
  enum class FenceRelease : uint8_t { kNone, kOnDisconnectCommand, kOnClose };

  NbdClientInfo client;
  std::string client_name;
  bool uses_plain_name = false;     // The export name has no identity.
  bool has_one_connection = false;  // The client has a label, or is behind a declared proxy (C3).
  NbdExportProperties properties;
  Executor* executor = nullptr;
  std::atomic<bool> is_revoked = false;  // The connection must be closed.
  std::atomic<bool> may_write = false;   // Otherwise a write needs acquire_write_access().
  // Used on `executor`.
  PeerTransport* transport = nullptr;  // Null unless the connection is open.
  bool is_admission_cancelled = false;
  bool needs_record = false;                 // The replies to its writes wait for record_writer().
  std::optional<TimePoint> contention_time;  // When it first found that another client is the writer.
  // Guarded by the volume's mutex.
  bool holds_name = false;  // It uses the plain name, and has finished its handshake.
  bool is_acquiring = false;
  bool is_writer = false;
  bool is_superseded = false;  // Another connection has become the writer in its place.
  bool has_logged_refusal = false;
  FenceRelease fence_release = FenceRelease::kNone;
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

  RequestPath get_request_path(Executor& executor, const std::shared_ptr<ExecutorAdmission>& pools);
  Result<std::shared_ptr<AccessGrant>> add_grant(const NbdClientInfo& client, const VolumeAddress& address,
                                                 Executor& executor);
  // A new QEMU process has the grant's name, so the former one has ended.
  Task<> handle_guest_start(std::shared_ptr<AccessGrant> grant);
  // These four run on the grant's executor. `handle` keeps the volume from being deleted until the change is recorded.
  void open_grant(const std::shared_ptr<AccessGrant>& grant, std::shared_ptr<Volume> handle);
  // Fails with kPermissionDenied if the client is fenced, or another one keeps the volume.
  Task<Status> acquire_write_access(std::shared_ptr<AccessGrant> grant);
  // Stores the writer that has claimed a volume without one. Its first writes run meanwhile.
  Task<Status> record_writer(std::shared_ptr<AccessGrant> grant);
  // `cause` is absent if the grant was never opened.
  void remove_grant(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                    std::shared_ptr<Volume> handle);

  // Fences a client and revokes its grants. An empty name selects the writer. Returns the name.
  Task<Result<std::string>> evict_client(std::string client_name);
  // Lets a fenced client write, and a former holder of the name open it. An empty name selects all of them.
  Task<Status> readmit_client(std::string client_name);

 private:
  using RecordEditor = std::function<Status(WriterRecord&)>;
  struct ClientActivity {
    Duration silence = Duration::max();
    bool is_connected = false;
  };
  // A client with a label that has opened the volume, and has neither written nor closed it.
  struct WriterCandidate {
    std::string client_name;
    bool is_guest = false;  // It has sent a start notification.
  };

  // `editor` runs with the mutex held.
  Task<Status> update_record(RecordEditor editor);
  Task<Status> commit_record(RecordEditor editor);
  Task<Status> become_writer(std::shared_ptr<AccessGrant> grant);
  Task<Status> check_fence(std::shared_ptr<AccessGrant> grant);
  Task<Status> wait_for_writer_to_leave(std::shared_ptr<AccessGrant> grant, std::string writer);
  // `get_activity` runs with the mutex held.
  Task<bool> detect_live_client(TimePoint start_time, std::function<ClientActivity()> get_activity);
  static Task<> fence_if_duplicate(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant);
  static Task<> record_guest_start(std::shared_ptr<ExportedVolume> self, std::string name,
                                   std::shared_ptr<Notifier> finished);
  static Task<> release_client(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant);
  static Task<> store_name_holders(std::shared_ptr<ExportedVolume> self, std::shared_ptr<Volume> handle);
  // These require the mutex.
  bool is_name_held_by(const std::string& client_name) const;
  void change_name_holder(const std::string& client_name, bool is_holder, std::shared_ptr<Volume> handle);
  WriterRecord load_record(const VolumeAttributes& attributes) const;
  bool try_claim_volume(AccessGrant& grant);
  bool is_writer_detached() const;
  void add_candidate(const std::string& client_name, bool is_guest);
  void remove_candidate(const std::string& client_name);
  std::vector<std::string> list_earlier_candidates(const std::string& client_name) const;
  void fence_earlier_candidates(WriterRecord& record);
  void record_guests(WriterRecord& record) const;
  std::vector<std::shared_ptr<AccessGrant>> supersede_older_writers(const AccessGrant& grant);
  void update_grants();
  Status make_refusal(const AccessGrant& grant) const;
  void record_event(EventSeverity severity, std::string type, const std::string& message) const;

  const ExportServices& services_;
  const std::string identity_;
  const std::shared_ptr<VolumeStatistics> statistics_ = std::make_shared<VolumeStatistics>();
  mutable std::mutex mutex_;
  VolumeInfo info_;
  WriterRecord record_;
  std::string unrecorded_writer_;    // It is the writer of record_, and not yet of the attributes.
  size_t pending_update_count_ = 0;  // Of update_record().
  std::string ended_writer_;         // A writer whose last connection it closed itself, or timed out.
  TimePoint writer_close_time_;
  std::shared_ptr<const AccessPolicy> policy_;
  RequestPath request_path_;
  std::vector<WriterCandidate> candidates_;            // Oldest first.
  std::vector<std::shared_ptr<AccessGrant>> grants_;   // Oldest first.
  std::map<std::string, bool> unstored_name_holders_;  // Whether each of these clients now holds the name.
  // The stored holders whose connections this process has all seen. Only their entries end with a connection (V6).
  std::set<std::string> observed_name_holders_;
  std::set<std::string> lost_name_holders_;  // They lost a connection before their entry was stored.
};

}  // namespace ecvol
