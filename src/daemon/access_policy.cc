#include "daemon/access_policy.h"

#include <fnmatch.h>

#include <algorithm>

namespace ecvol {
namespace {

bool matches_pattern(const std::string& pattern, const std::string& name) {
  return name.find('\0') == std::string::npos && fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

bool matches_any_pattern(const std::vector<std::string>& patterns, const std::string& name) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) { return matches_pattern(pattern, name); });
}

}  // namespace

VolumePolicy AccessPolicy::get_volume_policy(const std::string& volume_name) const {
  std::multimap<size_t, const VolumeRule*> rules_by_specificity;
  for (const auto& [pattern, rule] : volume_rules) {
    if (!matches_pattern(pattern, volume_name)) continue;
    rules_by_specificity.emplace(pattern == volume_name ? SIZE_MAX : pattern.size(), &rule);
  }
  VolumePolicy policy;
  for (const auto& [specificity, rule] : rules_by_specificity) {
    policy.is_read_only = rule->read_only.value_or(policy.is_read_only);
    policy.is_single_writer = rule->single_writer.value_or(policy.is_single_writer);
    policy.limits.max_iops = rule->max_iops.value_or(policy.limits.max_iops);
    policy.limits.max_bytes_per_second = rule->max_bytes_per_second.value_or(policy.limits.max_bytes_per_second);
  }
  return policy;
}

Status AccessPolicy::admit_client(const NbdClientInfo& client) const {
  if (client.identity || anonymous == AnonymousAccess::kAll ||
      (anonymous == AnonymousAccess::kLoopback && client.is_loopback)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "a TLS pre-shared key or client certificate is required");
}

Result<NbdExportProperties> AccessPolicy::authorize_client(const NbdClientInfo& client,
                                                           const std::string& volume_name) const {
  ECVOL_RETURN_IF_ERROR(admit_client(client));
  bool may_write = true;
  if (client.identity) {
    const auto rule = identities.find(*client.identity);
    may_write = rule != identities.end() && matches_any_pattern(rule->second.volumes, volume_name);
    if (!may_write && (rule == identities.end() || !matches_any_pattern(rule->second.read_only_volumes, volume_name))) {
      return make_error(ErrorCode::kPermissionDenied, "identity '{}' has no access to volume '{:.128}'",
                        *client.identity, volume_name);
    }
  }
  const VolumePolicy policy = get_volume_policy(volume_name);
  return NbdExportProperties{.is_read_only = policy.is_read_only || !may_write,
                             .is_single_writer = policy.is_single_writer};
}

}  // namespace ecvol
