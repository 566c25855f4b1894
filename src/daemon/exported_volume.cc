#include "daemon/exported_volume.h"

#include <absl/strings/str_join.h>

#include "engine/volume/name_holders.h"

namespace ecvol {
namespace {

// A new writer waits this long to learn whether the former writer with the same name still exists.
constexpr Duration kProbeTimeout = 1s;

// A grant that is narrower than the policy's stays valid.
bool is_grant_valid(const AccessGrant& grant, const Result<NbdExportProperties>& allowed) {
  if (!allowed.ok()) return false;
  if (grant.properties.is_read_only) return true;
  return !allowed->is_read_only &&
         (allowed->supports_multiple_connections || !grant.properties.supports_multiple_connections);
}

// Whether the client's end of the connection is open, also behind a proxy.
Task<bool> probe_client(const AccessGrant& grant) {
  const TimePoint deadline = get_time() + kProbeTimeout;
  if (grant.executor != &Executor::get_current()) co_return false;
  for (int step = 0; step < OrderedConnection::kProxyStepCount; ++step) {
    if (step > 0) co_await sleep_for(OrderedConnection::kProxyDelay);
    if (grant.transport == nullptr) co_return false;
    const uint64_t position = grant.transport->get_sent_position();
    grant.transport->send_probe();
    do {
      co_await sleep_for(1ms);
      if (grant.transport == nullptr || get_time() > deadline) co_return false;
    } while (grant.transport->query_acknowledged_position() <= position);
  }
  co_return true;
}

}  // namespace

ExportedVolume::ExportedVolume(const ExportServices& services, VolumeInfo info,
                               std::shared_ptr<const AccessPolicy> policy)
    : services_(services),
      identity_(info.identity),
      info_(std::move(info)),
      record_(WriterRecord::load(info_.attributes)),
      policy_(std::move(policy)) {}

std::string ExportedVolume::get_name() const {
  const std::lock_guard lock(mutex_);
  return info_.name;
}

size_t ExportedVolume::count_connections() const {
  const std::lock_guard lock(mutex_);
  return grants_.size();
}

std::vector<VolumeConnection> ExportedVolume::list_connections() const {
  const std::lock_guard lock(mutex_);
  std::vector<VolumeConnection> connections;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    const char* role = grant->properties.is_read_only ? "read-only" : "read-write";
    if (grant->is_superseded || record_.is_fenced(grant->client_name)) role = "fenced";
    connections.push_back({grant->client, grant->client_name, grant->is_writer ? "writer" : role});
  }
  return connections;
}

void ExportedVolume::set_info(VolumeInfo info) {
  const std::lock_guard lock(mutex_);
  info_.former_name_holders = info.former_name_holders;
  if (info.name == info_.name && info.attributes == info_.attributes) return;
  info_ = std::move(info);
  record_ = WriterRecord::load(info_.attributes);
  update_grants();
}

void ExportedVolume::set_policy(std::shared_ptr<const AccessPolicy> policy) {
  const std::lock_guard lock(mutex_);
  policy_ = std::move(policy);
  update_grants();
}

void ExportedVolume::update_grants() {
  const VolumePolicy policy = policy_->get_volume_policy(info_.name, info_.attributes);
  if (request_path_.admission) request_path_.admission->set_limits(policy.limits);
  bool has_revoked_grant = false;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (!is_grant_valid(*grant, policy_->authorize_client(grant->client, info_.name, info_.attributes))) {
      grant->is_revoked = has_revoked_grant = true;
    }
    if (grant->is_writer && record_.writer != grant->client_name) {
      grant->is_writer = false;
      grant->is_superseded = true;
      grant->fence_release = AccessGrant::FenceRelease::kOnDisconnectCommand;
    }
    grant->may_write = grant->is_writer ||
                       (!policy.is_single_writer && !grant->is_superseded && !record_.is_fenced(grant->client_name));
  }
  if (has_revoked_grant) services_.close_revoked_connections();
}

