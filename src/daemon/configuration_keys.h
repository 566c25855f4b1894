// The keys of the configuration file, each bound to its field and its range of values.
#pragma once

#include "daemon/configuration.h"
#include "daemon/setting.h"

namespace ecvol {

inline constexpr std::string_view kAnonymousKey = "access.anonymous";
inline constexpr std::string_view kBackgroundPollKey = "resources.background_poll_duration";

// The settings that take effect only at the start.
std::vector<Setting> bind_fixed_settings(Configuration& configuration);
// Also those that a reload applies, but no rules.
std::vector<Setting> bind_all_settings(Configuration& configuration);
// The keys of one [identity.NAME] or [volume.PATTERN] table, each with `prefix` in front.
std::vector<Setting> bind_rule_settings(const std::string& prefix, IdentityRule& rule);
std::vector<Setting> bind_rule_settings(const std::string& prefix, VolumeRule& rule);

}  // namespace ecvol
