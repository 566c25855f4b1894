// What the command `snapshot backup` and the controller both know about a backup job.
#pragma once

#include <absl/time/time.h>

#include <optional>

#include "engine/volume/volume.h"

namespace ecvol {

// Of a backup's volume. Only the job interprets it.
inline constexpr char kBackupOwnerAttribute[] = "backup_owner";
// Precedes a label. The value is the Unix time of the failure, and the volume's next backup with that label erases it.
inline constexpr std::string_view kBackupFailureAttributePrefix = "backup_failure:";

// LABEL-YYYYMMDD-HHMMSS, in UTC.
struct BackupName {
  std::string label;
  absl::Time time;
};
std::string format_backup_name(const BackupName& name);
std::optional<BackupName> parse_backup_name(std::string_view text);

// The low half of the number in a volume's `identity`. Those of all volumes of a set fit into one request.
uint32_t get_volume_id(std::string_view identity);

// Unix times, by label.
struct BackupTimes {
  // Of the newest state that the label's most delayed job has sent, or else of the oldest one that it has not.
  std::map<std::string, uint64_t> snapshots;
  std::map<std::string, uint64_t> failures;
};
BackupTimes list_backup_times(const VolumeInfo& volume);

}  // namespace ecvol
