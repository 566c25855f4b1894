#include "daemon/exported_volume.h"

#include <absl/strings/escaping.h>

#include "engine/volume/name_holders.h"
#include "io/socket.h"

namespace ecvol {
namespace {

// A grant that is narrower than the policy's stays valid.
bool is_grant_valid(const AccessGrant& grant, const Result<NbdExportProperties>& allowed) {
  if (!allowed.ok()) return false;
  if (grant.properties.is_read_only) return true;
  return !allowed->is_read_only &&
         (allowed->supports_multiple_connections || !grant.properties.supports_multiple_connections);
}

std::string get_peer_host(const NbdClientInfo& client) {
  const Result<HostPort> address = parse_host_port(client.peer_address);
  return normalize_client_name(address.ok() ? address->host : client.peer_address);
}

std::string format_client_name(const NbdClientInfo& client, const std::string& attachment_id) {
  return fmt::format("{}{}{}", client.identity ? fmt::format("{:.100}@", absl::CHexEscape(*client.identity)) : "",
                     get_peer_host(client), attachment_id.empty() ? "" : "+" + attachment_id);
}

}  // namespace

ExportedVolume::ExportedVolume(const ExportServices& services, VolumeInfo info,
                               std::shared_ptr<const AccessPolicy> policy)
    : services_(services), identity_(info.identity), info_(std::move(info)), policy_(std::move(policy)) {
  access_->load_attachments(info_);
  apply_policy();
}

std::string ExportedVolume::get_name() const {
  const std::lock_guard lock(mutex_);
  return info_.name;
}

uint64_t ExportedVolume::get_size() const {
  const std::lock_guard lock(mutex_);
  return info_.size_bytes;
}

uint64_t ExportedVolume::get_snapshot_bytes() const {
  const std::lock_guard lock(mutex_);
  return info_.snapshot_bytes;
}

BackupTimes ExportedVolume::get_backup_times() const {
  const std::lock_guard lock(mutex_);
  return list_backup_times(info_);
}

bool ExportedVolume::is_snapshot_open(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(grants_, [&](const auto& grant) { return grant->snapshot_names.contains(name); });
}

void ExportedVolume::record_bitmap_use(AccessGrant& grant, const std::string& name) {
  const std::lock_guard lock(mutex_);
  grant.snapshot_names.insert(name);
}

size_t ExportedVolume::count_connections() const {
  const std::lock_guard lock(mutex_);
  return grants_.size();
}

std::vector<VolumeConnection> ExportedVolume::list_connections() const {
  const std::lock_guard lock(mutex_);
  std::vector<VolumeConnection> connections;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (std::optional<AccessConnection> access = grant->access ? grant->access->describe_connection() : std::nullopt)
      connections.push_back({grant->client, grant->client_name, *std::move(access)});
  }
  return connections;
}

void ExportedVolume::set_info(VolumeInfo info) {
  const std::lock_guard lock(mutex_);
  const bool has_new_settings = info.name != info_.name || info.attributes != info_.attributes;
  info_ = std::move(info);
  if (has_new_settings) apply_policy();
  access_->load_attachments(info_);
}

void ExportedVolume::set_policy(std::shared_ptr<const AccessPolicy> policy) {
  const std::lock_guard lock(mutex_);
  policy_ = std::move(policy);
  apply_policy();
}

void ExportedVolume::apply_policy() {
  const VolumePolicy policy = policy_->get_volume_policy(info_.name, info_.attributes);
  if (request_path_.admission)
    request_path_.admission->set_limits(policy_->applies_limits ? policy.limits : RateLimits());
  access_->set_shared(!policy.is_single_writer);
  bool has_revoked_grant = false;
  for (const std::shared_ptr<AccessGrant>& grant : grants_) {
    if (is_grant_valid(*grant, policy_->authorize_client(grant->client, info_.name, info_.attributes)) &&
        check_send_claim(*grant).ok())
      continue;
    grant->is_revoked = has_revoked_grant = true;
    if (grant->access) grant->access->close();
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
    apply_policy();
  }
  return request_path_;
}

Result<std::shared_ptr<AccessGrant>> ExportedVolume::add_grant(const NbdClientInfo& client,
                                                               const ExportName& export_name) {
  const std::lock_guard lock(mutex_);
  Result<NbdExportProperties> properties = policy_->authorize_client(client, info_.name, info_.attributes);
  ECVOL_RETURN_IF_ERROR(properties.status());
  std::string client_name = format_client_name(client, export_name.attachment_id);
  if (is_plain_name(export_name, identity_)) ECVOL_RETURN_IF_ERROR(check_name_use(info_, client_name));
  auto grant = std::make_shared<AccessGrant>();
  grant->send_token = get_send_token(info_.attributes);
  if (export_name.snapshot_name == kSendExportName) {
    // An agent adds the id of a reader to each name with a slash.
    grant->content = GrantedContent::kSendTarget;
    grant->send_token = format_snapshot_nonce(export_name.snapshot_nonce.value_or(0));
  } else if (!export_name.snapshot_name.empty()) {
    grant->content = GrantedContent::kSnapshot;
    properties->is_read_only = properties->supports_multiple_connections = true;
  } else if (!export_name.attachment_id.empty()) {
    properties->is_read_only |= export_name.attachment_id == nbd::kReadOnlyAttachmentId;
    // An attachment has one connection.
    properties->supports_multiple_connections = properties->is_read_only;
  }
  grant->client = client;
  if (!export_name.snapshot_name.empty()) grant->snapshot_names.insert(export_name.snapshot_name);
  grant->client_name = std::move(client_name);
  grant->properties = *properties;
  ECVOL_RETURN_IF_ERROR(check_send_claim(*grant));
  grants_.push_back(grant);
  return grant;
}

Task<Status> ExportedVolume::open_grant(std::shared_ptr<AccessGrant> grant, ExportName export_name,
                                        std::shared_ptr<Volume> handle) {
  if (is_plain_name(export_name, identity_))
    ECVOL_CO_RETURN_IF_ERROR(co_await hold_name(grant, export_name.name, std::move(handle)));
  if (export_name.attachment_id == nbd::kReadOnlyAttachmentId) export_name.attachment_id.clear();
  AccessConnection connection{export_name.attachment_id, get_peer_host(grant->client), grant->properties.is_read_only};
  Result<std::unique_ptr<AccessHandle>> access = co_await access_->open_connection(std::move(connection));
  ECVOL_CO_RETURN_IF_ERROR(access.status());
  const std::lock_guard lock(mutex_);
  if (grant->is_revoked) co_return absl::AbortedError("the client's rights have changed during its handshake");
  grant->access = *std::move(access);
  co_return Status();
}

void ExportedVolume::remove_grant(const std::shared_ptr<AccessGrant>& grant, std::optional<NbdCloseCause> cause,
                                  std::shared_ptr<Volume> handle) {
  const std::lock_guard lock(mutex_);
  std::erase(grants_, grant);
  grant->access.reset();
  if (!grant->held_name.empty()) release_name(grant, cause, std::move(handle));
}

}  // namespace ecvol
