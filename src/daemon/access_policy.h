// Which client may use which volume, and how.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/volume/volume.h"
#include "nbd/export.h"

namespace ecvol {

// Where a client without credentials may come from. Such a client may use every volume.
enum class AnonymousAccess : uint8_t { kNone, kLoopback, kAll };

// Volume names are matched with fnmatch(3) patterns.
struct IdentityRule {
  std::vector<std::string> volumes;
  std::vector<std::string> read_only_volumes;
};

struct VolumeRule {
  std::optional<bool> read_only;
  std::optional<bool> single_writer;
  std::optional<uint64_t> max_iops;
  std::optional<uint64_t> max_bytes_per_second;
};

// Attributes of a volume. The first four override the VolumeRule fields of these names. The last two are lists of
// identities, separated by commas, that have access besides those of the IdentityRules.
inline constexpr char kReadOnlyAttribute[] = "read_only";
inline constexpr char kSingleWriterAttribute[] = "single_writer";
inline constexpr char kMaxIopsAttribute[] = "max_iops";
inline constexpr char kMaxBytesPerSecondAttribute[] = "max_bytes_per_second";
inline constexpr char kIdentitiesAttribute[] = "identities";
inline constexpr char kReadOnlyIdentitiesAttribute[] = "read_only_identities";

std::vector<std::string> list_attribute_identities(const VolumeAttributes& attributes, const char* key);

struct VolumePolicy {
  bool is_read_only = false;
  bool is_single_writer = false;
  RateLimits limits;
};

struct AccessPolicy {
  // Each field comes from `attributes`, or else from the most specific matching rule that sets it: the exact name, or
  // else the longest pattern.
  VolumePolicy get_volume_policy(const std::string& volume_name, const VolumeAttributes& attributes = {}) const;
  Status check_revocation(const std::string& identity) const;
  Status admit_client(const NbdClientInfo& client) const;
  // Whether an admitted client could write to the volume unless that is read-only.
  bool has_write_right(const NbdClientInfo& client, const std::string& volume_name,
                       const VolumeAttributes& attributes) const;
  // Only a shared or read-only export supports multiple connections.
  Result<NbdExportProperties> authorize_client(const NbdClientInfo& client, const std::string& volume_name,
                                               const VolumeAttributes& attributes = {}) const;

  AnonymousAccess anonymous = AnonymousAccess::kLoopback;
  bool requires_tls = false;  // The handshake checks it too, but only for new connections.
  std::map<std::string, IdentityRule> identities;
  std::vector<std::string> revoked_identities;     // They may use neither a volume nor the admin API.
  std::map<std::string, VolumeRule> volume_rules;  // By pattern.
  bool applies_limits = true;
};

}  // namespace ecvol
