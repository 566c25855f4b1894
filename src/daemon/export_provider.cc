#include "daemon/export_provider.h"

namespace ecvol {
namespace {

// A grant that is narrower than the policy's stays valid.
bool is_grant_valid(const AccessGrant& grant, const AccessPolicy& policy, const std::string& volume_name) {
  const Result<NbdExportProperties> allowed = policy.authorize_client(grant.client, volume_name);
  if (!allowed.ok()) return false;
  if (grant.properties.is_read_only) return true;
  return !allowed->is_read_only && (grant.properties.is_single_writer || !allowed->is_single_writer);
}

}  // namespace

ExportProvider::ExportProvider(Controller& controller, AccessPolicy policy)
    : controller_(controller), policy_(std::make_shared<AccessPolicy>(std::move(policy))) {}

Task<Result<std::shared_ptr<NbdExport>>> ExportProvider::open_export(NbdOpenRequest request) {
  if (const Status status = get_policy()->authorize_client(request.client, request.name).status(); !status.ok()) {
    ++refusal_count_;
    co_return status;
  }
  Result<std::shared_ptr<Volume>> volume = co_await controller_.open_volume(request.name);
  ECVOL_CO_RETURN_IF_ERROR(volume.status());
  co_return grant_access(request, *std::move(volume));
}

// Authorizes again, under the lock, because the policy may have changed while the volume was being opened.
Result<std::shared_ptr<NbdExport>> ExportProvider::grant_access(const NbdOpenRequest& request,
                                                                std::shared_ptr<Volume> volume) {
  const std::lock_guard lock(mutex_);
  const Result<NbdExportProperties> properties = policy_->authorize_client(request.client, request.name);
  ECVOL_RETURN_IF_ERROR(properties.status());
  VolumeEntry& entry = entries_[request.name];
  if (entry.executor != &volume->get_executor()) {
    // A volume changes its executor only in a new term. Requests of the old handles need no further delay: they fail.
    if (entry.limiter) entry.limiter->set_limits({});
    entry = {.executor = &volume->get_executor(), .limiter = std::make_shared<RateLimiter>()};
    entry.limiter->set_limits(policy_->get_volume_policy(request.name).limits);
  }
  const auto grant = std::make_shared<AccessGrant>();
  grant->client = request.client;
  grant->properties = *properties;
  std::erase_if(entry.grants, [](const std::weak_ptr<AccessGrant>& other) { return other.expired(); });
  entry.grants.push_back(grant);
  return std::make_shared<VolumeExport>(std::move(volume), grant, entry.limiter);
}

Task<Result<std::vector<std::string>>> ExportProvider::list_exports(NbdClientInfo client) {
  if (const Status status = get_policy()->admit_client(client); !status.ok()) {
    ++refusal_count_;
    co_return status;
  }
  Result<std::vector<VolumeInfo>> volumes = co_await controller_.list_volumes();
  ECVOL_CO_RETURN_IF_ERROR(volumes.status());
  const std::shared_ptr<const AccessPolicy> policy = get_policy();
  std::vector<std::string> names;
  for (VolumeInfo& volume : *volumes) {
    if (policy->authorize_client(client, volume.name).ok()) names.push_back(std::move(volume.name));
  }
  co_return names;
}

std::shared_ptr<const AccessPolicy> ExportProvider::get_policy() const {
  const std::lock_guard lock(mutex_);
  return policy_;
}

std::vector<std::string> ExportProvider::set_policy(AccessPolicy policy) {
  const std::lock_guard lock(mutex_);
  policy_ = std::make_shared<AccessPolicy>(std::move(policy));
  std::vector<std::string> revoked_names;
  for (const auto& [name, entry] : entries_) {
    entry.limiter->set_limits(policy_->get_volume_policy(name).limits);
    bool has_valid_grant = false;
    bool has_revoked_grant = false;
    for (const std::weak_ptr<AccessGrant>& reference : entry.grants) {
      const std::shared_ptr<AccessGrant> grant = reference.lock();
      if (!grant) continue;
      if (!is_grant_valid(*grant, *policy_, name)) grant->is_revoked = true;
      (grant->is_revoked ? has_revoked_grant : has_valid_grant) = true;
    }
    if (has_revoked_grant && !has_valid_grant) revoked_names.push_back(name);
  }
  return revoked_names;
}

void ExportProvider::remove_limits() {
  AccessPolicy policy = *get_policy();
  for (auto& [pattern, rule] : policy.volume_rules) rule.max_iops = rule.max_bytes_per_second = 0;
  set_policy(std::move(policy));
}

void ExportProvider::forget_volume(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(name);
  // A new volume of this name may already have a connection.
  if (entry != entries_.end() && entry->second.limiter.use_count() == 1) entries_.erase(entry);
}

}  // namespace ecvol
