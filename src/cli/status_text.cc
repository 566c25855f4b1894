#include "cli/status_text.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

#include "admin/health.h"
#include "base/units.h"
#include "cli/text.h"

namespace ecvol {
namespace {

void append_field(std::string& text, std::string_view label, std::string_view value) {
  text += fmt::format("{:>11} {}\n", label.empty() ? "" : fmt::format("{}:", label), escape_control_characters(value));
}

std::string describe_pacer_limit(const SetStatus& status) {
  const std::map<std::string, std::string> descriptions = {
      {"disks", "limited by the disks, their link or the CPUs"},
      {"latency", "limited by the tenants' latency"},
      {"backlog", "limited by the destage backlog"},
      {"checksum_log", "limited by a nearly full checksum log"},
      {"floor", fmt::format("held at the floor of {}", format_rate(status.pacer.min_bytes_per_second))},
      {"share", "held at its guaranteed share beside the tenants"},
      {"cap",
       fmt::format("limited by the cap of {} for allocated extents", format_rate(status.pacer.max_bytes_per_second))}};
  const auto entry = descriptions.find(status.pacer_limit);
  return entry != descriptions.end() ? entry->second : status.pacer_limit;
}

std::string describe_rebuild_rate(const SetStatus& status, const MemberStatus& member) {
  if (status.pacer_limit == "paused") return "paused";
  if (!member.is_reachable) return "waiting for the disk";
  if (member.rebuild->bytes_per_second == 0) return "no progress at present";
  return fmt::format("{}, {} remaining, {}", format_rate(member.rebuild->bytes_per_second),
                     format_duration(std::chrono::seconds(member.rebuild->eta_seconds)), describe_pacer_limit(status));
}

void append_rebuild(std::string& text, const SetStatus& status, const MemberStatus& member) {
  const RebuildStatus& rebuild = *member.rebuild;
  append_field(text, member.incoming_address.empty() ? "rebuild" : "copy",
               fmt::format("member {} {}", member.index, format_progress(rebuild.cursor_bytes, rebuild.total_bytes)));
  append_field(text, "",
               fmt::format("{} of {}, checkpoint at {}", format_size(rebuild.cursor_bytes),
                           format_size(rebuild.total_bytes), format_size(rebuild.checkpoint_bytes)));
  if (status.is_active) append_field(text, "", describe_rebuild_rate(status, member));
}

std::string describe_member(const MemberStatus& member) {
  std::vector<std::string> notes;
  if (!member.server.empty())
    notes.push_back("server " + member.server + (member.rack.empty() ? "" : " in rack " + member.rack));
  if (!member.reason.empty()) notes.push_back(member.reason);
  if (member.is_offline && member.reason.empty()) notes.emplace_back("taken offline by the operator");
  if (member.is_slow && member.is_reachable) notes.emplace_back("far slower than the other members");
  if (!member.failure_symptom.empty()) notes.push_back("failing: it " + member.failure_symptom);
  if (!member.same_drive_members.empty())
    notes.push_back(fmt::format("shares its drive with member {}", fmt::join(member.same_drive_members, ", ")));
  if (!member.incoming_address.empty()) notes.push_back("being copied to " + member.incoming_address);
  if (member.has_abandoned_copy) notes.emplace_back("its copy was abandoned");
  if (!member.former_address.empty())
    notes.push_back((member.state == MemberState::kInSync ? "still needs " : "replaces ") + member.former_address);
  if (member.dirty_bytes > 0) notes.push_back(format_size(member.dirty_bytes) + " to catch up");
  return fmt::format("{}", fmt::join(notes, "; "));
}

// `rows` starts with a heading whose last column holds the notes.
void append_spares(TableRows& rows, const SetStatus& status) {
  for (const std::string& address : status.spare_addresses) {
    rows.push_back({"-", address, "spare"});
    const auto spare = std::ranges::find(status.spares, address, &SpareStatus::address);
    if (spare == status.spares.end() || spare->is_usable) continue;
    rows.back().resize(rows.front().size());
    rows.back().back() = "unusable: " + spare->reason;
  }
}

std::string format_members(const SetStatus& status) {
  TableRows rows = {
      {"INDEX", "DISK", "STATE", "READ", "WRITTEN", "MEDIA ERRORS", "CHECKSUM ERRORS", "DISCONNECTS", ""}};
  for (const MemberStatus& member : status.members) {
    rows.push_back({std::to_string(member.index), member.address, get_name(member.state),
                    format_size(member.read_bytes), format_size(member.written_bytes),
                    std::to_string(member.media_error_count), std::to_string(member.checksum_error_count),
                    std::to_string(member.disconnect_count), describe_member(member)});
  }
  append_spares(rows, status);
  return format_table(rows, "  ");
}

std::string format_checksum_status(const SetStatus& status) {
  const ChecksumStatus& checksums = status.checksums;
  const uint64_t total_bytes = status.scrub.total_bytes;
  const std::string progress = format_progress(total_bytes - checksums.uncovered_bytes, total_bytes);
  const bool is_in_sync = std::ranges::all_of(
      status.members, [](const MemberStatus& member) { return member.state == MemberState::kInSync; });
  const char* const wait_reason = is_in_sync ? "" : "; waits until every member is in sync";
  switch (checksums.state) {
    case ChecksumState::kComplete:
      return fmt::format("every block has one; {} cached", format_size(checksums.cached_bytes));
    case ChecksumState::kLoading:
      return "loading; reads are verified by parity";
    case ChecksumState::kComputing:
      return "being added, " + progress + wait_reason;
    case ChecksumState::kRecomputing:
      return "being recomputed after damage, " + progress;
    case ChecksumState::kConverting:
      return "being converted from CRCs, " + format_progress(total_bytes - checksums.unconverted_bytes, total_bytes) +
             wait_reason;
    case ChecksumState::kNoTable:
      break;
  }
  if (checksums.missing_bytes == 0) return "none yet";
  return fmt::format("none: their table needs {} more of free space", format_size(checksums.missing_bytes));
}

std::string describe_scrub_progress(const ScrubStatus& scrub) {
  const bool are_rows_complete = scrub.cursor_bytes >= scrub.total_bytes;
  if (are_rows_complete && scrub.remaining_journal_bytes == 0) return "in the metadata and the last repairs";
  std::string text = are_rows_complete
                         ? fmt::format("in the journals, {} to read", format_size(scrub.remaining_journal_bytes))
                         : format_progress(scrub.cursor_bytes, scrub.total_bytes);
  if (scrub.bytes_per_second != 0) text += ", " + format_rate(scrub.bytes_per_second);
  if (scrub.eta_seconds != 0)
    text += fmt::format(", {} remaining", format_duration(std::chrono::seconds(scrub.eta_seconds)));
  return text;
}

std::string describe_redundancy(const SetStatus& status) {
  if (status.tolerated_failure_count == 0) {
    const std::chrono::seconds duration(static_cast<int64_t>(status.seconds_without_redundancy));
    return "none: no further disk failure is tolerated" +
           (duration != 0s ? fmt::format(" (for {})", format_duration(duration)) : "");
  }
  std::string text = "tolerates " + format_count(status.tolerated_failure_count, "more disk failure");
  const auto is_unknown = [](const std::string& name) { return name.empty(); };
  if (!std::ranges::all_of(status.members, is_unknown, &MemberStatus::server))
    text += ", or " + format_count(status.tolerated_server_failure_count, "server");
  if (!std::ranges::all_of(status.members, is_unknown, &MemberStatus::rack))
    text += ", or " + format_count(status.tolerated_rack_failure_count, "rack");
  return text;
}

void append_resources(std::string& text, const SetStatus& status) {
  append_field(text, "redundancy", describe_redundancy(status));
  append_field(
      text, "capacity",
      fmt::format("{}, {} free{}, {}", format_size(status.capacity_bytes), format_size(status.free_bytes),
                  status.freeing_bytes > 0 ? fmt::format(", {} being freed", format_size(status.freeing_bytes)) : "",
                  format_count(status.volume_count, "volume")));
  if (status.template_count != 0) {
    append_field(text, "clones",
                 fmt::format("{} of {}", status.clone_count, format_count(status.template_count, "template")));
  }
  if (status.snapshot_space_bytes + status.snapshot_bytes + status.expired_snapshot_count != 0) {
    append_field(
        text, "snapshots",
        fmt::format("{} in {}, {} expired; they reserve {}", status.snapshot_count, format_size(status.snapshot_bytes),
                    status.expired_snapshot_count, format_size(status.snapshot_space_bytes)));
  }
  append_field(text, "backlog", format_size(status.destage_backlog_bytes) + " to destage");
  append_field(text, "checksums", format_checksum_status(status));
  append_field(text, "scrub", format_scrub_status(status.scrub));
}

}  // namespace

std::string format_status(const SetStatus& status, const std::string& command_prefix) {
  const HealthReport health = assess_health(status);
  std::string text;
  append_field(text, "set",
               status.set_uuid.empty() ? "unknown: no superblock has been read"
                                       : fmt::format("{} ({}+{}, term {})", status.set_uuid, status.data_count,
                                                     status.parity_count, status.term));
  append_field(text, "state", describe_state(status));
  append_field(text, "health", fmt::format("{}: {}", health.code, health.summary));
  if (!health.action.empty())
    append_field(text, "action", health.action + (health.command_arguments.empty() ? "." : ":"));
  if (!health.command_arguments.empty()) append_field(text, "", command_prefix + " " + health.command_arguments);
  if (is_serving(status)) append_resources(text, status);
  for (const MemberStatus& member : status.members) {
    if (member.rebuild) append_rebuild(text, status, member);
  }
  if (status.members.empty()) return text.substr(0, text.size() - 1);
  return text + "\n" + format_members(status);
}

std::string format_pacer_options(const PacerOptions& options) {
  const auto format_limit = [](uint64_t rate) { return rate == 0 ? "none" : format_rate(rate); };
  return fmt::format("floor {}, cap {}, latency goal {}", format_limit(options.min_bytes_per_second),
                     format_limit(options.max_bytes_per_second), format_duration(options.latency_goal));
}

std::string format_disk_list(const SetStatus& status) {
  const auto format_known = [](const std::string& text) { return text.empty() ? "-" : text; };
  TableRows rows = {
      {"INDEX", "DISK", "STATE", "MODEL", "SERIAL", "SLOT", "LATENCY", "MEDIA ERRORS", "CHECKSUM ERRORS", ""}};
  for (const MemberStatus& member : status.members) {
    const bool has_latency = member.is_reachable && member.latency_seconds > 0;
    rows.push_back({std::to_string(member.index), format_known(member.address), get_name(member.state),
                    format_known(member.model), format_known(member.serial_number), format_known(member.slot),
                    has_latency ? fmt::format("{:.2f} ms", 1000 * member.latency_seconds) : "-",
                    std::to_string(member.media_error_count), std::to_string(member.checksum_error_count),
                    describe_member(member)});
  }
  const size_t first_spare_index = rows.size();
  append_spares(rows, status);
  for (size_t index = 0; index < status.spares.size(); ++index) {
    const SpareStatus& spare = status.spares[index];
    std::vector<std::string>& row = rows.at(first_spare_index + index);
    const std::vector<std::string> cells = {"-",
                                            spare.address,
                                            "spare",
                                            format_known(spare.model),
                                            format_known(spare.serial_number),
                                            format_known(spare.slot)};
    row.resize(std::max(row.size(), cells.size()));
    std::ranges::copy(cells, row.begin());
  }
  for (const FormerDriveStatus& drive : status.former_drives) {
    rows.push_back({"-", format_known(drive.address), "replaced", format_known(drive.model),
                    format_known(drive.serial_number), format_known(drive.slot)});
    rows.back().resize(rows.front().size());
    rows.back().back() = fmt::format("was member {}", drive.member_index);
  }
  return format_table(rows);
}

bool was_cancelled(const ScrubStatus& scrub) {
  return scrub.state == ScrubState::kIdle && scrub.start_unix_seconds != 0 && scrub.cursor_bytes < scrub.total_bytes;
}

std::string format_scrub_status(const ScrubStatus& scrub) {
  if (was_cancelled(scrub)) return "cancelled at " + format_percentage(scrub.cursor_bytes, scrub.total_bytes);
  if (scrub.state == ScrubState::kIdle && scrub.completed_count == 0) return "never run";
  const std::string findings = fmt::format("{} repaired, {}", format_count(scrub.repaired_block_count, "block"),
                                           format_count(scrub.corrupt_row_count, "corrupt row"));
  if (scrub.state != ScrubState::kIdle) {
    return fmt::format("{} {}, {}", get_name(scrub.state), describe_scrub_progress(scrub), findings);
  }
  const absl::Time start_time = absl::FromUnixSeconds(static_cast<int64_t>(scrub.start_unix_seconds));
  return fmt::format("finished, started {}: {}",
                     absl::FormatTime("%Y-%m-%d %H:%M UTC", start_time, absl::UTCTimeZone()), findings);
}

}  // namespace ecvol
