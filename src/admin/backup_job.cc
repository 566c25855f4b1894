#include "admin/backup_job.h"

#include <absl/strings/numbers.h>

namespace ecvol {
namespace {

constexpr char kTimeFormat[] = "-%E4Y%m%d-%H%M%S";
constexpr size_t kTimeLength = std::string_view("-YYYYMMDD-HHMMSS").size();

}  // namespace

std::string format_backup_name(const BackupName& name) {
  return name.label + absl::FormatTime(kTimeFormat, name.time, absl::UTCTimeZone());
}

std::optional<BackupName> parse_backup_name(std::string_view text) {
  if (text.size() <= kTimeLength) return std::nullopt;
  BackupName name{.label = std::string(text.substr(0, text.size() - kTimeLength)), .time = {}};
  if (!absl::ParseTime(kTimeFormat, std::string(text.substr(name.label.size())), &name.time, nullptr))
    return std::nullopt;
  return name;
}

uint32_t get_volume_id(std::string_view identity) {
  uint64_t number = 0;
  return absl::SimpleAtoi(std::string(identity.substr(identity.rfind(':') + 1)), &number) ? number & UINT32_MAX : 0;
}

BackupTimes list_backup_times(const VolumeInfo& volume) {
  std::map<std::pair<std::string, uint32_t>, uint64_t> job_times;
  for (const SnapshotInfo& snapshot : volume.snapshots) {
    const bool is_old_bookmark = snapshot.creator == kUnknownCreator && snapshot.origin == 0 && snapshot.is_bookmark;
    if (!is_job_snapshot(snapshot) && !is_old_bookmark) continue;
    const std::optional<BackupName> name = parse_backup_name(snapshot.name);
    // A job leaves a volume out once it is frozen.
    if (!name || volume.attributes.contains(kTemplateAttribute)) continue;
    uint64_t& time = job_times[{name->label, snapshot.creator}];
    if (time == 0 || snapshot.is_bookmark) time = snapshot.created_unix_seconds;
  }
  BackupTimes times;
  for (const auto& [job, time] : job_times) {
    uint64_t& label_time = times.snapshots.emplace(job.first, time).first->second;
    label_time = std::min(label_time, time);
  }
  for (const auto& [key, value] : volume.attributes) {
    uint64_t time = 0;
    if (key.starts_with(kBackupFailureAttributePrefix) && absl::SimpleAtoi(value, &time))
      times.failures[key.substr(kBackupFailureAttributePrefix.size())] = time;
  }
  return times;
}

}  // namespace ecvol
