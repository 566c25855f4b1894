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
    : services_(services), identity_(info.identity), info_(std::move(info)), policy_(std::move(policy)) {
  reset_record(WriterRecord::parse_attributes(info_.attributes));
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
  info_.has_unknown_former_holders = info.has_unknown_former_holders;
  info_.size_bytes = info.size_bytes;
  load_record(info.attributes);
  if (info.name != info_.name || info.attributes != info_.attributes) {
    info_ = std::move(info);
    update_grants();
  }
  start_storing();
}

void ExportedVolume::set_policy(std::shared_ptr<const AccessPolicy> policy) {
  const std::lock_guard lock(mutex_);
  policy_ = std::move(policy);
  update_grants();
}

void ExportedVolume::update_grants() {
  const VolumePolicy policy = policy_->get_volume_policy(info_.name, info_.attributes);
  if (request_path_.admission) {
    request_path_.admission->set_limits(policy_->applies_limits ? policy.limits : RateLimits());
    request_path_.order->set_single_writer(policy.is_single_writer);
  }
  bool has_revoked_grant = false;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (!is_grant_valid(*grant, policy_->authorize_client(grant->client, info_.name, info_.attributes))) {
      grant->is_revoked = has_revoked_grant = true;
    }
  }
  if (policy.is_single_writer) prioritize_shared_writers();
  update_write_access();
  if (has_revoked_grant) services_.close_revoked_connections();
}

void ExportedVolume::update_write_access() {
  const bool is_volume_shared = is_shared();
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (grant->is_writer && record_.writer != grant->client_name) grant->is_writer = false;
    grant->may_write =
        (grant->is_writer && grant->may_write) ||
        (is_volume_shared && !grant->is_superseded && !grant->is_readmitted && !record_.is_fenced(grant->client_name));
  }
}

ExportedVolume::RequestPath ExportedVolume::get_request_path(Executor& executor,
                                                             const std::shared_ptr<ExecutorAdmission>& pools) {
  const std::lock_guard lock(mutex_);
  if (request_path_.executor != &executor) {
    // A volume changes its executor only in a new term. Requests of the old handles need no further delay: they fail.
    if (request_path_.admission) request_path_.admission->set_limits({});
    request_path_ = {&executor, std::make_shared<VolumeAdmission>(pools, statistics_),
                     std::make_shared<RequestOrder>()};
    update_grants();
  }
  return request_path_;
}

Result<std::shared_ptr<AccessGrant>> ExportedVolume::add_grant(const NbdClientInfo& client,
                                                               const VolumeAddress& address, Executor& executor) {
  const std::lock_guard lock(mutex_);
  const Result<NbdExportProperties> properties = policy_->authorize_client(client, info_.name, info_.attributes);
  ECVOL_RETURN_IF_ERROR(properties.status());
  const std::string client_name = format_client_name(client, address.client_label);
  const auto former_holder = std::ranges::find_if(info_.former_name_holders, [&](const std::string& name) {
    return normalize_client_name(name) == client_name || name == kAnyNameHolder;
  });
  if (address.identity.empty() && former_holder != info_.former_name_holders.end()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "client {0} may still be using an earlier volume named {1}; open {1}@{2}, or once that client has "
        "ended, use `ecvol volume readmit {1} --client '{3}'`",
        client_name, info_.name, identity_, *former_holder);
  }
  // A holder of this volume has passed the check above with the complete list. kAnyNameHolder identifies no client.
  if (address.identity.empty() && address.name != identity_ && info_.has_unknown_former_holders &&
      std::ranges::count(list_name_holders(info_.attributes), client_name) == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the catalog is damaged, so it is unknown whether client {0} has used an earlier volume named "
                      "{1}; open {1}@{2}",
                      client_name, info_.name, identity_);
  }
  auto grant = grants_.emplace_back(std::make_shared<AccessGrant>());
  grant->client = client;
  grant->client_name = client_name;
  grant->has_label = !address.client_label.empty();
  grant->has_one_connection = client.is_proxied || grant->has_label;
  grant->properties = *properties;
  grant->properties.supports_multiple_connections &= properties->is_read_only || !grant->has_one_connection;
  grant->properties.is_handshake_only = address.is_start_notification;
  grant->volume_size = info_.size_bytes;
  grant->executor = &executor;
  grant->may_write = properties->supports_multiple_connections && !record_.is_fenced(grant->client_name);
  return grant;
}

void ExportedVolume::record_event(EventSeverity severity, std::string type, const std::string& message) const {
  services_.record_event({severity, std::move(type), fmt::format("volume {}: {}", info_.name, message)});
}

void ExportedVolume::open_grant(const std::shared_ptr<AccessGrant>& grant) {
  const std::lock_guard lock(mutex_);
  grant->is_reconnection = follows_closed_writer(*grant);
  grant->is_open = true;
  grant->was_name_in_use = is_name_in_use(grant->client_name);
  if (closed_claimant_ && closed_claimant_->client_name == grant->client_name) {
    grant->may_have_predecessor = closed_claimant_->may_have_predecessor;
    grant->volume_size = closed_claimant_->volume_size;
    grant->has_lifted_fence = std::exchange(closed_claimant_->has_lifted_fence, false);
    closed_claimant_.reset();
  }
  for (const std::shared_ptr<AccessGrant>& other : grants_) {
    if (may_be_predecessor(*grant, *other)) other->needs_probe = true;
  }
  if (grant->has_label && grant->client_name == record_.writer) {
    record_.may_writer_be_idle = !record_.has_guest_label(record_.writer);
    apply_record();
  }
  add_grant_candidate(*grant);
}

void ExportedVolume::expect_reconnection(const std::shared_ptr<AccessGrant>& grant) {
  const std::lock_guard lock(mutex_);
  if (!grant->is_earlier_process) closed_claimant_ = grant;
}

void ExportedVolume::remove_grant(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                                  std::shared_ptr<Volume> handle) {
  const std::lock_guard lock(mutex_);
  if (std::erase(grants_, grant) == 0) return;
  grant->is_open = false;
  if (have_same_label(grant->client_name, record_.growing_client) && grant->node_id != resized_node_id_)
    resized_node_id_ = 0;
  if (!grant->held_name.empty()) release_name(grant, cause, std::move(handle));
  if (cause) {
    handle_connection_end(*grant, *cause);
  } else if (grant->has_added_candidate && !is_started_guest(grant->client_name) &&
             std::ranges::count(grants_, grant->client_name, &AccessGrant::client_name) == 0) {
    remove_candidate(grant->client_name);
    apply_record();
  }
}

}  // namespace ecvol