ExportedVolume::RequestPath ExportedVolume::get_request_path(Executor& executor,
                                                             const std::shared_ptr<ExecutorAdmission>& pools) {
  const std::lock_guard lock(mutex_);
  if (request_path_.executor != &executor) {
    // A volume changes its executor only in a new term. Requests of the old handles need no further delay: they fail.
    if (request_path_.admission) request_path_.admission->set_limits({});
    request_path_ = {&executor, std::make_shared<VolumeAdmission>(pools, statistics_),
                     std::make_shared<RequestOrder>()};
    request_path_.admission->set_limits(policy_->get_volume_policy(info_.name, info_.attributes).limits);
  }
  return request_path_;
}

Result<std::shared_ptr<AccessGrant>> ExportedVolume::add_grant(const NbdClientInfo& client,
                                                               const VolumeAddress& address, Executor& executor) {
  const std::lock_guard lock(mutex_);
  const Result<NbdExportProperties> properties = policy_->authorize_client(client, info_.name, info_.attributes);
  ECVOL_RETURN_IF_ERROR(properties.status());
  const std::string client_name = format_client_name(client, address.client_label);
  if (address.identity.empty() && std::ranges::count(info_.former_name_holders, client_name) != 0) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "client {0} may still be using an earlier volume named {1}; open {1}@{2}, or once that client has "
        "ended, use `ecvol volume readmit {1} --client {0}`",
        client_name, info_.name, identity_);
  }
  auto grant = grants_.emplace_back(std::make_shared<AccessGrant>());
  grant->client = client;
  grant->client_name = client_name;
  grant->uses_plain_name = address.identity.empty();
  grant->properties = *properties;
  grant->executor = &executor;
  grant->may_write = properties->supports_multiple_connections && !record_.is_fenced(grant->client_name);
  return grant;
}

void ExportedVolume::record_event(EventSeverity severity, std::string type, const std::string& message) const {
  services_.record_event({severity, std::move(type), fmt::format("volume {}: {}", info_.name, message)});
}

Status ExportedVolume::make_refusal(const AccessGrant& grant) const {
  if (grant.is_superseded) {
    return make_error(ErrorCode::kPermissionDenied, "another connection has become the writer after {} connected",
                      grant.client_name);
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "client {0} is fenced; once no outdated process of that name runs, use `ecvol volume readmit {1} --client {0}`",
      grant.client_name, info_.name);
}

Task<Status> ExportedVolume::update_record(RecordEditor editor) {
  return run_on(services_.control_executor, commit_record(std::move(editor)));
}

Task<Status> ExportedVolume::commit_record(RecordEditor editor) {
  ECVOL_CO_RETURN_IF_ERROR(
      co_await services_.controller.update_volume_attributes(identity_, [&](VolumeInfo& info) -> Status {
        const std::lock_guard lock(mutex_);
        WriterRecord record = WriterRecord::load(info.attributes);
        const std::vector<std::string> previous_clients = record.fenced_clients;
        ECVOL_RETURN_IF_ERROR(editor(record));
        if (record.fenced_clients.size() == WriterRecord::kMaxFencedCount &&
            record.fenced_clients.size() == previous_clients.size() && record.fenced_clients != previous_clients) {
          record_event(EventSeverity::kWarning, "fence_dropped",
                       fmt::format("client {} is no longer fenced, because {} newer clients are",
                                   previous_clients.front(), WriterRecord::kMaxFencedCount));
        }
        record.store(info.attributes);
        return {};
      }));
  Result<VolumeInfo> info = co_await services_.controller.get_volume_info(identity_);
  ECVOL_CO_RETURN_IF_ERROR(info.status());
  set_info(*std::move(info));
  co_return Status();
}

Task<Status> ExportedVolume::acquire_write_access(std::shared_ptr<AccessGrant> grant) {
  bool is_superseded = false;
  {
    const std::lock_guard lock(mutex_);
    if (grant->may_write) co_return Status();
    is_superseded = grant->is_superseded;
    grant->is_acquiring = !is_superseded;
  }
  const Status status = co_await (is_superseded ? fence_if_duplicate(grant) : become_writer(grant));
  const std::lock_guard lock(mutex_);
  grant->is_acquiring = false;
  if (status.ok() && !grant->is_superseded && record_.writer == grant->client_name) {
    grant->may_write = grant->is_writer = true;
    co_return Status();
  }
  if (!status.ok() && status.code() != ErrorCode::kPermissionDenied) co_return status;
  const Status refusal = make_refusal(*grant);
  if (!std::exchange(grant->has_logged_refusal, true)) {
    record_event(EventSeverity::kWarning, "write_refused",
                 fmt::format("refusing the writes of {}: {}", grant->client.peer_address, get_message(refusal)));
  }
  co_return refusal;
}

