#include "daemon/exported_volume.h"

#include "engine/volume/name_holders.h"

namespace ecvol {
namespace {

// A grant that is narrower than the policy's stays valid.
bool is_grant_valid(const AccessGrant& grant, const Result<NbdExportProperties>& allowed) {
  if (!allowed.ok()) return false;
  if (grant.properties.is_read_only) return true;
  return !allowed->is_read_only &&
         (allowed->supports_multiple_connections || !grant.properties.supports_multiple_connections);
}

}  // namespace

ExportedVolume::ExportedVolume(const ExportServices& services, VolumeInfo info,
                               std::shared_ptr<const AccessPolicy> policy)
    : services_(services),
      identity_(info.identity),
      info_(std::move(info)),
      record_(WriterRecord::parse_attributes(info_.attributes)),
      policy_(std::move(policy)) {
  for (const std::string& name : record_.started_guests) add_candidate(name, /*is_guest=*/true);
}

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
  if (info.name == info_.name && info.attributes == info_.attributes &&
      load_record(info.attributes).writer == record_.writer)
    return;
  info_ = std::move(info);
  if (!WriterRecord::parse_attributes(info_.attributes).writer.empty()) unrecorded_writer_.clear();
  const WriterRecord former_record = std::exchange(record_, load_record(info_.attributes));
  const std::string& former_writer = former_record.writer;
  // Another controller may have recorded a guest.
  for (const std::string& name : record_.started_guests) {
    if (std::ranges::count(former_record.started_guests, name) == 0 &&
        std::ranges::count(candidates_, name, &WriterCandidate::client_name) == 0)
      add_candidate(name, /*is_guest=*/true);
  }
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (grant->client_name == former_writer && record_.writer != former_writer && record_.is_fenced(former_writer))
      grant->fence_release = AccessGrant::FenceRelease::kOnDisconnectCommand;
  }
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
      // A release that timed out may take effect after the client has returned.
      grant->is_superseded = !record_.writer.empty() || record_.is_fenced(grant->client_name);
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
  grant->has_one_connection = client.is_proxied || !address.client_label.empty();
  grant->properties = *properties;
  grant->properties.supports_multiple_connections &= properties->is_read_only || !grant->has_one_connection;
  grant->properties.is_handshake_only = address.is_start_notification;
  grant->executor = &executor;
  grant->may_write = properties->supports_multiple_connections && !record_.is_fenced(grant->client_name);
  return grant;
}

void ExportedVolume::record_event(EventSeverity severity, std::string type, const std::string& message) const {
  services_.record_event({severity, std::move(type), fmt::format("volume {}: {}", info_.name, message)});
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
    for (const auto& [client_name, is_holder] : std::exchange(self->unstored_name_holders_, {})) {
      const bool is_observed = self->observed_name_holders_.erase(client_name) != 0;
      // Another program with this name may be idle, with a connection that it takes for open.
      const bool is_lost = self->lost_name_holders_.erase(client_name) != 0 ||
                           (!is_observed && std::ranges::count(list_name_holders(info.attributes), client_name) != 0);
      set_name_holder(info.attributes, client_name, is_holder || is_lost);
      if (is_holder && !is_lost) self->observed_name_holders_.insert(client_name);
    }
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
    std::erase_if(self->observed_name_holders_, [&](const std::string& name) { return !self->is_name_held_by(name); });
    std::erase_if(self->unstored_name_holders_,
                  [&](const auto& entry) { return !entry.second && !self->lost_name_holders_.contains(entry.first); });
    co_return;
  }
}

void ExportedVolume::open_grant(const std::shared_ptr<AccessGrant>& grant, std::shared_ptr<Volume> handle) {
  const std::lock_guard lock(mutex_);
  if (grant->has_one_connection && ended_writer_ == grant->client_name) ended_writer_.clear();
  if (!grant->properties.is_read_only && !grant->may_write && grant->client_name != record_.writer)
    add_candidate(grant->client_name, /*is_guest=*/false);
  if (!grant->uses_plain_name) return;
  if (!is_name_held_by(grant->client_name)) change_name_holder(grant->client_name, true, std::move(handle));
  grant->holds_name = true;
}

void ExportedVolume::remove_grant(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                                  std::shared_ptr<Volume> handle) {
  const std::lock_guard lock(mutex_);
  if (std::erase(grants_, grant) == 0 || !cause) return;
  const std::string& name = grant->client_name;
  const bool has_client_closed = cause == NbdCloseCause::kClientClose || cause == NbdCloseCause::kDisconnectCommand;
  if (grant->holds_name && !has_client_closed) {
    observed_name_holders_.erase(name);
    if (unstored_name_holders_.contains(name)) lost_name_holders_.insert(name);
  } else if (grant->holds_name && !is_name_held_by(name)) {
    change_name_holder(name, false, std::move(handle));
  }
  if (has_client_closed && std::ranges::count(grants_, name, &AccessGrant::client_name) == 0) remove_candidate(name);
  if (name == record_.writer) writer_close_time_ = get_time();
  if (grant->is_writer) ended_writer_ = has_client_closed || cause == NbdCloseCause::kTimeout ? name : "";
  if (name == unrecorded_writer_ && std::ranges::count(grants_, name, &AccessGrant::client_name) == 0) {
    unrecorded_writer_.clear();
    record_ = load_record(info_.attributes);
  }
  if (cause == NbdCloseCause::kServer) return;
  const bool is_client_gone = cause == NbdCloseCause::kDisconnectCommand
                                  ? grant->is_writer || grant->fence_release != AccessGrant::FenceRelease::kNone
                                  : grant->fence_release == AccessGrant::FenceRelease::kOnClose;
  if (is_client_gone && !grant->is_revoked) {
    services_.tasks.spawn_on(services_.control_executor, release_client(shared_from_this(), grant));
  }
}

}  // namespace ecvol
