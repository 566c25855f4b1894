// Which client may use which volume, and how.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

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

// Zero is unlimited.
struct RateLimits {
  uint64_t max_iops = 0;
  uint64_t max_bytes_per_second = 0;
};

struct VolumePolicy {
  bool is_read_only = false;
  bool is_single_writer = false;
  RateLimits limits;
};

struct AccessPolicy {
  // Each field comes from the most specific matching rule that sets it: the exact name, or else the longest pattern.
  VolumePolicy get_volume_policy(const std::string& volume_name) const;
  Status admit_client(const NbdClientInfo& client) const;
  // The result does not depend on whether the volume exists, so a refusal reveals no other tenant's names.
  Result<NbdExportProperties> authorize_client(const NbdClientInfo& client, const std::string& volume_name) const;

  AnonymousAccess anonymous = AnonymousAccess::kLoopback;
  std::map<std::string, IdentityRule> identities;
  std::map<std::string, VolumeRule> volume_rules;  // By pattern.
};

}  // namespace ecvol
