#include "admin/health.h"

#include <fmt/format.h>

#include <algorithm>

namespace ecvol {
namespace {

// A member that makes no progress toward kInSync.
bool is_down(const MemberStatus& member) {
  return member.state == MemberState::kAbsent || member.state == MemberState::kFailed ||
         (member.state != MemberState::kInSync && !member.is_reachable);
}

bool is_out_of_sync(const MemberStatus& member) {
  return member.state != MemberState::kInSync;
}

// For example "member 3 is absent, member 5 is rebuilding".
std::string describe_members(const SetStatus& status) {
  std::vector<std::string> phrases;
  for (const MemberStatus& member : status.members) {
    if (!is_out_of_sync(member)) continue;
    const std::string state = member.state == MemberState::kCatchingUp ? "catching up" : get_name(member.state);
    phrases.push_back(fmt::format("member {} is {}", member.index, member.is_offline ? "offline" : state));
  }
  return fmt::format("{}", fmt::join(phrases, ", "));
}

HealthReport assess_redundancy(const SetStatus& status) {
  HealthReport report{
      .code = "REBUILDING",
      .severity = status.tolerated_failure_count == 0 ? EventSeverity::kCritical : EventSeverity::kWarning,
      .summary = describe_members(status),
      .action = "Wait until every member is in sync",
      .command_arguments = "rebuild wait"};
  if (report.summary.empty()) report.summary = "redundancy is reduced";
  const auto member = std::ranges::find_if(status.members, is_down);
  if (member != status.members.end() && member->is_offline) {
    report.code = "MEMBER_OFFLINE";
    report.action = fmt::format("Return member {} to service", member->index);
    report.command_arguments = fmt::format("disk online {}", member->index);
  } else if (member != status.members.end()) {
    report.code = "MEMBER_DOWN";
    report.action = member->state == MemberState::kFailed
                        ? fmt::format("Replace member {}", member->index)
                        : fmt::format("Reconnect member {}, which then catches up, or replace it", member->index);
    report.command_arguments = fmt::format("disk replace {} NEW_DISK", member->index);
  } else if (status.is_rebuild_paused) {
    report.code = "REBUILD_PAUSED";
    report.action = "Resume the rebuild";
    report.command_arguments = "rebuild resume";
  }
  return report;
}

}  // namespace

HealthReport assess_health(const SetStatus& status) {
  const auto add_reason = [&](std::string summary) {
    return status.reason.empty() ? std::move(summary) : fmt::format("{}: {}", summary, status.reason);
  };
  if (status.state == SetState::kStandby) {
    return {.code = "STANDBY", .summary = add_reason("this controller is not active")};
  }
  if (status.state == SetState::kRecovering) {
    return {.code = "RECOVERING", .summary = add_reason("requests wait for recovery")};
  }
  if (status.state == SetState::kUnavailable) {
    return {.code = "UNAVAILABLE",
            .severity = EventSeverity::kCritical,
            .summary = add_reason("requests fail"),
            .action = "Reconnect the unreachable disks, and do not format them. Service then resumes by itself"};
  }
  const bool is_degraded =
      status.tolerated_failure_count < status.parity_count || std::ranges::any_of(status.members, is_out_of_sync);
  HealthReport report =
      is_degraded ? assess_redundancy(status) : HealthReport{.code = "OK", .summary = "every member is in sync"};
  for (const MemberStatus& member : status.members) {
    if (!member.incoming_address.empty()) report.summary += fmt::format("; member {} is being copied", member.index);
  }
  if (status.bad_block_count > 0) {
    report.summary =
        fmt::format("{} cannot be read; {}", format_count(status.bad_block_count, "block"), report.summary);
    report.code = "BAD_BLOCKS";
    report.severity = EventSeverity::kCritical;
    // Restoring redundancy is more urgent, because it prevents further loss.
    if (!is_degraded) {
      report.action = "List the bad blocks, then overwrite or resolve them";
      report.command_arguments = "bad-block list";
    }
  }
  if (status.is_catalog_damaged) {
    report.summary = "the catalog is damaged, so unmapped ranges fail and volumes cannot be changed; " + report.summary;
    report.code = "CATALOG_DAMAGED";
    report.severity = EventSeverity::kCritical;
    report.action =
        "Reconnect every absent member and restart the controller. If the damage remains, give up the damaged parts";
    report.command_arguments = "catalog restore --accept-data-loss";
  }
  return report;
}

std::string format_health(const SetStatus& status) {
  const HealthReport health = assess_health(status);
  std::string text = fmt::format("{} ({}): {}", get_name(status.state), health.code, health.summary);
  if (is_serving(status) && status.state != SetState::kUnavailable) {
    text += "; tolerates " + format_count(status.tolerated_failure_count, "more disk failure");
  }
  return escape_control_characters(text);
}

Json encode_status(const SetStatus& status) {
  Json document = status;
  document["health"] = assess_health(status);
  return document;
}

bool is_serving(const SetStatus& status) {
  return status.is_active && status.state != SetState::kRecovering;
}

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace ecvol
