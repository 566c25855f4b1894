#include "daemon/access_policy.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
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

void load_attribute(const VolumeAttributes& attributes, const char* key, bool& value) {
  if (const auto entry = attributes.find(key); entry != attributes.end()) value = entry->second == "true";
}

void load_attribute(const VolumeAttributes& attributes, const char* key, uint64_t& value) {
  uint64_t number = 0;
  const auto entry = attributes.find(key);
  if (entry != attributes.end() && absl::SimpleAtoi(entry->second, &number)) value = number;
}

bool has_access(const AccessPolicy& policy, const std::string& identity, const std::string& volume_name,
                std::vector<std::string> IdentityRule::* patterns, const std::vector<std::string>& stored_identities) {
  const auto rule = policy.identities.find(identity);
  return (rule != policy.identities.end() && matches_any_pattern(rule->second.*patterns, volume_name)) ||
         std::ranges::count(stored_identities, identity) != 0;
}

}  // namespace

std::vector<std::string> list_attribute_identities(const VolumeAttributes& attributes, const char* key) {
  const auto entry = attributes.find(key);
  if (entry == attributes.end()) return {};
  std::vector<std::string> identities = absl::StrSplit(entry->second, ',', absl::SkipWhitespace());
  for (std::string& identity : identities) absl::StripAsciiWhitespace(&identity);
  return identities;
}

VolumePolicy AccessPolicy::get_volume_policy(const std::string& volume_name, const VolumeAttributes& attributes) const {
  std::multimap<size_t, const VolumeRule*> rules_by_specificity;
  for (const auto& [pattern, rule] : volume_rules) {
    if (!matches_pattern(pattern, volume_name)) continue;
    rules_by_specificity.emplace(pattern == volume_name ? SIZE_MAX : pattern.size(), &rule);
  }
  VolumePolicy policy{.is_single_writer = attributes.contains(kSingleWriterDefaultAttribute)};
  for (const auto& [specificity, rule] : rules_by_specificity) {
    policy.is_read_only = rule->read_only.value_or(policy.is_read_only);
    policy.is_single_writer = rule->single_writer.value_or(policy.is_single_writer);
    policy.limits.max_iops = rule->max_iops.value_or(policy.limits.max_iops);
    policy.limits.max_bytes_per_second = rule->max_bytes_per_second.value_or(policy.limits.max_bytes_per_second);
  }
  load_attribute(attributes, kReadOnlyAttribute, policy.is_read_only);
  policy.is_read_only |= attributes.contains(kTemplateAttribute);
  load_attribute(attributes, kSingleWriterAttribute, policy.is_single_writer);
  load_attribute(attributes, kMaxIopsAttribute, policy.limits.max_iops);
  load_attribute(attributes, kMaxBytesPerSecondAttribute, policy.limits.max_bytes_per_second);
  return policy;
}

Status AccessPolicy::check_revocation(const std::string& identity) const {
  if (std::ranges::count(revoked_identities, identity) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "identity '{}' is in access.revoked_identities", identity);
}

Status AccessPolicy::admit_client(const NbdClientInfo& client) const {
  if (client.role == Role::kOperator || client.role == Role::kViewer) {
    return make_error(ErrorCode::kPermissionDenied, "a certificate with the role {} cannot open volumes; use a host's",
                      get_role_name(*client.role));
  }
  if (client.identity) return check_revocation(*client.identity);
  if (requires_tls && !client.is_encrypted) return make_error(ErrorCode::kPermissionDenied, "TLS is required");
  if (anonymous == AnonymousAccess::kAll || (anonymous == AnonymousAccess::kLoopback && client.is_loopback)) return {};
  return make_error(ErrorCode::kPermissionDenied, "a TLS pre-shared key or client certificate is required");
}

bool AccessPolicy::has_write_right(const NbdClientInfo& client, const std::string& volume_name,
                                   const VolumeAttributes& attributes) const {
  if (client.role == Role::kHost && client.identity && !identities.contains(*client.identity)) return true;
  return !client.identity || has_access(*this, *client.identity, volume_name, &IdentityRule::volumes,
                                        list_attribute_identities(attributes, kIdentitiesAttribute));
}

Result<NbdExportProperties> AccessPolicy::authorize_client(const NbdClientInfo& client, const std::string& volume_name,
                                                           const VolumeAttributes& attributes) const {
  ECVOL_RETURN_IF_ERROR(admit_client(client));
  const bool may_write = has_write_right(client, volume_name, attributes);
  if (client.identity && !may_write &&
      !has_access(*this, *client.identity, volume_name, &IdentityRule::read_only_volumes,
                  list_attribute_identities(attributes, kReadOnlyIdentitiesAttribute))) {
    return make_error(ErrorCode::kPermissionDenied, "identity '{}' has no access to volume '{:.128}'", *client.identity,
                      volume_name);
  }
  const VolumePolicy policy = get_volume_policy(volume_name, attributes);
  const bool is_read_only = policy.is_read_only || !may_write;
  return NbdExportProperties{.is_read_only = is_read_only,
                             .supports_multiple_connections = is_read_only || !policy.is_single_writer,
                             .supports_fast_zero = true,
                             .retains_blocks = true,
                             .uses_keepalives = true};
}

}  // namespace ecvol
