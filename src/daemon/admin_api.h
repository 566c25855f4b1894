// The operations of the admin API. docs/admin-api.md describes them.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <map>

#include "daemon/configuration.h"
#include "daemon/event_log.h"
#include "daemon/export_provider.h"
#include "daemon/http_server.h"
#include "daemon/request_arguments.h"
#include "engine/volume/received_volume.h"

namespace ecvol {

// The attributes that the arguments of volume/create and volume/set ask for.
VolumeAttributes read_volume_settings(RequestArguments& arguments);
Status check_settings(const VolumeAttributes& settings);
Json describe_attachment(const Attachment& attachment);
std::string format_snapshot_id(const SnapshotInfo& snapshot);
Json describe_snapshots(const VolumeInfo& volume);
// The snapshots `name` of those `volumes` that have one.
Json describe_snapshots(std::span<const VolumeInfo> volumes, const std::string& name);

// The argument that makes a request repeatable. The attribute of this name has hash_request() of a volume's creation.
inline constexpr char kRequestIdKey[] = "request_id";
Status check_request_id(const std::string& operation, RequestArguments& arguments);
// Empty for a request without an id.
std::string hash_request(const RequestArguments& arguments);

struct AdminDependencies {
  Controller& controller;
  DiskConnector& connector;
  ExportProvider& export_provider;
  EventLog& event_log;
  Executor& executor;  // Awaits the controller's tasks.
  SocketAddress nbd_address;
  std::function<NbdTlsOptions()> get_tls_options;
  std::function<Result<std::string>()> reload_configuration;
  std::function<Status(std::optional<uint32_t> successor_rank)> hand_over;
};

// Thread-safe. A call blocks its thread until the operation ends.
class AdminApi {
 public:
  explicit AdminApi(AdminDependencies dependencies);

  // `body` is a JSON object, or empty.
  Result<Json> run_operation(const std::string& name, const std::string& body, const AdminCaller& caller);

 private:
  using Operation = std::function<Result<Json>(RequestArguments&)>;
  // The other connections remain for requests that are answered from memory.
  static constexpr size_t kMaxRunningTaskCount = HttpServer::kMaxConnectionCount - 64;

  void add_volume_operations();
  void add_client_operations();
  void add_attachment_operations();
  void add_snapshot_operations();
  void add_send_operations();
  void add_backup_operations();
  void add_disk_operations();
  void add_background_operations();
  void add_process_operations();
  // A host with an identity rule changes only the volumes that it may write.
  Status authorize_host(const AdminCaller& caller, RequestArguments arguments);
  // The reply to a repetition of a request that volumes have recorded, or else nothing.
  Result<std::optional<Json>> answer_recorded_request(const std::string& operation, RequestArguments& arguments);
  // Runs a request that has an id, unless its change is made already.
  Result<Json> run_operation_once(const std::string& name, const Operation& operation, RequestArguments& arguments);
  // Whether `refusal` only means that an earlier request with these arguments has succeeded.
  Result<bool> is_change_made(const std::string& operation, RequestArguments& arguments, const Status& refusal);
  Result<Json> show_volume(RequestArguments& arguments);
  Result<Json> set_pacer_options(RequestArguments& arguments);

  // Runs `task` if `arguments` are valid.
  template <typename T>
  T run_task(const RequestArguments& arguments, Task<T> task);
  // The same for a task that changes the set. Success is recorded in the event log.
  Result<Json> run_change(const RequestArguments& arguments, Task<Status> task);
  void record_request(const RequestArguments& arguments, const Status& error = {}) const;
  Task<Status> run_when_reachable(std::string address, Task<Status> task);

  const AdminDependencies dependencies_;
  Controller& controller_;
  std::map<std::string, Operation> operations_;
  std::atomic<size_t> running_task_count_ = 0;
  std::mutex pacer_mutex_;
};

template <typename T>
T AdminApi::run_task(const RequestArguments& arguments, Task<T> task) {
  ECVOL_RETURN_IF_ERROR(arguments.validate_arguments());
  const absl::Cleanup decrement_count = [this] { --running_task_count_; };
  if (++running_task_count_ > kMaxRunningTaskCount) {
    return make_error(ErrorCode::kUnavailable, "{} admin requests are already running", kMaxRunningTaskCount);
  }
  return start_with_future(dependencies_.executor, std::move(task)).get();
}

}  // namespace ecvol