Task<Status> ExportedVolume::become_writer(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    if (record_.is_fenced(name)) co_return make_refusal(*grant);
  }
  std::string previous_name;
  ECVOL_CO_RETURN_IF_ERROR(co_await update_record([&](WriterRecord& record) -> Status {
    if (record.is_fenced(name) || grant->is_superseded) return make_refusal(*grant);
    previous_name = std::exchange(record.writer, name);
    if (!previous_name.empty() && previous_name != name) record.fence_client(previous_name);
    return {};
  }));
  // Older connections with this name may be the client's own abandoned ones, whose late writes must not depose it.
  std::shared_ptr<AccessGrant> namesake;
  {
    const std::lock_guard lock(mutex_);
    if (previous_name.empty()) {
      record_event(EventSeverity::kInfo, "writer_changed", fmt::format("{} is the writer", name));
    } else if (previous_name != name) {
      record_event(EventSeverity::kInfo, "writer_changed",
                   fmt::format("{} is the writer, and {} is fenced", name, previous_name));
    }
    for (const std::shared_ptr<AccessGrant>& other : grants_) {
      if (other == grant || grant->is_superseded) break;
      if (other->client_name != name) continue;
      if (other->is_writer) namesake = other;
      other->may_write = other->is_writer = false;
      other->is_superseded = true;
    }
  }
  co_return namesake ? co_await fence_if_duplicate(namesake) : Status();
}

// A superseded client with the writer's name could pass for the writer on a new connection. While one exists, that name
// is fenced, and only the writer's current connection writes.
Task<Status> ExportedVolume::fence_if_duplicate(std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  {
    const std::lock_guard lock(mutex_);
    if (record_.writer != name || record_.is_fenced(name)) co_return Status();
  }
  if (!co_await probe_client(*grant)) co_return Status();
  co_return co_await update_record([&](WriterRecord& record) -> Status {
    if (std::ranges::count(grants_, grant) == 0) return {};
    grant->fence_release = AccessGrant::FenceRelease::kOnClose;
    record.fence_client(name);
    record_event(EventSeverity::kWarning, "duplicate_writer",
                 fmt::format("a second client named {} has become the writer; until the one at {} disconnects, neither "
                             "can write on a new connection",
                             name, grant->client.peer_address));
    return {};
  });
}

bool ExportedVolume::is_name_held_by(const std::string& client_name) const {
  return std::ranges::any_of(grants_,
                             [&](const auto& grant) { return grant->holds_name && grant->client_name == client_name; });
}

void ExportedVolume::change_name_holder(const std::string& client_name, bool is_holder,
                                        std::shared_ptr<Volume> handle) {
  unstored_name_holders_[client_name] = is_holder;
  services_.tasks.spawn_on(services_.control_executor, store_name_holders(shared_from_this(), std::move(handle)));
}

// No client waits for this, because a set that cannot commit may still answer reads.
Task<> ExportedVolume::store_name_holders(std::shared_ptr<ExportedVolume> self, std::shared_ptr<Volume> handle) {
  // spawn_on() may start this task while its caller holds the mutex.
  co_await yield_execution();
  const auto edit_attributes = [&](VolumeInfo& info) {
    const std::lock_guard lock(self->mutex_);
    for (const auto& [client_name, is_holder] : std::exchange(self->unstored_name_holders_, {}))
      set_name_holder(info.attributes, client_name, is_holder);
    handle.reset();
    return Status();
  };
  while (true) {
    const Status status =
        co_await self->services_.controller.update_volume_attributes(self->identity_, edit_attributes);
    if (status.ok()) co_return;
    const std::lock_guard lock(self->mutex_);
    const auto is_connected = [&](const auto& entry) { return self->is_name_held_by(entry.first); };
    if (absl::IsUnavailable(status) && std::ranges::any_of(self->unstored_name_holders_, is_connected)) continue;
    // A later term may have recorded the client again.
    std::erase_if(self->unstored_name_holders_, [](const auto& entry) { return !entry.second; });
    co_return;
  }
}

