// One volume's clients: their rights under the access policy, and what their connections share.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "admin/backup_job.h"
#include "attachment/volume_access.h"
#include "base/task_group.h"
#include "daemon/access_policy.h"
#include "engine/volume/received_volume.h"
#include "nbd/export_name.h"

namespace ecvol {

struct ExportServices : AccessServices {
  TaskGroup& tasks;
};

enum class GrantedContent : uint8_t { kVolume, kSnapshot, kSendTarget };

// The rights of one connection.
struct AccessGrant {
  NbdClientInfo client;
  std::string client_name;  // "[IDENTITY@]HOST[+ID]": all that stays the same when a client connects again.
  NbdExportProperties properties;
  GrantedContent content = GrantedContent::kVolume;
  std::string send_token;                // The sender's own, or else the one that was stored at the handshake.
  std::atomic<bool> is_revoked = false;  // The access policy no longer gives these rights.
  // Changed under the volume's mutex. It exists from the end of the handshake until remove_grant().
  std::unique_ptr<AccessHandle> access;
  // Guarded by the volume's mutex.
  std::set<std::string> snapshot_names;  // The open snapshot, and those whose bitmaps the client has read.
  std::string held_name;                 // The volume's name, if the export name has no identity (V6).
  bool is_name_lost = false;             // It held the name, and ended without the client's knowledge.
  bool may_reconnect = false;            // It held the name, and ended without NBD_CMD_DISC.
};

struct VolumeConnection {
  NbdClientInfo client;
  std::string client_name;
  AccessConnection access;
};

// Whether `export_name` selects the volume with `identity` by its name alone. It may also consist of the identity
// alone.
inline bool is_plain_name(const ExportName& export_name, const std::string& identity) {
  return export_name.identity.empty() && export_name.name != identity;
}

// Thread-safe. It lives as long as the volume, so that reconnecting resets neither its limits nor its statistics.
class ExportedVolume : public std::enable_shared_from_this<ExportedVolume> {
 public:
  // What the connections of one term share, on their executor.
  struct RequestPath {
    Executor* executor = nullptr;
    std::shared_ptr<VolumeAdmission> admission;
    std::shared_ptr<RequestOrder> order;
  };

  ExportedVolume(const ExportServices& services, VolumeInfo info, std::shared_ptr<const AccessPolicy> policy);

  const std::string& get_identity() const { return identity_; }
  std::string get_name() const;
  uint64_t get_size() const;
  uint64_t get_snapshot_bytes() const;
  BackupTimes get_backup_times() const;
  const VolumeStatistics& get_statistics() const { return *statistics_; }
  VolumeAccess& get_access() const { return *access_; }
  TaskGroup& get_tasks() const { return services_.tasks; }
  size_t count_connections() const;
  std::vector<VolumeConnection> list_connections() const;
  bool is_snapshot_open(const std::string& name) const;
  void record_bitmap_use(AccessGrant& grant, const std::string& name);

  // Call it on the control executor, without a suspension since `info` was read, so that no older state follows.
  void set_info(VolumeInfo info);
  void set_policy(std::shared_ptr<const AccessPolicy> policy);

  RequestPath get_request_path(Executor& executor, const std::shared_ptr<ExecutorAdmission>& pools);
  Result<std::shared_ptr<AccessGrant>> add_grant(const NbdClientInfo& client, const ExportName& export_name);
  // Runs on the control executor, and ends the handshake. `handle` keeps the volume from being deleted until a holder
  // of its name is recorded.
  Task<Status> open_grant(std::shared_ptr<AccessGrant> grant, ExportName export_name, std::shared_ptr<Volume> handle);
  // `cause` is absent if the grant was never opened.
  void remove_grant(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                    std::shared_ptr<Volume> handle);

  // Lets a former holder of the name open it. An empty name selects all of them. A client that is none, and has no
  // connection, is removed from the holders of the name.
  Task<Status> readmit_client(std::string client_name);

  // exported_volume_sends.cc.
  // The address of a client other than a sender that may write.
  std::optional<std::string> find_writable_connection() const;
  // Precedes the first write of each such client. It ends a send that has changed nothing yet, and makes a received
  // volume an ordinary one, whose snapshots reserve space.
  Task<Status> admit_first_write();

 private:
  using NameHolder = std::pair<std::string, std::string>;  // The volume's name and the client's.
  struct HolderUpdate {
    std::optional<Status> result;
    Notifier finished;
  };

  // exported_volume_names.cc stores the holders of the name.
  Task<Status> hold_name(std::shared_ptr<AccessGrant> grant, std::string name, std::shared_ptr<Volume> handle);
  static Task<> store_name_holder(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant,
                                  std::shared_ptr<Volume> handle, std::shared_ptr<HolderUpdate> update);
  bool has_send_state() const;
  Task<Status> erase_send_state();
  // Runs on the control executor.
  Task<Status> reload_info();
  // These require the mutex.
  Status check_send_claim(const AccessGrant& grant) const;
  Status edit_name_holder(const AccessGrant& grant, VolumeInfo& info);
  void release_name(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                    std::shared_ptr<Volume> handle);
  void apply_policy();

  const ExportServices& services_;
  const std::string identity_;
  const std::shared_ptr<VolumeStatistics> statistics_ = std::make_shared<VolumeStatistics>();
  const std::shared_ptr<VolumeAccess> access_ = std::make_shared<VolumeAccess>(services_, identity_);
  std::atomic<bool> has_logged_send_refusal_ = false;
  mutable std::mutex mutex_;
  VolumeInfo info_;
  std::shared_ptr<const AccessPolicy> policy_;
  RequestPath request_path_;
  std::vector<std::shared_ptr<AccessGrant>> grants_;  // Oldest first.
  // The stored holders whose connections this process has all seen. Only their entries end with a connection (V6).
  std::set<NameHolder> observed_name_holders_;
  std::set<NameHolder> removed_name_holders_;  // Those whose removal is being committed.
};

}  // namespace ecvol
