// What a set's status means to an operator.
#pragma once

#include <string>

#include "admin/json.h"

namespace ecvol {

struct HealthReport {
  bool operator==(const HealthReport&) const = default;

  std::string code;  // Stable, such as "MEMBER_DOWN"; docs/monitoring.md lists the codes.
  // Follows the risk to the data, never the activity: a scrub or the copy of a working disk is kInfo.
  EventSeverity severity = EventSeverity::kInfo;
  std::string summary;
  std::string action;             // What to do next; empty if there is nothing to do.
  std::string command_arguments;  // The ecvol command for `action`, such as "disk replace 3 NEW_DISK"; may be empty.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HealthReport, code, severity, summary, action, command_arguments)

// Reports the most serious condition.
HealthReport assess_health(const SetStatus& status);

// The values of a Nagios plugin.
enum class HealthExitStatus : uint8_t { kHealthy, kWarning, kRequestsFail, kUnknown };
HealthExitStatus get_health_exit_status(const SetStatus& status);

// The name of the state, except that a set whose members are in sync is "damaged" or "at risk" unless its health is OK.
std::string describe_state(const SetStatus& status);
// One line, such as "degraded (MEMBER_DOWN): member 3 is absent; tolerates 1 more disk failure".
std::string format_health(const SetStatus& status);

// The document of `ecvol status --json`: the fields of `status`, and its report as "health".
Json encode_status(const SetStatus& status);

// Whether the controller answers tenants' requests.
bool is_serving(const SetStatus& status);

// Whether it also reaches more than p members, so that a takeover would have deposed it. One that reaches fewer has no
// lease, and may be cut off from a set that another controller serves.
bool is_owner(const SetStatus& status);

// For example "1 disk" or "2 disks".
std::string format_count(uint64_t count, std::string_view noun);

}  // namespace ecvol