void ExportedVolume::open_grant(const std::shared_ptr<AccessGrant>& grant, std::shared_ptr<Volume> handle) {
  if (!grant->uses_plain_name) return;
  const std::lock_guard lock(mutex_);
  if (!is_name_held_by(grant->client_name)) change_name_holder(grant->client_name, true, std::move(handle));
  grant->holds_name = true;
}

void ExportedVolume::remove_grant(const std::shared_ptr<AccessGrant>& grant, NbdCloseCause cause,
                                  std::shared_ptr<Volume> handle) {
  const std::lock_guard lock(mutex_);
  if (std::erase(grants_, grant) == 0 || cause == NbdCloseCause::kServer) return;
  if (grant->holds_name && cause != NbdCloseCause::kConnectionLost && !is_name_held_by(grant->client_name))
    change_name_holder(grant->client_name, false, std::move(handle));
  const bool is_client_gone = cause == NbdCloseCause::kDisconnectCommand
                                  ? grant->is_writer || grant->fence_release != AccessGrant::FenceRelease::kNone
                                  : grant->fence_release == AccessGrant::FenceRelease::kOnClose;
  if (is_client_gone && !grant->is_revoked) {
    services_.tasks.spawn_on(services_.control_executor, release_client(shared_from_this(), grant));
  }
}

// After a failure the client stays recorded, which is safe.
Task<> ExportedVolume::release_client(std::shared_ptr<ExportedVolume> self, std::shared_ptr<AccessGrant> grant) {
  const std::string& name = grant->client_name;
  const auto has_namesake = [&](auto predicate) {
    return std::ranges::any_of(self->grants_,
                               [&](const auto& other) { return other->client_name == name && predicate(*other); });
  };
  const Status status = co_await self->update_record([&](WriterRecord& record) -> Status {
    if (grant->is_writer && record.writer == name &&
        !has_namesake([](const AccessGrant& other) { return other.is_writer || other.is_acquiring; })) {
      record.writer.clear();
    }
    if (!has_namesake(
            [](const AccessGrant& other) { return other.fence_release != AccessGrant::FenceRelease::kNone; })) {
      std::erase(record.fenced_clients, name);
    }
    return {};
  });
  status.IgnoreError();
}

Task<Result<std::string>> ExportedVolume::evict_client(std::string client_name) {
  ECVOL_CO_RETURN_IF_ERROR(co_await update_record([&](WriterRecord& record) -> Status {
    if (client_name.empty()) client_name = record.writer;
    if (client_name.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has no recorded writer; name a client",
                        info_.name);
    }
    const auto has_name = [&](const auto& grant) { return grant->client_name == client_name; };
    if (client_name != record.writer && !record.is_fenced(client_name) && std::ranges::none_of(grants_, has_name)) {
      return make_error(ErrorCode::kNotFound, "volume '{}' has no client '{:.200}'", info_.name, client_name);
    }
    if (record.writer == client_name) record.writer.clear();
    record.fence_client(client_name);
    // Revoked first, so that the end of a connection cannot release this fence.
    for (const std::shared_ptr<AccessGrant>& grant : grants_) {
      if (has_name(grant)) grant->is_revoked = true;
    }
    return {};
  }));
  const std::lock_guard lock(mutex_);
  record_event(EventSeverity::kWarning, "client_evicted", fmt::format("{} is fenced", client_name));
  co_return client_name;
}

Task<Status> ExportedVolume::readmit_client(std::string client_name) {
  bool was_name_holder = false;
  ECVOL_CO_RETURN_IF_ERROR(co_await services_.controller.update_volume_attributes(identity_, [&](VolumeInfo& info) {
    const auto is_selected = [&](const std::string& holder) { return client_name.empty() || holder == client_name; };
    was_name_holder = std::erase_if(info.former_name_holders, is_selected) != 0;
    return Status();
  }));
  co_return co_await update_record([&](WriterRecord& record) -> Status {
    if (client_name.empty()) {
      record.fenced_clients.clear();
    } else if (std::erase(record.fenced_clients, client_name) == 0 && !was_name_holder) {
      return make_error(ErrorCode::kNotFound,
                        "client '{:.200}' of volume '{}' is not fenced; the fenced clients are [{}]", client_name,
                        info_.name, absl::StrJoin(record.fenced_clients, ", "));
    }
    return {};
  });
}

}  // namespace ecvol
