// A recurring backup: takes a snapshot of volumes, and carries out the steps of backup_plan.h for each.
#pragma once

#include "backup/failover.h"

namespace ecvol {

// The entries of that many backups fit the list of a volume's snapshots, with those that a send needs.
inline constexpr uint32_t kMaxBackupCount = 25;

struct BackupOptions {
  std::vector<std::string> volumes;  // Empty for all but the templates and the backups that came from the target.
  std::string label = "backup";      // The snapshots are named LABEL-YYYYMMDD-HHMMSS, in UTC.
  std::string target_prefix;         // Precedes the name of each volume in the target set.
  uint32_t keep_count = 7;
  SendOptions send;  // Without the names.
};

// Several threads call them at once.
struct BackupHandlers {
  // Called with VOLUME/SNAPSHOT for each send, and with VOLUME for any other error. An error means that the volume has
  // no new backup, or that an old one could not be deleted.
  std::function<void(const std::string& name, const Result<SendReport>& result)> handle_result;
  std::function<void(const std::string& name, const std::string& text)> handle_note;
};

// An error of one volume goes only to `handlers`, and stops no other volume. The source's set records the failures for
// its metrics. May throw Json::exception.
Status run_backup(SetConnection& source, SetConnection& target, const BackupOptions& options,
                  const BackupHandlers& handlers);

}  // namespace ecvol
