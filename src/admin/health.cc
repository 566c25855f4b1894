#include "admin/health.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace ecvol {
namespace {

// One corrupt block can come from a power loss. ZFS's event daemon degrades a disk at the same count.
constexpr uint64_t kCorruptingErrorCount = 10;

// A member that makes no progress toward kInSync.
bool is_down(const MemberStatus& member) {
  return member.state == MemberState::kAbsent || member.state == MemberState::kFailed ||
         (member.state != MemberState::kInSync && !member.is_reachable);
}

bool is_out_of_sync(const MemberStatus& member) {
  return member.state != MemberState::kInSync;
}

bool has_rebuild(const MemberStatus& member) {
  return member.rebuild.has_value();
}

std::string describe_state(const MemberStatus& member) {
  if (member.is_offline) return "is offline";
  if (member.state == MemberState::kFailed) return "has failed";
  return member.state == MemberState::kCatchingUp ? "is catching up" : "is " + get_name(member.state);
}

// For example "member 3 is absent, member 5 is rebuilding".
std::string describe_members(const SetStatus& status) {
  std::vector<std::string> phrases;
  for (const MemberStatus& member : status.members) {
    if (!is_out_of_sync(member)) continue;
    phrases.push_back(fmt::format("member {} {}", member.index, describe_state(member)));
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
  const auto member = std::ranges::find_if(status.members, is_down);
  if (member != status.members.end() && member->is_offline) {
    report.code = "MEMBER_OFFLINE";
    report.action = fmt::format("Return member {} to service", member->index);
    report.command_arguments = fmt::format("disk online {}", member->index);
  } else if (member != status.members.end()) {
    report.code = "MEMBER_DOWN";
    report.action = member->state == MemberState::kFailed
                        ? fmt::format("Replace member {}", member->index)
                        : fmt::format("Correct the fault of member {} ({}), which then catches up, or replace it",
                                      member->index, member->reason);
    report.command_arguments = fmt::format("disk replace {} NEW_DISK", member->index);
  } else if (status.pacer_limit == "paused" && std::ranges::any_of(status.members, has_rebuild)) {
    report.code = "REBUILD_PAUSED";
    report.action = "Resume the rebuild";
    report.command_arguments = "rebuild resume";
  }
  return report;
}

void advise_on_lost_members(const SetStatus& status, HealthReport& report) {
  const auto offline = std::ranges::find_if(status.members, &MemberStatus::is_offline);
  if (offline != status.members.end() && status.is_active) {
    report.action = fmt::format("Return member {} to service", offline->index);
    report.command_arguments = fmt::format("disk online {}", offline->index);
    return;
  }
  std::vector<std::string> faults;
  for (const MemberStatus& member : status.members) {
    if (is_down(member)) faults.push_back(fmt::format("member {}: {}", member.index, member.reason));
  }
  report.action = fmt::format("Correct the disks' faults ({}), and do not format them. Service then resumes by itself",
                              fmt::join(faults, "; "));
  // A full disk has a session between its failures.
  if (faults.empty()) report.action = "See why the members lost their sessions, and do not format them";
  if (faults.empty()) report.command_arguments = "events";
  for (const MemberStatus& member : status.members) {
    if (member.former_address.empty() || !is_out_of_sync(member)) continue;
    report.action += fmt::format(". The former disk of member {0} may also end the outage: `disk online {0} {1}`",
                                 member.index, member.former_address);
  }
}

HealthReport assess_outage(const SetStatus& status) {
  HealthReport report{.code = "UNAVAILABLE", .severity = EventSeverity::kCritical, .summary = "requests fail"};
  if (!status.reason.empty()) report.summary += ": " + status.reason;
  switch (status.outage_cause) {
    case OutageCause::kNoSetFound:
      report.action = "Check that the configured disks are attached and that one of them is a member of the set";
      report.command_arguments = "examine DISK";
      break;
    case OutageCause::kOtherSet:
      report.action =
          "Stop this controller, list only disks of its set in `disks`, and start it. To make it serve another set, "
          "also delete NAME.members.json in its state_directory";
      report.command_arguments = "examine DISK";
      break;
    case OutageCause::kCopiedSet:
      report.action =
          "Configure the original disks, or detach them, or stop this controller and make the copies a set of their "
          "own. To go back to an older copy, stop it and delete NAME.members.json in its state_directory";
      report.command_arguments = "adopt DISK...";
      break;
    case OutageCause::kTakeoverFailed:
      report.action = "Correct the error above, and do not format the disks. The takeover is repeated by itself";
      break;
    case OutageCause::kRecoveryBlocked:
      report.action =
          "Bring back every absent member, and do not format any. If the summary names a lost journal record and no "
          "member will return, follow the runbook's section on lost journal records";
      break;
    default:
      advise_on_lost_members(status, report);
  }
  return report;
}

HealthReport make_warning(std::string code, std::string summary, std::string action, std::string command_arguments) {
  return {std::move(code), EventSeverity::kWarning, std::move(summary), std::move(action),
          std::move(command_arguments)};
}

HealthReport make_member_warning(const MemberStatus& member, std::string code, std::string_view symptom) {
  const bool is_being_copied = !member.incoming_address.empty();
  return make_warning(std::move(code), fmt::format("member {} {}", member.index, symptom),
                      is_being_copied ? "Wait until its copy is complete" : "Replace it before it fails",
                      is_being_copied ? "rebuild wait" : fmt::format("disk replace {} NEW_DISK", member.index));
}

// The form of the command that loses the fewest blocks.
std::string get_discard_arguments(const SetStatus& status) {
  const bool has_distrusted_member = !status.checksums.distrusted_members.empty();
  return fmt::format("bad-block discard --accept-data-loss{}", has_distrusted_member ? " --distrusted believe" : "");
}

std::string describe_distrust(const SetStatus& status) {
  if (status.checksums.distrusted_members.empty()) return "";
  return fmt::format(" (verify them with the application, because member {} has returned wrong bytes before)",
                     fmt::join(status.checksums.distrusted_members, " and member "));
}

// Whether a copy has reached the last row, where it waits for the undecodable ones.
bool is_waiting_at_end(const SetStatus& status) {
  return std::ranges::any_of(status.members, [](const MemberStatus& member) {
    return member.rebuild && member.rebuild->checkpoint_bytes == member.rebuild->total_bytes;
  });
}

// The conditions that leave every member in sync, the most serious first.
std::vector<HealthReport> list_warnings(const SetStatus& status) {
  std::vector<HealthReport> warnings;
  for (const MemberStatus& member : status.members) {
    if (member.checksum_error_count < kCorruptingErrorCount) continue;
    warnings.push_back(make_member_warning(
        member, "MEMBER_CORRUPTING", "has returned " + format_count(member.checksum_error_count, "corrupt block")));
  }
  for (const MemberStatus& member : status.members) {
    if (member.failure_symptom.empty()) continue;
    warnings.push_back(make_member_warning(member, "MEMBER_FAILING", member.failure_symptom));
  }
  for (const MemberStatus& member : status.members) {
    if (!member.is_slow || is_down(member)) continue;
    warnings.push_back(make_member_warning(
        member, "MEMBER_SLOW", fmt::format("is slow, at {:.1f} ms for a request", member.latency_seconds * 1000)));
  }
  for (const MemberStatus& member : status.members) {
    const std::vector<uint32_t>& others = member.same_drive_members;
    if (others.empty() || others.front() < member.index) continue;
    warnings.push_back(make_warning(
        "SHARED_DRIVE",
        fmt::format("members {}, {} share drive {}", member.index, fmt::join(others, ", "), member.serial_number),
        "Give each member a drive of its own", fmt::format("disk replace {} NEW_DISK", others.back())));
  }
  std::map<std::string, std::vector<uint32_t>> members_by_server;
  for (const MemberStatus& member : status.members) members_by_server[member.server].push_back(member.index);
  for (const auto& [server, members] : members_by_server) {
    if (server.empty() || members.size() <= status.parity_count) continue;
    warnings.push_back(make_warning(
        "SHARED_SERVER",
        fmt::format("members {} are on server {}, whose loss would stop the set", fmt::join(members, ", "), server),
        "Move members to other servers", fmt::format("disk replace {} NEW_DISK", members.back())));
  }
  for (const DuplicateDisk& disk : status.duplicate_disks) {
    warnings.push_back(make_warning("DUPLICATE_DISK",
                                    fmt::format("disk {} is a copy of member {}", disk.address, disk.member_index),
                                    "Detach or erase the copy, which could be taken for the member if that fails", ""));
  }
  if (status.checksums.state == ChecksumState::kNoTable && status.checksums.missing_bytes != 0) {
    warnings.push_back(make_warning(
        "NO_CHECKSUMS", "the set has no space for its checksums",
        fmt::format("Delete volumes to free {}", format_size(status.checksums.missing_bytes)), "volume list"));
  }
  if (status.checksums.state != ChecksumState::kNoTable && status.checksums.missing_bytes != 0) {
    warnings.push_back(make_warning(
        "NO_CHECKSUM_LOG_REPLICAS", "the set has no space for the replicas of its checksum log",
        fmt::format("Delete volumes to free {}", format_size(status.checksums.missing_bytes)), "volume list"));
  }
  if (status.checksums.state == ChecksumState::kRecomputing) {
    warnings.push_back(make_warning("CHECKSUMS_LOST", "damaged checksums are being computed again",
                                    "Find the cause, and wait. Until then, only parity verifies the affected blocks",
                                    "events"));
  }
  if (status.checksums.is_merge_blocked) {
    warnings.push_back(make_warning(
        "CHECKSUMS_UNREADABLE", "a row of the checksum table is unreadable, so writes stop once its log is full",
        "Bring back the absent or unreadable disks. If they cannot return, give up the checksums of that row",
        "bad-block discard --accept-data-loss"));
  }
  if (status.undestageable_bytes != 0) {
    warnings.push_back(make_warning(
        "WRITES_HELD",
        fmt::format("the journal holds {} for damaged rows",
                    format_count(status.undestageable_bytes / kBlockSize, "written block")),
        "Bring back the absent or unreadable disks. If they cannot return, give up the blocks that depend on them",
        "bad-block discard --accept-data-loss"));
  }
  if (status.unprotected_volume_count != 0) {
    warnings.push_back(make_warning(
        "SNAPSHOTS_UNPROTECTED",
        fmt::format("the set lacks the space that the snapshots of {} may need",
                    format_count(status.unprotected_volume_count, "volume")),
        "Delete snapshots or volumes, or accept their expiry with `ecvol volume set NAME --snapshot-reserve SIZE`. "
        "`ecvol volume list --json` marks the volumes with has_unprotected_snapshots",
        "snapshot list"));
  }
  if (status.expired_snapshot_count != 0) {
    warnings.push_back(
        make_warning("SNAPSHOTS_EXPIRED", format_count(status.expired_snapshot_count, "snapshot") + " expired",
                     "Find the cause in the events, delete the expired snapshots, and take new ones", "snapshot list"));
  }
  for (const SpareStatus& spare : status.spares) {
    if (spare.is_usable) continue;
    warnings.push_back(
        make_warning("SPARE_UNUSABLE", fmt::format("spare {} is unusable: {}", spare.address, spare.reason),
                     "Correct its fault, or remove it and add another", "disk remove-spare " + spare.address));
  }
  if (status.pacer_limit == "paused") {
    warnings.push_back(make_warning("REBUILD_PAUSED", "rebuilds and copies are paused",
                                    "Resume them, or the next replacement of a disk waits", "rebuild resume"));
  }
  if (!status.members_file_error.empty()) {
    warnings.push_back(make_warning(
        "MEMBERS_FILE_OUTDATED", status.members_file_error,
        "Make state_directory writable. Until then, keep only the current members in `disks`, because the next start "
        "could miss a replaced disk or serve an older copy of the set",
        ""));
  }
  const auto is_syncing = [](const MemberStatus& member) {
    return is_out_of_sync(member) || !member.incoming_address.empty();
  };
  if (status.state == SetState::kRebuilding && std::ranges::none_of(status.members, is_syncing))
    warnings.push_back(
        make_warning("REBUILDING", "damaged blocks are being repaired", "Wait for their repair", "rebuild wait"));
  return warnings;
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
  if (status.state == SetState::kUnavailable) return assess_outage(status);
  const bool is_degraded = std::ranges::any_of(status.members, is_out_of_sync);
  HealthReport report =
      is_degraded ? assess_redundancy(status) : HealthReport{.code = "OK", .summary = "every member is in sync"};
  for (const HealthReport& warning : list_warnings(status)) {
    if (report.severity == EventSeverity::kInfo) {
      report = warning;
    } else {
      report.summary += "; " + warning.summary;
    }
  }
  if (report.severity == EventSeverity::kWarning && status.tolerated_failure_count == 0)
    report.severity = EventSeverity::kCritical;
  for (const MemberStatus& member : status.members) {
    if (!member.incoming_address.empty()) report.summary += fmt::format("; member {} is being copied", member.index);
  }
  if (status.lost_snapshot_block_count != 0) {
    report.summary = fmt::format("snapshots have lost {}; {}", format_count(status.lost_snapshot_block_count, "block"),
                                 report.summary);
    report.code = "BAD_BLOCKS";
    report.severity = EventSeverity::kCritical;
    if (!is_degraded) {
      report.action =
          "List these blocks, which cannot return. Copy what you need from their snapshots, and delete those";
      report.command_arguments = "bad-block list";
    }
  }
  if (const uint64_t count = status.bad_block_count + status.unreadable_block_count; count > 0) {
    report.summary = fmt::format("{} cannot be read; {}", format_count(count, "block"), report.summary);
    report.code = "BAD_BLOCKS";
    report.severity = EventSeverity::kCritical;
    // Restoring redundancy is more urgent, because it prevents further loss.
    if (!is_degraded || status.undestageable_bytes != 0 || is_waiting_at_end(status)) {
      report.action = fmt::format(
          "List the bad blocks. Unless their disks recover, run `{}`. It keeps the blocks that only lack a checksum{}, "
          "and gives the others up. Restore those from a backup",
          get_discard_arguments(status), describe_distrust(status));
      report.command_arguments = "bad-block list";
      for (const MemberStatus& member : status.members) {
        if (member.former_address.empty()) continue;
        report.action = fmt::format(
            "Attach the former disk of member {}, which may restore them, at {}, or name its new address with `disk "
            "online {} DISK`. {}",
            member.index, member.former_address, member.index, report.action);
      }
    }
  }
  if (status.checksums.has_unverifiable_rows) {
    report.summary = "blocks that have lost their checksums cannot be verified, and read as errors; " + report.summary;
    if (report.code != "BAD_BLOCKS") report.code = "CHECKSUMS_LOST";
    report.severity = EventSeverity::kCritical;
    report.action =
        "Bring back an absent member. If none can return, accept these blocks unverified" + describe_distrust(status);
    report.command_arguments = get_discard_arguments(status);
  }
  if (status.is_catalog_damaged) {
    report.summary = "the catalog is damaged, so unmapped ranges fail and volumes cannot be changed; " + report.summary;
    report.code = "CATALOG_DAMAGED";
    report.severity = EventSeverity::kCritical;
    report.action =
        "Reconnect every absent member and restart the controller. If the damage remains, give up the damaged parts "
        "and all snapshots";
    report.command_arguments = "catalog restore --accept-data-loss";
  }
  return report;
}

HealthExitStatus get_health_exit_status(const SetStatus& status) {
  if (status.state == SetState::kStandby) return HealthExitStatus::kUnknown;
  if (status.state == SetState::kUnavailable || status.state == SetState::kRecovering || status.bad_block_count != 0 ||
      status.unreadable_block_count != 0 || status.lost_snapshot_block_count != 0 || status.is_catalog_damaged ||
      status.checksums.has_unverifiable_rows) {
    return HealthExitStatus::kRequestsFail;
  }
  const bool is_healthy = status.state == SetState::kHealthy && assess_health(status).severity == EventSeverity::kInfo;
  return is_healthy ? HealthExitStatus::kHealthy : HealthExitStatus::kWarning;
}

std::string describe_state(const SetStatus& status) {
  const HealthExitStatus exit_status = get_health_exit_status(status);
  if (status.state != SetState::kHealthy || exit_status == HealthExitStatus::kHealthy) return get_name(status.state);
  return exit_status == HealthExitStatus::kRequestsFail ? "damaged" : "at risk";
}

std::string format_health(const SetStatus& status) {
  const HealthReport health = assess_health(status);
  std::string text = fmt::format("{} ({}): {}", describe_state(status), health.code, health.summary);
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

bool is_owner(const SetStatus& status) {
  return is_serving(status) &&
         std::ranges::count(status.members, true, &MemberStatus::is_reachable) > status.parity_count;
}

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace ecvol
